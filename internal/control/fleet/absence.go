package fleet

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// This file gives the decision on absent hosts its calls and timers. The rules are in tally/absence.go.

// An absenceDecider gathers the other control servers' liveness views and, on the leader, logs which hosts are absent.
type absenceDecider struct {
	fleet   *Fleet
	replica *replica.Replica
	node    *node.Dir
	logger  *slog.Logger
}

// DecideAbsence does this server's part in deciding which hosts are absent, until ctx ends.
func (f *Fleet) DecideAbsence(ctx context.Context, local *replica.Replica, self *node.Dir, logger *slog.Logger) {
	d := &absenceDecider{fleet: f, replica: local, node: self, logger: logger}
	var tasks sync.WaitGroup
	tasks.Go(func() { d.followViews(ctx) })
	tasks.Go(func() { wake.OnEach(ctx, f.decisionWanted, func() { d.decide(ctx) }) })
	tasks.Wait()
}

// View returns this server's liveness view, encoded for another control server.
func (f *Fleet) View() []byte {
	f.lockCurrent()
	view := f.tally.View()
	f.mu.Unlock()
	data, _ := json.Marshal(view) // which cannot fail for bytes
	return data
}

// followViews keeps asking every other control server for its view, until ctx ends.
func (d *absenceDecider) followViews(ctx context.Context) {
	controls := func() (roster.Members, <-chan struct{}) {
		members, changed := d.node.Roster()
		return members.Controls.Counted(), changed
	}
	session.Follow(ctx, controls, func(ctx context.Context, other roster.Member) {
		if other.Name != d.node.Name {
			d.followView(ctx, other.Name)
		}
	})
}

func (d *absenceDecider) followView(ctx context.Context, server string) {
	var last []byte
	var askedAt time.Duration
	wake.Every(ctx, tally.UrgentViewInterval, func() {
		if !d.fleet.viewDue(askedAt) {
			return
		}
		askedAt = d.fleet.now()
		asking, cancel := context.WithTimeout(ctx, tally.ViewLife)
		defer cancel()
		answer, err := d.replica.Log.AskView(asking, server, last)
		var view tally.View
		if err != nil || json.Unmarshal(answer, &view) != nil {
			return // its last view expires by itself
		}
		last = answer
		d.fleet.Update(func(p *publisher.Publisher) { p.Tally.TakeView(server, view, askedAt) })
	})
}

func (f *Fleet) viewDue(askedAt time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.ViewDue(askedAt, f.now())
}

func (f *Fleet) nextDecision() (route.Absence, bool) {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.NextDecision()
}

// decide has the leader put the next decision in the log. While one
// is due, each of the publisher's ticks calls for it again, so a failure needs no retry here.
func (d *absenceDecider) decide(ctx context.Context) {
	if !d.replica.Log.IsLeader() || d.replica.Machine.HaltProblem() != nil {
		return
	}
	next, due := d.fleet.nextDecision()
	if !due {
		return
	}
	began := time.Now()
	proposing, cancel := context.WithTimeout(ctx, tally.ViewLife) // the views are no good for longer
	defer cancel()
	if _, err := d.replica.Propose(proposing, intent.Command{At: began, Absence: next}); err != nil {
		d.logger.Debug("could not save which hosts are absent", "err", err)
	} else {
		d.logger.Info("decided which hosts are absent", "decision", next.Number, "absent", next.Hosts.Len())
	}
	select {
	case <-time.After(tally.DecisionInterval - time.Since(began)):
	case <-ctx.Done():
	}
}
