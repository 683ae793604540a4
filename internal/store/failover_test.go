package store

import (
	"testing"
	"time"

	"github.com/hashicorp/raft"
)

// A follower's view of its leader, one letter for each sample:
//
//	h  the leader has spoken
//	.  it has not
//	x  it has not, and the connection to it is closed
//	o  it has spoken, and the connection to it is closed
//	z  it has not, and the follower itself did not run for a second
//	n  another server leads, and there is no connection to it yet
func TestFailureDetector(t *testing.T) {
	for name, test := range map[string]struct {
		samples  string
		suspects int // the first sample that does, or -1
	}{
		"an idle leader":                {"h...h...h...h...", -1},
		"a frozen leader":               {"hh............", 11},
		"a killed leader":               {"hhx", 2},
		"a leader that still speaks":    {"hhoooo", -1},
		"a connection that is not open": {"hhnxxxoxxx", -1},
		"the follower's own pause":      {"hh.z.h", -1},
		"after the follower's pause":    {"hhzh....................", -1},
		"a leader that pauses":          {"hh.......h..............", 21},
	} {
		var d failureDetector
		now := sample{at: time.Unix(1, 0), leader: leadership{"c1", 2}}
		got := -1
		for i, letter := range test.samples {
			now.at = now.at.Add(detectEvery)
			now.connected = letter != 'x' && letter != 'o' && letter != 'n'
			switch letter {
			case 'h', 'o':
				now.heard = now.at
			case 'z':
				now.at = now.at.Add(time.Second)
			case 'n':
				now.leader = leadership{"c2", 3}
			}
			if d.suspects(now) && got < 0 {
				got = i
			}
		}
		if got != test.suspects {
			t.Errorf("%s: suspected from sample %d, want %d", name, got, test.suspects)
		}
	}
}

func TestFollowersReplaceALeaderWithoutRaftsTimer(t *testing.T) {
	for name, fail := range map[string]func(*cluster, string){
		"killed": func(c *cluster, leader string) { c.kill(leader) },
		"silent": func(c *cluster, leader string) { c.cut(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, 1)
			leader, followers := c.roles()
			term := c.node(leader).running().raft.CurrentTerm()
			for _, name := range followers {
				c.node(name).running().tune(func(config *raft.ReloadableConfig) { config.HeartbeatTimeout, config.ElectionTimeout = never, never })
			}
			fail(c, leader)
			c.until("a follower stands", func() bool { return c.node(followers[0]).running().raft.CurrentTerm() > term })
		})
	}
}

// A new term would depose the leader when the follower returns.
func TestAFollowerThatLosesTheLeaderAloneBeginsNoTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 1)
	_, followers := c.roles()
	n := c.node(followers[0]).running()
	c.cut(followers[0])
	c.until("the follower misses the leader", func() bool { return n.failover.suspectsLeader() || n.store.Leader() == "" })
	term := n.raft.CurrentTerm()
	time.Sleep(3 * silence)
	if now := n.raft.CurrentTerm(); now != term {
		t.Errorf("it went from term %d to term %d", term, now)
	}
}
