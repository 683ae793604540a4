package replica

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// SpareBeats is how many beats a server may miss before its writes are refused. A beat is one step of the log's
// clock, intent.BeatEvery. A repeated write must get its first answer for 10 minutes, which is up to 20 beats.
// A BeatRun may count one more than there were when the request was sent. With the spare ones that makes 23,
// and an idempotency key lasts until the 24th beat after its write.
const SpareBeats = 2

// A BeatTracker bounds the age of requests without this server's clocks, which a hypervisor can pause. For each
// connection it knows a count of the log's beats that is no later than any request which may still come on it.
// The log refuses a write if keys have expired long after that count: see intent.Command.LastBeat.
type BeatTracker struct {
	mu      sync.Mutex
	current *BeatRun
	first   *BeatRun  // of the connections that came before the server had read its disk
	heard   time.Time // when the log last told its count
}

// A BeatRun is a period in which the server has missed no beat. A connection stays in the one in which
// it began: after a gap, a request on it may have waited there for as long as the gap lasted.
type BeatRun struct {
	beats uint64
	since time.Time // when they were counted
}

// Join returns the BeatRun of a new connection, given the beats that this server has applied.
// Those do not extend a run, because a server that catches up applies old beats one by one.
func (b *BeatTracker) Join(applied uint64, now time.Time) *BeatRun {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current == nil || applied > b.current.beats+1 {
		b.current = &BeatRun{applied, now}
	}
	b.first = cmp.Or(b.first, b.current)
	return b.current
}

// Recall takes a count that the log had before this process started, and so before any of its connections.
func (b *BeatTracker) Recall(beats uint64, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current == nil {
		b.current = &BeatRun{beats, now}
	}
	b.first = cmp.Or(b.first, b.current)
	b.first.beats = max(b.first.beats, beats)
}

// Note takes a count that the log had at some moment after the time asked.
func (b *BeatTracker) Note(beats uint64, asked, now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.heard = now
	switch c := b.current; {
	case c != nil && (beats == c.beats || asked.Before(c.since)): // or answers from before a pause could add up
	case c != nil && beats == c.beats+1:
		*c = BeatRun{beats, now}
	default:
		b.current = &BeatRun{beats, now}
	}
}

// LastBeat returns the intent.Command.LastBeat of a request, and whether its connection's run is over.
func (b *BeatTracker) LastBeat(of *BeatRun) (beat uint64, over bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return of.beats + SpareBeats, of != b.current
}

func (b *BeatTracker) silence(now time.Time) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return now.Sub(b.heard)
}

// AskForBeats keeps up the count of a server that forwards writes and passes no barrier, as with a full disk.
func (r *Replica) AskForBeats(ctx context.Context) {
	if r.Beats.silence(time.Now()) > readBeatsEvery*3/2 && r.Log.Leader() != "" {
		ctx, cancel := context.WithTimeout(ctx, RequestLimit)
		defer cancel()
		_, _ = r.Propose(ctx, intent.Command{At: time.Now()}) // it is tried again
	}
}

// Beats returns how many of the log's beats this server has applied.
func (m *Machine) Beats() (beats uint64) {
	m.Read(func(s *intent.State) { beats = s.Beats() })
	return beats
}
