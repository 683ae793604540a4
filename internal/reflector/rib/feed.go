package rib

import (
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Position is how far a session has been fed. All sessions follow the same
// history, so this is all that a reflector keeps for each.
type Position struct {
	Cursor route.Seq
	strays int
}

// End returns the position of a session that has been fed everything.
func (r *RIB) End() Position { return Position{r.cursor, r.straysGone + len(r.strays)} }

// Resume returns the position of a host that comes with a cursor, which it may
// have from any reflector.
func (r *RIB) Resume(cursor route.Seq) Position { return Position{cursor, r.End().strays} }

// Then returns where a session is once it has also been sent the changes, but
// not the strays, up to end.
func (p Position) Then(end Position) Position { return Position{end.Cursor, min(p.strays, end.strays)} }

// LastFed returns the seq of the last change that every host must hear of.
func (r *RIB) LastFed() route.Seq { return r.lastFed }

// HasNews reports whether a session lacks anything besides a newer cursor.
func (r *RIB) HasNews(p Position) bool { return p.Cursor < r.lastFed || p.strays < r.End().strays }

// Behind returns how many changes and strays lie between p and End.
func (r *RIB) Behind(p Position) int { return int(r.cursor-p.Cursor) + r.End().strays - p.strays }

// Reaches reports whether the history goes back far enough for Since.
func (r *RIB) Reaches(p Position) bool {
	return p.Cursor >= r.oldest && (p.Cursor > 0 || r.cursor == 0)
}

// Earliest returns the lowest cursor that Reaches accepts, once there has been a change.
func (r *RIB) Earliest() route.Seq { return max(r.oldest, 1) }

// Since returns what takes a session from p, which is no further than End, to
// End. However long the backlog, it holds each address once, unless its route is pending,
// and of each object only its last body and its deletions.
func (r *RIB) Since(p Position) *wire.Update {
	u := &wire.Update{From: p.Cursor, To: r.cursor}
	for _, s := range r.strays[max(0, p.strays-r.straysGone):] {
		if r.stillStray(s, p.Cursor) {
			u.Routes.Add(s.Route)
		}
	}
	for seq := p.Cursor + 1; seq <= r.cursor; seq++ {
		if (seq-p.Cursor)%prefetched == 1 {
			r.prefetch(seq)
		}
		e := r.entry(seq)
		if e.Object != nil && !r.isSuperseded(e.Object) {
			u.Objects = append(u.Objects, *e.Object)
		}
		if e.Key != 0 {
			r.addRoutes(&u.Routes, e)
		}
	}
	return u
}

// isSuperseded reports whether a later change, up to the cursor, makes a version of an object needless.
// That never goes for a tenant or a host, whose coming and going also change which routes count.
func (r *RIB) isSuperseded(o *route.Object) bool {
	if o.Deleted() || o.Kind == route.KindTenant || o.Kind == route.KindHost {
		return false
	}
	latest, _ := r.objects.Get(o.Kind, o.ID)
	return latest.Deleted() || latest.Seq > o.Seq
}

// prefetched is how many changes have their routes fetched from memory together. A large table fits in no cache.
const prefetched = 32

func (r *RIB) prefetch(from route.Seq) {
	var few [prefetched]route.Route
	routes := few[:min(prefetched, r.cursor-from+1)]
	for i := range routes {
		routes[i].Key = r.entry(from + route.Seq(i)).Key
	}
	r.table.Prefetch(routes)
}

// addRoutes adds what a host needs of one change, given where its address is at the cursor.
func (r *RIB) addRoutes(routes *wire.Routes, e *entry) {
	now, held := r.route(e.Key)
	if now.Pending() {
		// A host goes on using its last route while the next is pending. So it must
		// know the steps in between, and above all whether the VM has stopped.
		if step, ok := e.step(); ok {
			routes.Add(step)
		}
	}
	switch {
	case held && now.Seq == e.Seq:
		routes.Add(now)
		r.noteFed(now)
	case now.State == route.Vacant && e.Effect == route.SetVacant:
		routes.Add(route.Route{Key: e.Key, Seq: e.Seq, State: route.Vacant})
	case !held && (e.Effect == route.Remove || e.Effect == route.SetVacant || e.stopsAfterMove()):
		routes.Add(route.Route{Key: e.Key, Seq: e.Seq, State: route.Removed})
	}
}

// stopsAfterMove reports whether the change is a stop at home of a VM that may have
// moved. A host may still have the move home as pending, and so send to the VM's old
// host: its cursor must not pass the stop without a route that ends that.
func (e *entry) stopsAfterMove() bool {
	startedAt := route.Seq(e.Port)
	return e.Effect == route.StopAtHome && e.replaces != startedAt
}

// step returns a route that is safe to use from this change on, unless that has to be confirmed first.
func (e *entry) step() (route.Route, bool) {
	switch _, needsHost := e.Pending(); {
	case e.Effect == route.StopAtHome:
		return route.Route{Key: e.Key, Seq: e.Seq, State: route.Marker}, true
	case e.Effect == route.NoEffect:
		return route.Route{Key: e.Key, Seq: e.Seq, State: route.Removed}, true
	case needsHost && !e.announced:
		return route.Route{}, false
	}
	return e.Route()
}

// stillStray reports whether a route needs feeding out of order to a session at a cursor.
func (r *RIB) stillStray(s stray, cursor route.Seq) bool {
	if s.early || s.Seq > cursor {
		return s.Seq > r.cursor
	}
	now, held := r.route(s.Key)
	return now == s.Route || !held && s.State == route.Removed
}

// ManyPending is the most pending routes of a snapshot whose confirmations are fed one by one.
// With more, hosts ask for the summary, which confirms any number of routes in a few bytes.
const ManyPending = 1 << 14

// Snapshot returns what takes any session that is no further than End to End.
func (r *RIB) Snapshot() *wire.Update {
	u := &wire.Update{
		To:       r.cursor,
		Snapshot: true,
		Vacant:   r.table.Vacancies().Pages(),
		Objects:  r.objects.Sorted(),
	}
	var sorter route.Sorter
	for n := range route.Parts {
		routes := sorter.Part(r.table, n)
		for i := 0; i < len(routes) && r.pending.count > 0; i++ {
			routes[i] = r.pending.trueState(routes[i])
		}
		u.Routes.Add(routes...)
	}
	if r.Owed() <= ManyPending {
		r.pending.markAllFed()
	}
	return u
}

// noteFed sees to it that a route which is sent as pending is sent again when it is confirmed.
func (r *RIB) noteFed(rt route.Route) {
	if rt.Pending() && rt.Seq <= r.loaded {
		r.pending.markFed(rt.Placement())
	}
}

// Confirmed returns what has become of those of a host's pending routes that are pending no longer.
func (r *RIB) Confirmed(pending []route.Placement) *wire.Update {
	u := &wire.Update{}
	for _, p := range pending {
		switch rt, held := r.route(p.Key); {
		case held && rt.State == route.Announced:
			u.Routes.Add(rt)
		case !held && p.Seq <= r.cursor && r.Home(p.Key) == p.Host:
			// While a host has its block, only its own confirmation uncovers an address there.
			u.Routes.Add(route.Route{Key: p.Key, Seq: p.Seq, State: route.Removed})
		}
	}
	return u
}

// Contradicts reports whether a table with that cursor and digest is known to be wrong.
func (r *RIB) Contradicts(cursor route.Seq, digest uint64) bool {
	return cursor > max(r.loaded, r.oldest) && cursor <= r.cursor && r.entry(cursor).digest != digest
}

// WholeDigest returns the digest of the table at a cursor, with its tenants and hosts, if that is known.
func (r *RIB) WholeDigest(cursor route.Seq) (digest uint64, known bool) {
	switch {
	case cursor == r.loaded:
		return r.loadedDigest, true
	case cursor > max(r.loaded, r.oldest) && cursor <= r.cursor:
		return r.entry(cursor).whole, true
	}
	return 0, false
}
