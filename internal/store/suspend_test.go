package store

import (
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/roster"
)

func (c *cluster) suspend(name string) {
	c.Helper()
	c.insist(name+" is suspended", func(s *Store) error {
		_, err := s.SuspendWitness(c.Context(), name)
		return err
	})
}

func (c *cluster) expectRestartToWaitFor(server string, reflectors ...string) {
	c.Helper()
	c.until(server+" knows what a restart would wait for", func() bool {
		s := c.node(server)
		return s.Leader() != "" && slices.Equal(s.RestartWaitsFor(), reflectors)
	})
}

func TestARestartWaitsForNoWitnessThatIsSuspended(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.kill("c3", "r2")
	c.write("c1", "with-two")
	c.expectRestartToWaitFor("c1", "r2")

	c.suspend("r2")
	c.suspend("r2")
	c.expectRestartToWaitFor("c1")
	c.restart("c2", "kept")
	c.write("c2", "after-a-restart")
	c.expect("with-two", "c1", "c2")

	// The reflector counts again by itself, and its notes are then enough.
	c.start("r2")
	c.until("r2 counts again", func() bool {
		m, _ := c.rosterOf("c1").Find("r2")
		return m.State == roster.Full
	})
	c.kill("r1")
	c.write("c1", "with-r2-alone")
	c.expectRestartToWaitFor("c1", "r1")
}

// If r2's note were enough, the follower could go back to an old disk, ask only r1,
// and elect a leader with the third server that lacks the write.
func TestASuspendedWitnessAloneSavesNoWrite(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.kill("c3", "r2")
	c.suspend("r2")
	c.kill("r1")
	c.start("r2")
	c.until("c1 reaches r2", c.node("c1").mesh.Named("r2").Up)
	if _, err := c.propose("c1", "unwitnessed"); err == nil {
		t.Fatal("a write was saved that no survey would find")
	}
	c.start("r1")
	c.write("c1", "witnessed")
}

func TestSuspensionsThatWouldNotHelpAreRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	refused := func(name, advice string) {
		t.Helper()
		var err error
		c.until("the leader refuses", func() bool {
			_, err = c.node("c1").SuspendWitness(t.Context(), name)
			_, isRefusal := err.(Refusal)
			return isRefusal
		})
		c.expectRefusal(err, advice)
	}
	refused("c2", "only a reflector")
	refused("r1", "after it has stopped")
	c.kill("r2")
	c.suspend("r2")
	c.kill("r1")
	refused("r1", "no witness would be running")
	c.remove("r2")
}
