package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"net/http"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
)

const (
	// maxVMBody has room for the most groups, with the longest names.
	maxVMBody = 8 << 10
	// ruleMemory is what one rule takes while an answer is encoded.
	ruleMemory = 512
)

// GroupPath names a security group.
type GroupPath struct {
	TenantPath
	Name string `path:"name"`
}

// GivenRule describes the forms of a rule that api.Rules reads.
type GivenRule struct {
	Direction string  `json:"direction" doc:"in, to the group's VMs, or out, from them."`
	Protocol  any     `json:"protocol,omitempty" doc:"tcp, udp, sctp, icmp (of both families), icmpv6, gre, esp or a number. Leave it out for any. Answers have a string."`
	Ports     any     `json:"ports,omitempty" doc:"Of the destination: 443, \"8000-8080\", {\"from\": 8000, \"to\": 8080}, or a list of those. Answers have a string, with commas."`
	CIDR      *string `json:"cidr,omitempty" nullable:"true" doc:"The other end's addresses, of one family. Null only beside a group."`
	Group     *string `json:"group,omitempty" nullable:"true" doc:"In place of a cidr: a group that the other end is in, which may be this one. Null only beside a cidr."`
}

// VMGroups is the security groups of a VM.
type VMGroups struct {
	Groups    []string `json:"groups" nullable:"false" doc:"With none, the VM is open within its tenant."`
	Untracked bool     `json:"untracked,omitempty" doc:"Remember none of its flows, so that replies need rules too."`
}

type (
	listGroups struct {
		TenantPath
		Paging
	}
	putGroup struct {
		GroupPath
		WriteOptions
		Body struct {
			Rules given[api.Rules] `json:"rules" nullable:"false" doc:"Each allows some packets, and their replies. With none, the group allows nothing."`
		}
	}
	deleteGroup struct {
		GroupPath
		WriteOptions
	}
	setVMGroups struct {
		VMPath
		WriteOptions
		Body struct {
			Groups    given[api.List] `json:"groups" nullable:"false" doc:"With none, the VM is open within its tenant."`
			Untracked given[bool]     `json:"untracked,omitzero" doc:"Remember none of its flows, so that replies need rules too."`

			KeepUntracked given[bool] `json:"keep_untracked,omitzero" doc:"A VM that is untracked stays so, unless it leaves all groups. Needs level 12."`
		}
	}
	clearVMGroups struct {
		VMPath
		WriteOptions
	}
)

type foundWithSeq[T any] struct {
	ETag string `header:"ETag" doc:"The seq, as If-Match takes it."`
	Body T
}

func withSeq[T any](body T, seq uint64) *foundWithSeq[T] {
	return &foundWithSeq[T]{fmt.Sprintf(`"%d"`, seq), body}
}

// groupHandlers set, read and delete security groups, and put VMs in them.
type groupHandlers struct {
	reads  reader
	writer *writes.Writer
}

func addGroupEndpoints(r *router, p Parts) {
	h := &groupHandlers{reads: newReader(p), writer: p.Writer}
	register(r, h.listGroups, endpoint{
		route: "GET /v1/tenants/{tenant}/groups", who: Tenants, memory: groupPageMemory,
		id: "list-groups", summary: "List a tenant's security groups",
	})
	register(r, h.getGroup, endpoint{
		route: "GET /v1/tenants/{tenant}/groups/{name}", who: Tenants, memory: groupMemory,
		id: "get-group", summary: "Read a security group",
	})
	register(r, h.putGroup, endpoint{
		route: "PUT /v1/tenants/{tenant}/groups/{name}", who: Tenants, memory: batchMemory, maxBody: api.MaxRulesJSON,
		id: "put-group", summary: "Create a security group, or replace its rules",
	})
	register(r, h.deleteGroup, endpoint{
		route: "DELETE /v1/tenants/{tenant}/groups/{name}", who: Tenants,
		id: "delete-group", summary: "Delete a security group that is not in use",
	})
	register(r, h.getVMGroups, endpoint{
		route: "GET /v1/tenants/{tenant}/vms/{vm}/groups", who: Tenants, memory: noMemory,
		id: "get-vm-groups", summary: "Read a VM's security groups",
	})
	register(r, h.setVMGroups, endpoint{
		route: "PUT /v1/tenants/{tenant}/vms/{vm}/groups", who: Tenants, maxBody: maxVMBody,
		id: "set-vm-groups", summary: "Replace a VM's security groups",
	})
	register(r, h.clearVMGroups, endpoint{
		route: "DELETE /v1/tenants/{tenant}/vms/{vm}/groups", who: Tenants,
		id: "clear-vm-groups", summary: "Take a VM out of all security groups, which opens it within its tenant",
	})
}

func groupMemory(*http.Request) int { return 2 * api.MaxRules * ruleMemory }

func groupPageMemory(r *http.Request) int { return pageMemory(r) + api.MaxPage*ruleMemory }

func (h *groupHandlers) listGroups(ctx context.Context, in *listGroups) (*found[api.Page[api.Group]], error) {
	if problem := intent.CheckName("tenant", in.Tenant); problem != nil {
		return nil, failure(problem)
	}
	list, err := latest(ctx, h.reads, func(state *intent.State) (intent.GroupList, *api.Problem) { return state.Groups(in.Tenant) })
	if err != nil {
		return nil, err
	}
	if err := takeTurn(ctx); err != nil {
		return nil, err
	}
	return &found[api.Page[api.Group]]{list.Body.Page(in.After, in.Limit)}, nil
}

func (h *groupHandlers) getGroup(ctx context.Context, in *GroupPath) (*foundWithSeq[api.Group], error) {
	if problem := cmp.Or(intent.CheckName("tenant", in.Tenant), intent.CheckName("group", in.Name)); problem != nil {
		return nil, failure(problem)
	}
	g, err := latest(ctx, h.reads, func(state *intent.State) (api.Group, *api.Problem) { return state.Group(in.Tenant, in.Name) })
	if err != nil {
		return nil, err
	}
	return withSeq(g.Body, g.Body.Seq), nil
}

func (h *groupHandlers) putGroup(ctx context.Context, in *putGroup) (*saved[api.Group], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{Op: api.Op{Verb: api.PutGroup, Tenant: in.Tenant, Name: in.Name}, Rules: in.Body.Rules})
	return &saved[api.Group]{r.Status, r.Group}, err
}

func (h *groupHandlers) deleteGroup(ctx context.Context, in *deleteGroup) (*saved[api.Group], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.DeleteGroup, Tenant: in.Tenant, Name: in.Name})
	return &saved[api.Group]{r.Status, r.Group}, err
}

func (h *groupHandlers) getVMGroups(ctx context.Context, in *VMPath) (*foundWithSeq[VMGroups], error) {
	vm, err := (&vmHandlers{reads: h.reads}).getVM(ctx, in)
	if err != nil {
		return nil, err
	}
	return withSeq(VMGroups{vm.Body.Groups.Items(), vm.Body.Untracked}, vm.Body.Seq), nil
}

func (h *groupHandlers) setVMGroups(ctx context.Context, in *setVMGroups) (*saved[api.Change], error) {
	r, err := writeGiven(ctx, h.writer, in.WriteOptions, Op{
		Op: api.Op{Verb: api.SetGroups, Tenant: in.Tenant, VM: in.VM}, Groups: in.Body.Groups, Untracked: in.Body.Untracked, KeepUntracked: in.Body.KeepUntracked,
	})
	return &saved[api.Change]{r.Status, r.VM}, err
}

func (h *groupHandlers) clearVMGroups(ctx context.Context, in *clearVMGroups) (*saved[api.Change], error) {
	r, err := writeOne(ctx, h.writer, in.WriteOptions, api.Op{Verb: api.SetGroups, Tenant: in.Tenant, VM: in.VM})
	return &saved[api.Change]{r.Status, r.VM}, err
}
