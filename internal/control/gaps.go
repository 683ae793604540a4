package control

import (
	"maps"
	"slices"
	"sync"
	"time"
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

// note takes all the nodes that lack the link now.
func (g *gaps) note(names []string, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	since := map[string]time.Time{}
	for _, name := range names {
		since[name] = g.since[name]
		if since[name].IsZero() {
			since[name] = now
		}
	}
	g.since = since
}

// lasting returns the nodes that have lacked the link for at least that long, in order.
func (g *gaps) lasting(long time.Duration, now time.Time) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(g.since)), func(name string) bool { return now.Sub(g.since[name]) < long })
}

// noteGaps records which links between nodes are missing now.
func (ch *checker) noteGaps() {
	ch.unreached.note(ch.store.Unreached(), time.Now())
	running := ch.fleet.status(ch.machine.seq()).Reflectors
	ch.undialled.note(slices.DeleteFunc(ch.store.UnreachedWitnesses(), func(name string) bool { return !slices.Contains(running, name) }), time.Now())
	ch.hostless.note(ch.fleet.hostless(), time.Now())
}
