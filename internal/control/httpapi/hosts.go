package httpapi

import (
	"context"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

// HostPath names a host.
type HostPath struct {
	Host string `path:"host"`
}

type (
	putHost struct {
		HostPath
		WriteOptions
		Body struct {
			ID      uint32        `json:"id" doc:"The id in the host's certificate."`
			Address given[string] `json:"address" example:"192.0.2.7:4790" doc:"Where other hosts send it packets."`
			Pod     given[string] `json:"pod,omitzero" minLength:"1" doc:"The pod to put it in, if any."`
		}
	}
	deleteHost struct {
		HostPath
		WriteOptions
	}
)

// hostHandlers register, read and remove hosts. An operator needs the reads most when the
// majority is lost, so they do without one wherever that cannot make them wrong.
type hostHandlers struct {
	reads   reader
	writer  *writes.Writer
	replica *replica.Replica
	fleet   *fleet.Fleet
}

func addHostEndpoints(r *router, p Parts) {
	h := &hostHandlers{reads: newReader(p), writer: p.Writer, replica: p.Replica, fleet: p.Fleet}
	register(r, h.listHosts, endpoint{
		route: "GET /v1/hosts", who: Readers, memory: pageMemory,
		id: "list-hosts", summary: "List the hosts",
	})
	register(r, h.getHost, endpoint{
		route: "GET /v1/hosts/{host}", who: Readers, memory: noMemory,
		id: "get-host", summary: "Read a host",
	})
	register(r, h.putHost, endpoint{
		route: "PUT /v1/hosts/{host}", who: Admins,
		id: "put-host", summary: "Register a host",
	})
	register(r, h.deleteHost, endpoint{
		route: "DELETE /v1/hosts/{host}", who: Admins,
		id: "delete-host", summary: "Remove a host that has no VMs, and lock it out",
	})
}

func (h *hostHandlers) listHosts(ctx context.Context, in *Paging) (*found[api.Page[api.Host]], error) {
	if !h.replica.CaughtUp() {
		if err := h.reads.confirm(ctx); err != nil {
			return nil, err
		}
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	var registered api.Page[api.Registration]
	h.replica.Machine.Read(func(state *intent.State) { registered = state.Hosts(in.After, in.Limit) })
	page := api.Page[api.Host]{Items: make([]api.Host, len(registered.Items)), Next: registered.Next}
	for i, host := range registered.Items {
		page.Items[i] = h.fleet.Describe(host)
	}
	return &found[api.Page[api.Host]]{page}, nil
}

func (h *hostHandlers) getHost(ctx context.Context, in *HostPath) (*found[api.Host], error) {
	host, err := h.reads.registration(ctx, in.Host)
	if err != nil {
		return nil, err
	}
	return &found[api.Host]{h.fleet.Describe(host)}, nil
}

func (h *hostHandlers) putHost(ctx context.Context, in *putHost) (*saved[api.Registration], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{
		Op: api.Op{Verb: api.PutHost, Host: in.Host, ID: in.Body.ID}, Address: in.Body.Address, Pod: in.Body.Pod,
	})
	return &saved[api.Registration]{r.Status, r.Host}, err
}

func (h *hostHandlers) deleteHost(ctx context.Context, in *deleteHost) (*saved[api.Registration], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.DeleteHost, Host: in.Host})
	return &saved[api.Registration]{r.Status, r.Host}, err
}
