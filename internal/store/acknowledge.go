package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/link"
	"github.com/kestrel-mobile/perch/internal/witness"
)

// recordWait is how long the servers get to record a commit. If the leader dies first,
// they learn of it only after an election, and to give up makes a saved write a 504.
const recordWait = 2 * patience

// An acknowledger holds back the answer to a committed write until enough servers
// have its commit record on disk. The answer promises that hosts get the change, even
// from servers that have no leader, and those give out only what they know to be committed.
//
// Enough is what a commit takes: every server, or a majority and a reflector that
// answers. So every majority has a server that knows. While no reflector can
// pass the change on, every single server knows.
type acknowledger struct {
	store  *Store
	rounds shared[bool]

	mu     sync.Mutex
	latest guard.Position // of the writes that have waited here
}

// await reports whether a committed entry may be acknowledged. Concurrent calls share one round.
func (a *acknowledger) await(ctx context.Context, at guard.Position) bool {
	a.mu.Lock()
	if a.latest.Before(at) {
		a.latest = at
	}
	a.mu.Unlock()
	return a.rounds.do(ctx, a.round)
}

// round asks every server for its record of the latest write, and reports whether enough answer in time.
func (a *acknowledger) round() bool {
	s := a.store
	a.mu.Lock()
	at := a.latest
	a.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, recordWait)
	defer cancel()
	for ctx.Err() == nil {
		if a.roundUnderOneRoster(ctx, at) {
			return true
		}
	}
	return false
}

// roundUnderOneRoster gives up when the roster changes. A server that has been
// removed stops, and may never answer; and it is the new members that must know.
func (a *acknowledger) roundUnderOneRoster(ctx context.Context, at guard.Position) bool {
	s := a.store
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	current, changed := s.rosters.Roster()

	// A council always counts its owner. But this server's disk may have failed, so it
	// takes the last place among the others, and counts only once it has answered.
	c := s.convene(current)
	members := guard.Council{Servers: append(slices.Clone(c.Servers), c.Own), Witnesses: c.Witnesses}
	servers := newReplies(len(members.Servers))
	for place, peer := range c.servers {
		go servers.ask(ctx, place, func() error {
			_, err := link.Call[bool](ctx, peer, "Record", at)
			return err
		})
	}
	go servers.ask(ctx, len(c.servers), func() error { return s.awaitRecord(ctx, at) })

	witnesses := newReplies(len(c.witnesses))
	var askWitnesses <-chan time.Time
	for !members.Works(servers.has, witnesses.has) {
		if askWitnesses == nil && members.Majority(servers.has) {
			askWitnesses = time.After(graceFor(c.servers))
		}
		select {
		case place := <-servers.arrived:
			servers.answered[place] = true
		case place := <-witnesses.arrived:
			witnesses.answered[place] = true
		case <-askWitnesses:
			for place, reflector := range c.witnesses {
				go witnesses.ask(ctx, place, func() error {
					_, err := witness.Call(ctx, reflector, witness.Request{})
					return err
				})
			}
		case <-changed:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// graceFor returns how long to wait for the last servers before asking the reflectors.
func graceFor(servers []*link.Link) time.Duration {
	if slices.ContainsFunc(servers, func(l *link.Link) bool { return !l.Up() }) {
		return 0
	}
	return grace
}

// replies collects which of some members have answered, by their place in a council.
type replies struct {
	arrived  chan int
	answered []bool // belongs to the goroutine that reads arrived
}

func newReplies(members int) replies {
	return replies{arrived: make(chan int, members), answered: make([]bool, members)}
}

func (r replies) has(place int) bool { return r.answered[place] }

// ask repeats a call to one member until it succeeds or ctx ends.
func (r replies) ask(ctx context.Context, place int, call func() error) {
	for call() != nil {
		if !sleep(ctx, retryEvery) {
			return
		}
	}
	r.arrived <- place
}

// Record answers once this server's commit record has reached a position, on disk.
func (v service) Record(at guard.Position, _ *bool) error {
	return v.store.awaitRecord(v.store.ctx, at)
}

// awaitRecord gives up soon, so that calls do not pile up at a server that is far behind.
func (s *Store) awaitRecord(ctx context.Context, at guard.Position) error {
	n := s.running()
	if n == nil {
		return errStopped
	}
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if !n.commits.await(ctx, at) {
		return ctx.Err()
	}
	return nil
}
