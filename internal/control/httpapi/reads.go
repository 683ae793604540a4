package httpapi

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/inspect"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/store"
)

// Paging selects part of a list.
type Paging struct {
	After string `query:"after" doc:"List the names that come after this one."`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000"`
}

// found is the answer to a read.
type found[T any] struct{ Body T }

// A reader reads the intent on behalf of a request's caller.
type reader struct {
	replica *replica.Replica
	auth    *auth.Authenticator
}

func newReader(p Parts) reader { return reader{replica: p.Replica, auth: p.Auth} }

// confirm waits until this server is up to date, and fails unless the caller's token is then still good.
func (r reader) confirm(ctx context.Context) error {
	return failure(r.auth.Confirm(ctx, callerOf(ctx)))
}

// confirmLatest is confirm for a linearizable read, for which a reflector must vouch too.
func (r reader) confirmLatest(ctx context.Context) error {
	return failure(r.auth.ConfirmVouched(ctx, callerOf(ctx)))
}

// readAsCaller reads the state, provided that the caller's token is good in it.
func (r reader) readAsCaller(ctx context.Context, read func(*intent.State) *api.Problem) *api.Problem {
	return r.auth.ReadAs(callerOf(ctx), read)
}

// latest is a linearizable read: its state has every write that was acknowledged before the call.
func latest[T any](ctx context.Context, r reader, read func(*intent.State) (T, *api.Problem)) (*found[T], error) {
	if err := r.confirmLatest(ctx); err != nil {
		return nil, err
	}
	return current(ctx, r, read)
}

// current reads the state as it is.
func current[T any](ctx context.Context, r reader, read func(*intent.State) (T, *api.Problem)) (*found[T], error) {
	var answer found[T]
	problem := r.readAsCaller(ctx, func(state *intent.State) (problem *api.Problem) {
		answer.Body, problem = read(state)
		return problem
	})
	return &answer, failure(problem)
}

// maySeeVMs guards the endpoints that show VMs, and would otherwise need no majority. A server that is cut off never
// hears that a token was revoked, and servers that were all resumed from snapshots have forgotten it. So without a majority and
// a reflector it shows VMs only to a local admin who could as well read its disk. confirmed says that those answered within the limit.
func (r reader) maySeeVMs(ctx context.Context, limit time.Duration) (confirmed bool, err error) {
	local := infoOf(ctx).local
	localAdmin := local != nil && callerOf(ctx).Role == api.Admin
	canDoWithout := sync.OnceValue(func() bool { return localAdmin && local.mayReadTheDisk() })
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer time.AfterFunc(inspect.ConfirmLimit, func() {
		if canDoWithout() {
			cancel()
		}
	}).Stop()
	switch err := r.replica.VouchedBarrier(ctx); {
	case err == nil:
		return true, failure(r.auth.Recheck(callerOf(ctx)))
	case canDoWithout():
		return false, nil
	case replica.ProblemIn(err) != nil, errors.Is(err, store.ErrUnvouched):
		return false, failure(replica.ReadFailure(err))
	}
	return false, failure(intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"no majority confirmed that this token is still good, so no VMs are shown: try another control server, or ask as an admin on this server's own machine, with sudo"))
}

// registration finds a host, if possible without a majority. So one that has just been removed may still be found.
// It passes a barrier before it says that there is no such host, and before it answers from what may be an old disk.
func (r reader) registration(ctx context.Context, name string) (api.Registration, error) {
	problem := intent.CheckName("host", name)
	if problem != nil {
		return api.Registration{}, failure(problem)
	}
	var known api.Registration
	r.replica.Machine.Read(func(state *intent.State) { known, problem = state.Host(name) })
	if problem == nil && r.replica.CaughtUp() {
		return known, nil
	}
	host, err := latest(ctx, r, func(state *intent.State) (api.Registration, *api.Problem) { return state.Host(name) })
	if err != nil {
		return api.Registration{}, err
	}
	return host.Body, nil
}
