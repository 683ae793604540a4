package control

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
)

const (
	// requestLimit is how long a request may take. It leaves one of the promised five seconds for a busy machine.
	requestLimit = 4 * time.Second
	// barrierLimit is how long to wait for a barrier that its caller can do without.
	barrierLimit = time.Second
)

// A localReplica joins a server's Machine to the log that drives it. Commands go into the log
// through Propose, and a read that must be linearizable calls Barrier first.
type localReplica struct {
	machine *machine
	store   requestLog
	uptime  *uptime
	beats   *beatWatch

	// caughtUp is true once a barrier has passed since the process started. Until
	// then the machine may hold no more than an old or empty disk did.
	caughtUp atomic.Bool

	metrics    *metrics.Set
	commitTime *metrics.PrometheusHistogram
}

// newReplica returns the replica for a log that applies its commands to m.
func newReplica(m *machine, log requestLog, uptime *uptime, beats *beatWatch) *localReplica {
	r := &localReplica{machine: m, store: log, uptime: uptime, beats: beats, metrics: metrics.NewSet()}
	r.commitTime = r.metrics.NewPrometheusHistogramExt("perch_commit_seconds", metrics.ExponentialBuckets(0.00025, 2, 15))
	return r
}

// Run keeps an idle server in touch with the log, until ctx ends.
func (r *localReplica) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { every(ctx, time.Second, func() { r.catchUpOnce(ctx) }) })
	tasks.Go(func() { every(ctx, readBeatsEvery, func() { r.askForBeats(ctx) }) })
	tasks.Wait()
}

// barrier returns once the machine has applied all that was committed before the call.
func (r *localReplica) barrier(ctx context.Context) error {
	asked := time.Now()
	err := r.store.Barrier(ctx)
	if err == nil {
		r.uptime.noteBarrier(asked)
		r.beats.note(r.machine.beats(), asked, time.Now())
		r.caughtUp.Store(true)
	}
	return err
}

// catchUpOnce passes the first barrier, which must not be left to a read: by then there may be no majority.
// Later it passes one only to learn the count of the log's beats.
func (r *localReplica) catchUpOnce(ctx context.Context) {
	if !r.caughtUp.Load() || r.uptime.sinceBarrier(time.Now()) > readBeatsEvery {
		ctx, cancel := context.WithTimeout(ctx, barrierLimit)
		defer cancel()
		_ = r.barrier(ctx) // it is tried again
	}
}

// isCaughtUp reports whether a barrier has passed since the process started.
func (r *localReplica) isCaughtUp() bool { return r.caughtUp.Load() }

// RecentlyCaughtUp reports whether a barrier has passed in the last half minute, as it has on any healthy server.
func (r *localReplica) RecentlyCaughtUp() bool {
	return r.uptime.sinceBarrier(time.Now()) < 3*readBeatsEvery
}

// CheckNotRolledBack is for reads of VMs that pass no barrier. It refuses them
// until the start-up check has ruled out a rollback, and after one has halted the cluster.
func (r *localReplica) CheckNotRolledBack() *api.Problem {
	if !r.store.Checked() {
		return unconfirmedRead()
	}
	return r.machine.haltProblem()
}

// propose commits a command, and returns the state machine's reply. WriteFailure turns its error into an answer.
func (r *localReplica) propose(ctx context.Context, cmd intent.Command) (intent.Reply, error) {
	return r.proposeBy(ctx, cmd, r.store.Propose)
}

// ProposeToBringReflector is Propose for a command that invites a reflector or lets one join.
// Such a command must commit even while no reflector can witness it.
func (r *localReplica) ProposeToBringReflector(ctx context.Context, cmd intent.Command) (intent.Reply, error) {
	return r.proposeBy(ctx, cmd, r.store.ProposeToBringReflector)
}

func (r *localReplica) proposeBy(ctx context.Context, cmd intent.Command, propose func(context.Context, []byte) ([]byte, error)) (intent.Reply, error) {
	if err := r.requireLevel(ctx, cmd); err != nil {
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
	r.beats.note(reply.Beats, cmd.At, time.Now())
	if reply.Problem != nil && reply.Problem.Code == api.CodeNoMajority {
		return intent.Reply{}, errTooLate // which is for the whole request, and not for each op
	}
	return reply, nil
}

// WriteMetrics adds the histogram of commit times to a page.
func (r *localReplica) WriteMetrics(p *monitor.Page) {
	p.Family("perch_commit_seconds", "histogram", "From a proposal to its result.")
	r.metrics.WritePrometheus(p)
}
