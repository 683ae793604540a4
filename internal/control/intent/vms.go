package intent

import (
	"cmp"
	"net/http"
	"net/netip"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file starts, moves and stops VMs, and decides what each change does to
// the hosts' tables. The rule that it keeps: a running VM has an exception
// exactly when it is not at home.

func (s *State) start(t *tenant, op Op) (receipt, *api.Problem) {
	if _, exists := s.findVM(t, op.VM); exists {
		return receipt{}, conflict(api.CodeExists, "tenant %s already runs a VM named %s: use another name, or move or stop that one", t.name, op.VM)
	}
	to, problem := s.hostNamed(op.Host)
	if problem != nil {
		return receipt{}, problem
	}
	set, setProblem := s.findSet(t, op.Op, nil)
	key, problem := s.address(t, to, op.Address, set)
	if problem != nil {
		return receipt{}, problem
	}
	port, problem := s.namedPort(t, op.Port)
	if problem != nil {
		return receipt{}, problem
	}
	if setProblem != nil {
		return receipt{}, setProblem
	}
	if problem := cmp.Or(s.checkNoMoreOpen(t, port, op), s.checkNotDrained(to, op), s.checkQuota(t), s.checkRoom(to, op), s.checkParkedRoom()); problem != nil {
		return receipt{}, problem
	}
	if s.isAbsent(to, op) {
		return receipt{}, hostDown(to)
	}

	groups := s.joinSet(t, set, op.Untracked)
	s.labelNewVM(t, key, groups)
	s.skipNamedPorts()
	change := route.Change{Key: key, To: to.ID, Groups: groups, Port: cmp.Or(port, route.Port(s.nextSeq()))}
	change.MAC, _ = parseMAC(op.MAC)
	if port != 0 {
		change.Started = s.nextSeq()
	}
	change.Effect = s.arrival(t, key, to, s.removeMarker(t, key) || s.vacant.Has(key))
	s.addVM(t, vm{name: op.VM, guarded: s.level >= level.L12, placed: s.placingBy(op), VM: route.VM{Placement: route.Placement{Key: key, Seq: s.nextSeq(), Host: to.ID}, Port: change.Port, MAC: change.MAC, Groups: groups, Started: change.Started}})
	return s.record(t, op.VM, change, false), nil
}

func (op Op) callsDown(h host) bool { return op.HostDown && cmp.Or(op.DownID, h.ID) == h.ID }

func (s *State) move(t *tenant, op Op) (receipt, *api.Problem) {
	v, problem := s.vmAt(t, op.VM, op.IfMatch)
	if problem != nil {
		return receipt{}, problem
	}
	to, problem := s.hostNamed(op.Host)
	if problem != nil {
		return receipt{}, problem
	}
	if problem := s.checkNotDrained(to, op); problem != nil {
		return receipt{}, problem
	}
	if problem := s.checkRoom(to, op); problem != nil && to.ID != v.Host {
		return receipt{}, problem
	}
	if s.isAbsent(to, op) {
		return receipt{}, hostDown(to)
	}

	s.skipNamedPorts()
	change := route.Change{Key: v.Key, From: v.Host, To: to.ID, Port: v.Port, MAC: v.MAC, Groups: v.Groups, Started: v.Started}
	change.Effect = s.arrival(t, v.Key, to, !s.isAtHome(t, v))
	v.guarded = v.guarded || op.Ticket.Port == v.Port
	// A held-up arrival must not hide a later placing on that host, or an arrival elsewhere in between would seem to be the last.
	if placed := s.placingBy(op); op.HeldUpMillis == 0 || to.ID != v.Host || placed.at >= v.placed.at {
		v.placed = placed
	}
	s.place(v, to.ID)
	return s.record(t, v.name, change, v.isParked()), nil
}

func (s *State) stop(t *tenant, op Op) (receipt, *api.Problem) {
	v, problem := s.vmAt(t, op.VM, op.IfMatch)
	if problem != nil {
		return receipt{}, problem
	}

	s.leavePrefixes(t, v)
	change := route.Change{Key: v.Key, From: v.Host, Port: v.Port, MAC: v.MAC, Groups: v.Groups, Effect: route.StopAtHome}
	s.removeVM(t, v)
	s.retirePort(v)
	if !s.isAtHome(t, v) {
		// Deleting the exception would uncover the block, which is an older location.
		change.Effect = route.SetMarker
		s.addMarker(t, marker{key: v.Key, seq: s.nextSeq()})
	}
	r := s.record(t, v.name, change, v.isParked())
	s.leaveSet(t, v.Groups)
	s.dropAlias(t, v)
	return r, nil
}

func (s *State) isAtHome(t *tenant, v vm) bool {
	return !v.isParked() && atHome(t.Tenant, v.Key, s.hostWithID(v.Host).Host)
}

// arrival returns the effect of a VM's coming to a host. The key is hidden if
// tables have an exception, a marker or a vacancy for it.
func (s *State) arrival(t *tenant, key route.Key, to host, hidden bool) route.Effect {
	switch {
	case !atHome(t.Tenant, key, to.Host):
		return route.SetException
	case hidden || s.unconfirmed.Has(route.Placement{Key: key}):
		return route.Remove
	default:
		return route.NoEffect
	}
}

// record emits a VM's change, and returns the receipt for it. parked says that the VM is so before the change, or after it.
func (s *State) record(t *tenant, name string, change route.Change, parked bool) receipt {
	change.Seq = s.nextSeq()
	s.noteUnconfirmed(change)
	e := s.entryFor(change, name)
	e.parked = parked
	groups := s.groups.namesOf(t.ID, change.Groups)
	if change.Groups != 0 {
		e.groups = new(groups)
	}
	s.remember(e)
	r := receipt{seq: s.Seq(), port: change.Port, mac: change.MAC, groups: groups, addr: t.Addr(change.Key).As4(), host: change.To, fed: change.Fed()}
	r.ipv6 = e.ipv6
	if change.To == 0 && !parked { // a stop names the host that the VM was on
		r.host = change.From
	}
	return r
}

// unchanged returns the receipt for a write that finds a VM as it should be.
func (s *State) unchanged(t *tenant, v vm) receipt {
	return receipt{seq: v.Seq, port: v.Port, mac: v.MAC, groups: s.groups.namesOf(t.ID, v.Groups), addr: t.Addr(v.Key).As4(), ipv6: s.objects.IPv6(t.ID),
		host: v.Host, fed: !s.isAtHome(t, v)}
}

// address returns the key for a new VM: the chosen address, or else a free one.
func (s *State) address(t *tenant, h host, chosen string, set *groupSet) (route.Key, *api.Problem) {
	if chosen == "" {
		offset, ok := s.allocate(t, h, set)
		if !ok {
			return 0, conflict(api.CodeFull, "all %d addresses of tenant %s (%s) are in use: stop a VM, or use a tenant with a larger CIDR", t.vms, t.name, t.CIDR)
		}
		return route.KeyOf(t.ID, offset), nil
	}
	key, inside := t.Key(netip.MustParseAddr(chosen))
	switch last := t.Size() - 1; {
	case !inside || key.Offset() == 0 || key.Offset() == last:
		return 0, Refusal(http.StatusUnprocessableEntity, api.CodeAddressUnfit, "tenant %s (%s) cannot use %s: choose an address from %s to %s, or leave it out",
			t.name, t.CIDR, chosen, t.Addr(route.KeyOf(t.ID, 1)), t.Addr(route.KeyOf(t.ID, last-1)))
	case t.running.has(key.Offset()):
		return 0, conflict(api.CodeAddressTaken, "another VM of tenant %s has %s: choose a different address, or leave it out", t.name, chosen)
	}
	return key, nil
}

// vmAt returns a VM, provided that its seq is ifMatch or that is zero.
func (s *State) vmAt(t *tenant, name string, ifMatch uint64) (vm, *api.Problem) {
	v, ok := s.findVM(t, name)
	switch {
	case !ok:
		return v, Refusal(http.StatusNotFound, api.CodeNoVM, "tenant %s runs no VM named %s: check the name against the tenant's list of VMs", t.name, name)
	case ifMatch != 0 && ifMatch != uint64(v.Seq):
		return v, Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "VM %s is at seq %d, not %d: read it again before you change it", name, v.Seq, ifMatch)
	}
	return v, nil
}

func hostDown(h host) *api.Problem {
	return conflict(api.CodeHostDown, "host %s is down or headless: choose a host that is up, or wait for this one", h.name)
}
