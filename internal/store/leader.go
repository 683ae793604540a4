package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hashicorp/raft"
)

// leadership is a server's lead in one term. The zero value means no leader.
type leadership struct {
	name string
	term uint64
}

// leaderView is who this server takes to be the leader. A wrong view costs a
// retry and no more.
type leaderView struct {
	mu      monitor
	current leadership
	since   time.Time
}

func (v *leaderView) get() leadership {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.current
}

// set reports whether l is news.
func (v *leaderView) set(l leadership) (changed bool) {
	v.mu.update(func() {
		if changed = l != v.current || v.since.IsZero(); changed {
			v.current, v.since = l, time.Now()
		}
	})
	return changed
}

// await waits for a leader, unless there has been none for too long already.
func (v *leaderView) await(ctx context.Context) (l leadership, ok bool) {
	v.mu.Lock()
	l, since := v.current, v.since
	v.mu.Unlock()
	if l.name != "" {
		return l, true
	}
	ctx, cancel := context.WithDeadline(ctx, since.Add(patience))
	defer cancel()
	ok = v.mu.await(ctx, func() bool { l = v.current; return l.name != "" })
	return l, ok
}

// awaitChange returns once the leadership is another, or after limit.
func (v *leaderView) awaitChange(ctx context.Context, from leadership, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	v.mu.await(ctx, func() bool { return v.current != from })
}

// findLeader asks around while this server is outside Raft, or its disk hangs, and hears no leader
// by itself, so that it can still forward writes.
func (s *Store) findLeader() {
	for sleep(s.ctx, watchEvery) {
		if s.following() {
			continue
		}
		var found leadership
		peers := s.convene(s.rosterInForce()).servers
		poll(s.ctx, peers, func(peer int, status Status) bool {
			if status.Leading {
				found = leadership{peers[peer].Name, status.Term}
			}
			return status.Leading
		})
		if !s.following() {
			s.leader.set(found)
		}
	}
}

// watchWaitingPeers asks the other servers what they wait for, while there is no
// leader. A server that never restarted has no reason of its own to give a client.
func (s *Store) watchWaitingPeers() {
	for sleep(s.ctx, watchEvery) {
		var why *string
		if s.Leader() == "" && *s.waiting.Load() == "" {
			peers := s.convene(s.Roster()).servers
			poll(s.ctx, peers, func(peer int, status Status) bool {
				if status.Waiting == "" {
					return false
				}
				why = new(fmt.Sprintf("there is no leader, and %s is waiting: %s", peers[peer].Name, status.Waiting))
				return status.Run == 0 // a server that is still surveying names those that it needs
			})
		}
		s.peerWaiting.Store(why)
	}
}

// append is the leader's side of an attempt.
func (s *Store) append(entry []byte) Outcome {
	if n := s.running(); n != nil && !n.forks.mustHalt() {
		return n.append(entry)
	}
	return Outcome{Fate: refused}
}

func (n *node) append(entry []byte) Outcome {
	env, cmd, ok := unseal(entry)
	if !ok || n.raft.State() != raft.Leader || n.raft.CurrentTerm() != env.term {
		return Outcome{Fate: refused}
	}
	if len(cmd) > 0 { // barriers are few, and reads should survive a flood of writes
		if err := checkCommand(n.store.machine.machine, entry); err != nil {
			return Outcome{Fate: rejected, Result: []byte(err.Error())}
		}
		if n.gates.stuck() {
			return Outcome{Fate: refused}
		}
		if !n.uncommitted.take(len(entry)) {
			return Outcome{Fate: overloaded}
		}
		defer n.uncommitted.give(len(entry))
	}

	n.notary.echoFarWitnesses()
	done := make(chan Outcome, 1)
	go func() { // Raft leaves some futures unanswered when it shuts down
		future := n.fences.apply(n.raft, env, entry)
		if future == nil {
			done <- Outcome{Fate: refused}
			return
		}
		switch err := future.Error(); {
		case err == nil:
			done <- future.Response().(Outcome)
		case errors.Is(err, raft.ErrNotLeader): // the only error given before the append
			done <- Outcome{Fate: refused}
		default:
			done <- Outcome{}
		}
	}()
	select {
	case out := <-done:
		return out
	case <-n.ctx.Done():
		return Outcome{}
	}
}
