package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

const (
	// surveyWait is how long a survey waits for those it could do without. Their
	// word matters only when more disks were lost than the cluster is built for.
	surveyWait = 250 * time.Millisecond
	// lonelyWait is how long a server that has nobody to ask waits to be dialled,
	// in case the cluster has grown since its disk and its roster were copied.
	lonelyWait = time.Second
)

var errRivalRestore = errors.New("it follows another server, which was restored at the same time as this one: " +
	"if that one works, delete this one; otherwise stop both, and restore once more under a new name")

// survey asks everyone what they remember, over and over, until it is closed.
type survey struct {
	store *Store
	own   Status
	began time.Time
	ctx   context.Context
	close context.CancelFunc
	rival atomic.Pointer[string] // a witness that has answered with errRivalRestore

	mu sync.Mutex
	// The latest answer of each that is being asked; nil until it gives one.
	servers, witnesses map[*link.Link]*Status
	failing            map[*link.Link]bool // the last question got no answer
}

func (n *node) beginSurvey() *survey {
	mark, seating := n.disk.seated()
	sv := &survey{store: n.store, own: Status{Memory: guard.Memory{Mark: mark, Doubted: n.disk.doubted.Load()}, Members: seating.Roster}, began: time.Now(),
		servers: map[*link.Link]*Status{}, witnesses: map[*link.Link]*Status{}, failing: map[*link.Link]bool{}}
	sv.own.SetAside = mark.Last.Index == 0 && hasSetAside(n.store.dir)
	sv.ctx, sv.close = context.WithCancel(n.ctx)
	sv.result() // which starts the asking
	return sv
}

// finding is how far a survey has come.
type finding struct {
	guard.Survey
	floor     guard.Mark
	ofServers guard.Mark // the floor, if the witnesses were left out
	members   roster.Roster
	ofLog     roster.Roster // the one in force in the longest log
	// named says that members is the roster that the floor names. If not, it is
	// the newest that is committed, and somebody who has a later log is missing.
	named                    bool
	hasLeader                bool     // some server that answered knows of a leader
	silent, blank, restarted []string // those who cannot help yet

	mute        []string        // the silent control servers to which there is a connection
	logs        []roster.Roster // for each other server that has a log, the roster at its end
	hasSetAside string          // a server of which [Status.SetAside] is true, if any
}

func (f finding) sure() bool { return f.named && f.Sure() }

func (f finding) anyAnswer() bool {
	return slices.ContainsFunc(slices.Concat(f.FromServers, f.FromWitnesses), func(a guard.Answer) bool { return a != guard.Silent })
}

// explain says why a survey is not sure.
func (f finding) explain() string {
	why := fmt.Sprintf("it cannot tell whether its disk is current until every control server and one reflector have answered, "+
		"or half of the reflectors with their record (and every other reflector too, unless those and another control server have kept running); "+
		"silent: [%s], reflectors that have no record: [%s]", strings.Join(f.silent, " "), strings.Join(f.blank, " "))
	if f.Doubted || slices.Contains(f.FromServers, guard.Doubted) {
		why += fmt.Sprintf("; a control server's disk is empty or a copy, so catching up needs one that kept its own, and reflectors "+
			"that restarted cannot vouch for it: [%s]. If all are back, see `perch control override`", strings.Join(f.restarted, " "))
	}
	return why
}

// result returns the answers so far, and starts to ask whomever they bring in.
func (sv *survey) result() finding {
	return sv.resultAmong(func(*link.Link) bool { return true })
}

// resultOfRunning is result without the answers of members that have since stopped answering.
func (sv *survey) resultOfRunning() finding {
	return sv.resultAmong(func(l *link.Link) bool { return l.Up() && !sv.failing[l] })
}

// resultAmong takes a member for silent unless it counts. It calls counts with sv.mu held.
func (sv *survey) resultAmong(counts func(*link.Link) bool) (f finding) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	heard := map[*link.Link]*Status{}
	for _, latest := range []map[*link.Link]*Status{sv.servers, sv.witnesses} {
		for l, status := range latest {
			if counts(l) {
				heard[l] = status
			}
		}
	}
	furthest := sv.own
	f.ofServers = sv.own.Mark
	if sv.own.SetAside {
		f.hasSetAside = sv.store.name
	}
	for l := range sv.servers {
		if status := heard[l]; status != nil {
			f.hasLeader = f.hasLeader || status.HasLeader
			if status.Last.Index > 0 {
				f.logs = append(f.logs, status.Members)
			} else if status.SetAside {
				f.hasSetAside = l.Name
			}
			if f.ofServers = f.ofServers.Join(status.Mark); furthest.Last.Before(status.Last) {
				furthest = *status
			}
		}
	}
	f.floor = f.ofServers
	for l := range sv.witnesses {
		if status := heard[l]; status != nil {
			f.floor = f.floor.Join(status.Mark)
		}
	}

	// No survey waits for the server without a vote that showed this term.
	f.floor.Term = max(f.floor.Term, sv.store.laterTerm.Load())

	// The machine outlives a disk that fails, and what it has applied is committed.
	if applied := sv.store.machine.position(); !sv.store.forks.strayed.Load() {
		f.floor = f.floor.Join(guard.Mark{Term: applied.Term, Last: applied})
	}

	f.ofLog = furthest.Members
	if f.members = sv.store.Roster(); furthest.Members.Version >= f.members.Version && furthest.Roster == f.floor.Roster {
		f.members = furthest.Members
	}
	f.named = f.floor.Last.Index == 0 || fingerprint(f.members) == f.floor.Roster

	c := sv.store.convene(f.members)
	f.Council, f.Doubted, f.Founding = c.Council, sv.own.Doubted, f.floor.Term <= 1 && f.members.Version <= 1
	f.FromServers = sv.gather(&f, c.servers, sv.servers, heard, func(l *link.Link) (Status, error) {
		return link.Call[Status](sv.ctx, l, "Status", true)
	})
	for _, l := range c.servers {
		if l.Up() && slices.Contains(f.silent, l.Name) {
			f.mute = append(f.mute, l.Name)
		}
	}
	f.FromWitnesses = sv.gather(&f, c.witnesses, sv.witnesses, heard, func(l *link.Link) (Status, error) {
		return sv.askWitness(l)
	})
	for w, answer := range f.FromWitnesses {
		switch answer {
		case guard.Partial:
			f.blank = append(f.blank, c.witnesses[w].Name)
		case guard.Doubted:
			f.restarted = append(f.restarted, c.witnesses[w].Name)
		}
	}
	return f
}

// askWitness takes a witness that cannot prove its mark for one with an empty disk.
func (sv *survey) askWitness(l *link.Link) (Status, error) {
	reply, err := witness.Call(sv.ctx, l, witness.Request{})
	if err != nil {
		return Status{}, err
	}
	// A restored server starts only once every witness has answered, so of two at most one does.
	if own := witness.RestoredAs(sv.store.Roster()); own.Version == FirstOf(EpochOf(own.Version)) && reply.Restored.Version == own.Version && reply.Restored != own {
		sv.rival.Store(&l.Name)
		return Status{}, errRivalRestore
	}
	if err := reply.Proof.Verify(sv.store.credentials, reply.Mark); err != nil {
		sv.store.logger.Error("a witness claims what no control server told it, and is ignored: its key may be stolen", "reflector", l.Name, "err", err)
		return Status{}, nil
	}
	return Status{Memory: reply.Memory}, nil
}

// gather returns what was heard from some members, and sees to it that each is asked, and its answer kept in latest.
func (sv *survey) gather(f *finding, links []*link.Link, latest, heard map[*link.Link]*Status, ask func(*link.Link) (Status, error)) []guard.Answer {
	keepAsking := func(l *link.Link) {
		for ok := true; ok; ok = sleep(sv.ctx, retryEvery) {
			status, err := ask(l)
			sv.mu.Lock()
			sv.failing[l] = err != nil
			if err == nil {
				latest[l] = &status
			}
			sv.mu.Unlock()
			if err == nil {
				sleep(sv.ctx, surveyWait)
			}
		}
	}
	answers := make([]guard.Answer, len(links))
	for i, l := range links {
		if _, asked := latest[l]; !asked {
			latest[l] = nil
			go keepAsking(l)
		}
		if status := heard[l]; status != nil {
			answers[i] = status.Answer()
		} else if m, _ := f.members.Find(l.Name); seatOf[m.State] != guard.Out {
			f.silent = append(f.silent, l.Name)
		}
	}
	return answers
}

// findFloor waits until the server knows what it may have forgotten, and under
// which roster.
func (n *node) findFloor() (guard.Mark, roster.Roster, error) {
	sv := n.beginSurvey()
	defer sv.close()
	for sleep(n.ctx, retryEvery/4) {
		f, waited := sv.result(), time.Since(sv.began)
		lonely := f.Alone() && !slices.Contains(f.FromWitnesses, guard.Whole) && len(f.restarted) == 0
		// Such a log is given up only for a better one. Until then it may be all that an override can keep.
		foundedAlone := n.foundedAlone(sv.own.Members, f)
		if foundedAlone && slices.ContainsFunc(f.logs, func(r roster.Roster) bool { return !n.aloneIn(r) }) {
			n.store.forks.strayed.Store(true)
			return guard.Mark{}, roster.Roster{}, errWentBack
		}
		if len(f.silent) > 0 && waited < surveyWait || lonely && waited < lonelyWait {
			continue
		}
		if overrideRequested(n.store.dir) {
			running := sv.resultOfRunning()
			// A server that takes an override closes its log for a moment. The request's last second is for the refusal.
			if len(running.mute) > 0 && overrideHoldsFor(n.store.dir, time.Second) {
				continue
			}
			if forced, ok := n.overridden(running, sv.result()); ok {
				return forced, running.members, nil
			}
		}
		// Even after a sure survey there may be no leader for a long time. But any
		// answer could tell of an override, so the first is given a moment to come.
		if (f.anyAnswer() || waited >= lonelyWait) && n.logIsTheClusters(sv.own, f) {
			if err := n.applyCommitted(); err != nil {
				return guard.Mark{}, roster.Roster{}, err
			}
		}
		switch {
		case foundedAlone, len(f.silent) == 0 && (!f.named || f.Alone() && !f.floor.Admits(sv.own.Last)):
			n.store.setWaiting(fmt.Sprintf("its disk is old: it ends at %v with version %d of the roster, and the cluster has seen %v and version %d; "+
				"put the newer disk back, or see `perch control override`", sv.own.Last, sv.own.Members.Version, f.floor.Last, f.members.Version))
		case !f.sure() && sv.rival.Load() != nil:
			n.store.setWaiting(fmt.Sprintf("%s does not answer for it: %v", *sv.rival.Load(), errRivalRestore))
		case !f.sure():
			n.store.setWaiting(f.explain())
		case f.hasLeader && f.RestsOnRestartedWitness():
			// To skip terms would depose that leader. It will refill the witness, or else lose the lead.
			n.store.setWaiting(f.explain())
		default:
			if f.Founding { // there has been nothing to forget
				return f.floor, f.members, n.disk.stamp()
			}
			if f.RestsOnRestartedWitness() || f.MayMissRollback() {
				f.floor.Term = skipTerms(f.floor.Term)
				n.skip.term = f.floor.Term
				n.skip.silent = f.silent
			}
			return f.floor, f.members, nil
		}
		sleep(n.ctx, retryEvery)
	}
	return guard.Mark{}, roster.Roster{}, context.Cause(n.ctx)
}

// logIsTheClusters reports whether nothing suggests that the log's committed entries
// will have to be given up. Once they are applied, that takes a restart of the process.
func (n *node) logIsTheClusters(own Status, f finding) bool {
	laterEpoch := EpochOf(f.floor.Term) > EpochOf(n.commits.atStart.Term)
	mayHaveStrayed := n.aloneIn(own.Members) && !n.aloneIn(f.members) // see foundedAlone
	return !own.Doubted && !laterEpoch && !mayHaveStrayed
}

// foundedAlone reports whether the log ends where this server was alone, and
// another can show that the cluster has grown since. Such a log is old at best. At
// worst the server has carried on apart, and Raft could not tell its entries from the cluster's.
func (n *node) foundedAlone(own roster.Roster, f finding) bool {
	answered := slices.ContainsFunc(f.FromServers, func(a guard.Answer) bool { return a != guard.Silent })
	return answered && n.aloneIn(own) && !n.aloneIn(f.members) && f.members.Version > own.Version && EpochOf(n.disk.current().Term) <= EpochOf(f.members.Version)
}

// catchUp lifts the floor once the log has reached it. Until then it surveys
// again and again, for the floor may rest on an entry that was never committed,
// and whose only holder has since died. Any sure floor will do.
func (n *node) catchUp() {
	for floor := *n.floor.Load(); !floor.Admits(n.disk.current().Last); {
		n.store.setWaiting(fmt.Sprintf("catching up to %v, and voting only for servers that have it", floor.Last))
		sv := n.beginSurvey()
		for time.Since(sv.began) < 2*surveyWait && !floor.Admits(n.disk.current().Last) && sleep(n.ctx, retryEvery) {
			sv.result()
		}
		sv.close()
		if n.ctx.Err() != nil {
			return
		}
		f := sv.result()
		if f.sure() && f.floor.Last.Before(floor.Last) {
			floor = f.floor
			n.floor.Store(&f.floor)
		}
		if f.HasMajority() && overrideRequested(n.store.dir) {
			n.stop(errOverrideRequested)
			return
		}
	}
	// From here on Raft's own comparison of logs is as strict as the floor.
	n.floor.Store(nil)
	n.endNever()
}

// endDoubt stamps the disk, as soon as [guard.Memory] allows.
func (n *node) endDoubt() {
	for n.floor.Load() == nil && n.ctx.Err() == nil {
		if !n.disk.doubted.Load() || n.store.Barrier(n.ctx) == nil {
			if n.disk.stamp() == nil { // or else the node has stopped
				n.store.setWaiting("")
			}
			return
		}
		n.store.setWaiting("its disk was empty or a copy, and no leader has brought it up to date yet")
		sleep(n.ctx, retryEvery)
	}
}
