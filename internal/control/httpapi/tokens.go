package httpapi

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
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

// tokenHandlers create, list and revoke tokens and invitations.
type tokenHandlers struct {
	reads  reader
	writer *writes.Writer
	auth   *auth.Authenticator
}

func addTokenEndpoints(r *router, p Parts) {
	h := &tokenHandlers{reads: newReader(p), writer: p.Writer, auth: p.Auth}
	register(r, h.putToken, endpoint{
		route: "PUT /v1/tokens/{name}", who: Admins,
		id: "put-token", summary: "Create a token or an invitation",
	})
	register(r, h.revokeToken, endpoint{
		route: "DELETE /v1/tokens/{name}", who: Admins,
		id: "revoke-token", summary: "Revoke a token or an invitation",
	})
	register(r, h.listTokens, endpoint{
		route: "GET /v1/tokens", who: Admins, memory: pageMemory,
		id: "list-tokens", summary: "List the tokens and invitations that are good",
	})
}

func (h *tokenHandlers) putToken(ctx context.Context, in *putToken) (*saved[api.Token], error) {
	return h.write(ctx, intent.TokenOp{Name: in.Name, Grant: &in.Body, Key: in.Key})
}

func (h *tokenHandlers) revokeToken(ctx context.Context, in *revokeToken) (*saved[api.Token], error) {
	return h.write(ctx, intent.TokenOp{Name: in.Name, Key: in.Key})
}

func (h *tokenHandlers) write(ctx context.Context, op intent.TokenOp) (*saved[api.Token], error) {
	token, problem := h.writer.WriteToken(ctx, authorOf(ctx), op)
	return &saved[api.Token]{http.StatusOK, token}, failure(problem)
}

func (h *tokenHandlers) listTokens(ctx context.Context, in *Paging) (*found[api.Page[api.Token]], error) {
	if err := h.auth.SeedFirstToken(ctx); err != nil {
		return nil, failure(replica.UnconfirmedRead())
	}
	return latest(ctx, h.reads, func(state *intent.State) (api.Page[api.Token], *api.Problem) {
		return state.Keyring().Good(time.Now(), in.After, in.Limit), nil
	})
}
