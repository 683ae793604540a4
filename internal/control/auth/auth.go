// Package auth says who a caller is, by its token, and whether that token is still good.
package auth

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/node"
)

// An Authenticator knows the cluster's tokens as far as this server has applied the log. That may be behind, so
// whatever needs a majority checks its token again: a write as it is applied, and a read in Confirm.
type Authenticator struct {
	replica *replica.Replica
	node    *node.Dir
	logger  *slog.Logger

	first  intent.Hash     // of the node directory's token, which is an admin's if the cluster has never known it
	cached *intent.Keyring // see loadCachedTokens
	shared sharedBarrier

	fromLeader sync.Map // from intent.Hash to leadersToken
}

// New reads the tokens that are cached in the node directory. first may be zero.
func New(local *replica.Replica, self *node.Dir, first intent.Hash, logger *slog.Logger) *Authenticator {
	return &Authenticator{replica: local, node: self, logger: logger, first: first, cached: loadCachedTokens(self.Path, logger)}
}

// Identify returns the token with a hash, or why it is not good. It passes a shared barrier before it calls a token unknown.
func (a *Authenticator) Identify(ctx context.Context, hash intent.Hash) (*intent.Token, *api.Problem) {
	t := a.find(hash)
	if a.foundAtLeader(hash) != nil { // this server would never hear of its revocation
		t = nil
		if a.askLeaderFor(ctx, hash) {
			t = a.find(hash)
		}
	}
	if t == nil {
		if problem := a.AwaitSharedBarrier(ctx); problem != nil && !a.askLeaderFor(ctx, hash) {
			return nil, problem
		}
		t = a.find(hash)
	}
	return t, t.Check(time.Now())
}

// find returns the token with a hash, or nil if this server knows of none.
func (a *Authenticator) find(hash intent.Hash) *intent.Token {
	keyring := a.replica.Machine.Keyring()
	t := keyring.Find(hash)
	if !a.replica.CaughtUp() && (t == nil || t.Revoked.IsZero()) {
		t = cmp.Or(a.cached.Find(hash), t)
	}
	if t == nil {
		t = a.foundAtLeader(hash)
	}
	if t != nil || hash != a.first {
		return t
	}
	return keyring.SeedToken(hash)
}

// Recheck refuses a caller whose token has expired, or is known to have been revoked, since it was identified.
func (a *Authenticator) Recheck(caller *intent.Token) *api.Problem {
	return a.find(caller.Hash).Check(time.Now())
}

// Confirm waits until this server has applied all that was committed before the call, and then checks the caller's token again.
func (a *Authenticator) Confirm(ctx context.Context, caller *intent.Token) *api.Problem {
	if err := a.replica.Barrier(ctx); err != nil {
		return replica.ReadFailure(err)
	}
	return a.Recheck(caller)
}

// ConfirmVouched is Confirm with a reflector's word that the servers have not all forgotten a revocation.
func (a *Authenticator) ConfirmVouched(ctx context.Context, caller *intent.Token) *api.Problem {
	if err := a.replica.VouchedBarrier(ctx); err != nil {
		return replica.ReadFailure(err)
	}
	return a.Recheck(caller)
}

// ReadAs reads the state, provided that the caller's token is good in that very state.
// Since any earlier check its tenant may have been deleted, and the name given to another.
func (a *Authenticator) ReadAs(caller *intent.Token, read func(*intent.State) *api.Problem) (problem *api.Problem) {
	a.replica.Machine.Read(func(state *intent.State) {
		problem = a.Recheck(caller)
		if problem == nil {
			problem = read(state)
		}
	})
	return problem
}
