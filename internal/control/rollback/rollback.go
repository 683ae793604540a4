// Package rollback keeps a control server from answering until it has checked that the servers' disks
// were not rolled back. docs/rollback.md explains the check, and package lineage has its rules.
package rollback

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
)

const (
	// CheckEvery paces the look at new claims, and at whether the start-up check is over.
	CheckEvery = 25 * time.Millisecond
	// A request waits for the start-up check for up to longestHold. With no leader it does
	// so only until holdUntil after the start, as the check is then waiting for some node.
	longestHold = 2 * time.Second
	holdUntil   = lineage.ListenTime + 1500*time.Millisecond

	awaitingHosts = "it or another server has just started, and it cannot yet rule out that disks were rolled back. " +
		"That needs the other control servers to be at work, or a reflector that has listened to the hosts for 2.5 s"
)

// errUnchecked is a store.ErrNoMajority: the request was not saved and never will be.
var errUnchecked = fmt.Errorf("%w that has passed its start-up check (%s)", store.ErrNoMajority, awaitingHosts)

// A Guard is the log as requests see it. It lets nothing through until the server has checked that it was not
// rolled back together with the other servers, and nothing once a host or a reflector has proved that it was.
type Guard struct {
	replica.Log
	machine    *replica.Machine
	fleet      *fleet.Fleet
	admission  *admission.Gate
	rosters    roster.Holder
	firstStart bool // see noteStart

	termSkips func() uint64 // see store.Store.TermSkips
	started   time.Time     // when the server did
	// doesWithoutReflectors, if not nil, is store.Store.DoesWithoutReflectors.
	doesWithoutReflectors func() bool
	// endStoreWithholding, if not nil, is store.Store.EndWithholding.
	endStoreWithholding func(termSkips uint64) (term uint64)

	thaw thawBranch

	mu     sync.Mutex
	latest *checkRun
}

// Config is what the start-up check needs, besides the log that it guards.
type Config struct {
	Machine   *replica.Machine
	Uptime    *replica.Uptime
	Fleet     *fleet.Fleet
	Admission *admission.Gate
	Node      *node.Dir
	Started   time.Time // when the server did
	Logger    *slog.Logger

	// These are the methods of store.Store with the same names. The last two may be nil.
	TermSkips             func() uint64
	DoesWithoutReflectors func() bool
	EndWithholding        func(termSkips uint64) (term uint64)
}

// New puts a log behind the start-up check, and records in the node directory that the server has started.
func New(log replica.Log, cfg Config) *Guard {
	return &Guard{
		Log: log, machine: cfg.Machine, fleet: cfg.Fleet, admission: cfg.Admission, rosters: cfg.Node,
		firstStart:            noteStart(cfg.Node.Path, cfg.Logger),
		termSkips:             cfg.TermSkips,
		started:               cfg.Started,
		doesWithoutReflectors: cfg.DoesWithoutReflectors,
		endStoreWithholding:   cfg.EndWithholding,
		thaw:                  thawBranch{lastThaw: cfg.Uptime.LastThaw, turn: make(chan struct{}, 1)},
		latest:                newCheckRun(0, false),
	}
}

// A checkRun is one run of the start-up check. A server that may have been rolled back
// skips Raft terms as it starts. So a run rules out only the rollbacks before the skips
// that had been seen when it began, and each further skip replaces it with a new run.
type checkRun struct {
	termSkips  uint64 // how many had been seen when the run began
	started    time.Time
	wasServing bool // an earlier run of this process passed

	passed atomic.Bool
	ended  context.Context // done once the run has passed, or has been replaced
	end    context.CancelFunc
}

func newCheckRun(termSkips uint64, wasServing bool) *checkRun {
	run := &checkRun{termSkips: termSkips, started: time.Now(), wasServing: wasServing}
	run.ended, run.end = context.WithCancel(context.Background())
	return run
}

// currentRun returns the run that covers every skip of terms that has been seen.
func (l *Guard) currentRun() *checkRun {
	l.mu.Lock()
	defer l.mu.Unlock()
	skips := l.termSkips()
	if old := l.latest; old.termSkips != skips {
		old.end()
		l.latest = newCheckRun(skips, old.wasServing || old.passed.Load())
	}
	return l.latest
}

// noteStart reports whether the server has never started before. The record of that is
// in the node directory, so it outlasts an emptied data directory.
func noteStart(dir string, logger *slog.Logger) (first bool) {
	path := filepath.Join(dir, node.StartedFile)
	_, err := os.Stat(path)
	if !errors.Is(err, os.ErrNotExist) {
		return false
	}
	if err := node.WriteFile(path, nil); err != nil {
		logger.Error("cannot write to the node directory, so servers that are all emptied could pass for a new cluster", "err", err)
	}
	return true
}

// Propose implements replica.Log.
func (l *Guard) Propose(ctx context.Context, cmd []byte) ([]byte, error) {
	return l.proposeBy(ctx, cmd, l.Log.Propose)
}

// ProposeToBringReflector implements replica.Log.
func (l *Guard) ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error) {
	return l.proposeBy(ctx, cmd, l.Log.ProposeToBringReflector)
}

func (l *Guard) proposeBy(ctx context.Context, cmd []byte, propose func(context.Context, []byte) ([]byte, error)) ([]byte, error) {
	run, err := l.admit(ctx)
	if err != nil {
		return nil, err
	}
	if err := l.branchAfterThaw(ctx); err != nil {
		return nil, err
	}
	reply, err := propose(ctx, cmd)
	if err != nil || l.currentRun() == run {
		return reply, err
	}
	// The command may have been saved in a history that was rolled back meanwhile.
	if _, err := l.admit(ctx); err != nil {
		return nil, store.ErrUnknown
	}
	return reply, nil
}

// admit returns the run of the check that lets a request through, or else why none does.
func (l *Guard) admit(ctx context.Context) (*checkRun, error) {
	run := l.await(ctx)
	if !run.passed.Load() {
		return nil, l.whyUnchecked()
	}
	return run, l.machine.Halted()
}

// Barrier implements replica.Log.
func (l *Guard) Barrier(ctx context.Context) error { return l.pass(ctx, l.Log.Barrier) }

// VouchedBarrier implements replica.Log.
func (l *Guard) VouchedBarrier(ctx context.Context) error { return l.pass(ctx, l.Log.VouchedBarrier) }

func (l *Guard) pass(ctx context.Context, barrier func(context.Context) error) error {
	for {
		run, err := l.admit(ctx)
		if err != nil {
			return err
		}
		if err := barrier(ctx); err != nil {
			return err
		}
		l.endWithholding(run)
		if l.currentRun() == run {
			return l.machine.Halted()
		}
	}
}

// Waiting implements replica.Log.
func (l *Guard) Waiting() string {
	why := l.Log.Waiting()
	if why == "" && !l.Checked() {
		return awaitingHosts
	}
	return why
}

// Checked reports whether the start-up check is over.
func (l *Guard) Checked() bool { return l.currentRun().passed.Load() }

// await returns the current run once it has passed, or when a request may wait no longer.
func (l *Guard) await(ctx context.Context) *checkRun {
	run := l.currentRun()
	if run.passed.Load() {
		return run
	}
	hold := longestHold
	if l.Leader() == "" {
		hold = min(hold, time.Until(run.started.Add(holdUntil)))
	}
	ctx, cancel := context.WithTimeout(ctx, hold)
	defer cancel()
	for !run.passed.Load() && ctx.Err() == nil {
		select {
		case <-run.ended.Done():
		case <-ctx.Done():
		}
		run = l.currentRun()
	}
	return run
}

func (l *Guard) whyUnchecked() error {
	if l.Log.Waiting() != "" || l.Leader() == "" {
		return l.WhyRefused()
	}
	return errUnchecked
}

// Run does the start-up check whenever one is due, and otherwise deals with claims
// until ctx ends. A host that was cut off may bring one at any time.
func (l *Guard) Run(ctx context.Context, ask AskPeer) {
	wake.Every(ctx, CheckEvery, func() {
		run := l.currentRun()
		if run.passed.Load() {
			_ = l.settleClaims(ctx) // it is tried again
		} else {
			l.carryOut(ctx, run, ask)
			go l.catchUpAfter(ctx, run)
		}
	})
}

// carryOut returns when a run of the check has passed or been replaced, or ctx has ended.
func (l *Guard) carryOut(ctx context.Context, run *checkRun, ask AskPeer) {
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer stop()
	defer context.AfterFunc(run.ended, stop)()

	// A server at its first start has no past that could have been rolled back, unless it has seen terms skipped.
	isNew := l.firstStart && run.termSkips == 0
	poll := &peerPoll{ask: ask, oneVouches: isNew, afterSkip: run.termSkips > 0}
	tasks.Go(func() {
		wake.Every(ctx, CheckEvery, func() {
			members, _ := l.rosters.Roster()
			poll.askAll(ctx, members.Controls.Counted(), l.Leader())
		})
	})
	wake.Every(ctx, CheckEvery, func() {
		if l.currentRun() != run || run.passed.Load() || !l.check(ctx, run, poll, isNew) {
			return
		}
		l.admission.ExpectBacklog(min(time.Since(l.started), lineage.ListenTime))
		run.passed.Store(true)
		run.end()
	})
}

// check reports whether the server may begin to take requests.
func (l *Guard) check(ctx context.Context, run *checkRun, poll *peerPoll, isNew bool) bool {
	peers := poll.latest.Load()
	outcome := lineage.Listening
	if peers != nil {
		outcome = l.hearingOutcome(run, peers)
	}
	// The claims are read after the outcome, so they include all that it rests on.
	if l.settleClaims(ctx) != nil {
		return false
	}
	switch {
	case poll.vouched.Load():
		return true
	case isNew && l.isNewCluster(ctx):
		return l.BeginBranch(ctx, false)
	case outcome == lineage.Listening:
		return false
	}
	return l.BeginBranch(ctx, outcome == lineage.TimeUp)
}

// hearingOutcome says whether the hosts have had their chance to show a rollback.
func (l *Guard) hearingOutcome(run *checkRun, peers *peerAnswers) (outcome lineage.Outcome) {
	// A server goes back only by restarting. So the hosts' time counts from the last start
	// of a server, or else from when this one saw that server skip terms, which is later.
	listened := time.Since(run.started)
	if peers.majorityFollows {
		listened = max(listened, time.Since(peers.lastStart))
	}
	members, _ := l.rosters.Roster()
	l.fleet.Update(func(p *publisher.Publisher) {
		outcome = p.Hearing.Outcome(members.Reflectors.Counted(), listened)
	})
	// If some server has kept running, not every disk went back, and no reflector is needed.
	oneKeptRunning := run.wasServing || peers.allAnswered && peers.anyPassed
	// Nor is one needed if an override has given up whatever the hosts hold, and they have got nothing since.
	givenUp := l.doesWithoutReflectors != nil && l.doesWithoutReflectors()
	switch {
	case outcome == lineage.Complete && run.termSkips == 0: // after a skip, the reflectors' word may be out of date
		return lineage.Complete
	case listened >= lineage.ListenTime && (outcome != lineage.Listening || oneKeptRunning || givenUp):
		return lineage.TimeUp
	}
	return lineage.Listening
}

func (l *Guard) isNewCluster(ctx context.Context) bool {
	return l.machine.Seq() == 0 && l.Log.Barrier(ctx) == nil && l.machine.Seq() == 0
}

// BeginBranch commits the start of a new branch of the history, and reports whether that succeeded.
// The first branch of a log also sets the cluster's level.
func (l *Guard) BeginBranch(ctx context.Context, skipIDs bool) bool {
	founding, err := l.foundingLevel(ctx)
	if err != nil {
		return false
	}
	cmd := newBranch(skipIDs)
	cmd.Raise = founding
	return l.commit(ctx, cmd) == nil
}

func newBranch(skipIDs bool) intent.Command {
	return intent.Command{Branch: &intent.NewBranch{ID: rand.Uint64() | 1, SkipIDs: skipIDs}}
}

// settleClaims puts the proven claims to the log, which halts if it lacks any of them.
func (l *Guard) settleClaims(ctx context.Context) error {
	var claims []route.Checkpoint
	l.fleet.Update(func(p *publisher.Publisher) { claims = p.Hearing.Proven() })
	for _, claim := range claims {
		if err := l.commit(ctx, intent.Command{Claim: &claim}); err != nil {
			return err
		}
		l.fleet.Update(func(p *publisher.Publisher) { p.Hearing.Settle(claim) })
	}
	return nil
}

func (l *Guard) commit(ctx context.Context, cmd intent.Command) error {
	ctx, cancel := context.WithTimeout(ctx, replica.RequestLimit)
	defer cancel()
	cmd.At = time.Now()
	_, err := l.ProposeForCheck(ctx, cmd.Encode())
	return err
}

// foundingLevel returns the level that a new cluster begins at, or zero if the log has been begun.
// The first release raised no level, so a log that it began replays at level 10.
func (l *Guard) foundingLevel(ctx context.Context) (level.Level, error) {
	isBlank := func() (blank bool) {
		l.machine.Read(func(state *intent.State) { blank = state.IsBlank() })
		return blank
	}
	if !isBlank() {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, replica.RequestLimit)
	defer cancel()
	if err := l.Log.Barrier(ctx); err != nil || !isBlank() {
		return 0, err
	}
	return level.Highest, nil
}

// endWithholding needs a barrier that began after the run had passed. Servers that have halted
// vouch too, so until then this one may be about to apply a halt.
func (l *Guard) endWithholding(run *checkRun) {
	if l.endStoreWithholding != nil {
		l.machine.EndWithholding(func() uint64 { return l.endStoreWithholding(run.termSkips) })
	}
}

// catchUpAfter passes such a barrier, so that the withholding does not last until the next request.
func (l *Guard) catchUpAfter(ctx context.Context, run *checkRun) {
	for ctx.Err() == nil && l.currentRun() == run && l.Barrier(ctx) != nil {
		select {
		case <-time.After(CheckEvery):
		case <-ctx.Done():
		}
	}
}
