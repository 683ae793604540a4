package mirror

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The stages of a plan, in the order in which they are done. A route is set
// before the one beneath it changes, and deleted only after. So between any two
// steps an address has its old answer or its new one or, if those differ, none.
const (
	removePeers = iota
	addPeers
	removeCutOffs // a host is checked only while all that it runs is listed
	addRuns
	addLeft
	addOwns
	addHostSenders
	addCutOffs
	removeOwns
	removeLeft
	removeRuns
	closeTenants // before the shares change, as their exceptions are no longer kept up
	setExceptions
	setVacancies
	setShares
	deleteShares
	setLayouts
	deleteBlocks
	deleteVacancies
	deleteExceptions
	unwirePorts  // first, since the next VM can have the same address
	addVMSenders // prefixes name VMs by their addresses, so they change while neither the old VM nor the new one is wired
	setGroups
	setPrefixes
	deletePrefixes
	removeSenders
	deleteGroups
	fillPolicies
	setGroupSets // before any port is in them
	regroupPorts
	setDHCP // before a guest can ask
	openTenants
	wirePorts
	dropUnderPorts // see makeBeforeBreak
	deleteDHCP
	emptyTables // the tables of closed tenants, which no packet reaches
	stages
)

var (
	setStage    = [...]int{Vacancy: setVacancies, Exception: setExceptions}
	deleteStage = [...]int{Block: deleteBlocks, Vacancy: deleteVacancies, Exception: deleteExceptions}

	addSourceStage    = [...]int{CutOff: addCutOffs, Runs: addRuns, Left: addLeft, Owns: addOwns}
	removeSourceStage = [...]int{CutOff: removeCutOffs, Runs: removeRuns, Left: removeLeft, Owns: removeOwns}
)

// A plan is the making of one list of steps.
type plan struct {
	*Mirror
	now   time.Duration
	steps [stages][][]Step // in pieces, since to copy a long list as it grows takes most of the time

	count int // of steps

	changed route.HostSet           // the neighbours that differ from the last plan's
	whole   map[route.TenantID]bool // the tenants of which every route is compared
	objects []route.Object          // those that have changed
	closed  bool                    // some tenant has left the kernel

	arrivals map[Route]arrival // by the routes that are to drop their packets
}

func (p *plan) add(stage int, s Step) {
	const piece = 256
	p.count++
	switch pieces := p.steps[stage]; {
	case len(pieces) == 0:
		p.steps[stage] = [][]Step{{s}} // most plans are short
	case len(pieces[len(pieces)-1]) == piece:
		p.steps[stage] = append(pieces, append(make([]Step, 0, piece), s))
	default:
		last := &pieces[len(pieces)-1]
		*last = append(*last, s)
	}
}

// Plan returns the steps that bring the kernel up to the table, and takes them
// to be done: if they fail, Adopt must follow. Its cost goes by what has changed
// and by the host's own VMs; news of a host or a new tenant add one pass over the table.
// Work that uncovers nothing by waiting is done a part at a time: see Unfinished.
func (m *Mirror) Plan(now time.Duration) []Step {
	changes := m.table.TakeChanges()
	p := &plan{Mirror: m, now: now, objects: changes.Objects, whole: map[route.TenantID]bool{}}
	all, wasLocal := changes.All || m.adopted, m.local
	m.local, m.unfinished = maps.Collect(m.table.Ports()), false

	inherits := len(m.inherited) > 0

	var foundShares map[route.Share]netip.Addr
	if !m.planned {
		foundShares = maps.Clone(m.shares)
	}
	p.chooseTenants(all)
	if all || changes.Hosts {
		p.followNeighbours()
	}
	if !m.planned {
		p.inherit(foundShares)
	} else if now >= m.trustUntil {
		p.disinherit()
	}
	p.compareVacancies(changes.Keys)
	for id := range p.whole {
		p.compareAll(m.tenants[id])
	}
	if len(p.whole) > 0 || len(p.changed) > 0 {
		for k, h := range m.table.Mentions() {
			if p.changed.Has(h) || p.whole[k.Tenant()] {
				p.compareSoon(k)
			}
		}
	}
	for _, k := range changes.Keys {
		p.compareSoon(k)
	}
	for _, local := range []map[route.Key]route.Port{wasLocal, m.local} {
		for k := range local {
			p.compareException(k)
		}
	}
	p.compareSources(all, changes.Keys)
	for _, t := range m.tenants {
		p.fill(t)
	}
	for _, t := range m.emptying {
		p.empty(t)
	}
	p.compareDHCP()
	p.compareIPv6()
	p.compareGroupSets(changes.GroupsOf)
	p.compareWirings()
	p.comparePrefixes(changes, all || changes.Hosts || inherits, changes.Keys, slices.Collect(maps.Keys(wasLocal)), slices.Collect(maps.Keys(m.local)))
	p.makeBeforeBreak()
	m.adopted, m.planned = false, true
	return slices.Concat(slices.Concat(p.steps[:]...)...)
}

// chooseTenants opens those that have a VM here, and closes those that were deleted. A tenant whose last VM
// has left stays: a host that is cut off sends that VM's packets here for as long as the cut lasts, and they must be relayed.
func (p *plan) chooseTenants(all bool) {
	for k := range p.local {
		p.tenant(k.Tenant()).hadVM = true
	}
	for id, t := range p.tenants {
		latest, known := p.table.Tenant(id)
		if !known || !t.hadVM {
			p.close(t)
			continue
		}
		if all || t.Tenant != latest {
			t.Tenant, p.whole[id] = latest, true
			t.filling, t.dueKeys = !p.reached(t), nil
		}
	}
}

func (p *plan) close(t *tenant) {
	for w := range p.wirings {
		// A plan that failed halfway can have left a route under the port, which to unwire would uncover.
		if w.Tenant == t.ID && w.Addr.Is4() {
			p.set(t, nameOf(Exception, w.Addr, 32), netip.Addr{})
		}
	}
	if t.listed {
		p.add(closeTenants, Step{Op: CloseTenant, Tenant: t.ID})
	}
	delete(p.tenants, t.ID)
	p.emptying[t.ID], p.closed = &tenant{Tenant: route.Tenant{ID: t.ID}, routes: t.routes, vacant: t.vacant}, true
}

// followNeighbours sees to the peers, and to the blocks of hosts that have changed.
func (p *plan) followNeighbours() {
	old := p.neighbours
	p.neighbours = p.table.Neighbours()
	var shares []route.Share
	moved := p.adopted
	for id := range route.HostID(max(len(old), len(p.neighbours))) {
		if was, is := neighbour(old, id), neighbour(p.neighbours, id); was != is {
			p.changed.Add(id)
			shares, moved = append(shares, was.Block, is.Block), moved || was.Addr != is.Addr
		}
	}
	if moved {
		p.comparePeers()
	}
	if p.adopted {
		shares = slices.AppendSeq(shares, maps.Keys(p.shares))
		for _, n := range p.neighbours {
			shares = append(shares, n.Block)
		}
	}
	p.compareShares(shares)
}

func neighbour(all []fib.Neighbour, id route.HostID) fib.Neighbour {
	if int(id) >= len(all) {
		return fib.Neighbour{}
	}
	return all[id]
}

// via returns where packets for a host go: nowhere if it is this one, or down.
func (p *plan) via(id route.HostID) netip.Addr {
	if n := neighbour(p.neighbours, id); n.Up {
		return n.Addr
	}
	return netip.Addr{}
}

func (p *plan) comparePeers() {
	ids := make(map[netip.Addr]route.HostID, len(p.neighbours))
	for id, n := range p.neighbours {
		if n.Addr.IsValid() {
			ids[n.Addr] = route.HostID(id)
		}
	}
	for peer := range p.peers {
		id, stays := ids[peer.Addr]
		if !stays {
			p.add(removePeers, Step{Op: RemovePeer, Peer: peer})
		}
		if !stays || id != peer.ID {
			delete(p.peers, peer)
		}
	}
	for addr, id := range ids {
		if peer := (Peer{addr, id}); !p.peers[peer] {
			p.peers[peer] = true
			p.add(addPeers, Step{Op: AddPeer, Peer: peer})
		}
	}
}

func (p *plan) compareWirings() {
	wanted, due := make(map[Wiring]route.Key, len(p.local)), map[route.TenantID][]Wiring{}
	for k, port := range p.local {
		t := p.tenants[k.Tenant()]
		if t == nil || !t.open { // a VM can come before its tenant does, or its table is being filled
			continue
		}
		if p.table.LeftBeforeBrought(k) { // its guest may run on, and must gain nothing by its neighbours' later rules
			continue
		}
		port = p.table.PortMask.Flip(port)
		w := Wiring{port, t.ID, t.Addr(k), p.table.GuestMAC(k)}
		wanted[w] = k
		if from, present := p.ports[port]; present && p.now >= from && !p.wirings[w] && p.hasRulesFor(w, k) {
			due[t.ID] = append(due[t.ID], w)
		}
	}
	hadGroups := p.portGroups
	p.compareGroups(wanted)
	p.wireInTurns(due)
	p.noteUnwired(wanted)
	for w := range p.wirings {
		if _, stays := wanted[w]; !stays {
			delete(p.wirings, w)
			p.add(unwirePorts, Step{Op: Unwire, Wiring: w, Groups: hadGroups[w].groups})
		}
	}
}

// wireInTurns wires up to mostWirings ports, and leaves the rest to the next plans.
// Tenants take turns, so the VM of one does not wait for hundreds of another's.
func (p *plan) wireInTurns(due map[route.TenantID][]Wiring) {
	for room := mostWirings; len(due) > 0; {
		for id, ports := range due {
			if room == 0 {
				p.unfinished = true
				return
			}
			room--
			p.wirings[ports[0]] = true
			p.add(wirePorts, Step{Op: Wire, Wiring: ports[0], Groups: p.portGroups[ports[0]].groups})
			if due[id] = ports[1:]; len(ports) == 1 {
				delete(due, id)
			}
		}
	}
}
