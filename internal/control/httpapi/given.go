package httpapi

import (
	"cmp"
	"encoding/json"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// This file reads an op from what a request gave, whether it came alone or in a batch. An api.Op cannot tell
// a value that is empty, null or missing from one that was meant, and scripts send those when a variable is unset.

// given is a field of a request that remembers whether it was there, and whether it was null.
type given[T any] struct {
	value   T
	present bool
	null    bool
	size    int // of its JSON, in bytes
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *given[T]) UnmarshalJSON(data []byte) error {
	*g = given[T]{present: true, null: string(data) == "null", size: len(data)}
	if g.null {
		return nil
	}
	if reader, ok := any(&g.value).(json.Unmarshaler); ok { // which spares a large list two passes
		return reader.UnmarshalJSON(data)
	}
	return json.Unmarshal(data, &g.value)
}

// describeGiven has the OpenAPI document show a given[T] as a Shown.
func describeGiven[T, Shown any](schemas huma.Registry) {
	schemas.RegisterTypeAlias(reflect.TypeFor[given[T]](), reflect.TypeFor[Shown]())
}

// Op is api.Op as the server reads it. Its own fields take the place of those of the same name in api.Op.
type Op struct {
	api.Op
	CIDR6   given[string] `json:"cidr6,omitzero"`
	Address given[string] `json:"address,omitzero" doc:"Needed for put_host. A start may choose its address, or leave this out."`
	MAC     given[string] `json:"mac,omitzero" doc:"A start may name the MAC of the VM's own interface."`
	Port    given[string] `json:"port,omitzero" doc:"An admin's start may name the VM's port."`
	Pod     given[string] `json:"pod,omitzero"`
	MaxVMs  given[uint32] `json:"max_vms,omitzero" doc:"Needed for set_host_limit and set_quota."`
	IfMatch *uint64       `json:"if_match,omitempty" nullable:"true" doc:"As the If-Match header: refuse unless this is the seq of the VM, the prefix or the group."`

	Via       given[api.List]  `json:"via,omitzero" nullable:"false" doc:"Needed for put_prefix."`
	DNS       given[api.List]  `json:"dns,omitzero" nullable:"false" doc:"Needed for put_dhcp."`
	Rules     given[api.Rules] `json:"rules,omitzero" nullable:"false" doc:"Needed for put_group."`
	Groups    given[api.List]  `json:"groups,omitzero" nullable:"false" doc:"Needed for set_groups. A start may name them too."`
	Untracked given[bool]      `json:"untracked,omitzero"`

	DespiteHeadless given[bool] `json:"despite_headless,omitzero" doc:"For put_prefix, as in its own request."`
	KeepUntracked   given[bool] `json:"keep_untracked,omitzero" doc:"For set_groups, as in its own request."`
}

// read returns the op, and its refusal if a value is missing, null or empty.
func (op Op) read() (api.Op, *api.Problem) {
	read := op.Op
	read.CIDR6 = op.CIDR6.value
	read.Address = op.Address.value
	read.MAC = op.MAC.value
	read.Port = op.Port.value
	read.Pod = op.Pod.value
	read.MaxVMs = op.MaxVMs.value
	read.Via = op.Via.value
	read.DNS = op.DNS.value
	read.Rules = op.Rules.value
	read.Groups = op.Groups.value
	read.Untracked = op.Untracked.value
	read.KeepUntracked = op.KeepUntracked.value
	read.DespiteHeadless = op.DespiteHeadless.value

	var problem *api.Problem
	switch op.Verb {
	case api.Start:
		problem = cmp.Or(optionalText("address", op.Address), optionalText("mac", op.MAC), optionalText("port", op.Port),
			optional("groups", op.Groups), optional("untracked", op.Untracked))
	case api.SetGroups:
		problem = cmp.Or(required("groups", op.Groups, "a list, or an empty one to open the VM"), optional("untracked", op.Untracked),
			optional("keep_untracked", op.KeepUntracked))
	case api.PutTenant:
		problem = optionalText("cidr6", op.CIDR6)
	case api.PutHost, api.SetPod:
		problem = optionalText("pod", op.Pod)
	case api.PutPrefix:
		problem = cmp.Or(required("via", op.Via, "a list of VMs, or an empty one for none"), optional("despite_headless", op.DespiteHeadless))
	case api.PutDHCP:
		problem = required("dns", op.DNS, "a list of addresses, or an empty one for none")
	case api.PutGroup:
		problem = required("rules", op.Rules, "a list, which may be empty")
	case api.SetQuota:
		problem = required("max_vms", op.MaxVMs, "a number, or use delete_quota for no quota")
	}
	if op.IfMatch != nil {
		read.IfMatch = *op.IfMatch
		problem = cmp.Or(problem, checkSeqToMatch(read.IfMatch))
	}
	return read, problem
}

func required[T any](name string, field given[T], advice string) *api.Problem {
	if !field.present || field.null {
		return invalid("the request has no %s: give %s", name, advice)
	}
	return nil
}

func optional[T any](name string, field given[T]) *api.Problem {
	if field.null {
		return invalid("the field %s is null: give a value, or leave it out", name)
	}
	return nil
}

func optionalText(name string, field given[string]) *api.Problem {
	if field.present && !field.null && field.value == "" {
		return invalid("the %s is empty: give one, or leave it out", name)
	}
	return optional(name, field)
}

func invalid(format string, args ...any) *api.Problem {
	return intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, format, args...)
}
