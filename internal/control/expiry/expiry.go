// Package expiry releases old tombstones, and forgets old idempotency keys.
package expiry

import (
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An Expirer proposes the commands that end old tombstones and keys. It runs on every server, so that each
// knows their ages when it comes to lead, but only the leader's proposes anything.
type Expirer struct {
	machine   *replica.Machine
	log       replica.CheckedLog
	uptime    *replica.Uptime
	fleet     *fleet.Fleet
	admission *admission.Gate
	logger    *slog.Logger

	releaseAfter time.Duration // how long a tombstone stays; zero is for ever
}

// New returns an Expirer that keeps each tombstone for releaseAfter, or for ever if that is zero.
func New(local *replica.Replica, hosts *fleet.Fleet, gate *admission.Gate, releaseAfter time.Duration, logger *slog.Logger) *Expirer {
	return &Expirer{machine: local.Machine, log: local.Log, uptime: local.Uptime, fleet: hosts, admission: gate, releaseAfter: releaseAfter, logger: logger}
}

// Run calls Tick at intervals, until ctx ends.
func (e *Expirer) Run(ctx context.Context) { wake.Every(ctx, releaseTick, func() { e.Tick(ctx) }) }

// Tombstones are released in small steps, as each release is fed to every host, ahead of changes
// that someone waits for. The largest allows 10,000 a second, which is the stops
// of a cluster at its highest rate.
const (
	releaseTick = 250 * time.Millisecond
	minRelease  = 40
	maxRelease  = 64 * minRelease
)

// releaseStep returns how many tombstones to release now, of those made before a time. The step doubles
// with each span by which the oldest is overdue. So the tombstones of a mass stop trickle out, and yet a
// steady flood of them is kept up with.
func releaseStep(hasTombstoneBefore func(time.Time) bool, before time.Time, span time.Duration) (step uint32) {
	for ; step < maxRelease && hasTombstoneBefore(before); before = before.Add(-span) {
		step = max(2*step, minRelease)
	}
	return step
}

// maxConfirmations bounds a command. It allows for 130,000 stops a second.
const maxConfirmations = 1 << 15

// Tick has the leader propose one command, which records what hosts have confirmed, releases the tombstones that are due,
// settles labels, forgets old idempotency keys, and advances the log's clock. None of that is urgent, so a failure waits for the next tick.
func (e *Expirer) Tick(ctx context.Context) {
	var reached intent.Progress
	e.machine.Read(func(state *intent.State) { reached = state.Progress() })
	now := time.Now()
	e.uptime.Note(reached, now, 2*max(e.releaseAfter, replica.KeyLifetime))
	if !e.log.IsLeader() {
		return
	}
	cmd := intent.Command{At: now}
	settled := e.fleet.Settled()
	unconfirmed, window := e.admission.Backlog()
	hosts := e.fleet.HostProgress()
	var settledLabels func() []route.Placement
	e.machine.Read(func(state *intent.State) {
		settledLabels = state.SettledLabels(hosts, maxRelease)
		cmd.Release = state.Confirmations(settled, maxConfirmations)
		if unconfirmed <= window*4/5 { // releases are fed to every host, so they give way to clients
			cmd.Release = append(cmd.Release, e.dueTombstones(state, settled, now)...)
		}
		// Keys end by the beats alone, for that is the clock by which a late repeat is refused.
		if old := state.ReachedAgo(replica.KeyLifetime).Key; state.HasKeysThrough(old) {
			cmd.ForgetKeys = old
		}
		if seen := e.uptime.ReachedBy(now.Add(-intent.BeatEvery)).Key; state.BeatDue(seen) {
			cmd.Beat = seen
		}
	})
	cmd.Labels = settledLabels()
	if len(cmd.Release)+len(cmd.Labels) == 0 && cmd.ForgetKeys == 0 && cmd.Beat == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, replica.RequestLimit)
	defer cancel()
	if _, err := e.log.Propose(ctx, cmd.Encode()); err != nil {
		e.logger.Debug("could not release markers, or forget old keys", "err", err)
	}
}

// reachedAgo returns what the intent is known to have reached that long ago, by this server's uptime or by the log's beats.
func (e *Expirer) reachedAgo(state *intent.State, now time.Time, age time.Duration) intent.Progress {
	own, logged := e.uptime.ReachedBy(now.Add(-age)), state.ReachedAgo(age)
	return intent.Progress{Seq: max(own.Seq, logged.Seq), Key: max(own.Key, logged.Key)}
}

// dueTombstones returns the next step of the tombstones that are older than releaseAfter.
func (e *Expirer) dueTombstones(state *intent.State, settled intent.Settled, now time.Time) []route.Placement {
	after := e.releaseAfter
	if after == 0 {
		return nil
	}
	// A stop is applied before it is answered, and its client counts from the answer. Better late than early.
	before := now.Add(-after - min(after/10, 10*time.Second))
	madeBefore := func(t time.Time, limit int) []route.Placement {
		return state.DueMarkers(e.reachedAgo(state, now, now.Sub(t)).Seq, settled, limit)
	}
	anyBefore := func(t time.Time) bool { return len(madeBefore(t, 1)) > 0 }
	return madeBefore(before, int(releaseStep(anyBefore, before, after/20)))
}
