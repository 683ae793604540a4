package store

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
)

// A read commits an empty entry, so it is as safe as a write by the same argument. But servers commit with
// no reflector's help, so if all have been resumed from snapshots only a witness can stop them.

// ErrUnvouched says that the servers agree, and no witness has confirmed that they have lost nothing.
var ErrUnvouched = errors.New("no reflector has confirmed that the control servers are up to date")

// A passage is the outcome of a barrier. The zero value is a failure.
type passage struct {
	at     guard.Position // of the empty entry
	noting Noting
}

// Barrier returns once the local machine holds all that was committed before the call. Concurrent calls share one entry.
// It passes if no witness answers, since dead reflectors must be replaceable. So it is for no answer that shows a VM or a secret.
func (s *Store) Barrier(ctx context.Context) error {
	return s.awaitPassage(ctx, s.barriers.do(ctx, func() passage { return s.commitBlank(s.vouchFor) }))
}

// VouchedBarrier is [Store.Barrier] for a linearizable read. It fails with [ErrUnvouched] unless a witness has noted the entry.
func (s *Store) VouchedBarrier(ctx context.Context) error {
	p := s.reads.do(ctx, func() passage { return s.commitBlank(s.insistOnNote) })
	if p.noting == unopposed {
		return ErrUnvouched
	}
	return s.awaitPassage(ctx, p)
}

// commitBlank commits an empty entry, and asks the witnesses about it.
func (s *Store) commitBlank(ask func(context.Context, guard.Position) Noting) passage {
	ctx, cancel := context.WithTimeout(s.ctx, recordWait)
	defer cancel()
	// Slow disks get as long as they do for a write. An election does not.
	first := s.leader.get()
	defer time.AfterFunc(patience, func() {
		if first.name == "" || s.leader.get() != first {
			cancel()
		}
	}).Stop()
	for { // again if the leader is lost between the two steps
		at := s.submit(ctx, proposal{}).At
		if at.Index == 0 {
			return passage{}
		}
		if noting := ask(ctx, at); noting != unnoted {
			return passage{at, noting}
		}
		if !sleep(ctx, retryEvery) {
			return passage{}
		}
	}
}

func (s *Store) awaitPassage(ctx context.Context, p passage) error {
	wait := patience
	if s.running() != nil { // its disk may only be slow, and an entry waits for several syncs
		wait = recordWait
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if p.at.Index == 0 || !s.machine.awaitApplied(ctx, p.at) {
		return s.WhyRefused()
	}
	return nil
}

// insistOnNote repeats vouchFor while witnesses are in reach. It keeps to one entry, or slow ones would never note it in time.
func (s *Store) insistOnNote(ctx context.Context, at guard.Position) Noting {
	noting := s.vouchFor(ctx, at)
	for noting == unopposed && s.awaitWitnesses(ctx) && sleep(ctx, retryEvery) {
		if again := s.vouchFor(ctx, at); ctx.Err() == nil {
			noting = again
		}
	}
	if noting == unopposed && s.anyDoesWithoutReflectors(ctx) { // the operator has given up whatever they know
		return attested
	}
	return noting
}

// anyDoesWithoutReflectors asks the other servers too, as only the one that was overridden knows, and it need not lead.
func (s *Store) anyDoesWithoutReflectors(ctx context.Context) bool {
	says := func(_ int, status Status) bool { return status.DoesWithoutReflectors }
	return s.DoesWithoutReflectors() || poll(ctx, s.convene(s.rosterInForce()).servers, says)
}

// vouchFor returns what the witnesses say to a read from a committed entry. It is unnoted if the read must not be answered.
func (s *Store) vouchFor(ctx context.Context, at guard.Position) Noting {
	if _, halted := s.lostEpoch(); halted { // the machine refuses every read by itself
		return attested
	}
	return s.askForNote(ctx, NoteRequest{At: at, ForRead: true})
}

// vouch is the leader's side of vouchFor. It waits for most witnesses, if they are in reach,
// since the first to answer may have missed a lost write.
func (s *Store) vouch(ctx context.Context, at guard.Position) Noting {
	n := s.running()
	if n == nil {
		return unnoted
	}
	term := n.raft.CurrentTerm()
	req := NoteRequest{At: at, Least: attested, HasWaited: true}
	if c := s.convene(s.rosterInForce()); c.Witnessed(c.witnessUp) {
		req.Least = witnessed
	}
	mayAnswer := s.reachesAnyWitness() || time.Since(*s.hadWitnesses.Load()) <= redial
	noted := mayAnswer && s.note(ctx, req) != unnoted
	switch {
	case n.ctx.Err() != nil || !n.leads(term) || n.forks.witnesses.anyIsPast(at.Term) || n.forks.lacking().Index > 0:
		return unnoted
	case noted:
		return attested
	case n.forks.witnesses.anyKnowsMore():
		return unnoted
	case s.DoesWithoutReflectors(): // the operator has given up whatever they know
		return attested
	}
	return unopposed
}
