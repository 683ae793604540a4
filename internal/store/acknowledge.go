package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// recordWait is how long the servers get to record a commit. If the leader dies first,
// they learn of it only after an election, and to give up makes a saved write a 504.
const recordWait = 2 * patience

// slowRound is how long a write waits for the round before its own. Where round trips
// are slow, to wait for all of it would double the time. Quick rounds are more frequent than this anyway.
const slowRound = 50 * time.Millisecond

var errOtherHistory = errors.New("this server's log lacks that entry")

// An acknowledger holds back the answer to a committed write until one witness has noted it
// and every server has its commit record on disk, or most witnesses and a majority have.
// The answer promises that hosts get the change, even from servers that have no leader,
// and those give out only what they know to be committed.
//
// The servers are asked after the note, which makes their answers a roll call. Any
// of them that goes back does so later, and so its survey will find the note.
type acknowledger struct {
	store     *Store
	needsNote bool
	rounds    shared[bool]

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

// round has the latest write noted and recorded, and reports whether that was done in time.
func (a *acknowledger) round() bool {
	s := a.store
	a.mu.Lock()
	at := a.latest
	a.mu.Unlock()
	ctx, cancel := context.WithTimeout(s.ctx, recordWait)
	defer cancel()
	noting := witnessed
	if a.needsNote {
		noting = s.awaitNote(ctx, NoteRequest{At: at, Least: attested})
	}
	for ctx.Err() == nil {
		if a.callRoll(ctx, at, &noting) {
			return true
		}
	}
	return false
}

// callRoll reports whether enough servers have recorded an entry, given how far it is noted.
// If a majority has, and that is too few, it has more notes taken, and must then be called again.
//
// It also gives up when the roster changes. A server that has been removed
// stops, and may never answer; and it is the new members that must know.
func (a *acknowledger) callRoll(ctx context.Context, at guard.Position, noting *Noting) bool {
	s := a.store
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, changed := s.rosters.Roster()
	current := s.rosterInForce()

	// A council always counts its owner. But this server's disk may have failed, so it
	// takes the last place among the others, and counts only once it has answered.
	c := s.convene(current)
	members := guard.Council{Servers: append(slices.Clone(c.Servers), c.Own)}
	servers := newReplies(len(members.Servers))
	for place, peer := range c.servers {
		go servers.ask(ctx, place, func() error {
			_, err := link.Call[bool](ctx, peer, "Record", at)
			return err
		})
	}
	go servers.ask(ctx, len(c.servers), func() error { return s.awaitRecord(ctx, at) })

	var graceOver <-chan time.Time
	moreNotes := make(chan Noting, 1)
	for !members.Unanimous(servers.has) {
		if graceOver == nil && members.Majority(servers.has) {
			graceOver = time.After(graceFor(c.servers))
		}
		select {
		case place := <-servers.arrived:
			servers.answered[place] = true
		case <-graceOver:
			if *noting == witnessed {
				return true
			}
			go func() { moreNotes <- s.awaitNote(ctx, NoteRequest{At: at, Least: witnessed}) }()
		case *noting = <-moreNotes:
			return false
		case <-changed:
			return false
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// graceFor returns how long to wait for the last servers once a majority has answered.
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
	// The record of a history that has lost the entry passes its position too, in a later term.
	if n.commits.known().Index < at.Index || n.forks.conflicts(at) {
		return errOtherHistory
	}
	return nil
}
