package writes

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// stagePatience is how long a request waits in all for hosts to have earlier changes of security groups. One that is dying must not hold it up for longer.
	stagePatience = time.Second
	// mostStages bounds the rounds of the feed that one batch waits for. The last stage has all that is left.
	mostStages = 8
)

// stages saves one request's changes of security groups only once the hosts have those that they follow. See intent/grouporder.go.
type stages struct {
	*Writer
	by     Author
	atomic bool
	count  int
	waited time.Duration
	began  time.Time // of the last stage
}

// next waits until the first of some ops may be saved, and returns how many may.
func (s *stages) next(ctx context.Context, ops []intent.Op) int {
	return s.nextWith(ctx, ops, s.prepare)
}

func (s *stages) nextWith(ctx context.Context, ops []intent.Op, prepare func(context.Context, []intent.Op)) int {
	stage, mayWait := s.cut(ctx, ops)
	if mayWait && intent.ConcernGroups(stage) {
		began := time.Now()
		limited, cancel := context.WithTimeout(ctx, stagePatience-s.waited)
		defer cancel()
		prepare(limited, stage)
		s.waited += time.Since(began)
	}
	if s.waited >= stagePatience { // the rest would follow with no wait, and only cost another commit
		return len(ops)
	}
	return len(stage)
}

// cut returns the next stage. That is all the ops, unless the request has time for three more stages like the last.
func (s *stages) cut(ctx context.Context, ops []intent.Op) (stage []intent.Op, mayWait bool) {
	deadline, hasDeadline := ctx.Deadline()
	isLate := hasDeadline && s.count > 0 && time.Until(deadline) < 3*time.Since(s.began)
	s.count++
	s.began = time.Now()
	if isLate || s.waited >= stagePatience {
		return ops, false
	}
	if !s.atomic && s.count < mostStages {
		ops = intent.FirstStage(ops)
	}
	return ops, true
}

// prepare gives up at any failure. The write itself will meet the same one, and report it.
func (s *stages) prepare(ctx context.Context, ops []intent.Op) {
	// Another server may only just have saved what the ops follow. A lone start is too frequent to ask.
	if (len(ops) > 1 || ops[0].Verb != api.Start) && s.replica.Barrier(ctx) != nil {
		return
	}
	var needed route.Seq
	var rehearse []intent.Op
	s.machine.Read(func(state *intent.State) {
		state.MarkReturns(ops, false) // it now has every park, so a plain move need not wait
		needed, rehearse = state.Unprepared(ops, s.atomic)
	})
	if len(rehearse) > 0 {
		reply, err := s.Propose(ctx, s.by, intent.Command{Ops: rehearse, Atomic: s.atomic, Rehearsal: true})
		if err != nil {
			return
		}
		needed = max(needed, reply.Seq)
	}
	if needed != 0 {
		s.fleet.Await(ctx, needed)
	}
}
