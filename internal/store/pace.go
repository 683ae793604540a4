package store

import (
	"time"

	"github.com/hashicorp/raft"
)

// A round of an election has three syncs in a row: the candidate's, the voter's and the
// witness's. Raft forgets the votes of a round that it gives up, so with a fixed limit slow
// disks would elect nobody, ever.

// longestGuess bounds the time that a round gets for the sake of other machines' disks.
// Rounds also fail for want of a witness, and one split vote must not outlast a write's patience.
const longestGuess = 4 * silence

// An electionPace works out how long a round may take. It does no I/O.
type electionPace struct {
	term   uint64
	rounds int // how many terms have begun since there was a leader
}

// round goes by this server's own disk, which took so long for its last write. Of the
// others' it knows only that rounds fail, and after two it doubles the time with each.
func (p *electionPace) round(hasLeader bool, term uint64, took time.Duration) time.Duration {
	if hasLeader {
		p.rounds = 0
	} else if term != p.term {
		p.rounds++
	}
	p.term = term
	guess := silence
	for i := 2; i < p.rounds && guess < longestGuess; i++ {
		guess *= 2
	}
	return max(guess, min(4*took, patience))
}

// paceElections gives a candidate that long for a round, and has a server that may have
// voted wait as long for the result. A leader's silence is noticed as soon as ever.
func (n *node) paceElections(round time.Duration) {
	wait := silence
	if _, leader := n.raft.LeaderWithID(); leader == "" && n.raft.State() == raft.Follower {
		wait = round
	}
	n.tune(func(c *raft.ReloadableConfig) {
		if c.HeartbeatTimeout != never {
			c.HeartbeatTimeout, c.ElectionTimeout = wait, round
		}
	})
}

// endNever lets a server that began below its floor stand for election.
func (n *node) endNever() {
	n.tune(func(c *raft.ReloadableConfig) {
		if c.HeartbeatTimeout == never {
			c.HeartbeatTimeout, c.ElectionTimeout = silence, silence
		}
	})
}

// tune changes some of Raft's settings, which Raft replaces all at once.
func (n *node) tune(change func(*raft.ReloadableConfig)) {
	n.tuning.Lock()
	defer n.tuning.Unlock()
	old := n.raft.ReloadableConfig()
	config := old
	if change(&config); config == old {
		return
	}
	if err := n.raft.ReloadConfig(config); err != nil {
		n.stop(err)
	}
}
