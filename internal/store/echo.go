package store

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A resumed leader learns that its connection to a witness is dead only when it sends something, and is reset. Members that
// were resumed with it could confirm a write before that. So no entry is confirmed until every witness in reach has answered
// an echo since it was appended. An echo waits for no disk. A reset in its place begins a probation: see probation.go.
// A kernel that still has the old connection sends no reset, and ignores the echo. So a witness that is silent is also dialled afresh.

const (
	// echoWait is how long a witness gets to answer an echo, beyond two round trips.
	echoWait = vetoWait
	// freshDialWait is how long it then gets for a handshake, beyond three.
	freshDialWait = silence / 2
)

// An echoState is what the echoes have shown of one witness's connection.
type echoState struct {
	// aliveAt is where the log ended, in which term, when the last answer came.
	aliveAt guard.Position
	// overdue is true while an echo has been unanswered for too long. Nothing waits for the witness meanwhile.
	overdue bool
	// underWay is true while an echo is neither answered nor overdue. The witness is then awaited even if its link goes down.
	underWay bool
}

// echoFarWitnesses is for an entry that is about to be appended. Echoes that take long then travel while it is committed.
func (no *notary) echoFarWitnesses() {
	if no.anyIsFar.Load() {
		no.mu.update(func() { no.earlyEchoes++ })
	}
}

// allEchoed reports whether every witness in reach has answered since an entry was appended, or is overdue. The caller holds mu.
func (no *notary) allEchoed(c *council, at guard.Position) bool {
	for w, l := range c.witnesses {
		echo := no.echoes[l]
		isAwaited := (echo.underWay || l.Up()) && !echo.overdue && !covers(echo.aliveAt, at)
		if isAwaited && c.Witnesses[w] != guard.Out {
			return false
		}
	}
	return true
}

// echo sends a witness an echo whenever it is told of a mark, or one is asked for early. It sends one at a time.
func (no *notary) echo(ctx context.Context, l *link.Link) {
	var answered, asked uint64
	for !l.Closed() && no.mu.await(ctx, func() bool { asked = no.pushes + no.earlyEchoes; return asked > answered }) {
		if no.awaitEcho(ctx, l) != nil {
			no.mu.update(func() { delete(no.echoes, l) }) // which has the waiters look at the link again
			if !sleep(ctx, retryEvery) {
				return
			}
			continue
		}
		answered = asked
		if l.RoundTrip() > leastSpacing {
			no.anyIsFar.Store(true)
		}
		end := guard.Position{Term: no.node.raft.CurrentTerm(), Index: no.node.raft.LastIndex()}
		no.mu.update(func() { no.echoes[l] = echoState{aliveAt: end} })
	}
}

func (no *notary) awaitEcho(ctx context.Context, l *link.Link) error {
	no.mu.Lock()
	no.echoes[l] = echoState{aliveAt: no.echoes[l].aliveAt, underWay: true}
	no.mu.Unlock()
	pending, end := context.WithCancel(ctx)
	done := make(chan error, 1)
	go func() {
		done <- l.Echo()
		end()
	}()
	if sleep(pending, no.waits.echo+2*l.RoundTrip()) && no.answersAfresh(pending, l) {
		sleep(pending, no.waits.probation+silence) // the link times out sooner
	}
	if pending.Err() == nil {
		no.mu.update(func() { no.echoes[l] = echoState{overdue: true} })
		return <-done
	}
	err := <-done
	if err != nil && !errors.Is(err, link.ErrDown) { // the connection has ended, and the witness was not found to be silent
		no.mu.update(func() { no.doubt(l, time.Now()) })
	}
	return err
}

func (no *notary) answersAfresh(ctx context.Context, l *link.Link) bool {
	ctx, cancel := context.WithTimeout(ctx, no.waits.freshDial+3*l.RoundTrip())
	defer cancel()
	return no.node.store.mesh.AnswersAfresh(ctx, l)
}
