package store

import (
	"slices"
	"sync"

	"github.com/hashicorp/raft"
)

// A termSkip is the skip of terms with which a node began. Its purpose is to be seen by
// the other servers. But one that missed the survey may already have a term as high,
// from an earlier skip that the rolled-back disks have forgotten. The zero value is no skip.
type termSkip struct {
	mu     sync.Mutex
	term   uint64   // the one that was skipped to
	silent []string // the members that missed the survey; nil once terms have been skipped again
}

// repeatFor skips past the term of a leader that may have seen no skip, so that Raft refuses
// its request. Once this node has committed in a skipped term, the forkGuard refuses such a leader.
func (k *termSkip) repeatFor(n *node, req *raft.AppendEntriesRequest) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	mayHaveMissed := slices.Contains(k.silent, string(req.ID)) && req.Term >= k.term && EpochOf(req.Term) == EpochOf(k.term)
	if !mayHaveMissed || n.commits.known().Term >= k.term {
		return nil
	}
	k.silent = nil
	// A request for a vote is the one message that makes Raft take a term and no leader.
	newTerm := &raft.RequestVoteRequest{
		RPCHeader:          raft.RPCHeader{ProtocolVersion: req.ProtocolVersion, Addr: []byte("(nobody)")},
		Term:               skipTerms(max(req.Term, n.raft.CurrentTerm())),
		LeadershipTransfer: true,
	}
	return pass(n, newTerm, nil, new(Reply[raft.RequestVoteResponse]))
}
