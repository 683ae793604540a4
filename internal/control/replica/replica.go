// Package replica is one control server's copy of the intent, and its access to the replicated log.
// It also knows how old that copy may be: whether the server has caught up, or has been frozen.
package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
)

const (
	// RequestLimit is how long a request may take. It leaves one of the promised five seconds for a busy machine.
	RequestLimit = 4 * time.Second
	// BarrierLimit is how long to wait for a barrier that its caller can do without.
	BarrierLimit = time.Second
)

// A Replica joins a server's Machine to the log that drives it. Commands go into the log
// through Propose, and a read that must be linearizable calls VouchedBarrier first.
type Replica struct {
	Machine *Machine
	Log     CheckedLog
	Uptime  *Uptime
	Beats   *BeatTracker

	// caughtUp is true once a barrier has passed since the process started. Until
	// then the machine may hold no more than an old or empty disk did.
	caughtUp atomic.Bool

	metrics    *metrics.Set
	commitTime *metrics.PrometheusHistogram
}

// New returns the replica for a log that applies its commands to m.
func New(m *Machine, log CheckedLog, uptime *Uptime, beats *BeatTracker) *Replica {
	r := &Replica{Machine: m, Log: log, Uptime: uptime, Beats: beats, metrics: metrics.NewSet()}
	r.commitTime = r.metrics.NewPrometheusHistogramExt("perch_commit_seconds", metrics.ExponentialBuckets(0.00025, 2, 15))
	return r
}

// Run keeps an idle server in touch with the log, until ctx ends.
func (r *Replica) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { wake.Every(ctx, time.Second, func() { r.catchUpOnce(ctx) }) })
	tasks.Go(func() { wake.Every(ctx, readBeatsEvery, func() { r.AskForBeats(ctx) }) })
	tasks.Go(func() { r.recordAwayMembers(ctx) })
	tasks.Wait()
}

// Barrier returns once the machine has applied all that was committed before the call.
func (r *Replica) Barrier(ctx context.Context) error { return r.pass(ctx, r.Log.Barrier) }

// VouchedBarrier also needs a reflector's word that the servers have not all gone back.
func (r *Replica) VouchedBarrier(ctx context.Context) error { return r.pass(ctx, r.Log.VouchedBarrier) }

func (r *Replica) pass(ctx context.Context, barrier func(context.Context) error) error {
	asked := time.Now()
	err := barrier(ctx)
	if err == nil {
		r.Uptime.NoteBarrier(asked)
		r.Beats.Note(r.Machine.Beats(), asked, time.Now())
		r.caughtUp.Store(true)
	}
	return err
}

// catchUpOnce passes the first barrier, which must not be left to a read: by then there may be no majority.
// Later it passes one only to learn the count of the log's beats.
func (r *Replica) catchUpOnce(ctx context.Context) {
	if !r.caughtUp.Load() || r.Uptime.sinceBarrier(time.Now()) > readBeatsEvery {
		ctx, cancel := context.WithTimeout(ctx, BarrierLimit)
		defer cancel()
		_ = r.Barrier(ctx) // it is tried again
	}
}

// CaughtUp reports whether a barrier has passed since the process started.
func (r *Replica) CaughtUp() bool { return r.caughtUp.Load() }

// RecentlyCaughtUp reports whether a barrier has passed in the last half minute, as it has on any healthy server.
func (r *Replica) RecentlyCaughtUp() bool { return r.CaughtUpWithin(3 * readBeatsEvery) }

// CaughtUpWithin reports whether a barrier that was asked for less than so long ago has passed.
func (r *Replica) CaughtUpWithin(age time.Duration) bool {
	return r.Uptime.sinceBarrier(time.Now()) < age
}

// CaughtUpSince reports whether a barrier that was asked for after a time has passed.
func (r *Replica) CaughtUpSince(t time.Time) bool { return r.Uptime.sinceBarrier(t) < 0 }

// CheckNotRolledBack is for reads of VMs that pass no barrier. It refuses them
// until the start-up check has ruled out a rollback, and after one has halted the cluster.
func (r *Replica) CheckNotRolledBack() *api.Problem {
	if !r.Log.Checked() {
		return UnconfirmedRead()
	}
	return r.Machine.HaltProblem()
}

// Propose commits a command, and returns the state machine's reply. WriteFailure turns its error into an answer.
func (r *Replica) Propose(ctx context.Context, cmd intent.Command) (intent.Reply, error) {
	return r.proposeBy(ctx, cmd, r.Log.Propose)
}

// ProposeToBringReflector is Propose for a command that invites a reflector or lets one join.
// Such a command must commit even while no reflector can witness it.
func (r *Replica) ProposeToBringReflector(ctx context.Context, cmd intent.Command) (intent.Reply, error) {
	return r.proposeBy(ctx, cmd, r.Log.ProposeToBringReflector)
}

func (r *Replica) proposeBy(ctx context.Context, cmd intent.Command, propose func(context.Context, []byte) ([]byte, error)) (intent.Reply, error) {
	if err := r.RequireLevel(ctx, cmd); err != nil {
		return intent.Reply{}, err
	}
	data, err := propose(ctx, cmd.Encode())
	if err != nil {
		return intent.Reply{}, err
	}
	// Only clients' writes are timed. The server's own commands wait out every election, and in
	// a quiet cluster one of those would be enough to raise the alert for slow commits.
	if cmd.By != (intent.Hash{}) {
		r.commitTime.UpdateDuration(cmd.At)
	}
	reply, err := intent.DecodeReply(data)
	if err != nil {
		return reply, err
	}
	r.Beats.Note(reply.Beats, cmd.At, time.Now())
	if reply.Problem != nil && reply.Problem.Code == api.CodeNoMajority {
		return intent.Reply{}, errTooLate // which is for the whole request, and not for each op
	}
	return reply, nil
}

// WriteMetrics adds the histogram of commit times to a page.
func (r *Replica) WriteMetrics(p *monitor.Page) {
	p.Family("perch_commit_seconds", "histogram", "From a proposal to its result.")
	r.metrics.WritePrometheus(p)
}
