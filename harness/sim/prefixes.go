package sim

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// This file adds prefixes and parking to a world's load, and holds prefixes to the promises of an address.

// Each tenant may have a pool, and a default route around it. Packets go to an address in both.
var (
	prefixCIDRs = map[string]string{"pool": "100.64.0.0/16", "default": "0.0.0.0/0"}
	subscriber  = netip.MustParseAddr("100.64.0.9")
	// watchedSlots are followed after every message, and all slots once the cluster has converged.
	watchedSlots = []route.Slot{0, 17, 47}
)

// prefixTruth is who should get the subscriber's packets in each tenant, by the API's reads alone.
type prefixTruth struct {
	versions map[route.TenantID][]prefixVersion // oldest first
	// A VM is known by the seq of its start, as a later one may have its name, its address and its port.
	startOf map[route.Seq]route.Seq // of the VM that each start or move placed
	startAt map[route.Key]route.Seq // of the VM that has each address now
}

// A prefixVersion has the VMs of the longest prefix from one change on.
type prefixVersion struct {
	seq          route.Seq
	via, standby []api.VM
	starts       []route.Seq // of all of those
}

func newPrefixTruth() *prefixTruth {
	return &prefixTruth{versions: map[route.TenantID][]prefixVersion{}, startOf: map[route.Seq]route.Seq{}, startAt: map[route.Key]route.Seq{}}
}

// amendWithPrefixes turns some of the load's writes into parks and changes of prefixes.
func (w *world) amendWithPrefixes(op *api.Op) {
	name := []string{"pool", "pool", "default"}[w.IntN(3)]
	switch draw := w.IntN(24); {
	case draw < 3 && op.Verb == api.Move:
		op.Verb, op.Host = api.Park, ""
	case draw == 3:
		*op = api.Op{Verb: api.DeletePrefix, Tenant: op.Tenant, Name: name}
	case draw > 18:
		var vms []string
		for _, n := range w.Perm(vmsPerTenant) {
			if vm, missing := w.truth.state.VM(op.Tenant, fmt.Sprint("vm", n)); missing == nil {
				vms = append(vms, vm.Name)
			}
		}
		via := min(len(vms), 1+w.IntN(vmsPerTenant))
		standby := vms[via:min(len(vms), via+w.IntN(2))]
		*op = api.Op{Verb: api.PutPrefix, Tenant: op.Tenant, Name: name, CIDR: prefixCIDRs[name], Via: api.ListOf(vms[:via]...), Standby: api.ListOf(standby...)}
	}
}

// notePrefixes follows a change that has just been committed.
func (w *world) notePrefixes(c route.Change) {
	if w.prefixes == nil {
		return
	}
	if c.To != 0 {
		if w.truth.verbAt(c.Seq) == api.Start {
			w.prefixes.startAt[c.Key] = c.Seq
		}
		w.prefixes.startOf[c.Seq] = w.prefixes.startAt[c.Key]
	}
	if c.Object != nil && c.Object.Kind == route.KindPrefix {
		id := route.PrefixID(c.Object.ID).Tenant()
		now := w.longestPrefix(id)
		now.seq = c.Seq
		tenant, _ := w.truth.state.TenantByID(id)
		for _, vm := range slices.Concat(now.via, now.standby) {
			key, _ := tenant.Key(vm.Address)
			now.starts = append(now.starts, w.prefixes.startAt[key])
		}
		w.prefixes.versions[id] = append(w.prefixes.versions[id], now)
	}
}

func (w *world) longestPrefix(id route.TenantID) (v prefixVersion) {
	_, tenant := w.truth.state.TenantByID(id)
	p, missing := w.truth.state.Prefix(tenant, "pool")
	if missing != nil {
		p, _ = w.truth.state.Prefix(tenant, "default")
	}
	read := func(names []string) (vms []api.VM) {
		for _, name := range names {
			vm, missing := w.truth.state.VM(tenant, name)
			if missing != nil {
				w.failf("prefix %s/%s names %s, which has stopped", tenant, p.Name, name)
			}
			vms = append(vms, vm)
		}
		return vms
	}
	return prefixVersion{via: read(p.Via), standby: read(p.Standby)}
}

// followFlow is follow for one slot of the subscriber's packets.
func (w *world) followFlow(from *host, id route.TenantID, slot route.Slot) (path []route.HostID, d fib.Decision) {
	path = append(path, from.id)
	d = from.table.ForwardFlow(id, subscriber, slot)
	for d.Result == probe.Forwarded {
		next := w.hosts[d.Next-1]
		if slices.Contains(path, next.id) || len(path) > 2 {
			w.failf("a packet for a prefix of tenant %d loops, or is relayed twice: %v, then %d", id, path, next.id)
		}
		if w.err != nil || !next.running || !next.speaker.Ready() {
			break
		}
		d = next.table.ReceiveFlow(id, subscriber, slot, path[len(path)-1], len(path) > 1)
		path = append(path, next.id)
	}
	return path, d
}

// checkPrefixes runs after each message. A packet may reach only a VM that is a member at the delivering host's
// cursor or later. So no VM that was never a member gets one, not even at a member's old address.
func (w *world) checkPrefixes(h *host) {
	if w.prefixes == nil {
		return
	}
	for id := route.TenantID(1); int(id) <= len(cidrs); id++ {
		for _, slot := range watchedSlots {
			path, d := w.followFlow(h, id, slot)
			if d.Result != probe.Delivered {
				continue
			}
			last := w.hosts[path[len(path)-1]-1]
			if d.Tenant != id || !w.prefixes.wasMemberSince(id, w.prefixes.startOf[d.Seq], last.table.Cursor()) {
				w.failf("%s delivers a packet for a prefix of tenant %d to the VM placed by %d, which is no member", last.name, id, d.Seq)
			}
		}
	}
}

// wasMemberSince reports whether the VM with a start was a member just before a seq, or at any time since.
// A stop changes both of a tenant's prefixes, and a table at the first of those changes may still have the VM.
func (t *prefixTruth) wasMemberSince(id route.TenantID, start, seq route.Seq) bool {
	for _, v := range slices.Backward(t.versions[id]) {
		if slices.Contains(v.starts, start) {
			return true
		}
		if v.seq < seq {
			return false
		}
	}
	return false
}

// checkPrefixesConverged wants all hosts to send each slot straight to one VM: a member that runs on a host that does, or else such a standby.
// It returns those VMs' addresses.
func (w *world) checkPrefixesConverged() map[route.TenantID][route.Slots]route.Key {
	chosen := map[route.TenantID][route.Slots]route.Key{}
	for id := route.TenantID(1); w.prefixes != nil && int(id) <= len(cidrs); id++ {
		isOut := func(vm api.VM) bool { return vm.Parked || !w.hosts[w.truth.state.HostID(vm.Host)-1].running }
		v := w.longestPrefix(id)
		owed := slices.DeleteFunc(v.via, isOut)
		if len(owed) == 0 {
			owed = slices.DeleteFunc(v.standby, isOut)
		}
		var members [route.Slots]route.Key
		for _, h := range w.hosts {
			for slot := route.Slot(0); slot < route.Slots && h.running && !h.removed; slot++ {
				path, d := w.followFlow(h, id, slot)
				reached := d.Result == probe.Delivered && len(path) <= 2 && slices.ContainsFunc(owed, func(vm api.VM) bool { return vm.Seq == uint64(d.Seq) })
				dropped := d.Result == probe.NoRoute && len(path) == 1
				if len(owed) > 0 && !reached || len(owed) == 0 && !dropped || members[slot] != 0 && members[slot] != d.Member {
					w.failf("%s sends slot %d of tenant %d by %v, to end in %+v; others send it to %v, and it is owed to one of %+v", h.name, slot, id, path, d, members[slot], owed)
				}
				members[slot] = d.Member
			}
		}
		chosen[id] = members
	}
	return chosen
}
