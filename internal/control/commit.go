package control

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/intent"
)

// Changes are fed in order, so every other tenant's next change waits while the
// fleet digests a large batch. One from a tenant that crowds the others out is
// therefore cut into slices, for as long as its client will not mind.
const (
	sliceOps   = 20
	slicePause = 10 * time.Millisecond
	sliceFor   = 700 * time.Millisecond
)

// write saves ops, and returns their results and the status of the whole.
// Whatever depends on the state is refused in the log's order, and never from
// this server's own copy, which may be behind.
func (s *server) write(ctx context.Context, requested []api.Op, wait bool) ([]api.Result, int, *api.Problem) {
	ops := make([]intent.Op, len(requested))
	s.machine.read(func(state *intent.State) {
		for i, op := range requested {
			host := state.HostID(op.Host)
			ops[i] = intent.Op{Op: op, HostDown: host != 0 && s.fleet.down(host)}
		}
	})
	if problem := s.admission.admit(ctx, ops); problem != nil {
		return nil, 0, problem
	}
	commit := s.commit
	if len(ops) > sliceOps && s.admission.crowdsOut(ops) {
		commit = s.commitSlices
	}
	reply, err := commit(ctx, ops)
	if err != nil {
		return nil, 0, writeFailure(err)
	}

	isSaved := func(r api.Result) bool { return r.Problem == nil }
	if wait && slices.ContainsFunc(reply.Results, isSaved) && !s.fleet.await(ctx, reply.Seq) {
		return reply.Results, http.StatusAccepted, nil
	}
	return reply.Results, http.StatusOK, nil
}

// commit puts admitted ops through the log as one command.
func (s *server) commit(ctx context.Context, ops []intent.Op) (intent.Reply, error) {
	defer s.admission.done(ops)
	cmd := intent.Command{At: time.Now(), ShareBits: s.cfg.ShareBits, Ops: ops}
	data, err := s.store.Propose(ctx, cmd.Encode())
	if err != nil {
		return intent.Reply{}, err
	}
	s.meters.commit.UpdateDuration(cmd.At)
	return intent.DecodeReply(data)
}

// commitSlices is commit, a few ops at a time.
func (s *server) commitSlices(ctx context.Context, ops []intent.Op) (whole intent.Reply, _ error) {
	began, pace := time.Now(), time.NewTicker(slicePause)
	defer pace.Stop()
	for {
		n := min(sliceOps, len(ops))
		if time.Since(began) > sliceFor {
			n = len(ops)
		}
		reply, err := s.commit(ctx, ops[:n])
		if ops = ops[n:]; err != nil {
			s.admission.done(ops)
			if len(whole.Results) > 0 { // the cause may say "never saved", so it is not wrapped
				err = fmt.Errorf("only the first %d ops are known to be done (then: %v)", len(whole.Results), err)
			}
			return whole, err
		}
		whole.Seq, whole.Results = reply.Seq, append(whole.Results, reply.Results...)
		if len(ops) == 0 {
			return whole, nil
		}
		<-pace.C
	}
}
