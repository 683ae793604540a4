package store

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// A round of an election has three syncs in a row: the candidate's, the voter's and the
// witness's. Raft forgets the votes of a round that it gives up, so with a fixed limit slow
// disks would elect nobody, ever. A round whose [Prospect] is known needs no limit. This file paces the
// others: those in which the vote may be split, and those of a candidate of an earlier release.

// longestGuess bounds the time that a round gets for the sake of other machines' disks.
// Rounds also fail for want of a witness, and one split vote must not outlast a write's patience.
const longestGuess = 4 * silence

// An electionPace works out how long a round may take. It does no I/O.
type electionPace struct {
	term   uint64
	rounds int // how many terms have begun since there was a leader
}

// round goes by what this server's own disk takes for a write. Once two rounds have failed it doubles
// the time with each, and allows at least for what the others' disks were seen to take.
func (p *electionPace) round(hasLeader bool, term uint64, own, others time.Duration) time.Duration {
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
	if p.rounds > 2 {
		guess = max(guess, min(own, patience)+others)
	}
	return max(guess, min(4*own, patience))
}

// wait returns how long a follower without a leader waits before it stands. One that may have voted waits
// a round for the result. If no term has begun, as when the leader has only lost its lease, none is coming.
// A candidate waits as long: pre-votes need no disk, and Raft starts its timer afresh when a term makes the wait longer.
func (p *electionPace) wait(round time.Duration) time.Duration {
	if p.rounds == 0 {
		return silence
	}
	return round
}

// diskTimes has what the last two writes to a disk took.
type diskTimes struct {
	mu   sync.Mutex
	last [2]time.Duration
	slow int // how many in a row took slowWrite
}

func (d *diskTimes) add(took time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.last = [2]time.Duration{took, d.last[0]}
	if d.slow++; took < slowWrite {
		d.slow = 0
	}
}

func (d *diskTimes) lastingSlow() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.slow >= slowWrites
}

// latest returns the longer of the last two, so that a disk which has just slowed down does not pass for fast.
func (d *diskTimes) latest() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(d.last[0], d.last[1])
}

// usual leaves out a single slow write, which any disk has now and then.
func (d *diskTimes) usual() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return min(d.last[0], d.last[1])
}

// otherDisks has the slowest voter's and the slowest witness's disk, as seen since there was a leader.
type otherDisks struct {
	mu             sync.Mutex
	voter, witness time.Duration
}

func (o *otherDisks) saw(voter, witness time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.voter, o.witness = max(o.voter, voter), max(o.witness, witness)
}

// inARow returns what the two add to a round, whose note may have to wait for the last round's.
// A disk that takes longer than patience counts as hung.
func (o *otherDisks) inARow(hasLeader bool) time.Duration {
	o.mu.Lock()
	defer o.mu.Unlock()
	if hasLeader {
		o.voter, o.witness = 0, 0
	}
	return min(o.voter, patience) + 2*min(o.witness, patience)
}

// paceElections sets how long a round may take. A leader's silence is noticed as soon as ever.
func (n *node) paceElections(pace *electionPace, hasLeader bool, term uint64) {
	round := pace.round(hasLeader, term, max(n.disk.took.usual(), time.Duration(n.yields.Load())), n.otherDisks.inARow(hasLeader))
	n.elections.wait.Store(int64(n.withDistance(pace.wait(round))))
}

// withDistance adds the round trips of an election to a wait.
func (n *node) withDistance(d time.Duration) time.Duration {
	return max(d, min(d+roundTripsInAnElection*n.store.RoundTrip(), patience))
}

// endNever lets a server that began below its floor stand for election.
func (n *node) endNever() {
	n.tune(func(c *raft.ReloadableConfig) {
		if c.HeartbeatTimeout == never {
			c.HeartbeatTimeout, c.ElectionTimeout = raftTimeout, longestRound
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
