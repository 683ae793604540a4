// Package store keeps one history of commands on the control servers, and
// applies it to a state machine on each. It is hashicorp/raft behind a transport
// that enforces the rules of package guard, so that a server which returns with
// an old or empty disk costs time and never a confirmed write.
//
// A command travels through propose.go, pipeline.go or send.go, receive.go, gate.go, machine.go,
// noted.go and acknowledge.go. A server starts through storage.go, survey.go and node.go.
// The roster changes through members.go, steward.go and seating.go.
// docs/internals/store.md has the whole picture.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Every error of Propose and Barrier is one of these.
var (
	// ErrNoMajority means that the command was not saved and never will be. It is also
	// what the error of a majority that has to wait is, in other words: see [Store.WhyRefused].
	ErrNoMajority = errors.New("not saved: no majority of the control servers can be reached")
	// ErrOverloaded means the same, because too many commands are waiting.
	ErrOverloaded = errors.New("not saved: too many writes are waiting")
	// ErrRejected means the same, because the leader cannot read the command.
	ErrRejected = errors.New("not saved: the leader cannot read the command")
	// ErrUnknown means that the command may be saved, now or later.
	ErrUnknown = errors.New("the write may or may not have been saved")
)

const (
	// Protocol is what control servers speak to each other.
	Protocol = "perch-store/6"
	// retryEvery paces whatever has failed and is tried again.
	retryEvery = 20 * time.Millisecond
	// reopenEvery paces the attempts to use a disk that has failed.
	reopenEvery = time.Second
)

// Config says where a server keeps its data, and who else there is.
type Config struct {
	Dir string
	// Claim, if not nil, says why a directory is not this server's, or not in its format. It
	// is asked whenever Dir is opened, for a disk that fails can be replaced while the server runs.
	Claim    func(dir string) error
	Endpoint *session.Endpoint // its certificate names this server
	// Rosters has the newest roster that is known to be committed, and is given
	// each one that is. It may begin with an old one. The servers that found a
	// cluster must all begin with the same.
	Rosters roster.Holder
	// Authority signs the rosters that are committed, and the marks for the witnesses.
	Authority *pki.Authority
	// Lost, if not nil, reports whether the machine has learnt that confirmed commands
	// are missing from the log, and the latest epoch that had any. An [Override] is then
	// taken although the server does not wait, and begins an epoch after that one.
	Lost func() (epoch uint64, lost bool)
	// Checked, if not nil, reports whether this server has checked for a rollback since its
	// start, and since the last of its [Store.TermSkips]. See checked.go.
	Checked func() bool
	// Withhold, if not nil, is called before the machine gets entries that it must show to no reflector,
	// until a check in that term or a later one has ruled out a rollback. See withhold.go.
	Withhold func(term uint64)
	// Replayed, if not nil, is called whenever the machine has taken a step, and still holds
	// nothing but what was committed before this process started.
	Replayed func()
	// OnceShown, if not nil, calls do at once if the machine withholds nothing, and otherwise
	// just before that ends. Only the latest do need be kept.
	OnceShown func(do func())
	// Lineage, if not nil, is the machine's part in noticing a fork. See fork.go.
	Lineage Lineage
	// Tokens, if not nil, is what the witnesses keep for a restore. See tokens.go.
	Tokens Tokens
	// View, if not nil, returns this server's answer to another's [Store.AskView]. It must not be empty.
	View func() []byte
	// FindToken, if not nil, answers another server's [Store.FindTokenAtLeader].
	FindToken func(hash [32]byte) []byte
	// Await, if not nil, answers another server's [Store.AwaitAtLeader].
	Await  func(ctx context.Context, what []byte) bool
	Logger *slog.Logger

	witnessWaits witnessWaits // zero, but in tests
}

// Store is one server's part of the cluster.
type Store struct {
	name      string
	dir       string
	claim     func(dir string) error
	logger    *slog.Logger
	rosters   roster.Holder
	lost      func() (epoch uint64, lost bool)
	checked   func() bool
	lineage   Lineage
	tokens    Tokens
	view      func() []byte
	await     func(context.Context, []byte) bool
	findToken func(hash [32]byte) []byte
	mesh      *link.Mesh

	witnessWaits witnessWaits

	authority   *pki.Authority
	credentials *pki.Credentials

	machine *replica
	node    atomic.Pointer[node] // nil while the disk cannot be opened
	leader  leaderView
	waiting atomic.Pointer[string]
	// peerWaiting is why another server is waiting, while there is no leader.
	peerWaiting atomic.Pointer[string]

	termSkips atomic.Uint64
	laterTerm atomic.Uint64 // see [node.stopIfLaterEpoch]
	forks     forkMemory
	waivers   waivers
	// gone has the control servers that this process has known as removed. An override can bring them back.
	gone sync.Map

	proposals    budget
	barriers     shared[passage]
	reads        shared[passage] // see VouchedBarrier
	reaches      shared[bool]
	acknowledger acknowledger
	withoutNote  acknowledger // for commands that need no note, and must not queue behind those that wait for one

	hadWitnesses atomic.Pointer[time.Time] // when this server last reached enough of them
	roundTrip    atomic.Int64              // a duration: see RoundTrip
	stalled      atomic.Pointer[[]string]  // see watchNotes

	ctx     context.Context
	close   context.CancelCauseFunc
	workers sync.WaitGroup
}

// Open starts a server. It returns without waiting for the others. An empty
// directory is right both for a new cluster and for a server that lost its disk.
func Open(cfg Config, machine Machine) (*Store, error) {
	s := &Store{
		name:        cfg.Endpoint.Credentials.Name,
		dir:         cfg.Dir,
		claim:       cfg.Claim,
		rosters:     cfg.Rosters,
		lost:        cfg.Lost,
		checked:     cfg.Checked,
		lineage:     cfg.Lineage,
		tokens:      cfg.Tokens,
		view:        cfg.View,
		findToken:   cfg.FindToken,
		await:       cfg.Await,
		authority:   cfg.Authority,
		credentials: cfg.Endpoint.Credentials,
		logger:      cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
	}
	if r := s.Roster(); r.Controls.Index(s.name) < 0 {
		return nil, s.errRemoved(r)
	}
	s.ctx, s.close = context.WithCancelCause(context.Background())
	s.machine = newReplica(machine, s.publish, s.close)
	s.acknowledger.store, s.acknowledger.needsNote, s.withoutNote.store = s, true, s
	s.witnessWaits = cmp.Or(cfg.witnessWaits, usualWitnessWaits)
	s.hadWitnesses.Store(new(time.Now()))
	s.stalled.Store(new([]string))
	s.leader.set(leadership{})
	s.setWaiting("starting")
	s.mesh = link.NewMesh(s.ctx, cfg.Endpoint, cfg.Rosters, map[pki.Role]string{pki.Control: Protocol, pki.Reflector: witness.Protocol}, s.logger)

	first, err := openNode(s)
	if err != nil {
		s.close(err)
		return nil, err
	}
	s.machine.withholding.withhold, s.machine.withholding.skip = cfg.Withhold, first.disk.vote.Unchecked
	s.machine.replayed, s.machine.replayEnd = cfg.Replayed, first.commits.atStart.Index
	s.machine.withholding.shown = cfg.OnceShown
	s.machine.withholdsRoster = s.withholdsRoster
	s.workers.Go(func() { link.Serve(s.ctx, cfg.Endpoint, restoreWatch{cfg.Rosters, s}, Protocol, service{s}) })
	s.workers.Go(s.mesh.ServeDetours)
	s.workers.Go(s.stopOnceRemoved)
	if EpochOf(s.Roster().Version) > 0 {
		s.workers.Go(s.mesh.NotifyReplaced)
	}
	s.workers.Go(func() { s.run(first) })
	s.workers.Go(s.findLeader)
	s.workers.Go(s.followOverrides)
	s.workers.Go(s.watchWaitingPeers)
	s.workers.Go(s.watchWitnesses)
	s.workers.Go(s.watchNotes)
	s.workers.Go(s.watchRoundTrip)
	return s, nil
}

// run treats a disk that fails as a crash: the node stops at once, and a new one
// starts from whatever the disk holds. Meanwhile writes are still forwarded.
func (s *Store) run(n *node) {
	for err := error(nil); ; n, err = openNode(s) {
		if err == nil {
			s.node.Store(n)
			err = n.run()
			s.forks.lastTerm.Store(max(s.forks.lastTerm.Load(), n.disk.current().Term))
			s.node.Store(nil)
		}
		if errors.Is(err, ErrUnreadable) {
			s.close(err)
		}
		if errors.Is(err, errWentBack) || errors.Is(err, errGivenUp) {
			// A machine cannot go back, so the process must end if it has applied anything.
			if failed := setAside(s.dir); failed != nil || s.machine.position().Index > 0 {
				s.close(errors.Join(err, failed))
			} else if s.ctx.Err() == nil {
				s.logger.Warn("the log is not the cluster's, and has been set aside", "kept", filepath.Join(s.dir, asideDir))
				s.forks.strayed.Store(false)
				continue
			}
		}
		if s.ctx.Err() != nil {
			return
		}
		s.setWaiting(fmt.Sprintf("it has stopped, and starts again every %v: %v", reopenEvery, err))
		if !sleep(s.ctx, reopenEvery) {
			return
		}
	}
}

// Leader returns the name of the leader, or "" if none is known.
func (s *Store) Leader() string { return s.leader.get().name }

// IsLeader reports whether this server believes that it leads. It may have been
// deposed a moment ago: only [Store.Barrier] proves that a read is current.
func (s *Store) IsLeader() bool { return s.Leader() == s.name }

// Unreached names the control servers to which this one has no direct link now.
func (s *Store) Unreached() (names []string) {
	for _, m := range s.Roster().Controls.Counted() {
		if l := s.mesh.Named(m.Name); l != nil && !l.Direct().Up() {
			names = append(names, m.Name)
		}
	}
	return names
}

// UnreachedWitnesses names the reflectors that count, and to which this server has no link now, even by a detour.
func (s *Store) UnreachedWitnesses() []string {
	c := s.convene(s.Roster())
	return outOfReach(c.Witnesses, c.witnesses)
}

// Waiting says why this server is not a full member yet. If it is one but has no
// leader, it says what another server is waiting for. Otherwise it returns "".
func (s *Store) Waiting() string {
	if n := s.running(); n != nil {
		if why := n.forks.waiting(); why != "" {
			return why
		}
	}
	if n := s.running(); n != nil && n.disk.hangs() {
		return fmt.Sprintf("its disk hangs: a write in %s has taken over %v", s.dir, patience)
	}
	if why := *s.waiting.Load(); why != "" {
		return why
	}
	if why := s.peerWaiting.Load(); why != nil && s.Leader() == "" {
		return *why
	}
	return ""
}

func (s *Store) setWaiting(why string) {
	switch old := s.waiting.Swap(&why); {
	case old == nil || *old == why:
	case why == "":
		s.logger.Info("the store has caught up, and votes as usual")
	default:
		s.logger.Warn("the store is waiting", "why", why)
	}
}

// Close stops the server. The machine is not called once it has returned.
func (s *Store) Close() error {
	s.close(nil)
	s.workers.Wait()
	return nil
}

// Wait returns why the server has stopped of its own accord, as it does when it
// is removed, or nil if ctx ends first.
func (s *Store) Wait(ctx context.Context) error {
	select {
	case <-s.ctx.Done():
		return context.Cause(s.ctx)
	case <-ctx.Done():
		return nil
	}
}
