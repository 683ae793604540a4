package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// Bug 347. The leader's own log never tells what became of the write.
func TestAWriteThatWaitsForASlowLeadersDiskGoesToItsHeir(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	slow := c.node(leader).running().disk
	c.stallSyncs(leader + "/" + logDir + "/")
	ctx, cancel := context.WithTimeout(t.Context(), eventually/2)
	defer cancel()
	answer := make(chan error, 1)
	go func() {
		_, err := c.node(leader).Propose(ctx, []byte("held"))
		answer <- err
	}()
	c.until("the leader is in a write", func() bool { return slow.appending.Load() != nil })
	c.until("the write is answered", func() bool {
		slow.took.add(verySlowWrite)
		slow.appending.Store(new(time.Now().Add(-verySlowWrite)))
		for _, name := range followers { // however busy this machine is
			c.node(name).running().disk.took.add(0)
		}
		return len(answer) > 0
	})
	if err, saved := <-answer, c.read(followers[0]); err != nil || slices.Index(saved, "held") != len(saved)-1 {
		t.Errorf("the write got %v, and the log has %q", err, saved)
	}
}

// An attempt that is said to be superseded is made again.
func TestASuccessorCallsNoSavedAttemptSuperseded(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	var leader string
	var followers []string
	var before guard.Position
	var env envelope
	c.until("an attempt is saved", func() bool {
		leader, followers = c.roles()
		before = c.node(leader).machine.position()
		env = envelope{term: before.Term, origin: 1, id: env.id + 1}
		return c.node(leader).append(seal(env, []byte("saved"))).Fate == saved
	})
	c.kill(leader)
	c.write(followers[0], "in a later term")
	c.read(followers[0])
	isSuperseded := func(env envelope, after guard.Position) (superseded bool) {
		must(0, service{c.node(followers[0]).Store}.Superseded(Inquiry{seal(env, nil), after}, &superseded))
		return superseded
	}
	unsent := envelope{term: env.term, origin: 2}
	if isSuperseded(env, before) || !isSuperseded(unsent, before) {
		t.Error("it cannot tell an attempt that was saved from one that was not")
	}
	if isSuperseded(unsent, guard.Position{Term: before.Term + 1, Index: before.Index}) {
		t.Error("it speaks for a log that it does not have")
	}
}
