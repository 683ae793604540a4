package store

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// No client hears of a write before a witness has: see [guard.Council.Attested].
// This file has the note taken, and refuses writes for which there could be none.

// redial is how long a server may be short of witnesses before it refuses writes
// at once. Until then they are held, as a link may be about to take a detour.
const redial = patience / 2

// ProposeToBringReflector is [Store.Propose] for a reflector's invitation and joining, and a member's removal. If no
// witness is in reach it does without a note, or dead reflectors could never be replaced.
func (s *Store) ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error) {
	return s.propose(ctx, proposal{cmd: cmd, needsCheck: true, needsNote: s.reachesAnyWitness()})
}

func (s *Store) reachesAnyWitness() bool {
	c := s.convene(s.rosterInForce())
	return c.Attested(c.witnessUp) && !s.DoesWithoutReflectors()
}

// shortOfWitnesses reports whether the links show that a write could not be confirmed
// for want of reflectors. The want of a majority is for the log to show.
func (s *Store) shortOfWitnesses() bool {
	c := s.convene(s.rosterInForce())
	return !c.Attested(c.witnessUp) || s.DoesWithoutReflectors() || c.Majority(c.serverUp) && !c.Works(c.serverUp, c.witnessUp)
}

// watchWitnesses keeps hadWitnesses up to date.
func (s *Store) watchWitnesses() {
	for sleep(s.ctx, watchEvery) {
		if !s.shortOfWitnesses() {
			s.hadWitnesses.Store(new(time.Now()))
		}
	}
}

// watchNotes keeps stalled up to date: the witnesses that are in reach, but have owed the
// leader a note for long. Their disks are full, or hang, and they count as away.
func (s *Store) watchNotes() {
	type debt struct {
		mark  guard.Mark
		since time.Time
	}
	debts := map[*link.Link]debt{}
	for sleep(s.ctx, silence) {
		var stalled []string
		n := s.running()
		if n == nil || !s.IsLeader() {
			clear(debts)
			ctx, cancel := context.WithTimeout(s.ctx, silence)
			if told, err := link.Call[[]string](ctx, s.mesh.Named(s.Leader()), "Stalled", true); err == nil {
				stalled = told
			}
			cancel()
			s.stalled.Store(&stalled)
			continue
		}
		for _, l := range s.convene(s.rosterInForce()).witnesses {
			wanted, noted := n.notary.progress(l)
			if owed := debts[l]; !l.Up() || noted.Covers(owed.mark) {
				debts[l] = debt{wanted, time.Now()}
			} else if time.Since(owed.since) > patience {
				stalled = append(stalled, l.Name)
			}
		}
		s.stalled.Store(&stalled)
	}
}

// TakeNoNotes names the reflectors that are in reach, but count as away: see watchNotes.
func (s *Store) TakeNoNotes() []string { return slices.Clone(*s.stalled.Load()) }

// Stalled gives the other servers the leader's finding: see watchNotes.
func (v service) Stalled(_ bool, names *[]string) error {
	if v.store.IsLeader() {
		*names = *v.store.stalled.Load()
	}
	return nil
}

// awaitWitnesses reports whether a write may enter the log. One that could
// never be confirmed must not, for its client could then only be told "unknown".
func (s *Store) awaitWitnesses(ctx context.Context) bool {
	giveUp := s.hadWitnesses.Load().Add(redial)
	for s.shortOfWitnesses() {
		if time.Now().After(giveUp) || !sleep(ctx, retryEvery) {
			return false
		}
	}
	return true
}

// An awaiting is an [ErrNoMajority] from a server that does reach a majority. It says what is awaited.
type awaiting string

func (a awaiting) Error() string      { return "not saved: " + string(a) }
func (awaiting) Is(target error) bool { return target == ErrNoMajority }

// WhyRefused returns the [ErrNoMajority] for a write that this server could not save.
func (s *Store) WhyRefused() error {
	c := s.convene(s.rosterInForce())
	waiting := s.Waiting()
	if waiting != "" {
		waiting = fmt.Sprintf(" (%s: %s)", s.name, waiting)
	}
	if !c.Majority(c.serverUp) {
		return fmt.Errorf("%w%s", ErrNoMajority, waiting)
	}
	reflectors := strings.Join(outOfReach(c.Witnesses, c.witnesses), " ")
	servers := strings.Join(outOfReach(c.Servers, c.servers), " ")
	switch {
	case s.DoesWithoutReflectors():
		return awaiting("a reflector must note each write, and none has answered since the override" + waiting)
	case !c.Witnessed(c.witnessUp) && len(c.stalled) > 0:
		return awaiting(fmt.Sprintf("reflectors must note each write, and [%s] take no notes: look at their disks; out of %s's reach: [%s]%s",
			strings.Join(c.stalled, " "), s.name, strings.TrimSpace(servers+" "+reflectors), waiting))
	case !c.Attested(c.witnessUp):
		return awaiting(fmt.Sprintf("a reflector must note each write, and %s reaches none of [%s]%s", s.name, reflectors, waiting))
	case !c.Witnessed(c.witnessUp) && servers != "":
		return awaiting(fmt.Sprintf("while a control server is away, most reflectors must note each write, "+
			"and %s cannot reach [%s %s]%s", s.name, servers, reflectors, waiting))
	case waiting != "":
		return awaiting("the control servers are waiting" + waiting)
	case !c.Witnessed(c.witnessUp):
		return awaiting(fmt.Sprintf("unless every control server is at work, most reflectors must note each write, "+
			"and %s cannot reach [%s]", s.name, reflectors))
	case s.Leader() == "":
		return awaiting(fmt.Sprintf("%s reaches most control servers, but knows of no leader", s.name))
	}
	return ErrNoMajority
}

// Noting is how many witnesses have noted an entry.
type Noting uint8

const (
	unnoted   Noting = iota
	attested         // see [guard.Council.Attested]
	witnessed        // see [guard.Council.Witnessed]
	// unopposed is an answer only to [NoteRequest.ForRead]: no witness has noted the entry, and none is known to object.
	unopposed
)

// NoteRequest asks the leader to have a final entry noted.
type NoteRequest struct {
	At    guard.Position
	Least Noting
	// HasWaited is set once the caller has given a second witness its time: see awaitSecondWitness.
	// Otherwise each later revocation would begin that wait afresh.
	HasWaited bool
	// ForRead asks only whether a read may be answered: see vouchFor.
	ForRead bool
}

// awaitNote returns how far an entry was noted: less than was asked only if ctx ended.
// Only the leader can make a mark, which names a roster. So this rides out an election.
func (s *Store) awaitNote(ctx context.Context, req NoteRequest) Noting {
	began := time.Now()
	for {
		req.HasWaited = time.Since(began) > 2*secondWait // which leaves room for an election
		if noting := s.askForNote(ctx, req); noting >= req.Least || !sleep(ctx, retryEvery) {
			return noting
		}
	}
}

// askForNote asks the leader of the moment, and gives up when there is another.
func (s *Store) askForNote(ctx context.Context, req NoteRequest) Noting {
	leader, ok := s.leader.await(ctx)
	if !ok {
		return unnoted
	}
	if leader.name == s.name {
		return s.note(ctx, req)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		s.leader.mu.await(ctx, func() bool { return s.leader.current != leader })
		cancel()
	}()
	noting, err := link.Call[Noting](ctx, s.mesh.Named(leader.name), "Note", req)
	if err != nil {
		return unnoted
	}
	return noting
}

// Note answers askForNote.
func (v service) Note(req NoteRequest, noting *Noting) error {
	*noting = v.store.note(v.store.ctx, req)
	return nil
}

// note is the leader's side of awaitNote. It gives up when the roster changes, and in any
// case soon, so that calls do not pile up.
func (s *Store) note(ctx context.Context, req NoteRequest) Noting {
	if req.ForRead {
		return s.vouch(ctx, req.At)
	}
	n := s.running()
	if n == nil || s.DoesWithoutReflectors() { // the caller may have reached a reflector that this server has not
		return unnoted
	}
	term, at := n.raft.CurrentTerm(), req.At
	if at.Term > term || !n.leads(term) {
		return unnoted
	}
	if at.Term < term { // the note of any entry of this term covers it
		at = guard.Position{Term: term}
	}
	g := n.entryGate(term)
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	defer context.AfterFunc(g.open, cancel)()
	if !s.machine.awaitApplied(ctx, at) {
		return unnoted
	}
	applied := s.machine.position()
	if applied.Term != term || g.open.Err() != nil {
		return unnoted
	}
	tokens := n.notary.revision()
	n.notary.trail(g.council, g.mark(applied.Index))
	if !req.HasWaited && !n.notary.awaitSecondWitness(ctx, g.council, tokens) {
		return unnoted
	}
	noting := unnoted
	n.notary.await(ctx, g.council, g.mark(at.Index), tokens, func(noted func(int) bool) bool {
		if !n.notary.allEchoed(g.council, at) {
			return false
		}
		if g.council.Witnessed(noted) {
			noting = witnessed
		} else if g.council.Attested(noted) {
			noting = attested
		}
		return noting >= req.Least
	})
	if n.ctx.Err() != nil || n.forks.lacking().Index > 0 { // as when another witness has shown a lost write meanwhile
		return unnoted
	}
	return noting
}
