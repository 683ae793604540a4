// Package fib is a host's forwarding table, and the rule by which it changes.
//
// The table has a cursor, and is the cluster's table at that seq: so it cannot
// go back, whichever reflector feeds it, and equal cursors mean equal digests.
// What a host learns ahead of its cursor lies on top until the cursor passes it.
package fib

import (
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// ErrGap is an update that begins beyond the cursor.
var ErrGap = errors.New("an update left a gap")

// Table is one host's table. It is not safe for concurrent use.
type Table struct {
	self route.HostID
	seed uint64

	cursor  route.Seq // never goes down
	tenants map[route.TenantID]route.Tenant
	fleet   fleet
	routes  *route.Table
	owed    map[route.Key]route.Route // the routes that are in state Owed

	ahead map[route.Key]route.Route // each is announced, and has a seq above the cursor

	assigned route.Seq // vms is the host's list at this seq; never goes down
	vms      map[route.Key]resident
	leavers  map[route.Key]leaver // no key is in vms too

	up    route.HostSet
	holes holes

	changes *Changes // nil unless something mirrors the table

	// Timeline, if not nil, is told when each change takes effect.
	Timeline func(wire.EventKind, route.Seq)
}

// New returns the empty table of a host. The seed should be random.
func New(self route.HostID, seed uint64) *Table {
	return &Table{
		self:    self,
		seed:    seed,
		tenants: map[route.TenantID]route.Tenant{},
		routes:  route.NewTable(0, seed),
		owed:    map[route.Key]route.Route{},
		ahead:   map[route.Key]route.Route{},
		vms:     map[route.Key]resident{},
		leavers: map[route.Key]leaver{},
	}
}

// Cursor returns the seq at which this is the cluster's table.
func (t *Table) Cursor() route.Seq { return t.cursor }

// SetUp says which hosts are alive. Routes to the others stay, and drop packets.
func (t *Table) SetUp(up route.HostSet) {
	t.up = append(t.up[:0], up...)
	t.changes.hosts()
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
	t.register(u, t.cursor)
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
}

// merge takes a snapshot that is no older than the cursor. Of what the table
// had, two things can be newer: an announcement, and whatever is ahead.
func (t *Table) merge(u *wire.Update) {
	t.changes.all()
	old, wasOwed := t.routes, t.owed
	routes, owed := route.Load(new(u.Routes), t.seed)
	t.routes, t.owed, t.fleet = routes, map[route.Key]route.Route{}, newFleet(len(u.Hosts))
	clear(t.tenants)

	t.register(u, 0)
	for _, k := range slices.Sorted(maps.Keys(wasOwed)) {
		if r, ok := routes.Get(k); ok && r.Seq == wasOwed[k].Seq && r.State != route.Owed {
			t.note(wire.EventRoute, r.Seq)
		}
	}
	for _, r := range owed {
		if had, ok := old.Get(r.Key); ok && had.Seq == r.Seq {
			r.State = had.State
		}
		t.put(r)
	}
}

// Unpack does a little of the work that a snapshot has left for later.
func (t *Table) Unpack() { t.routes.Unpack() }

// Packed reports whether any such work is left.
func (t *Table) Packed() bool { return t.routes.Packed() }

// register takes the tenants and hosts that changed after a seq.
func (t *Table) register(u *wire.Update, after route.Seq) {
	for _, tenant := range u.Tenants {
		switch {
		case tenant.Seq <= after:
		case tenant.CIDR.IsValid():
			t.tenants[tenant.ID] = tenant
		default:
			delete(t.tenants, tenant.ID)
		}
	}
	for _, h := range u.Hosts {
		if h.Seq > after {
			t.fleet.put(h)
			t.changes.hosts()
		}
	}
}

func (t *Table) put(r route.Route) {
	t.routes.Put(r)
	t.changes.key(r.Key)
	if r.State != route.Owed {
		delete(t.owed, r.Key)
		return
	}
	t.owed[r.Key] = r
	if r.Seq > t.cursor && t.ahead[r.Key].Seq != r.Seq {
		t.note(wire.EventOwed, r.Seq)
	}
}

// fulfil is the one change allowed at or below the cursor: announced beats owed.
func (t *Table) fulfil(r route.Route) {
	if owed, ok := t.owed[r.Key]; ok && owed.Seq == r.Seq && r.State == route.Announced {
		owed.State = route.Announced
		t.put(owed)
		t.note(wire.EventRoute, r.Seq)
	}
}

// runAhead takes a route from beyond the cursor, unless it has a newer one.
func (t *Table) runAhead(r route.Route) {
	if r.State == route.Owed || r.Seq <= max(t.cursor, t.ahead[r.Key].Seq) {
		return
	}
	t.ahead[r.Key] = r
	t.changes.key(r.Key)
	t.note(wire.EventRoute, r.Seq)
	if t.leavers[r.Key].left <= r.Seq {
		delete(t.leavers, r.Key)
	}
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
	for k, l := range t.leavers {
		if l.left <= to {
			delete(t.leavers, k)
		}
	}
}

func (t *Table) note(kind wire.EventKind, seq route.Seq) {
	if t.Timeline != nil {
		t.Timeline(kind, seq)
	}
}
