package control

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Nodes that have just started take a moment to dial each other, and that is no fault.
const (
	controlsDialWithin = 2 * time.Second
	hostsDialWithin    = 10 * time.Second
)

// gaps remembers since when each of some nodes has lacked a link.
type gaps struct {
	mu    sync.Mutex
	since map[string]time.Time
}

// note takes all the nodes that lack it now.
func (g *gaps) note(names []string, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	since := map[string]time.Time{}
	for _, name := range names {
		if since[name] = g.since[name]; since[name].IsZero() {
			since[name] = now
		}
	}
	g.since = since
}

// lasting returns those that have lacked it for so long, in order.
func (g *gaps) lasting(long time.Duration, now time.Time) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.since)), func(name string) bool { return now.Sub(g.since[name]) < long })
}

func (s *server) noteGaps() {
	s.unreached.note(s.store.Unreached(), time.Now())
	running := s.fleet.status(s.machine.seq()).Reflectors
	s.undialled.note(slices.DeleteFunc(s.store.UnreachedWitnesses(), func(name string) bool { return !slices.Contains(running, name) }), time.Now())
	s.hostless.note(s.fleet.hostless(), time.Now())
}

// hostless returns the reflectors that have no session with any host, if another has.
func (f *fleet) hostless() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	var with, without []string
	for r := range f.tally.Reflectors() {
		if slices.ContainsFunc(f.tally.Registered(), func(h route.HostID) bool { return f.tally.Hears(r, h) }) {
			with = append(with, r.Name)
		} else {
			without = append(without, r.Name)
		}
	}
	return slices.DeleteFunc(without, func(name string) bool { return len(with) == 0 || slices.Contains(with, name) })
}
