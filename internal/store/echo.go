package store

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A resumed leader learns that its connection to a witness is dead only when it sends something, and is reset. Members that
// were resumed with it could confirm a write before that. So no entry is confirmed until every witness in reach has answered
// an echo since it was appended. An echo waits for no disk. A reset in its place begins a probation: see probation.go.

// echoWait is how long a witness gets to answer an echo, beyond two round trips. Its machine resets a connection that it has forgotten at once, however busy the reflector is.
const echoWait = vetoWait

// An echoState is what the echoes have shown of one witness's connection.
type echoState struct {
	// aliveAt is where the log ended, in which term, when the last answer came.
	aliveAt guard.Position
	// overdue is true while an echo has been unanswered for too long. Nothing waits for the witness meanwhile.
	overdue bool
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
		if echo := no.echoes[l]; c.Witnesses[w] != guard.Out && l.Up() && !echo.overdue && !covers(echo.aliveAt, at) {
			return false
		}
	}
	return true
}

// echo sends a witness an echo whenever it is told of a mark, or one is asked for early. It sends one at a time.
func (no *notary) echo(ctx context.Context, l *link.Link) {
	var answered, asked uint64
	for !l.Closed() && no.mu.await(ctx, func() bool { asked = no.pushes + no.earlyEchoes; return asked > answered }) {
		if no.awaitEcho(l) != nil {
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

func (no *notary) awaitEcho(l *link.Link) error {
	done := make(chan error, 1)
	go func() { done <- l.Echo() }()
	select {
	case err := <-done:
		return err
	case <-time.After(echoWait + 2*l.RoundTrip()):
		no.mu.update(func() { no.echoes[l] = echoState{overdue: true} })
		return <-done
	}
}
