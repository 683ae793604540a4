package api

import "encoding/json"

// A Verb says what an Op does.
type Verb string

// The writes that the API knows, and the fields of Op that each one reads.
const (
	PutTenant    Verb = "put_tenant"    // Tenant, CIDR; CIDR6 to give it IPv6
	DeleteTenant Verb = "delete_tenant" // Tenant
	PutHost      Verb = "put_host"      // Host, ID, Address (ip:port); Pod to put it in one
	DeleteHost   Verb = "delete_host"   // Host
	Drain        Verb = "drain"         // Host
	Undrain      Verb = "undrain"       // Host
	Start        Verb = "start"         // Tenant, VM, Host; Address, MAC and Port to choose them; Groups, Untracked
	Move         Verb = "move"          // Tenant, VM, Host; IfMatch
	Stop         Verb = "stop"          // Tenant, VM; IfMatch
	Park         Verb = "park"          // Tenant, VM; IfMatch

	PutPrefix    Verb = "put_prefix"    // Tenant, Name, CIDR, Via; Standby, DespiteHeadless, IfMatch
	DeletePrefix Verb = "delete_prefix" // Tenant, Name; IfMatch
	PutDHCP      Verb = "put_dhcp"      // Tenant, DNS
	DeleteDHCP   Verb = "delete_dhcp"   // Tenant

	PutGroup    Verb = "put_group"    // Tenant, Name, Rules; IfMatch
	DeleteGroup Verb = "delete_group" // Tenant, Name; IfMatch
	SetGroups   Verb = "set_groups"   // Tenant, VM, Groups; Untracked or KeepUntracked, IfMatch

	PutEdge    Verb = "put_edge"    // Edge, ID, Pod, Reflector, Address (host:port)
	DeleteEdge Verb = "delete_edge" // Edge
	SetPod     Verb = "set_pod"     // Host; Pod, or else the host is in none

	SetHostLimit Verb = "set_host_limit" // MaxVMs
	SetQuota     Verb = "set_quota"      // Tenant, MaxVMs
	DeleteQuota  Verb = "delete_quota"   // Tenant
)

// MaxBatch is the most ops that one batch holds.
const MaxBatch = 1000

// An Op is one write, sent alone or in a batch.
type Op struct {
	Verb    Verb   `json:"op" doc:"put_tenant, delete_tenant, put_host, delete_host, drain, undrain, put_edge, delete_edge, set_pod, start, move, stop, park, put_prefix, delete_prefix, put_dhcp, delete_dhcp, put_group, delete_group, set_groups, set_host_limit, set_quota or delete_quota."`
	Tenant  string `json:"tenant,omitempty"`
	CIDR    string `json:"cidr,omitempty"`
	CIDR6   string `json:"cidr6,omitempty"`
	VM      string `json:"vm,omitempty"`
	Host    string `json:"host,omitempty"`
	ID      uint32 `json:"id,omitempty"`
	Address string `json:"address,omitempty"`
	MAC     string `json:"mac,omitempty"`
	Port    string `json:"port,omitempty" doc:"Only with an admin's token."`
	MaxVMs  uint32 `json:"max_vms,omitempty"`

	Edge      string `json:"edge,omitempty"`
	Pod       string `json:"pod,omitempty"`
	Reflector string `json:"reflector,omitempty"`

	Name    string `json:"name,omitempty" doc:"Of a prefix or a group."`
	Via     List   `json:"via,omitzero" required:"false"`
	Standby List   `json:"standby,omitzero" required:"false"`
	DNS     List   `json:"dns,omitzero" required:"false"`

	DespiteHeadless bool `json:"despite_headless,omitempty"`

	Rules     Rules `json:"rules,omitzero" required:"false"`
	Groups    List  `json:"groups,omitzero" required:"false"`
	Untracked bool  `json:"untracked,omitempty"`

	KeepUntracked bool `json:"keep_untracked,omitempty"`

	// Key makes the op safe to send again. The client invents one if it is empty.
	Key     string `json:"key,omitempty" doc:"As the Idempotency-Key header."`
	IfMatch uint64 `json:"if_match,omitempty" doc:"As the If-Match header: refuse unless this is the seq of the VM, the prefix or the group."`
}

// A Result is the answer to one Op. Exactly one of its pointers is set.
type Result struct {
	Status  int               `json:"status" doc:"The HTTP status that the op would have got alone."`
	VM      *Change           `json:"vm,omitempty"`
	Tenant  *Tenant           `json:"tenant,omitempty"`
	Host    *Registration     `json:"host,omitempty"`
	Edge    *EdgeRegistration `json:"edge,omitempty"`
	Limit   *Limit            `json:"limit,omitempty"`
	Prefix  *Prefix           `json:"prefix,omitempty"`
	DHCP    *DHCP             `json:"dhcp,omitempty"`
	Group   *Group            `json:"group,omitempty"`
	Problem *Problem          `json:"problem,omitempty"`
}

// Err returns the reason why the op was refused, or nil if it was saved.
func (r Result) Err() error {
	if r.Problem != nil {
		return r.Problem
	}
	return nil
}

// A Batch is many writes in one request. They are applied in order, and
// each is saved or refused by itself, unless the batch is atomic.
type Batch struct {
	Ops []Op `json:"ops" nullable:"false" minItems:"1" maxItems:"1000"`
	// Atomic says that if any op would be refused, none is saved.
	Atomic bool `json:"atomic,omitempty"`
}

// MarshalJSON writes out a quota of 0 and the empty lists that an op needs, since a server refuses to set those unless they are given.
func (b Batch) MarshalJSON() ([]byte, error) {
	type sentOp struct {
		Op
		MaxVMs *uint32 `json:"max_vms,omitempty"`
		Rules  *Rules  `json:"rules,omitempty"`
		Groups *List   `json:"groups,omitempty"`
		Via    *List   `json:"via,omitempty"`
		DNS    *List   `json:"dns,omitempty"`
	}
	ops := make([]sentOp, len(b.Ops))
	for i, op := range b.Ops {
		ops[i].Op = op
		if op.MaxVMs != 0 || op.Verb == SetQuota {
			ops[i].MaxVMs = &b.Ops[i].MaxVMs
		}
		if op.Rules != (Rules{}) || op.Verb == PutGroup {
			ops[i].Rules = &b.Ops[i].Rules
		}
		if !op.Groups.IsZero() || op.Verb == SetGroups {
			ops[i].Groups = &b.Ops[i].Groups
		}
		if !op.Via.IsZero() || op.Verb == PutPrefix {
			ops[i].Via = &b.Ops[i].Via
		}
		if !op.DNS.IsZero() || op.Verb == PutDHCP {
			ops[i].DNS = &b.Ops[i].DNS
		}
	}
	return json.Marshal(struct {
		Ops    []sentOp `json:"ops"`
		Atomic bool     `json:"atomic,omitempty"`
	}{ops, b.Atomic})
}

// BatchResults answers a Batch, op for op.
type BatchResults struct {
	Results []Result `json:"results"`
}
