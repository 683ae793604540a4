package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// recordWait is how long the servers get to record a commit. If the leader dies first,
// they learn of it only after an election, and to give up makes a saved write a 504.
const recordWait = 2 * patience

// Rounds overlap, so that a write does not wait for the one before its own. They
// begin [roundSpacing] apart, or slowRound apart once mostRounds are under way.
const (
	slowRound  = 50 * time.Millisecond
	mostRounds = 3 * callsPerRoundTrip
)

// roundSpacing returns the least time between overlapping rounds. Between sites, entries become final at the pace of
// the pipeline's calls. With the same spacing as those, a round that began late would make every later one late.
func roundSpacing(roundTrip time.Duration) time.Duration {
	if roundTrip <= leastSpacing {
		return leastSpacing
	}
	return spacingFor(roundTrip) / 2
}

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

	mu        sync.Mutex
	next      *round   // has not begun
	running   []*round // oldest first
	lastBegan time.Time
	confirmed guard.Position // by the latest round that succeeded
}

// A round has one entry noted and recorded, and with it all before it.
type round struct {
	at   guard.Position
	done chan struct{}
	ok   bool
}

// covers is false across terms: after a rollback, a later term's log may lack the entry.
func covers(later, at guard.Position) bool { return later.Term == at.Term && later.Index >= at.Index }

// await reports whether a committed entry may be acknowledged. Concurrent calls share rounds.
func (a *acknowledger) await(ctx context.Context, at guard.Position) bool {
	r := a.roundFor(at)
	if r == nil {
		return true
	}
	select {
	case <-r.done:
		return r.ok
	case <-ctx.Done():
		return false
	}
}

// roundFor returns the round to wait for, or nil if one has confirmed the entry already.
func (a *acknowledger) roundFor(at guard.Position) *round {
	a.mu.Lock()
	defer a.mu.Unlock()
	if covers(a.confirmed, at) {
		return nil
	}
	for _, r := range a.running {
		if covers(r.at, at) {
			return r
		}
	}
	if a.next != nil && a.next.at.Term == at.Term {
		a.next.at.Index = max(a.next.at.Index, at.Index)
		return a.next
	}
	a.begin(a.next) // a round of another term says nothing of this entry
	r := &round{at: at, done: make(chan struct{})}
	a.next = r
	spacing := roundSpacing(a.store.RoundTrip())
	if len(a.running) >= mostRounds {
		spacing = slowRound
	}
	if wait := spacing - time.Since(a.lastBegan); len(a.running) > 0 && wait > 0 {
		time.AfterFunc(wait, func() {
			a.mu.Lock()
			defer a.mu.Unlock()
			a.begin(r)
		})
	} else {
		a.begin(r)
	}
	return r
}

// begin starts a round, unless it has begun. The caller holds mu.
func (a *acknowledger) begin(r *round) {
	if r == nil || r != a.next {
		return
	}
	r.at = a.store.lastCommandWith(r.at)
	a.next = nil
	a.running = append(a.running, r)
	a.lastBegan = time.Now()
	go func() {
		r.ok = a.confirm(r.at)
		close(r.done)
		a.end(r)
	}()
}

func (a *acknowledger) end(r *round) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.running = slices.DeleteFunc(a.running, func(other *round) bool { return other == r })
	if r.ok && a.confirmed.Before(r.at) {
		a.confirmed = r.at
	}
	if len(a.running) == 0 {
		a.begin(a.next)
	}
}

// lastCommandWith returns the last command that was committed together with an entry. The others
// are about to be applied, and their writes would otherwise just miss the round for this one.
func (s *Store) lastCommandWith(at guard.Position) guard.Position {
	var last raft.Log
	if n := s.running(); n != nil && n.leads(at.Term) && n.disk.GetLog(n.raft.AppliedIndex(), &last) == nil {
		if last.Type == raft.LogCommand && covers(positionOf(&last), at) {
			return positionOf(&last)
		}
	}
	return at
}

// confirmWait is how long a server that has forwarded a write leaves its acknowledgement to the leader.
// The leader needs one round trip for that, where the server itself needs two.
func (s *Store) confirmWait() time.Duration { return slowRound + 4*s.RoundTrip() }

// confirm has an entry noted and recorded, and reports whether that was done in time.
func (a *acknowledger) confirm(at guard.Position) bool {
	s := a.store
	ctx, cancel := context.WithTimeout(s.ctx, recordWait)
	defer cancel()
	noting := witnessed
	if a.needsNote {
		noting = s.awaitNote(ctx, NoteRequest{At: at, Least: attested})
	}
	for ctx.Err() == nil {
		if a.callRoll(ctx, at, noting) {
			return true
		}
	}
	return false
}

// callRoll reports whether enough servers have recorded an entry, given how far it was noted before the call.
// If a majority has, and that is too few, it has more notes taken and calls a second roll. Either roll will then do.
//
// It also gives up when the roster changes. A server that has been removed
// stops, and may never answer; and it is the new members that must know.
func (a *acknowledger) callRoll(ctx context.Context, at guard.Position, noting Noting) bool {
	s := a.store
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, changed := s.mesh.Roster()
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
	secondRoll := make(chan bool, 1)
	for !members.Unanimous(servers.has) {
		if graceOver == nil && members.Majority(servers.has) {
			graceOver = time.After(graceFor(c.servers))
		}
		select {
		case place := <-servers.arrived:
			servers.answered[place] = true
		case <-graceOver:
			if noting == witnessed {
				return true
			}
			go func() {
				noting := s.awaitNote(ctx, NoteRequest{At: at, Least: witnessed})
				secondRoll <- noting == witnessed && a.callRoll(ctx, at, noting)
			}()
		case ok := <-secondRoll:
			return ok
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
