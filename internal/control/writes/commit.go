package writes

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Options are what a request says about all of its ops.
type Options struct {
	BatchKey string
	Atomic   bool // if any op would be refused, none is saved
	Wait     bool // for the change to converge
}

// Write saves ops, and returns their results and the status of the whole.
// For each op, refusals has what its handler found wrong with it, or nil.
//
// An op that is forbidden or can never be valid is refused here. It would
// otherwise take room in every server's log, and admission would count it against
// the tenant that it names, and so tell the caller how busy that tenant is.
func (w *Writer) Write(ctx context.Context, by Author, requested []api.Op, refusals []*api.Problem, options Options) ([]api.Result, int, *api.Problem) {
	options.Atomic = options.Atomic && len(requested) > 1
	results := make([]api.Result, len(requested))
	valid := make([]api.Op, 0, len(requested))
	for i, op := range requested {
		op.MAC = intent.CanonicalMAC(op.MAC)
		requested[i] = op
		if problem := cmp.Or(by.Token.Permits(op), intent.Validate(op), refusals[i], w.checkReflector(ctx, by, op)); problem != nil && options.Atomic {
			return w.refuseAtomic(ctx, by, requested, i, problem)
		} else if problem != nil {
			results[i] = api.Result{Status: problem.Status, Problem: problem}
		} else {
			valid = append(valid, op)
		}
	}
	if len(valid) == 0 {
		return results, http.StatusOK, nil
	}

	var batch *intent.BatchKey
	if options.BatchKey != "" {
		batch = intent.NewBatchKey(options.BatchKey, requested, valid)
	}
	if batch != nil && options.Atomic {
		batch = batch.ForAtomic()
	}
	applied, status, problem := w.writePermitted(ctx, by, valid, len(requested) > 1, batch, options)
	if problem != nil {
		if problem.Status == http.StatusTooManyRequests {
			w.admission.HoldRefusal(ctx)
		}
		return nil, 0, problem
	}
	for i := range results {
		if results[i].Problem == nil {
			results[i] = applied[0]
			applied = applied[1:]
		}
	}
	return results, status, nil
}

// refuseAtomic is Write, for an atomic batch with an op that cannot go to the log. An earlier request
// may have saved another of its ops, so one with a key is called aborted only by a server that is up to date.
func (w *Writer) refuseAtomic(ctx context.Context, by Author, requested []api.Op, refused int, why *api.Problem) (results []api.Result, status int, _ *api.Problem) {
	ops := make([]intent.Op, len(requested))
	for i, op := range requested {
		op.MAC = intent.CanonicalMAC(op.MAC)
		ops[i].Op = op
	}
	if slices.ContainsFunc(requested, func(op api.Op) bool { return op.Key != "" }) {
		limited, cancel := context.WithTimeout(ctx, replica.BarrierLimit)
		defer cancel()
		if w.replica.Barrier(limited) != nil {
			return nil, 0, replica.UnconfirmedRead()
		}
	}
	w.machine.Read(func(state *intent.State) { results = state.AtomicRefusal(by.Token, ops, refused, why) })
	return results, http.StatusOK, nil
}

// writePermitted is Write, for valid ops that the caller's role allows. With inBatch set, the request had two or more ops.
// Whatever depends on the state is refused in the log's order, and never from
// this server's own copy, which may be behind.
func (w *Writer) writePermitted(ctx context.Context, by Author, requested []api.Op, inBatch bool, batch *intent.BatchKey, options Options) ([]api.Result, int, *api.Problem) {
	if problem := w.needsReflector("saves no tenant, host or VM"); problem != nil {
		return nil, 0, problem
	}
	ops := make([]intent.Op, len(requested))
	for i, op := range requested {
		ops[i].Op = op
	}
	if inBatch { // a lone op has no later one that its repeat could overtake
		intent.MarkBatch(ops)
	}
	if problem := w.weigh(ctx, by, batch, ops, options.Atomic); problem != nil {
		return nil, 0, problem
	}
	room, err := w.admission.Reserve(ctx, ops, options.Atomic)
	if err != nil {
		return nil, 0, replica.WriteFailure(err)
	}
	defer room.End()
	w.awaitSilentHosts(ctx, requested)
	isFollower := !w.replica.Log.IsLeader()
	var roomForKeys, checksTickets bool
	w.machine.Read(func(state *intent.State) {
		roomForKeys = state.HasRoomForKeys(by.Token)
		state.MarkReturns(ops, isFollower)
		checksTickets = state.ChecksTickets(by.Token)
		for i, op := range requested {
			ops[i].DownID = w.hostInTheWay(state, op)
			ops[i].HostDown = ops[i].DownID != 0
		}
	})
	if checksTickets {
		for i, op := range requested {
			ops[i].Ticket = by.TicketFor(op.Tenant, op.VM)
			if (op.Verb == api.Move || op.Verb == api.Start) && !by.GuestArrived.IsZero() {
				ops[i].HeldUpMillis = uint32(min(time.Since(by.GuestArrived).Milliseconds(), math.MaxUint32))
			}
		}
	}
	// The whole request is refused. If only some ops were, a repeat after the upgrade would run those behind the others.
	if err := w.replica.RequireLevel(ctx, intent.Command{By: by.Token.Hash, Ops: ops, Atomic: options.Atomic}); err != nil {
		return nil, 0, replica.WriteFailure(err)
	}
	// Single writes at the assured rate need no room: that rate bounds their keys.
	if !roomForKeys && (inBatch || w.admission.Busy()) {
		if problem := w.checkRoomForKeys(ctx, by, batch, ops); problem != nil {
			return nil, 0, problem
		}
	}
	if why := w.admission.Admit(ctx, ops); why != nil {
		return nil, 0, replica.Overloaded(why.Error())
	}
	room.NextStage = (&stages{Writer: w, by: by, atomic: options.Atomic}).next
	reply, err := room.Commit(ctx, ops, func(ctx context.Context, slice []intent.Op) (intent.Reply, error) {
		w.setReach(slice)
		headless, down := w.hostStatesFor(slice)
		return w.Propose(ctx, by, intent.Command{Batch: batch, Ops: slice, Atomic: options.Atomic, Headless: headless, Down: down})
	})
	room.End() // before the wait for the hosts
	if err != nil {
		return nil, 0, replica.WriteFailure(err)
	}
	if problem := batch.Refusal(reply.Results); problem != nil {
		return nil, 0, problem
	}

	w.fleet.Sent.Await(ctx, reply.Seq)
	if options.Wait {
		return reply.Results, w.AwaitResults(ctx, requested, reply), nil
	}
	return reply.Results, http.StatusOK, nil
}

// needsReflector returns a refusal while this is the only control server, and no reflector counts. With no
// witness, a new cluster cannot be told from a first server that has been rolled back to its first day and is
// cut off, and whose writes would be lost. So until then the cluster only gives invitations, and lets nodes join.
// The same holds after an override that did without every reflector.
func (w *Writer) needsReflector(refused string) *api.Problem {
	r, _ := w.cfg.Rosters.Roster()
	isLoneFounder := len(r.Controls.Counted()) == 1 && len(r.Reflectors.Counted()) == 0
	if !isLoneFounder && !w.replica.Log.DoesWithoutReflectors() {
		return nil
	}
	return intent.Refusal(http.StatusConflict, api.CodeNeeded,
		"the cluster %s until a reflector runs: see 'perch invite reflector', and start the one that joins", refused)
}

// awaitSilentHosts holds up ops until the hosts that they need are heard again, or are absent.
func (w *Writer) awaitSilentHosts(ctx context.Context, ops []api.Op) {
	var hosts []route.HostID
	w.machine.Read(func(state *intent.State) {
		for _, op := range ops {
			hosts = append(hosts, state.HostsNeeded(op)...)
		}
	})
	w.fleet.AwaitSilent(ctx, hosts, w.replica.Log.Waiting() == "")
}

// hostStatesFor returns intent.Command.Headless and Down for some ops.
func (w *Writer) hostStatesFor(ops []intent.Op) (headless, down route.HostSet) {
	changesPrefix := func(op intent.Op) bool { return op.Verb == api.PutPrefix || op.Verb == api.DeletePrefix }
	if w.machine.Level() < level.L12 || !slices.ContainsFunc(ops, changesPrefix) {
		return nil, nil
	}
	return w.fleet.HeadlessAndDown()
}

// setReach gives some ops their intent.Op.Reach.
func (w *Writer) setReach(ops []intent.Op) {
	if !slices.ContainsFunc(ops, intent.NeedsReach) {
		return
	}
	hosts := w.fleet.HostProgress()
	var search func()
	w.machine.Read(func(state *intent.State) { search = state.SetReach(ops, hosts) })
	search()
}

// hostInTheWay returns a host for whose sake this server has the log refuse an op, or zero.
func (w *Writer) hostInTheWay(state *intent.State, op api.Op) route.HostID {
	for _, host := range state.HostsNeeded(op) {
		if host != 0 && w.fleet.RefusesAlone(host) {
			return host
		}
	}
	for _, r := range state.Returns(op) {
		if has := w.fleet.Furthest(r.Host); has < r.Had || has >= r.Left {
			return r.Host
		}
	}
	for _, host := range state.MisledHosts(op) {
		known := w.fleet.State(host)
		if known == tally.Headless || known == tally.Unknown && state.IsAbsent(host) {
			return host
		}
	}
	return 0
}
