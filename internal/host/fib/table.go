// Package fib is a host's forwarding table, and the rule by which it changes.
//
// The table has a cursor, and is the cluster's table at that seq: so it cannot
// go back, whichever reflector feeds it, and equal cursors mean equal digests.
// What a host learns ahead of its cursor lies on top until the cursor passes it.
package fib

import (
	"errors"
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// ErrGap is an update that begins beyond the cursor.
var ErrGap = errors.New("an update left a gap")

// Table is one host's table. It is not safe for concurrent use.
type Table struct {
	// PortMask turns the table's ports into those that devices are named for. It is set before any use.
	PortMask route.PortMask

	self route.HostID
	seed uint64

	cursor route.Seq // never goes down
	objectTable
	routes *route.Table
	owed   overlay[route.Route] // the routes that are pending
	// awaited has those whose hosts are up, and some that are pending no longer. It is nil until there are many, and after a change of who is up.
	awaited bySeq
	// previous has the route that an address used before its pending one, and goes on
	// using: a host that is cut off just then would otherwise drop a running VM's packets
	// for as long as the cut lasts. Each key is in owed, and that route's host is up, but see awaitsPongs and earlier.stays.
	previous overlay[earlier]

	ahead    overlay[route.Route] // each is announced, and has a seq above the cursor
	furthest route.Seq            // of all that were ever ahead

	assigned route.Seq // vms is the host's list at this seq; never goes down
	vms      map[route.Key]resident
	leavers  overlay[leaver] // no key is in vms too

	// departures has the ticks left for each VM that has just moved away: see noteDeparture.
	departures map[route.Key]int
	unwired    map[route.Key]bool // see SetUnwired
	hosted     hosted

	latestPrefixes latestPrefixes

	given   given
	brought brought

	up route.HostSet
	// headless hosts are sent packets as those that are up are. But they confirm nothing,
	// so a route that is pending for one of them drops packets, and is not waited for.
	headless route.HostSet
	saidUp   route.HostSet // see hearsay.go; nil while a reflector says who is up
	// absent hosts may have missed a stop that counts as converged. So their source addresses are checked, even if they are in up.
	absent route.HostSet
	// started has every host that was ever taken to be up or headless. Any other may be a machine that has
	// joined afresh, whose kernel still sends for the stopped VMs of the host that was removed there.
	started route.HostSet
	// renewed is set once the table has passed into a new epoch. A host of started then counts only if it is in listed too,
	// which has those that were heard of since. A table that was cut off brings along a belief in hosts that have long gone.
	renewed bool
	listed  route.HostSet
	// heardOf has those, and the hosts that a report has called headless since. That report may be from
	// before the epoch, so such a host counts as started only for as long as it is reachable.
	heardOf route.HostSet
	// seenUp has the hosts that a reflector has reported as up since this agent started, in the table's epoch.
	seenUp route.HostSet
	// recalled is the ListedEpoch of what the host's last agent left in the kernel.
	recalled route.Epoch

	guests map[netip.AddrPort]route.HostID // see guests.go; no id is in the fleet too

	changes *Changes // nil unless something mirrors the table
	journal *journal // nil unless a copy of the table is being kept up to date

	// Timeline, if not nil, is told when each change takes effect.
	Timeline func(wire.EventKind, route.Seq)
}

// An objectTable has the objects at the cursor.
type objectTable struct {
	tenants     map[route.TenantID]route.Tenant
	fleet       fleet
	objects     route.ObjectSet // of the kinds that have no field here
	prefixes    prefixSet
	groups      groupSets
	deletedSets deletedSets
}

// An earlier route is still used, though its VM has left.
type earlier struct {
	route.Route
	left route.Seq // the first of the moves that have been pending since
	// renumbered is set if the VM has not left after all: the pending route only gives it the seq of a new epoch.
	renumbered bool
	// stays is set if every one of those moves was to the host that the VM was on. The route is then right
	// whether or not that host's agent answers, so its silence is no reason to give the route up.
	stays bool
}

// New returns the empty table of a host. The seed should be random.
func New(self route.HostID, seed uint64) *Table {
	return &Table{
		self:        self,
		seed:        seed,
		objectTable: objectTable{tenants: map[route.TenantID]route.Tenant{}},
		routes:      route.NewTable(0, seed),
		vms:         map[route.Key]resident{},
	}
}

// Cursor returns the seq at which this is the cluster's table.
func (t *Table) Cursor() route.Seq { return t.cursor }

// Highest returns the latest change that the table has had any part of.
func (t *Table) Highest() route.Seq { return max(t.cursor, t.assigned, t.furthest, t.given.through) }

// SetUp says which hosts are alive. Routes to the others stay, and drop packets.
func (t *Table) SetUp(up route.HostSet) {
	if t.renewed {
		arrived := slices.Clone(up)
		arrived.RemoveAll(t.up)
		t.NoteListed(arrived)
	}
	t.AssumeUp(up)
}

// AssumeUp is SetUp for what an earlier agent believed, which is no news of any host.
func (t *Table) AssumeUp(up route.HostSet) {
	if !t.up.Equal(up) {
		t.awaited = nil
	}
	anyWentDown := !up.HasAll(t.up)
	t.up = append(t.up[:0], up...)
	t.started.AddAll(up)
	t.changes.hosts()
	if anyWentDown {
		t.DropPrevious(func(pending route.Route) bool { return !up.Has(pending.Host) && !t.previous[pending.Key].stays })
	}
}

// SetHeadless says which of the hosts that are not up are still sent packets.
func (t *Table) SetHeadless(headless route.HostSet) {
	t.headless = append(t.headless[:0], headless...)
	t.started.AddAll(headless)
	t.changes.hosts()
}

// SetAbsent says which hosts the control servers no longer wait for. It changes no route.
func (t *Table) SetAbsent(absent route.HostSet) {
	t.absent = append(t.absent[:0], absent...)
	t.changes.hosts()
}

// AssumeStarted takes over the hosts that an earlier agent had known to be up or headless.
func (t *Table) AssumeStarted(hosts route.HostSet) {
	t.started.AddAll(hosts)
	t.changes.hosts()
}

// ListedEpoch returns the table's epoch once every host that it takes to be up or headless has been heard of in that, and zero until then.
func (t *Table) ListedEpoch() route.Epoch {
	if t.renewed && !(t.heardOf.HasAll(t.up) && t.heardOf.HasAll(t.headless)) {
		return 0
	}
	return t.cursor.Epoch()
}

// RecallListedEpoch says in which epoch the hosts that are taken over from an earlier agent were heard of.
func (t *Table) RecallListedEpoch(epoch route.Epoch) { t.recalled = epoch }

// NoteListed takes hosts that a report or another host has just said to be up.
// SetUp also has those that are only not yet known to be down.
func (t *Table) NoteListed(hosts route.HostSet) {
	if t.renewed && !t.listed.HasAll(hosts) {
		t.listed.AddAll(hosts)
		t.heardOf.AddAll(hosts)
		t.changes.hosts()
	}
}

// hasStarted reports whether a host is known to have been up or headless in this epoch, or is taken to be so now.
func (t *Table) hasStarted(h route.HostID) bool {
	return t.reachable(h) || t.started.Has(h) && (!t.renewed || t.listed.Has(h))
}

func (t *Table) reachable(h route.HostID) bool { return t.up.Has(h) || t.headless.Has(h) }

// NoteReport takes the hosts that a reflector has just reported as up, and as headless.
func (t *Table) NoteReport(up, headless route.HostSet) {
	t.seenUp.AddAll(up)
	t.NoteListed(up)
	t.heardOf.AddAll(headless)
}

// KernelIsOfThisEpoch reports whether a host's kernel is known to have been programmed since the last restore.
// One that was not may deliver to VMs of the history that was given up.
func (t *Table) KernelIsOfThisEpoch(h route.HostID) bool {
	return t.seenUp.Has(h) || !t.renewed && t.started.Has(h)
}

// WasDown reports whether the table has any of these hosts as neither up nor headless.
func (t *Table) WasDown(hosts route.HostSet) bool {
	for h := range hosts.All() {
		if !t.reachable(h) {
			return true
		}
	}
	return false
}

// UsesPrevious reports whether a route that has been pending since a seq still sends packets the old way.
func (t *Table) UsesPrevious(upTo route.Seq) bool {
	for _, used := range t.previous {
		if used.left <= upTo && !used.stays && !t.awaitsPongs(used) {
			return true
		}
	}
	return false
}

// DropPreviousUpTo ends that, however many moves have followed.
func (t *Table) DropPreviousUpTo(seq route.Seq) {
	t.DropPrevious(func(pending route.Route) bool {
		used := t.previous[pending.Key]
		return used.left <= seq && !used.stays
	})
}

// DropPrevious has some pending routes drop their packets, and not send them the old way.
func (t *Table) DropPrevious(hopeless func(pending route.Route) bool) {
	for k, used := range t.previous {
		if !t.awaitsPongs(used) && hopeless(t.owed[k]) {
			delete(t.previous, k)
			t.letGo(k, t.cursor)
			t.changes.key(k)
		}
	}
}

// Apply takes an update from any reflector, however old or often repeated.
func (t *Table) Apply(u *wire.Update) error {
	switch {
	case u.From > t.cursor:
		return ErrGap
	case u.Snapshot && u.To >= t.cursor:
		t.merge(u)
	default:
		t.extend(u)
	}
	if u.To > t.cursor {
		t.advance(u.To)
	}
	return nil
}

func (t *Table) extend(u *wire.Update) {
	t.register(u.Objects, t.cursor)
	if len(u.Objects) > 0 {
		t.dropOrphans()
	}
	var few [32]route.Route
	for i := 0; i < u.Routes.Len(); i += len(few) {
		routes := u.Routes.Read(i, few[:])
		t.routes.Prefetch(routes)
		for _, r := range routes {
			switch {
			case r.Seq <= t.cursor:
				t.fulfil(r)
			case r.Seq <= u.To:
				t.put(r)
			default:
				t.runAhead(r)
			}
		}
	}
	for _, o := range u.Objects {
		if h, ok := o.Host(); ok && h.Seq > t.cursor {
			t.dropPreviousBlock(h)
		}
	}
}

// dropPreviousBlock stops pending routes from using the block of a host that has
// just joined or left. No earlier route ever led to a block's new owner.
func (t *Table) dropPreviousBlock(h route.Host) {
	t.DropPrevious(func(pending route.Route) bool {
		used := t.previous[pending.Key]
		share := t.tenants[pending.Key.Tenant()].Share(pending.Key)
		return used.Seq == 0 && (used.Host == h.ID || share == h.Block)
	})
}

// merge takes a snapshot that is no older than the cursor. Of what the table
// had, two things can be newer: a confirmation, and whatever is ahead.
func (t *Table) merge(u *wire.Update) {
	routes, owed := route.Load(new(u.Routes), t.seed)
	routes.LoadVacancies(u.Vacant)
	t.journal = nil
	t.loadObjects(u.Objects)
	t.replaceRoutes(routes, owed, u.To)
}

// replaceRoutes takes the routes of a whole table at a seq, of which those in owed are pending.
func (t *Table) replaceRoutes(routes *route.Table, owed []route.Route, at route.Seq) {
	t.changes.all()
	if at.Epoch() > max(t.cursor.Epoch(), t.recalled) {
		// A host that was removed may be back, while its machine still sends as the one that joined there since.
		t.renewed = true
		t.listed = nil
		t.heardOf = nil
		t.seenUp = nil
		t.ForgetHearsay()
	}
	old, wasOwed := t.routes, t.owed
	t.routes = routes
	t.owed, t.awaited = make(map[route.Key]route.Route, len(owed)), nil
	for _, k := range slices.Sorted(maps.Keys(wasOwed)) {
		r, held := routes.Get(k)
		if !held || r.Seq == wasOwed[k].Seq && !r.Pending() { // a tombstone that is confirmed leaves no route
			t.note(wire.EventRoute, wasOwed[k].Seq)
		}
		if r != wasOwed[k] {
			delete(t.previous, k)
		}
	}
	for _, r := range owed {
		had, held := old.Get(r.Key)
		if held && had == r.Confirmed() || !held && r.State == route.Marker && r.Seq <= t.cursor {
			t.store(r.Confirmed())
			continue
		}
		if held && had.State == route.Announced && renumbers(r, had) {
			t.previous.set(r.Key, earlier{Route: had, left: r.Seq, renumbered: true})
		}
		t.notePending(r)
	}
	t.dropLeavers()
}

// renumbers reports whether a pending route only gives another one the seq of a new epoch.
func renumbers(pending, old route.Route) bool {
	return pending.State == route.Owed && pending.Host == old.Host && pending.Seq.Epoch() > old.Seq.Epoch()
}

// awaitsPongs reports whether an address keeps its route into a new epoch, though its host is not up. If
// that host has other VMs than it should, it is soon called down. If not, its pongs confirm the route.
func (t *Table) awaitsPongs(used earlier) bool { return used.renumbered && !t.up.Has(used.Host) }

// Unpack does a little of the work that a snapshot has left for later.
func (t *Table) Unpack() { t.routes.Unpack() }

// Packed reports whether any such work is left.
func (t *Table) Packed() bool { return t.routes.Packed() }

// dropOrphans ends the pending tombstones whose host or tenant has gone. They cover no
// block any more, and nobody is left to confirm them.
func (t *Table) dropOrphans() {
	for _, r := range t.owed {
		_, hasHost := t.fleet.addr(r.Host)
		_, hasTenant := t.tenants[r.Key.Tenant()]
		if r.State == route.Marker && !(hasHost && hasTenant) {
			t.store(r.Confirmed())
		}
	}
}

// put takes the next route of an address, from the feed.
func (t *Table) put(r route.Route) {
	if early, ok := t.ahead.get(r.Key); ok && !r.Pending() && early.Seq < r.Seq {
		delete(t.ahead, r.Key)
	}
	if !r.Pending() { // as nearly all are, which spares them the look-up of their tenant
		t.store(r)
		return
	}
	if tenant, known := t.tenants[r.Key.Tenant()]; known {
		used := earlier{Route: t.lookup(tenant, r.Key), left: r.Seq, stays: true}
		if before, ok := t.previous[r.Key]; ok && before.Route == used.Route {
			used = before
		}
		delete(t.previous, r.Key)
		if used.State == route.Announced && t.up.Has(r.Host) {
			used.renumbered = renumbers(r, used.Route)
			used.stays = used.stays && r.State == route.Owed && r.Host == used.Host && used.Seq != 0 && !used.renumbered
			t.previous.set(r.Key, used)
		}
	}
	t.store(r)
}

func (t *Table) store(r route.Route) {
	t.routes.Put(r)
	t.journalRoute(r)
	t.changes.key(r.Key)
	if !r.Pending() {
		t.owed.remove(r.Key)
		t.previous.remove(r.Key)
		t.letGo(r.Key, r.Seq)
		return
	}
	t.notePending(r)
}

// notePending is for a pending route that t.routes has.
func (t *Table) notePending(r route.Route) {
	t.addPending(r)
	if r.Seq > t.cursor && t.ahead[r.Key].Seq != r.Seq {
		t.note(wire.EventOwed, r.Seq)
	}
}

// fulfil is the one change allowed at or below the cursor: a pending route is confirmed.
func (t *Table) fulfil(r route.Route) {
	pending, ok := t.owed[r.Key]
	if ok && pending.Seq == r.Seq && (r.State == route.Announced || r.State == route.Removed) {
		t.store(pending.Confirmed())
		t.note(wire.EventRoute, r.Seq)
	}
}

// runAhead takes a route from beyond the cursor, unless it has a newer one.
func (t *Table) runAhead(r route.Route) {
	if r.Pending() || r.Seq <= max(t.cursor, t.ahead[r.Key].Seq) {
		return
	}
	_, known := t.fleet.addr(r.Host)
	if !known && r.Host != 0 && r.Host != t.self {
		return // its host has only just joined, and the feed will bring both
	}
	t.ahead.set(r.Key, r)
	t.furthest = max(t.furthest, r.Seq)
	t.changes.key(r.Key)
	t.note(wire.EventRoute, r.Seq)
	t.letGo(r.Key, r.Seq)
}

// advance moves the cursor, and lets go of what it has caught up with.
func (t *Table) advance(to route.Seq) {
	t.cursor = to
	t.note(wire.EventCursor, to)
	for k, r := range t.ahead {
		if r.Seq <= to {
			t.fulfil(r)
			delete(t.ahead, k)
			t.changes.key(k)
		}
	}
	t.dropLeavers()
	t.dropGiven()
	t.dropBrought()
	t.trimOverlays()
}

// dropLeavers ends delivery to the VMs whose moves the cursor has passed, unless the table still leads here.
func (t *Table) dropLeavers() {
	for k := range t.leavers {
		if t.previous[k].Host != t.self {
			t.letGo(k, t.cursor)
		}
	}
}

func (t *Table) note(kind wire.EventKind, seq route.Seq) {
	if t.Timeline != nil {
		t.Timeline(kind, seq)
	}
}
