package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	nodedir "github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// overrideLife is how long a request holds. One that was left behind, or copied
// with the disk, must not decide some later outage.
const overrideLife = 5 * time.Second

// Override tells the server that is running in dir, and waiting, to carry on with
// the newest log among the servers that answer it, if they are a majority.
// Confirmed writes that none of them holds are lost. See docs/internals/store.md.
//
// The request is a file, which the server removes when it complies, and replaces
// with its reason when it refuses.
func Override(ctx context.Context, dir string) error {
	if _, err := os.Stat(filepath.Join(dir, voteFile)); err != nil {
		return fmt.Errorf("%s is not a control server's data directory (%w): run this on the server's machine, with its --data-dir", dir, err)
	}
	// Two requests would share the file, and the second would take its removal by the first for the server's consent.
	turn, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer turn.Close()
	if errors.Is(syscall.Flock(int(turn.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return errors.New("another override of this server is under way, so this one was not made: see what that one says, or 'perch status'")
	}
	request := filepath.Join(dir, overrideFile)
	if err := os.WriteFile(request, nil, 0o600); err != nil {
		return err
	}
	for overrideRequested(dir) && sleep(ctx, retryEvery) {
	}
	reason, _ := os.ReadFile(request)
	switch err := os.Remove(request); {
	case err == nil:
		return errors.New("nothing was changed: " + cmp.Or(string(reason), "the server is not running, is not waiting, or hears no majority; see its log"))
	case errors.Is(err, os.ErrNotExist):
		return nil
	default:
		return fmt.Errorf("cannot tell whether the server has taken the override (%w): see its log", err)
	}
}

func overrideRequested(dir string) bool { return overrideHoldsFor(dir, 0) }

// overrideHoldsFor reports whether there is a request, which will not lapse for so long.
func overrideHoldsFor(dir string, more time.Duration) bool {
	info, err := os.Stat(filepath.Join(dir, overrideFile))
	return err == nil && info.Size() == 0 && time.Since(info.ModTime())+more < overrideLife
}

// overridden returns the floor that the operator has asked for, if it can be had. It goes by the result
// of those who still answer. What the others said earlier only shows which epochs have been used.
func (n *node) overridden(result, ever finding) (floor guard.Mark, ok bool) {
	if !result.HasMajority() {
		return floor, false
	}
	heard, floor := ever.floor, result.ofServers
	// The roster remembers an epoch even if every data directory has forgotten it.
	lost, _ := n.store.lostEpoch()
	epoch := max(EpochOf(heard.Term), EpochOf(ever.members.Version), EpochOf(result.members.Version), lost) + 1
	request := filepath.Join(n.store.dir, overrideFile)
	absent := slices.IndexFunc(result.silent, func(name string) bool { return result.members.Controls.Index(name) >= 0 })
	var reason string
	switch {
	case len(result.mute) > 0:
		reason = fmt.Sprintf("%s runs, and may have the newest log, but does not show it: see why in its own log, and mend that or stop it", result.mute[0])
	case floor.Last.Index == 0 && result.hasSetAside != "":
		reason = fmt.Sprintf("no server has a log, so nothing at all would be kept, but %s has a log in %s/ in its data directory: "+
			"stop it and move what is in there up one level, or delete that directory", result.hasSetAside, asideDir)
	case floor.Last.Index == 0 && absent >= 0: // one that stalls cannot be told from one that is gone
		reason = fmt.Sprintf("no server that answers has a log, so nothing at all would be kept, but %s is silent and may have one: "+
			"bring it back, with an empty disk if its own is lost, or see 'perch restore --help'", result.silent[absent])
	case epoch > uint64(route.MaxEpoch):
		reason = fmt.Sprintf("this cluster has had all of its %d epochs: bring back what the server waits for, or make a new one with 'perch init'", route.MaxEpoch)
	case floor.Last.Before(n.store.machine.position()): // a machine cannot go back, and would skip the entries that take their place
		reason = "this server still has in memory writes that its disk lacks, and that would be given up: put the newer disk back, or restart it and run this again"
	case !result.canElect(n.store.name):
		reason = fmt.Sprintf("the newest log is from when the control servers were %s, and most of those do not answer: "+
			"bring back a newer disk, or see 'perch restore --help'", result.ofLog.Controls.Counted())
	}
	if reason != "" {
		n.store.logger.Warn("an override was refused", "why", reason)
		// The request is usually root's, so the server can replace it but not write in it.
		_ = nodedir.WriteFile(request, []byte(reason)) // or else the request lapses
		return floor, false
	}
	if os.Remove(request) != nil {
		return floor, false
	}
	floor.Term = FirstOf(epoch)
	n.store.waivers.grant(result)
	n.store.rememberRemoved(result.members)
	n.store.logger.Error("the operator has overridden the guard: confirmed writes may be lost", "keeping", floor.Last, "witnessed", heard.Last)
	return floor, true
}

// canElect reports whether those who answered are a majority by the kept log's roster, which Raft goes by.
func (f finding) canElect(self string) bool {
	voters := f.ofLog.Controls.Counted()
	present := slices.DeleteFunc(slices.Clone(voters), func(m roster.Member) bool {
		return m.Name != self && (f.members.Controls.Index(m.Name) < 0 || slices.Contains(f.silent, m.Name))
	})
	return len(voters) == 0 || 2*len(present) > len(voters)
}

// waivers has the reflectors that an override does without, for as long as they stay away.
// Without that nothing could be committed, not even their replacement. While all are waived, no other write is confirmed.
type waivers struct {
	names sync.Map      // each with the time from which it is waived
	ended atomic.Uint64 // counts those that have returned: a gate that was made without one must not outlast that
}

func (w *waivers) grant(f finding) {
	for _, m := range f.members.RemovedReflectors { // the log that is kept may still name them
		w.names.Store(m.Name, time.Now())
	}
	if answered := func(i int) bool { return f.FromWitnesses[i] != guard.Silent }; !f.Witnessed(answered) {
		for i, m := range f.members.Reflectors {
			if !answered(i) {
				w.names.Store(m.Name, time.Now())
			}
		}
	}
}

func (w *waivers) list() (names []string) {
	for name := range w.names.Range {
		names = append(names, name.(string))
	}
	return names
}

// followOverrides takes on the waivers of an override that brings this server into a new epoch. A server that has
// kept running takes no override itself. But it may have the longest log, and nobody else could then be elected.
func (s *Store) followOverrides() {
	var followed *uint64 // the epoch in which this process first took part, or the latest in which it has had a leader
	for sleep(s.ctx, watchEvery) {
		n := s.running()
		if n == nil {
			continue
		}
		epoch := EpochOf(n.disk.current().Term)
		followed = cmp.Or(followed, &epoch)
		if epoch <= *followed {
			continue
		}
		if EpochOf(s.leader.get().term) == epoch {
			followed = &epoch
		}
		asked := time.Now()
		poll(s.ctx, s.convene(s.Roster()).servers, func(_ int, status Status) bool {
			if EpochOf(status.Term) != epoch {
				return false
			}
			for _, name := range status.Waived {
				s.waivers.names.LoadOrStore(name, asked)
			}
			return len(status.Waived) > 0
		})
	}
}

// DoesWithoutReflectors reports whether this server has taken or followed an override, and no reflector has answered since.
func (s *Store) DoesWithoutReflectors() bool {
	reflectors := s.Roster().Reflectors.Counted()
	return len(reflectors) > 0 && !slices.ContainsFunc(reflectors, func(m roster.Member) bool {
		_, waived := s.waivers.names.Load(m.Name)
		return !waived
	})
}

// A restoreWatch holds the roster for the pings of other control servers. An override that no reflector has seen
// is unknown to a restore, whose roster may then have a version no higher than this server's, and so not replace it.
// This server needs no reflector either, and would go on confirming writes beside the restored one. It stops instead.
type restoreWatch struct {
	roster.Holder
	store *Store
}

// Offer implements [roster.Holder].
func (w restoreWatch) Offer(r roster.Roster) error {
	s := w.store
	if r.Removed(s.name) && s.DoesWithoutReflectors() && nodedir.VerifyRoster(s.credentials, r) == nil {
		// A roster with one of this server's fellows is no restore's: an override may have undone an ordinary removal.
		own := s.Roster().Controls
		isFellow := func(m roster.Member) bool {
			i := own.Index(m.Name)
			return i >= 0 && own[i].Addr == m.Addr // a restore may reuse a name that it has not heard of
		}
		if !slices.ContainsFunc(r.Controls, isFellow) {
			s.close(s.errRemoved(r))
		}
	}
	return w.Holder.Offer(r)
}

// seat returns how far a reflector counts.
func (w *waivers) seat(m roster.Member, l *link.Link) guard.Seat {
	if since, waived := w.names.Load(m.Name); waived && !l.UpWithin(time.Since(since.(time.Time))) {
		return guard.Out
	}
	w.end(m.Name)
	return seatOf[m.State]
}

func (w *waivers) end(name string) {
	if _, waived := w.names.LoadAndDelete(name); waived {
		w.ended.Add(1)
	}
}

// afterOverride returns the first roster of an override's epoch. The log may be older than the
// newest roster, and that one has the reflectors that the hosts know and the servers that run.
//
// The voters stay as they are in the log, for Raft changes them only one at a time. So a server
// that has joined since joins again, and one that was removed since is removed again: see readyToLeaveAgain.
func afterOverride(inLog, newest roster.Roster, epoch uint64) roster.Roster {
	next := inLog
	next.Version = FirstOf(epoch)
	if newest.Version <= inLog.Version {
		return next
	}
	next.Reflectors, next.RemovedReflectors = nil, newest.RemovedReflectors
	for _, m := range newest.Reflectors {
		if m.State != roster.Joining { // as a restore does, so that two are never halfway at once
			m.State = roster.Full
		}
		next.Reflectors = append(next.Reflectors, m)
	}
	next.Controls, next.RemovedControls = slices.Clone(inLog.Controls), slices.Clone(inLog.RemovedControls)
	for _, m := range newest.Controls {
		if m.State = roster.Joining; inLog.Controls.Index(m.Name) < 0 && !inLog.Removed(m.Name) {
			next.Controls = append(next.Controls, m)
		}
	}
	for _, m := range newest.RemovedControls {
		if inLog.Controls.Index(m.Name) < 0 && !inLog.Removed(m.Name) {
			next.RemovedControls = append(next.RemovedControls, m)
		}
	}
	return next
}

// rememberRemoved must be called on every server that may come to lead, before an override's roster replaces r.
func (s *Store) rememberRemoved(r roster.Roster) {
	for _, m := range r.RemovedControls {
		s.gone.Store(m.Name, true)
	}
}
