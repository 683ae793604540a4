package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// No timer can know what the disks of an election will take. So a round lasts for as long
// as its calls can still win it, and ends when they have failed. The voters ask their candidate.

// longestRound allows for a voter's sync and two of a witness's. A slower disk counts as hung.
const longestRound = 3 * patience

// Prospect is how a round of an election stands.
type Prospect uint8

const (
	undecided Prospect = iota // there is none, or it has met a refusal: the [electionPace] says when to stand
	winnable                  // it waits only for members that are in reach, so nobody should stand
	failed                    // too few are in reach, so there is no result to wait for
)

// A ballot is what has become of one request for a vote.
type ballot uint8

const (
	unanswered ballot = iota
	inFavour
	against
	undelivered
)

// electionRound is the latest round in which this server has stood or voted.
type electionRound struct {
	mu        sync.Mutex
	term      uint64
	candidate string
	asked     time.Time // when this server first asked for a vote; zero while it saves its term
	ballots   map[raft.ServerID]ballot
	ended     uint64 // the latest term whose round is over
}

// join records whom this server has voted for, which may be itself.
func (r *electionRound) join(term uint64, candidate string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if term > r.term {
		r.term = term
		r.asked = time.Time{}
		r.ballots = map[raft.ServerID]ballot{}
	}
	if term == r.term {
		r.candidate = candidate
	}
}

// end is called once a term has a leader, or the library has forgotten its votes.
func (r *electionRound) end(term uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.ended = max(r.ended, term)
}

func (r *electionRound) record(term uint64, voter raft.ServerID, b ballot) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if term != r.term {
		return
	}
	r.ballots[voter] = b
	if r.asked.IsZero() {
		r.asked = time.Now()
	}
}

// in returns what is known of a term's round. The candidate is empty if this server has no part in it, or it is over.
func (r *electionRound) in(term uint64) (candidate string, ballots map[raft.ServerID]ballot, age time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if term != r.term || term <= r.ended {
		return "", nil, 0
	}
	if !r.asked.IsZero() {
		age = time.Since(r.asked)
	}
	return r.candidate, maps.Clone(r.ballots), age
}

// ownProspect returns how this server's candidacy stands.
func (n *node) ownProspect() Prospect {
	if _, leader := n.raft.LeaderWithID(); leader != "" || n.raft.State() != raft.Candidate {
		return undecided
	}
	term := n.disk.current().Term
	candidate, ballots, age := n.round.in(term)
	if candidate != n.store.name || n.forks.vetoed() {
		return undecided
	}
	// After a refusal there may be a rival, and both would wait for a voter that is frozen.
	contested := slices.Contains(slices.Collect(maps.Values(ballots)), against)
	voters := n.voters()
	hopes := slices.DeleteFunc(slices.Clone(voters), func(id raft.ServerID) bool {
		if string(id) == candidate {
			return false
		}
		awaited := ballots[id] == unanswered && !contested && age < patience
		l := n.store.mesh.Named(string(id))
		return l == nil || !l.Up() || ballots[id] != inFavour && !awaited
	})
	mayNote := func(witness *link.Link) bool { return witness.Up() && !n.notary.declined(witness, term) }
	switch {
	case age < longestRound && len(hopes) > len(voters)/2 && n.couldBeFinal(voters, hopes, mayNote):
		return winnable
	case contested:
		return undecided
	default:
		return failed
	}
}

// prospect returns how the round stands in which this server has stood or voted.
func (n *node) prospect() Prospect {
	term := n.disk.current().Term
	candidate, _, _ := n.round.in(term)
	if candidate == "" || n.store.Leader() != "" {
		return undecided
	}
	if candidate == n.store.name {
		return n.ownProspect()
	}
	ctx, cancel := context.WithTimeout(n.ctx, silence+2*n.store.RoundTrip())
	defer cancel()
	status, err := askStatus(ctx, n.store.mesh.Named(candidate))
	switch {
	case errors.Is(err, link.ErrDown):
		return failed
	case err != nil || status.Term != term:
		return undecided
	default:
		return status.Round
	}
}

// watchRound keeps the election timer informed, until the node ends.
func (n *node) watchRound() {
	for sleep(n.ctx, watchEvery) {
		prospect := n.prospect()
		n.elections.roundFailed.Store(prospect == failed)
		if prospect == winnable {
			n.elections.restart()
		}
	}
}
