package store

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// A server with a very slow disk is several syncs behind the others. If it went by its own log,
// its writes would time out after each election. So it takes a new leader's word for who leads,
// and for what became of the attempts of earlier terms.

// lags reports whether the disk is so slow that writes must not wait for it.
func (s *storage) lags() bool { return s.took.latest() >= verySlowWrite }

func (s *Store) lags() bool {
	n := s.running()
	return n != nil && n.disk.lags()
}

// announcedLeader returns the leader that has just spoken, if the disk may have kept Raft from hearing of it.
func (n *node) announcedLeader(term uint64) (_ leadership, ok bool) {
	announced := n.announced.Load()
	if announced == nil || !n.disk.lags() {
		return leadership{}, false
	}
	// Until its term is saved, a leader's heartbeat gets no answer, and it sends no other.
	return *announced, announced.term > term || announced.term == term && time.Since(*n.heard.Load()) < silence
}

// noteAnnounced is called whenever a leader speaks.
func (n *node) noteAnnounced(req *raft.AppendEntriesRequest) {
	if last := n.announced.Load(); last == nil || last.term < req.Term {
		n.announced.CompareAndSwap(last, &leadership{string(req.ID), req.Term})
	}
}

// An Inquiry asks a later leader about an attempt.
type Inquiry struct {
	Envelope []byte
	After    guard.Position // had been applied before the attempt began
}

// Superseded reports whether the committed log has begun a later term without an attempt. False promises nothing.
func (v service) Superseded(q Inquiry, superseded *bool) error {
	env, _, ok := unseal(q.Envelope)
	n := v.store.running()
	ctx, cancel := context.WithTimeout(v.store.ctx, patience)
	defer cancel()
	if !ok || n == nil || !v.store.machine.awaitApplied(ctx, guard.Position{Term: env.term + 1}) {
		return errStopped
	}
	if !n.disk.holds(q.After) {
		return nil
	}
	var entry raft.Log
	for index := q.After.Index + 1; n.disk.GetLog(index, &entry) == nil; index++ {
		if entry.Term > env.term {
			*superseded = true
			break
		}
		if found, _, _ := unseal(entry.Data); found == env {
			break
		}
	}
	return nil
}

// askSuccessor waits for a later leader, and settles an attempt if that one's log has passed it over.
func (s *Store) askSuccessor(ctx context.Context, env envelope, after guard.Position) {
	var successor leadership
	if !s.leader.mu.await(ctx, func() bool { successor = s.leader.current; return successor.term > env.term }) {
		return
	}
	passedOver, err := link.Call[bool](ctx, s.mesh.Named(successor.name), "Superseded", Inquiry{seal(env, nil), after})
	if err == nil && passedOver {
		s.machine.mu.update(func() { s.machine.settle(env.id, Outcome{Fate: superseded}) })
	}
}
