package lineage

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// ListenTime is how long hosts get to show their checkpoints after the servers have
// started. A host dials again within 0.5 s, may first give a frozen reflector 0.75 s,
// and 4,000 handshakes take about 1 s. It gives a busy reflector 1.25 s, but the handshakes
// go on meanwhile. Writes are owed after 3 s.
const ListenTime = 2500 * time.Millisecond

// silentReflectorTime is added for each reflector but one that has not listened. ListenTime allows for one that is frozen,
// and a host may lose 0.75 s on each further one. Servers that have just started owe no writes while a reflector is out of touch.
const silentReflectorTime = time.Second

// A Hearing is what one control server has been told since it started, about
// the history that reflectors and hosts hold.
type Hearing struct {
	prover     Prover
	proven     map[branchTerm]route.Checkpoint // the highest of each branch and term, until it is settled
	reflectors map[uint32]wire.ClaimsSent      // the latest word of each, by id

	// ProofsChecked counts the claims that cost a MAC.
	ProofsChecked uint64
}

// A branchTerm is one leader's part of a branch. Only within one does a checkpoint stand for lower ones.
// One that the server has yet to reach does not stand for one that it has passed, whose sum must differ.
type branchTerm struct {
	branch, term uint64
	passed       bool
}

// NewHearing returns the hearing of a server that has just started.
func NewHearing(prover Prover) *Hearing {
	return &Hearing{prover: prover, proven: map[branchTerm]route.Checkpoint{}, reflectors: map[uint32]wire.ClaimsSent{}}
}

// Claim keeps a checkpoint if the server's own history does not cover it, and a
// control server really made it. It reports whether it did.
func (h *Hearing) Claim(c route.Checkpoint, own route.Lineage) bool {
	part := branchTerm{c.Branch, c.Term, c.Step() <= own.Step()}
	if own.Covers(c) || c.Step() <= h.proven[part].Step() {
		return false
	}
	h.ProofsChecked++
	if h.prover.Proof(c) != c.Proof {
		return false
	}
	// The log trusts an anchor. It gets none that it has no use for, as below level 12.
	if !own.AnchorDiffers(c) || h.prover.anchorProof(c) != c.Anchor.Proof {
		c.Anchor = route.Anchor{}
	}
	if own.Covers(c) {
		return false
	}
	h.proven[part] = c
	return true
}

// Proven returns the claims that must be put to the log. This server may only be
// behind, so it is the log that decides whether they show a rollback.
func (h *Hearing) Proven() []route.Checkpoint {
	return slices.SortedFunc(maps.Values(h.proven), func(a, b route.Checkpoint) int { return cmp.Compare(b.Step(), a.Step()) })
}

// Settle forgets a claim that the log has dealt with.
func (h *Hearing) Settle(c route.Checkpoint) {
	maps.DeleteFunc(h.proven, func(_ branchTerm, proven route.Checkpoint) bool { return proven == c })
}

// ClaimsSent takes a reflector's word on how complete its claims are.
// A reflector that has listened still counts after it restarts, since its claims have come.
func (h *Hearing) ClaimsSent(reflector uint32, m wire.ClaimsSent) {
	m.Listened = m.Listened || h.reflectors[reflector].Listened
	h.reflectors[reflector] = m
}

// An Outcome says whether a hearing is over, and how sure it is.
type Outcome uint8

// The outcomes.
const (
	// Listening: claims may still be on their way.
	Listening Outcome = iota
	// Complete: every reflector kept running. Whatever a host holds came from one of
	// them, so their own claims cover those of all hosts.
	Complete
	// TimeUp: the hosts that can reach a reflector have had their time. Others may
	// hold changes that are gone, and say so later.
	TimeUp
)

// Outcome judges the hearing of a server that has run for some time.
func (h *Hearing) Outcome(reflectors roster.Members, uptime time.Duration) Outcome {
	allCurrent := true
	silent := 0
	for _, r := range reflectors {
		allCurrent = allCurrent && h.reflectors[r.ID].Current
		if !h.reflectors[r.ID].Listened {
			silent++
		}
	}
	switch {
	case allCurrent:
		return Complete
	case silent < len(reflectors) && uptime >= ListenTime+time.Duration(max(silent-1, 0))*silentReflectorTime:
		return TimeUp
	}
	return Listening
}
