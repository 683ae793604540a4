package httpapi

import (
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/membership"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/node"
)

const pemType = "application/x-pem-file"

type memberPath struct {
	Name string `path:"name"`
}

type joinRequest struct{ Body api.JoinRequest }

// memberHandlers let nodes join the cluster, and list and remove its control servers and reflectors.
type memberHandlers struct {
	registrar *membership.Registrar
	replica   *replica.Replica
	health    *health.Checker
	node      *node.Dir
}

func addMemberEndpoints(r *router, p Parts) {
	h := &memberHandlers{registrar: p.Registrar, replica: p.Replica, health: p.Health, node: p.Node}
	register(r, h.join, endpoint{
		route: "POST /v1/join", who: Invited,
		id: "join", summary: "Join a node to the cluster, with an invitation as the token",
	})
	register(r, h.listMembers, endpoint{
		route: "GET /v1/members", who: Readers,
		id: "list-members", summary: "List the control servers and reflectors",
	})
	register(r, h.removeMember, endpoint{
		route: "DELETE /v1/members/{name}", who: Admins,
		id: "remove-member", summary: "Remove a control server or a reflector for good",
	})
	r.registerPlain(h.getAuthority, endpoint{route: "GET " + api.CAPath, who: Anyone, memory: noMemory})
	r.operations.OpenAPI().AddOperation(&huma.Operation{
		Method: http.MethodGet, Path: api.CAPath, OperationID: "get-ca", Summary: "Read the certificate of the cluster's CA",
		Security: []map[string][]string{{}}, // it needs no token
		Responses: map[string]*huma.Response{
			"200":     {Description: "The certificate, in PEM.", Content: map[string]*huma.MediaType{pemType: {Schema: &huma.Schema{Type: huma.TypeString}}}},
			"default": {Description: "Error", Content: map[string]*huma.MediaType{problemType: {Schema: &huma.Schema{Type: huma.TypeObject}}}},
		},
	})
}

func (h *memberHandlers) getAuthority(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", pemType)
	w.Write(h.node.Authority.PEM())
}

func (h *memberHandlers) join(ctx context.Context, in *joinRequest) (*found[api.Joined], error) {
	joined, err := h.registrar.Join(ctx, authorOf(ctx), in.Body)
	if err != nil {
		return nil, cmp.Or(failure(replica.ProblemIn(err)), err)
	}
	return &found[api.Joined]{*joined}, nil
}

// tryBarrier has this server catch up, if there is a leader that answers soon.
func tryBarrier(ctx context.Context, local *replica.Replica) {
	if local.Log.Leader() != "" {
		ctx, cancel := context.WithTimeout(ctx, replica.BarrierLimit)
		defer cancel()
		_ = local.Barrier(ctx)
	}
}

// listMembers makes sure of the latest roster if it can, but is needed most when
// there is no majority.
func (h *memberHandlers) listMembers(ctx context.Context, _ *struct{}) (*found[api.Members], error) {
	tryBarrier(ctx, h.replica)
	r, _ := h.node.Roster()
	return &found[api.Members]{api.Members{Version: r.Version, Items: h.health.AddReleases(membership.DescribeMembers(r.Controls, r.Reflectors))}}, nil
}

func (h *memberHandlers) removeMember(ctx context.Context, in *memberPath) (*found[api.Member], error) {
	removed, problem := h.registrar.Remove(ctx, authorOf(ctx), in.Name)
	if problem != nil {
		return nil, failure(problem)
	}
	return &found[api.Member]{*removed}, nil
}
