package control

import (
	"context"
	"encoding/json"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// This file gives the decision on absent hosts its calls and timers. The rules are in tally/absence.go.

// view returns this server's view, for another that asks.
func (f *fleet) view() []byte {
	f.lockCurrent()
	view := f.tally.View()
	f.mu.Unlock()
	data, _ := json.Marshal(view) // which cannot fail for bytes
	return data
}

// followViews keeps asking every other control server for its view, until ctx ends.
func (s *server) followViews(ctx context.Context) {
	controls := func() (roster.Members, <-chan struct{}) {
		members, changed := s.cfg.Node.Roster()
		return members.Controls.Counted(), changed
	}
	session.Follow(ctx, controls, func(ctx context.Context, other roster.Member) {
		if other.Name != s.name {
			s.followView(ctx, other.Name)
		}
	})
}

func (s *server) followView(ctx context.Context, server string) {
	var last []byte
	var askedAt time.Duration
	every(ctx, tally.UrgentViewInterval, func() {
		if !s.fleet.viewDue(askedAt) {
			return
		}
		askedAt = s.fleet.now()
		asking, cancel := context.WithTimeout(ctx, tally.ViewLife)
		defer cancel()
		answer, err := s.store.AskView(asking, server, last)
		var view tally.View
		if err != nil || json.Unmarshal(answer, &view) != nil {
			return // its last view expires by itself
		}
		last = answer
		s.fleet.update(func(p *publisher.Publisher) { p.Tally.TakeView(server, view, askedAt) })
	})
}

func (f *fleet) viewDue(askedAt time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.ViewDue(askedAt, f.now())
}

func (f *fleet) nextDecision() (route.Absence, bool) {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.tally.NextDecision()
}

// decideAbsence has the leader put the next decision in the log. While one
// is due, each of the publisher's ticks calls for it again, so a failure needs no retry here.
func (s *server) decideAbsence(ctx context.Context) {
	if !s.store.IsLeader() || s.machine.halt.Load() != nil {
		return
	}
	next, due := s.fleet.nextDecision()
	if !due {
		return
	}
	began := time.Now()
	proposing, cancel := context.WithTimeout(ctx, tally.ViewLife) // the views are no good for longer
	defer cancel()
	if _, err := s.propose(proposing, intent.Command{At: began, Absence: next}); err != nil {
		s.cfg.Logger.Debug("could not save which hosts are absent", "err", err)
	} else {
		s.cfg.Logger.Info("decided which hosts are absent", "decision", next.Number, "absent", next.Hosts.Len())
	}
	select {
	case <-time.After(tally.DecisionInterval - time.Since(began)):
	case <-ctx.Done():
	}
}
