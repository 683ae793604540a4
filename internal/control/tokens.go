package control

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

type (
	putToken struct {
		Name string `path:"name"`
		Key  string `header:"Idempotency-Key" doc:"Gives a repeat its first answer, even if the token has been revoked since."`
		Body api.Grant
	}
	revokeToken struct {
		Name string `path:"name"`
		Key  string `header:"Idempotency-Key" doc:"Keeps a repeat from revoking a later token of the same name."`
	}
)

// Resolve implements huma.Resolver.
func (*putToken) Resolve(ctx huma.Context) []error { return refuseEmptyKey(ctx) }

// Resolve implements huma.Resolver.
func (*revokeToken) Resolve(ctx huma.Context) []error { return refuseEmptyKey(ctx) }

func (s *server) addTokens(v1 huma.API) {
	huma.Register(v1, operation(http.MethodPut, "/v1/tokens/{name}", "put-token", "Create a token or an invitation"),
		func(ctx context.Context, in *putToken) (*saved[api.Token], error) {
			return s.writeToken(ctx, intent.TokenOp{Name: in.Name, Grant: &in.Body, Key: in.Key})
		})
	huma.Register(v1, operation(http.MethodDelete, "/v1/tokens/{name}", "revoke-token", "Revoke a token or an invitation"),
		func(ctx context.Context, in *revokeToken) (*saved[api.Token], error) {
			return s.writeToken(ctx, intent.TokenOp{Name: in.Name, Key: in.Key})
		})
	huma.Register(v1, operation(http.MethodGet, "/v1/tokens", "list-tokens", "List the tokens and invitations that are good"),
		func(ctx context.Context, in *Paging) (*found[api.Page[api.Token]], error) {
			if err := s.plantFirstToken(ctx); err != nil {
				return nil, unconfirmedRead()
			}
			return latest(ctx, s, func(state *intent.State) (api.Page[api.Token], *api.Problem) {
				return state.Keyring().Good(time.Now(), in.After, in.Limit), nil
			})
		})
}

// writeToken goes past admission: it gives the hosts no work, and a flood must
// not keep out the revocation that would end it.
func (s *server) writeToken(ctx context.Context, op intent.TokenOp) (*saved[api.Token], error) {
	if problem := op.Validate(); problem != nil {
		return nil, failure(problem)
	}
	if invites := op.Grant != nil && op.Grant.Role == api.Invited; !invites {
		if problem := s.needsReflector("creates and revokes no token, except to give invitations,"); problem != nil {
			return nil, failure(problem)
		}
	}
	var expired *api.Problem
	s.machine.read(func(state *intent.State) { expired = state.CheckNotExpired(op, time.Now()) })
	if expired != nil {
		return nil, failure(expired)
	}
	cmd := s.command(ctx)
	cmd.Token = &op
	reply, err := s.propose(ctx, cmd)
	if err != nil {
		return nil, failure(writeFailure(err))
	} else if reply.Problem != nil {
		return nil, failure(reply.Problem)
	}
	s.cfg.Logger.Info("changed a token", "name", op.Name, "role", reply.Token.Role, "revoked", op.Grant == nil, "by", callerOf(ctx).Name)
	return &saved[api.Token]{http.StatusOK, reply.Token}, nil
}
