package control

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
)

// An authenticator knows the cluster's tokens as far as this server has applied the log. That may be behind, so
// whatever needs a majority checks its token again: a write as it is applied, and a read in Confirm.
type authenticator struct {
	replica *localReplica
	node    *node.Dir
	logger  *slog.Logger

	first    intent.Hash     // of the node directory's token, which is an admin's if the cluster has never known it
	recalled *intent.Keyring // see loadCachedTokens
	doubts   doubts
}

// newAuthenticator reads the tokens that are cached in the node directory. first may be zero.
func newAuthenticator(local *localReplica, self *node.Dir, first intent.Hash, logger *slog.Logger) *authenticator {
	return &authenticator{replica: local, node: self, logger: logger, first: first, recalled: recallTokens(self.Path, logger)}
}

// Identify returns the token with a hash, or why it is not good. It passes a shared barrier before it calls a token unknown.
func (a *authenticator) Identify(ctx context.Context, hash intent.Hash) (*intent.Token, *api.Problem) {
	t := a.token(hash)
	if t == nil {
		if problem := a.resolveDoubt(ctx); problem != nil {
			return nil, problem
		}
		t = a.token(hash)
	}
	return t, t.Check(time.Now())
}

// token returns the token with a hash, or nil if this server knows of none.
func (a *authenticator) token(hash intent.Hash) *intent.Token {
	keyring := a.replica.machine.currentKeyring()
	t := keyring.Find(hash)
	if !a.replica.isCaughtUp() && (t == nil || t.Revoked.IsZero()) {
		t = cmp.Or(a.recalled.Find(hash), t)
	}
	if t != nil || hash != a.first {
		return t
	}
	return keyring.SeedToken(hash)
}

// Recheck refuses a caller whose token has expired, or is known to have been revoked, since it was identified.
func (a *authenticator) Recheck(caller *intent.Token) *api.Problem {
	return a.token(caller.Hash).Check(time.Now())
}

// Confirm waits until this server has applied all that was committed before the call, and then checks the caller's token again.
func (a *authenticator) Confirm(ctx context.Context, caller *intent.Token) *api.Problem {
	if err := a.replica.barrier(ctx); err != nil {
		return cmp.Or(problemIn(err), unconfirmedRead())
	}
	return a.Recheck(caller)
}

// ReadAs reads the state, provided that the caller's token is good in that very state.
// Since any earlier check its tenant may have been deleted, and the name given to another.
func (a *authenticator) ReadAs(caller *intent.Token, read func(*intent.State) *api.Problem) (problem *api.Problem) {
	a.replica.machine.read(func(state *intent.State) {
		problem = a.Recheck(caller)
		if problem == nil {
			problem = read(state)
		}
	})
	return problem
}
