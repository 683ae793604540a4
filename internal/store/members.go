package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	nodedir "github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// mostMembers bounds each role. It leaves room to replace two of five at once.
const mostMembers = 7

// A Refusal says why the roster was not changed, and what to do instead.
type Refusal string

func (r Refusal) Error() string { return string(r) }

func refusef(format string, args ...any) error { return Refusal(fmt.Sprintf(format, args...)) }

// Roster returns the newest roster that this server knows to be committed.
func (s *Store) Roster() roster.Roster {
	r, _ := s.rosters.Roster()
	return r
}

// AddMember puts a control server or a reflector on the roster, as joining. The
// leader lets it count once it runs and has caught up.
//
// It returns the member, with an id if it had none, and a roster that has it. A
// repeat is harmless. The error is a [Refusal], or one of Propose's.
func (s *Store) AddMember(ctx context.Context, role pki.Role, m roster.Member) (roster.Member, roster.Roster, error) {
	r, err := s.request(ctx, Change{Role: role, Member: m})
	m, _ = r.Find(m.Name)
	return m, r, err
}

// RemoveMember takes a member off the roster for good. A repeat is harmless.
// The error is a [Refusal], or one of Propose's.
func (s *Store) RemoveMember(ctx context.Context, name string) (roster.Roster, error) {
	return s.request(ctx, Change{Member: roster.Member{Name: name}, Remove: true})
}

// Change asks the leader to add or remove a member.
type Change struct {
	Member roster.Member
	Role   pki.Role // only to add
	Remove bool
}

// Changed is the leader's answer. The zero value means to ask again.
type Changed struct {
	Roster  *roster.Roster // committed, and has the change
	Refusal Refusal
}

// request asks one leader after another, as a change can be asked for twice.
func (s *Store) request(ctx context.Context, c Change) (roster.Roster, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)() // a server that has removed itself hears of no leader again
	failure := s.WhyRefused()
	for {
		leader, ok := s.leader.await(ctx)
		var answer Changed
		var err error
		if ok && leader.name == s.name {
			answer = s.change(ctx, c)
		} else {
			answer, err = link.Call[Changed](ctx, s.mesh.Named(leader.name), "Change", c)
		}
		if !errors.Is(err, link.ErrDown) {
			failure = ErrUnknown
		}
		again := answer.Roster == nil && answer.Refusal == "" && ok && sleep(ctx, retryEvery)
		switch r := s.Roster(); {
		case answer.Roster != nil:
			s.publish(*answer.Roster)
			return nodedir.SignRoster(s.authority, *answer.Roster), nil
		case c.Remove && r.Removed(c.Member.Name): // perhaps this server, to which no answer gets through
			return r, nil
		case answer.Refusal != "":
			return roster.Roster{}, answer.Refusal
		case !again:
			return roster.Roster{}, failure
		}
	}
}

func (v service) Change(c Change, answer *Changed) error {
	ctx, cancel := context.WithTimeout(v.store.ctx, 2*patience)
	defer cancel()
	*answer = v.store.change(ctx, c)
	return nil
}

// change is the leader's side of a request.
func (s *Store) change(ctx context.Context, c Change) (answer Changed) {
	n := s.running()
	if n == nil {
		return answer
	}
	r, err := n.reseat(ctx, func(r roster.Roster) (*seat, error) {
		if c.Remove {
			return n.planRemoval(ctx, r, c.Member.Name)
		}
		return planAddition(r, c.Role, c.Member)
	})
	if err == nil && s.noteChange(ctx) {
		answer.Roster = &r
	}
	answer.Refusal, _ = errors.AsType[Refusal](err)
	return answer
}

// noteChange waits for a note of what is applied, as for a write. But dead reflectors must be replaceable, so with none in reach
// no note is needed. It keeps to one entry: a new request would add another, which slow witnesses would never note in time.
func (s *Store) noteChange(ctx context.Context) bool {
	req := NoteRequest{At: s.machine.position(), Least: attested}
	for s.reachesAnyWitness() && s.note(ctx, req) == unnoted {
		if !s.IsLeader() || !sleep(ctx, retryEvery) {
			return false
		}
	}
	return true
}

// CheckAddition returns the [Refusal] that AddMember would get under a roster, or nil.
func CheckAddition(r roster.Roster, role pki.Role, m roster.Member) error {
	_, err := planAddition(r, role, m)
	return err
}

func planAddition(r roster.Roster, role pki.Role, m roster.Member) (*seat, error) {
	if r.Removed(m.Name) {
		return nil, refusef("%s was removed, and a name is never used twice: choose another", m.Name)
	}
	peers, gone := *seat{Role: role}.list(&r), *seat{Role: role, Removed: true}.list(&r)
	if old, ok := r.Find(m.Name); ok {
		if peers.Index(m.Name) >= 0 && old.Addr == m.Addr && old.API == m.API && (m.ID == 0 || m.ID == old.ID) {
			return nil, nil
		}
		return nil, refusef("%s is a member already, at %s: choose another name", old.Name, old.Addr)
	}
	for _, other := range slices.Concat(r.Controls, r.Reflectors) {
		if other.Addr == m.Addr {
			return nil, refusef("%s has the address %s: use another, or first run 'perch member remove %[1]s'", other.Name, other.Addr)
		}
	}
	var lastID uint32
	for _, other := range slices.Concat(peers, gone) {
		if lastID = max(lastID, other.ID); other.ID == m.ID {
			return nil, refusef("%s was given the id %d: choose another", other.Name, other.ID)
		}
	}
	m.ID, m.State = cmp.Or(m.ID, lastID+1), roster.Joining
	next := seat{Member: m, Role: role}
	switch err := with(r, next).Check(); {
	case role != pki.Control && role != pki.Reflector:
		return nil, refusef("only control servers and reflectors are members, and %s is a %s", m.Name, role)
	case len(peers) >= mostMembers:
		return nil, refusef("%d members have the role %s, which is the most: first remove one (see 'perch member list')", len(peers), role)
	case err != nil:
		return nil, Refusal(err.Error())
	}
	return &next, nil
}

func (n *node) planRemoval(ctx context.Context, r roster.Roster, name string) (*seat, error) {
	seats := seatsOf(r)
	i := slices.IndexFunc(seats, func(s seat) bool { return s.Name == name })
	if i < 0 {
		return nil, refusef("no control server or reflector is named %s: see 'perch member list'", name)
	}
	leaving, gone := seats[i], seats[i]
	leaving.State, gone.Removed = roster.Leaving, true
	after := with(r, gone)
	switch {
	case seats[i].Removed:
		return nil, nil
	case seatOf[seats[i].State] == guard.Out:
		return &gone, nil
	case len(after.Controls.Counted()) == 0:
		return nil, refusef("%s is the only control server: first add another with 'perch invite control', and start it", name)
	}

	// A member whose disk has just failed still answers, and is known for what it is only after a while.
	// So those that must do without this one have to show that they can write.
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	at, half := n.store.machine.position(), with(r, leaving)
	var reliedOn time.Time // since when
	for {
		if n.store.reachesAnyWitness() {
			n.store.note(ctx, NoteRequest{At: at, Least: attested, HasWaited: true})
		}
		present := n.store.convene(r).attendance(ctx)
		present[n.store.name] = guard.Memory{Mark: guard.Mark{Last: at}}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err := n.canDoWithout(gone, half, present); err != nil {
			return nil, err
		}
		switch err := n.store.reliesOn(ctx, gone, half, present); {
		case err == nil && n.canDoWithout(gone, half, present.asFarAs(at)) == nil:
			return &leaving, nil
		case err == nil:
			reliedOn = time.Time{}
		case reliedOn.IsZero():
			reliedOn = time.Now()
		case time.Since(reliedOn) >= relianceGrace && ctx.Err() == nil:
			return nil, err
		}
		sleep(ctx, retryEvery)
	}
}

// canDoWithout refuses a removal unless those that are present could save writes, from the
// roster in which the member is leaving on.
func (n *node) canDoWithout(gone seat, leaving roster.Roster, present attendance) error {
	after, name := with(leaving, gone), gone.Name
	var absent roster.Members
	for _, m := range slices.Concat(after.Controls, after.Reflectors).Counted() {
		if _, ok := present[m.Name]; !ok {
			absent = append(absent, m)
		}
	}
	working := func(m roster.Member) bool { return isWitness(m) && absent.Index(m.Name) < 0 }
	switch {
	case gone.Role == pki.Reflector && !slices.ContainsFunc(after.Reflectors, working):
		return refusef("without %s no reflector would be running: first start another, or add one with 'perch invite reflector'", name)
	case !n.store.convene(leaving).works(present):
		return refusef("without %s too few members would be at work to save writes: first start or remove %s", name, absent)
	}
	return nil
}

// publish signs a committed roster, and hands it to this node, whose links spread it.
func (s *Store) publish(r roster.Roster) {
	if err := s.rosters.Offer(nodedir.SignRoster(s.authority, r)); err != nil {
		s.logger.Warn("cannot save the roster, so after a restart this server will have to be told again", "err", err)
	}
}

func (s *Store) stopOnceRemoved() {
	if roster.Await(s.ctx, s.rosters, func(r roster.Roster) bool { return r.Controls.Index(s.name) < 0 }) {
		s.close(s.errRemoved(s.Roster()))
	}
}

func (s *Store) errRemoved(r roster.Roster) error {
	return fmt.Errorf("%s was %w, whose control servers are now %s: "+
		"to use this machine again, delete its node and data directories, and join it under a new name", s.name, nodedir.ErrRemoved, r.Controls)
}
