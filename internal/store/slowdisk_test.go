package store

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/disk"
	"github.com/kestrel-mobile/perch/internal/knownbug"
)

// slowSyncsOf makes each sync of some nodes take longer, until the test ends.
func (c *cluster) slowSyncsOf(by time.Duration, names ...string) {
	for _, name := range names {
		c.Cleanup(disk.BeforeSync(c.path(name)+"/", func() error { sleep(c.Context(), by); return nil }))
	}
}

// stallSyncs makes the syncs under a path in the cluster's directory hang, until the test ends.
func (c *cluster) stallSyncs(path string) {
	c.Cleanup(disk.BeforeSync(c.path(path), func() error { <-c.Context().Done(); return nil }))
}

// An election has syncs in a row, and must not be given up sooner than they can be done.
func TestSlowDisksElectALeader(t *testing.T) {
	for name, slow := range map[string]func(c *cluster, followers []string){
		"all":       func(c *cluster, _ []string) { c.slowSyncsOf(150*time.Millisecond, c.everyone()...) },
		"one":       func(c *cluster, followers []string) { c.slowSyncsOf(450*time.Millisecond, followers[0]) },
		"reflector": func(c *cluster, _ []string) { c.slowSyncsOf(450*time.Millisecond, "r1") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			slow(c, followers)
			c.kill(leader)
			c.write(followers[1], "after")
		})
	}
}

// Another machine's disk gets at most twice longestGuess.
func TestAVerySlowReflectorLetsALeaderBeElected(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	leader, followers := c.roles()
	c.slowSyncsOf(1800*time.Millisecond, "r1")
	c.kill(leader)
	// A server whose own disk is slow just then gives a round longer.
	knownbug.Expect(t, knownbug.Bug{ID: "48", Failure: "no leader", Sometimes: true}, func() error {
		for began := time.Now(); time.Since(began) < 8*time.Second; time.Sleep(watchEvery) {
			if now := c.node(followers[0]).leader.get().name; now != "" && now != leader {
				return nil
			}
		}
		return errors.New("no leader after 8 s")
	})
}

func TestARoundGetsLongerOnlyForSlowDisksOrAfterFailures(t *testing.T) {
	const ms = time.Millisecond
	var pace electionPace
	for i, step := range []struct {
		hasLeader  bool
		term       uint64
		took, want time.Duration
	}{
		{true, 2, 50 * ms, silence}, {true, 2, 150 * ms, 600 * ms}, {true, 2, time.Minute, patience},
		{false, 3, ms, silence}, {false, 4, ms, silence}, {false, 4, ms, silence},
		{false, 5, ms, 2 * silence}, {false, 6, ms, longestGuess}, {false, 7, ms, longestGuess}, {true, 7, ms, silence},
	} {
		if got := pace.round(step.hasLeader, step.term, step.took); got != step.want {
			t.Errorf("step %d: a round gets %v, want %v", i, got, step.want)
		}
	}
}
