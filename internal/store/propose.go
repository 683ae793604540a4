package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// patience is how long a command waits for a leader, or for news of its fate.
// It outlasts an election that takes several rounds.
const patience = 2 * time.Second

// Fate is what became of one attempt to save a command.
type Fate uint8

// The fates. The zero value is the one that promises nothing.
const (
	unknown    Fate = iota
	saved           // and applied, with a result
	refused         // never to be applied, so it may be tried again
	overloaded      // the same, but it had better not be
	rejected        // never to be applied, as the leader cannot read it; the result says why
	superseded      // the log has begun a later term without it, so it may be tried again
)

// Outcome is the answer to an attempt.
type Outcome struct {
	Fate   Fate
	At     guard.Position // of the entry, if it was saved
	Result []byte
	// Confirmed says that the leader has seen to the acknowledgement: see [Forwarded.Confirm].
	Confirmed bool
	// Intact says that the leader's machine knew of no lost commands when it had applied this one. An earlier release does not say.
	Intact bool
}

// A proposal is a command on its way to the log. The zero value is the empty entry of a read.
type proposal struct {
	cmd        []byte
	needsCheck bool // see checked.go
	needsNote  bool // see noted.go
	retried    bool // an earlier attempt was superseded
}

// Propose saves a command, which must not be empty, and returns what the machine
// made of it. It works on any server, and rides out an election. The command is
// applied at most once, though perhaps not yet on this server. After a success, a witness has
// noted it, and every majority of the servers has one that applies it even without a leader.
func (s *Store) Propose(ctx context.Context, cmd []byte) ([]byte, error) {
	return s.propose(ctx, proposal{cmd: cmd, needsCheck: true, needsNote: true})
}

func (s *Store) propose(ctx context.Context, p proposal) ([]byte, error) {
	if !s.proposals.take(len(p.cmd)) {
		return nil, ErrOverloaded
	}
	defer s.proposals.give(len(p.cmd))
	acknowledger := &s.acknowledger
	if !p.needsNote {
		acknowledger = &s.withoutNote
	} else if !s.awaitWitnesses(ctx) {
		return nil, s.WhyRefused()
	}
	switch out := s.submit(ctx, p); out.Fate {
	case saved:
		if !out.Confirmed && !acknowledger.await(ctx, out.At) {
			return nil, ErrUnknown
		}
		return out.Result, nil
	case refused:
		return nil, s.WhyRefused()
	case overloaded:
		return nil, ErrOverloaded
	case rejected:
		return nil, fmt.Errorf("%w (%s)", ErrRejected, out.Result)
	default:
		return nil, ErrUnknown
	}
}

// submit returns the outcome that a client may be told.
//
// An attempt that was superseded is not in this log. But if this log was rolled
// back, the earlier leader may have saved it, and hosts may have it. So after such
// an attempt the command is never said to have failed, not even by a halted machine.
func (s *Store) submit(ctx context.Context, p proposal) Outcome {
	out, retried := s.tryLeaders(ctx, p)
	if !retried || len(p.cmd) == 0 {
		return out
	}
	if out.Fate != saved {
		return Outcome{}
	}
	if _, lost := s.lostEpoch(); out.Intact && !lost {
		return out
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	applied := s.machine.awaitApplied(ctx, out.At)
	if _, lost := s.lostEpoch(); lost || !applied {
		return Outcome{}
	}
	return out
}

// tryLeaders tries one leader after another, while the log shows that none saved the command.
// It also reports whether any attempt was superseded.
func (s *Store) tryLeaders(ctx context.Context, p proposal) (_ Outcome, retried bool) {
	var giveUp time.Time
	for pause := retryEvery; ; {
		leader, ok := s.leader.await(ctx)
		if !ok || ctx.Err() != nil {
			return Outcome{Fate: refused}, retried
		}
		if s.reachesMajority(ctx) {
			switch out := s.attempt(ctx, leader, p); out.Fate {
			case refused:
			case superseded:
				retried = true
				p.retried = true
			default:
				return out, retried
			}
		}
		if giveUp.IsZero() {
			giveUp = time.Now().Add(patience)
			continue
		}
		if time.Now().After(giveUp) {
			return Outcome{Fate: refused}, retried
		}
		// Thousands of writes may be waiting, and their attempts would take the processors that a new leader needs.
		s.leader.awaitChange(ctx, leader, pause)
		pause = min(2*pause, silence)
	}
}

// attempt hands a command to one leader, in an entry that counts only in that leader's
// term. If the leader dies, this server's own log tells what became of it: either
// the entry turns up, or one of a later term does, after which it never can. If
// only the call is lost, a fence does the same.
func (s *Store) attempt(ctx context.Context, leader leadership, p proposal) Outcome {
	id, fromLog := s.machine.expect(leader.term)
	defer s.machine.forget(id)
	env := envelope{leader.term, s.machine.origin, id}
	entry := seal(env, p.cmd)
	needsLeadersCheck := p.needsCheck && !s.checkedIn(leader.term)
	// The leader's answer then comes later. So this server must be able to learn the entry's fate from its own log.
	confirm := p.needsNote && leader.name != s.name && s.keepsUp(leader.term)

	before := s.machine.position()
	overdue := time.After(verySlowWrite)
	fromLeader := make(chan Outcome, 1)
	go func() {
		fromLeader <- s.deliver(ctx, leader.name, Forwarded{Entry: entry, Confirm: confirm, Retried: p.retried && s.lags()}, needsLeadersCheck)
	}()
	var giveUp <-chan struct{}
	for {
		select {
		case out := <-fromLog:
			if confirm && out.Fate == saved && giveUp == nil {
				out.Confirmed = s.leaderConfirms(ctx, fromLeader, out.At)
			}
			return out
		case out := <-fromLeader:
			if out.Fate != unknown {
				return out
			}
			asking, stop := context.WithTimeout(ctx, patience)
			defer stop()
			giveUp = asking.Done()
			go s.fence(asking, leader.name, env)
		case <-overdue:
			asking, stop := context.WithCancel(ctx)
			defer stop()
			go s.askSuccessor(asking, env, before)
		case <-giveUp:
			return Outcome{}
		case <-ctx.Done():
			return Outcome{}
		case <-s.ctx.Done():
			return Outcome{}
		}
	}
}

// keepsUp reports whether this server stores and applies the log of a term.
func (s *Store) keepsUp(term uint64) bool { return s.following() && s.machine.position().Term == term }

// leaderConfirms waits a moment for the leader's answer about an entry that is known to be saved.
func (s *Store) leaderConfirms(ctx context.Context, fromLeader <-chan Outcome, at guard.Position) bool {
	select {
	case out := <-fromLeader:
		return out.Confirmed && out.At == at
	case <-time.After(s.confirmWait()):
	case <-ctx.Done():
	}
	return false
}

func (s *Store) deliver(ctx context.Context, leader string, f Forwarded, needsLeadersCheck bool) Outcome {
	method := "Propose"
	local := s.append
	if needsLeadersCheck {
		method = "ProposeIfChecked"
		local = s.appendIfChecked
	}
	if leader == s.name {
		return local(f.Entry)
	}
	f.Holds = s.holding()
	out, err := link.Call[Outcome](ctx, s.mesh.Named(leader), method, f)
	switch {
	case errors.Is(err, link.ErrDown):
		return Outcome{Fate: refused}
	case err != nil:
		return Outcome{}
	}
	return out
}

// reachesMajority keeps a server that touches only a minority from taking writes,
// although the leader, or a detour to it, may be in that minority. Among three,
// whoever passes a write on makes a majority, so nobody need be asked.
func (s *Store) reachesMajority(ctx context.Context) bool {
	members := s.rosterInForce()
	if self := members.Controls.Index(s.name); len(members.Controls) <= 3 && self >= 0 && members.Controls[self].State != roster.Joining {
		return true
	}
	return s.reaches.do(ctx, func() bool {
		c := s.convene(members)
		direct := make([]*link.Link, len(c.servers))
		for i, peer := range c.servers {
			direct[i] = peer.Direct()
		}
		return c.majority(s.ctx, direct, func(Status) bool { return true })
	})
}

// budget bounds the commands that wait: a fraction of a second's worth at full speed.
type budget struct {
	mu              sync.Mutex
	commands, bytes int
}

const (
	maxWaitingCommands = 16 << 10
	maxWaitingBytes    = 16 << 20
)

func (b *budget) take(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.commands >= maxWaitingCommands || b.bytes >= maxWaitingBytes {
		return false
	}
	b.commands, b.bytes = b.commands+1, b.bytes+size
	return true
}

func (b *budget) give(size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.commands, b.bytes = b.commands-1, b.bytes-size
}
