package rib

import (
	"cmp"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// Outcome is what came of an announcement.
type Outcome uint8

const (
	Known    Outcome = iota // it changes nothing: a repeat, a VM that has gone since, or one that its block covers
	Accepted                // it made a route usable
	Early                   // its intent has not come yet
	Forged                  // the change with that seq says otherwise
)

// Announce checks a host's claim against the intent.
func (r *RIB) Announce(p route.Placement, now time.Duration) Outcome {
	if p.Seq > r.Intent() {
		return Early
	}
	if p.Seq > r.oldest {
		e := r.entry(p.Seq)
		if e.Key != p.Key || e.To != p.Host {
			return Forged
		}
		if p.Seq > r.cursor && e.Effect != route.NoEffect && !e.announced {
			if e.announced = true; e.waitUntil != 0 && now > e.waitUntil-Wait/2 && !r.unwired(e) {
				r.slowAt = now
			}
			return Accepted
		}
	}
	rt, owed := r.owed[p.Key]
	if !owed || rt.Seq != p.Seq || rt.Host != p.Host {
		return Known
	}
	// What came with the image, most hosts have had for long. To feed it again
	// would be the resync storm; the few that are owed it ask.
	if rt.State = route.Announced; rt.Seq > r.loaded || r.excused[rt.Seq] {
		r.strays = append(r.strays, stray{Route: rt})
	}
	r.put(rt)
	return Accepted
}

// Withdraw notes that a host has let go of an address, because of the change
// with that seq. It can only end the wait for an older announcement from that
// same host, so it does no harm however late it comes.
func (r *RIB) Withdraw(p route.Placement) {
	if p.Seq <= r.cursor || p.Seq > r.Intent() {
		return
	}
	if e := r.entry(p.Seq); e.Key == p.Key && e.From == p.Host && e.replaces > r.cursor {
		r.entry(e.replaces).waitUntil = 0
	}
}

// Change returns a change of the recent history.
func (r *RIB) Change(seq route.Seq) (route.Change, bool) {
	if seq <= r.oldest || seq > r.Intent() {
		return route.Change{}, false
	}
	return r.entry(seq).Change, true
}

// Owed returns how many routes of the table are owed, and not excused.
func (r *RIB) Owed() int { return len(r.owed) - len(r.excused) }

// OwedUpTo returns the owed routes of changes up to a seq, by host.
func (r *RIB) OwedUpTo(seq route.Seq) map[route.HostID][]route.Route {
	owed := map[route.HostID][]route.Route{}
	for _, rt := range r.owed {
		if rt.Seq <= seq {
			owed[rt.Host] = append(owed[rt.Host], rt)
		}
	}
	return owed
}

// Owes reports whether a route that was owed still is, and has no excuse.
func (r *RIB) Owes(rt route.Route) bool { return r.owed[rt.Key] == rt && !r.excused[rt.Seq] }

// Summary tells a peer which announcements this reflector has.
func (r *RIB) Summary() *wire.Summary {
	s := &wire.Summary{Cursor: r.cursor, Excused: r.AllExcused()}
	for _, rt := range r.owed {
		s.Owed = append(s.Owed, rt.Seq)
	}
	slices.Sort(s.Owed)
	return s
}

// Vouched returns the announcements that a peer's summary has and this RIB
// lacks. The summary is silent on a VM that had moved on by its cursor, so it
// can be read only with an intent that goes as far, and only for VMs that are
// still in place.
func (r *RIB) Vouched(s *wire.Summary) (vouched []route.Placement, ok bool) {
	if s.Cursor > r.Intent() {
		return nil, false
	}
	consider := func(p route.Placement) {
		if _, owed := slices.BinarySearch(s.Owed, p.Seq); !owed && p.Seq <= s.Cursor && r.list(p.Host).vms[p.Key].seq == p.Seq {
			vouched = append(vouched, p)
		}
	}
	for _, rt := range r.owed {
		consider(route.Placement{Key: rt.Key, Seq: rt.Seq, Host: rt.Host})
	}
	for _, e := range r.waiting() {
		if e.Effect == route.SetException && !e.announced {
			consider(route.Placement{Key: e.Key, Seq: e.Seq, Host: e.To})
		}
	}
	slices.SortFunc(vouched, func(a, b route.Placement) int { return cmp.Compare(a.Seq, b.Seq) })
	return vouched, true
}
