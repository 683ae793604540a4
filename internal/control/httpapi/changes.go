package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/inspect"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

type (
	getHistory struct {
		TenantPath
		Address string `path:"ip"`
		Limit   int    `query:"limit" default:"20" minimum:"1" maximum:"1000"`
	}
	watchChanges struct {
		Tenant      string `query:"tenant" doc:"Only this tenant's changes."`
		After       string `query:"after" doc:"Begin after this seq. From now on, if absent."`
		LastEventID string `header:"Last-Event-ID" doc:"As after, and in its place."`
	}
)

// Resolve implements huma.Resolver. A seq that is empty must not pass for none, or the changes until now would be skipped.
// Nor must an empty tenant, or all tenants' changes would pass for its own.
func (in *watchChanges) Resolve(ctx huma.Context) (problems []error) {
	// The Go client of 87a1b11d, which has Go's own User-Agent, asks for all tenants in this way.
	previousClient := strings.HasPrefix(ctx.Header("User-Agent"), "Go-http-client/")
	if url := ctx.URL(); in.Tenant == "" && url.Query().Has("tenant") && !previousClient {
		return []error{&huma.ErrorDetail{Location: "query.tenant", Message: "it is empty: name a tenant, or leave it out for all"}}
	}
	if in.After != "" || in.LastEventID != "" {
		return nil
	}
	const message = "it is empty: give a seq, or leave it out to begin now"
	if url := ctx.URL(); url.Query().Has("after") {
		problems = append(problems, &huma.ErrorDetail{Location: "query.after", Message: message})
	}
	ctx.EachHeader(func(name, _ string) {
		if strings.EqualFold(name, "Last-Event-ID") {
			problems = append(problems, &huma.ErrorDetail{Location: "header.Last-Event-ID", Message: message})
		}
	})
	return problems
}

// changeHandlers show past changes, and stream new ones.
type changeHandlers struct {
	reads     reader
	replica   *replica.Replica
	auth      *auth.Authenticator
	inspector *inspect.Inspector
	node      *node.Dir
	streams   *streams
}

func addChangeEndpoints(r *router, p Parts) {
	h := &changeHandlers{reads: newReader(p), replica: p.Replica, auth: p.Auth, inspector: p.Inspector, node: p.Node}
	h.streams = newStreams(p.Budget, listen.OpenFiles())
	register(r, h.getHistory, endpoint{
		route: "GET /v1/tenants/{tenant}/addresses/{ip}/history", who: Tenants,
		id: "get-history", summary: "Read an address's recent changes",
	})
	register(r, h.watchChanges, endpoint{
		route: "GET /v1/changes", who: Tenants, memory: noMemory,
		id: "watch-changes", summary: "Follow the changes, as server-sent events",
		responses: map[string]*huma.Response{"200": {
			Description: "Each event named change has a Record as its data, and its seq as its id. One named problem is the last.",
			Content:     map[string]*huma.MediaType{"text/event-stream": {Schema: &huma.Schema{Type: huma.TypeString}}},
		}},
	})
}

func (h *changeHandlers) getHistory(ctx context.Context, in *getHistory) (*found[api.History], error) {
	addr, err := netip.ParseAddr(in.Address)
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	} else if err != nil || addr.Zone() != "" {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "%.80q is not an IPv4 address or an IPv6 one: write one like 10.0.0.7", in.Address))
	}
	if err := h.reads.confirmLatest(ctx); err != nil {
		return nil, err
	}
	history, problem := h.inspector.History(callerOf(ctx), in.Tenant, addr, in.Limit)
	return &found[api.History]{history}, failure(problem)
}

func (h *changeHandlers) watchChanges(ctx context.Context, in *watchChanges) (*huma.StreamResponse, error) {
	st := &stream{replica: h.replica, auth: h.auth, rosters: h.node, caller: callerOf(ctx), tenant: in.Tenant}
	if st.caller.Role == api.OneTenant && in.Tenant != "" && in.Tenant != st.caller.Tenant {
		return nil, failure(st.caller.Forbidden())
	}
	after := cmp.Or(in.LastEventID, in.After)
	seq, err := strconv.ParseUint(cmp.Or(after, "0"), 10, 64)
	if err != nil {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "cannot begin after %.80q: give a seq, or leave it out to begin now", after))
	}
	// After the barrier, this server has every seq that another can have sent.
	if err := h.reads.confirmLatest(ctx); err != nil {
		return nil, err
	}
	problem := h.reads.readAsCaller(ctx, func(state *intent.State) (problem *api.Problem) {
		if after != "" { // the tenant need not exist: a stream that resumes may have missed its deletion
			st.cursor = route.Seq(seq)
			_, _, problem = state.Records(st.caller, "", st.cursor, 0)
			return problem
		}
		st.cursor = state.Seq()
		if in.Tenant != "" {
			_, problem = state.Tenant(in.Tenant)
		}
		return problem
	})
	if problem != nil {
		return nil, failure(problem)
	}
	if !h.streams.open(st.caller) {
		return nil, failure(intent.Refusal(http.StatusTooManyRequests, api.CodeOverloaded, "too many streams are open: close one, or try another control server"))
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		defer h.streams.close(st.caller)
		response.SetHeader("Content-Type", "text/event-stream")
		response.SetHeader("Cache-Control", "no-store")
		response.SetStatus(http.StatusOK)
		if response.Method() == http.MethodHead {
			return
		}
		_, st.w = humago.Unwrap(response)
		st.run(infoOf(ctx).lifetime)
	}}, nil
}
