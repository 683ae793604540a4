package httpapi

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/inspect"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// maxTableReads bounds the reads of whole tables under way: each is megabytes of JSON.
const maxTableReads = 8

type getTimeline struct {
	HostPath
	After uint64 `query:"after" doc:"The next of an earlier answer."`
}

type getTrace struct {
	Tenant  string `query:"tenant" required:"true" maxLength:"63"`
	Address string `query:"address" required:"true" maxLength:"63" doc:"An address, the name of a running VM, or a prefix's CIDR."`
	From    string `query:"from" maxLength:"63" doc:"The host that sends. By default, one that is up and does not run the VM."`
	Flow    int    `query:"flow" minimum:"0" maximum:"65535" doc:"For an address in a prefix: which of its flows to follow."`

	Sender   string `query:"sender" maxLength:"63" doc:"A VM or an address. With it, the trace also asks the security groups about a packet, and from is by default its host."`
	Protocol string `query:"protocol" maxLength:"63" doc:"Of that packet. By default tcp if there is a port, and otherwise icmp."`
	Port     int    `query:"port" minimum:"0" maximum:"65535" doc:"Of its destination."`
}

// inspectionHandlers ask running hosts about their tables.
type inspectionHandlers struct {
	reads     reader
	auth      *auth.Authenticator
	replica   *replica.Replica
	inspector *inspect.Inspector
}

func addInspectionEndpoints(r *router, p Parts) {
	h := &inspectionHandlers{reads: newReader(p), auth: p.Auth, replica: p.Replica, inspector: p.Inspector}
	register(r, h.getRoutes, endpoint{
		route: "GET /v1/hosts/{host}/routes", who: Readers,
		id: "get-routes", summary: "Ask a host for its whole table",
		atOnce: maxTableReads,
	})
	register(r, h.getSummary, endpoint{
		route: "GET /v1/hosts/{host}/summary", who: Readers,
		id: "get-summary", summary: "Ask a host for its table in brief",
	})
	register(r, h.getTimeline, endpoint{
		route: "GET /v1/hosts/{host}/timeline", who: Readers,
		id: "get-timeline", summary: "Ask a host when it applied what",
	})
	register(r, h.getTrace, endpoint{
		route: "GET /v1/trace", who: Readers,
		id: "get-trace", summary: "Follow an address from the intent to a real packet",
	})
}

func (h *inspectionHandlers) ask(ctx context.Context, name string, q wire.Query) (*wire.Answer, error) {
	host, err := h.reads.registration(ctx, name)
	if err != nil {
		return nil, err
	}
	a, problem := h.inspector.Ask(ctx, host, q)
	return a, failure(problem)
}

// askAboutVMs is ask, for an answer that shows VMs.
func (h *inspectionHandlers) askAboutVMs(ctx context.Context, name string, q wire.Query) (*wire.Answer, error) {
	if _, err := h.reads.maySeeVMs(ctx, replica.RequestLimit); err != nil {
		return nil, err
	}
	a, err := h.ask(ctx, name, q)
	if err != nil {
		return nil, err
	}
	return a, failure(h.auth.Recheck(callerOf(ctx))) // the host may have taken seconds
}

func (h *inspectionHandlers) getRoutes(ctx context.Context, in *HostPath) (*found[api.Table], error) {
	a, err := h.askAboutVMs(ctx, in.Host, wire.Query{About: wire.AboutRoutes})
	if err != nil {
		return nil, err
	}
	if problem := h.inspector.CheckTable(in.Host, a); problem != nil {
		return nil, failure(problem)
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Table]{h.inspector.Table(in.Host, a)}, nil
}

func (h *inspectionHandlers) getSummary(ctx context.Context, in *HostPath) (*found[api.Summary], error) {
	a, err := h.askAboutVMs(ctx, in.Host, wire.Query{About: wire.AboutSummary})
	if err != nil {
		return nil, err
	}
	return &found[api.Summary]{h.inspector.Summary(in.Host, a)}, nil
}

func (h *inspectionHandlers) getTimeline(ctx context.Context, in *getTimeline) (*found[api.Timeline], error) {
	a, err := h.ask(ctx, in.Host, wire.Query{About: wire.AboutTimeline, After: in.After})
	if err != nil {
		return nil, err
	}
	return &found[api.Timeline]{inspect.Timeline(in.Host, in.After, a)}, nil
}

func (h *inspectionHandlers) getTrace(ctx context.Context, in *getTrace) (*found[api.Trace], error) {
	confirmed, err := h.reads.maySeeVMs(ctx, replica.RequestLimit-time.Second) // slow disks need that long, and the trace needs the rest
	if err != nil {
		return nil, err
	}
	if problem := h.replica.CheckNotRolledBack(); problem != nil {
		return nil, failure(problem)
	}
	packet := api.TracedPacket{Sender: in.Sender, Protocol: in.Protocol, Port: uint16(in.Port)}
	trace, problem := h.inspector.Trace(ctx, callerOf(ctx), inspect.TraceRequest{Tenant: in.Tenant, Address: in.Address, From: in.From, Flow: uint16(in.Flow), Packet: packet, Confirmed: confirmed})
	if problem != nil {
		return nil, failure(problem)
	}
	return &found[api.Trace]{*trace}, nil
}
