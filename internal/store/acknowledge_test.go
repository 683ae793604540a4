package store

import (
	"context"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// Bug 1400. The servers have another entry in the place of the one that is asked about.
func TestAnEntryIsNotConfirmedByARoundOfAnotherTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	a := &c.node("c1").acknowledger
	c.read("c1")
	kept := c.node("c1").machine.position()
	lost := guard.Position{Term: kept.Term - 1, Index: kept.Index}

	waiting := &round{at: lost, done: make(chan struct{})}
	a.mu.Lock()
	a.next = waiting
	a.mu.Unlock()
	a.roundFor(kept)
	a.mu.Lock()
	a.begin(waiting) // as its timer would
	a.mu.Unlock()

	if !a.await(t.Context(), kept) {
		t.Error("the entry that the log has was not confirmed")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	select {
	case <-waiting.done:
		if waiting.ok {
			t.Error("an entry that the log lacks was confirmed")
		}
	case <-ctx.Done():
	}
}
