package control

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// WriteOptions is what any write may carry. Like the other parts of requests,
// it is exported only because huma fills it in by reflection.
type WriteOptions struct {
	Key     string `header:"Idempotency-Key" doc:"For 10 minutes, a repeat of a saved write gets the same answer and does nothing more."`
	IfMatch string `header:"If-Match" doc:"For a move or a stop: refuse unless this is the VM's seq, in quotes."`
	Wait    string `query:"wait" enum:"converged" doc:"Answer once every host that is up has the change; 202 if it is saved but the wait ran out."`
}

// Resolve implements huma.Resolver. An If-Match that is empty, as from a variable
// that was never set, must not pass for none.
func (o *WriteOptions) Resolve(ctx huma.Context) []error {
	ctx.EachHeader(func(name, _ string) {
		if strings.EqualFold(name, "If-Match") {
			o.IfMatch = cmp.Or(o.IfMatch, `""`)
		}
	})
	if ctx.Header("If-None-Match") != "" { // RFC 9110, 13.1.2: the write must not be made unless the condition is known to hold
		return []error{&httpError{*intent.Refusal(http.StatusPreconditionFailed, api.CodeInvalid, "no write can check If-None-Match: leave it out")}}
	}
	problems := refuseEmptyKey(ctx)
	if url := ctx.URL(); o.Wait == "" && url.Query().Has("wait") {
		problems = append(problems, &huma.ErrorDetail{Location: "query.wait", Message: "it is empty, and can only be converged"})
	}
	return problems
}

// refuseEmptyKey does the same for a key, whose sender takes a repeat to be safe.
func refuseEmptyKey(ctx huma.Context) (problems []error) {
	ctx.EachHeader(func(name, _ string) {
		if strings.EqualFold(name, "Idempotency-Key") && (ctx.Header(name) == "" || ctx.Header(name) == `""`) {
			problems = []error{&huma.ErrorDetail{Location: "header.Idempotency-Key", Message: "it is empty, so a repeat would be done again"}}
		}
	})
	return problems
}

// addTo gives an op its key, and its seq to match.
func (o *WriteOptions) addTo(op *api.Op) *api.Problem {
	op.Key = o.Key
	seq, problem := seqToMatch(o.IfMatch, op.Verb)
	op.IfMatch = seq
	return problem
}

// TenantPath names a tenant.
type TenantPath struct {
	Tenant string `path:"tenant"`
}

// VMPath names a VM.
type VMPath struct {
	TenantPath
	VM string `path:"vm"`
}

// HostPath names a host.
type HostPath struct {
	Host string `path:"host"`
}

type (
	putTenant struct {
		TenantPath
		WriteOptions
		Body struct {
			CIDR string `json:"cidr" example:"10.0.0.0/16" doc:"IPv4, /8 to /29. All but its first and last address are usable."`
		}
	}
	deleteTenant struct {
		TenantPath
		WriteOptions
	}
	putHost struct {
		HostPath
		WriteOptions
		Body struct {
			ID      uint32 `json:"id" doc:"The id in the host's certificate."`
			Address string `json:"address" example:"192.0.2.7:4790" doc:"Where other hosts send it packets."`
		}
	}
	deleteHost struct {
		HostPath
		WriteOptions
	}
	startVM struct {
		TenantPath
		WriteOptions
		Body struct {
			Name    string `json:"name"`
			Host    string `json:"host"`
			Address string `json:"address,omitempty" minLength:"1" doc:"Leave it out to get one from the host's block."`
			MAC     string `json:"mac,omitempty" minLength:"1" doc:"The address that the VM's own interface has, like 52:54:00:12:34:56. Leave it out to get the one that goes with the port."`
			Port    string `json:"port,omitempty" minLength:"1" doc:"Only with an admin's token: the name that Perch once gave the VM's tap or veth, as before a restore. Leave it out to get a new one."`
		}
	}
	moveVM struct {
		VMPath
		WriteOptions
		Body struct {
			Host string `json:"host"`
		}
	}
	stopVM struct {
		VMPath
		WriteOptions
	}
	batch struct {
		WriteOptions
		Body Batch
	}
)

// Batch is api.Batch as the server reads it.
type Batch struct {
	Ops []Op `json:"ops" nullable:"false" minItems:"1" maxItems:"1000"`
}

// Op is api.Op as the server reads it, which tells a value that is zero or empty from one that was left out.
type Op struct {
	api.Op
	Address *string `json:"address,omitempty" doc:"Needed for put_host. A start may choose its address, or leave this out."`
	MAC     *string `json:"mac,omitempty" doc:"A start may name the MAC of the VM's own interface."`
	Port    *string `json:"port,omitempty" doc:"An admin's start may name the VM's port."`
	MaxVMs  *uint32 `json:"max_vms,omitempty" doc:"Needed for set_host_limit and set_quota."`
	IfMatch *uint64 `json:"if_match,omitempty" doc:"As the If-Match header: refuse unless this is the VM's seq."`
}

// choice copies a field that a start may leave to Perch. An empty one, as from a variable that was never set, must not pass for none.
func (op Op) choice(field string, given, into *string) *api.Problem {
	if given == nil {
		return nil
	}
	*into = *given
	if op.Verb == api.Start && *given == "" {
		return intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "the %s is empty: give one, or leave it out to get any", field)
	}
	return nil
}

// saved answers a write.
type saved[T any] struct {
	Status int
	Body   *T
}

func (s *server) addWrites(v1 huma.API) {
	huma.Register(v1, operation(http.MethodPut, "/v1/tenants/{tenant}", "put-tenant", "Create a tenant"),
		func(ctx context.Context, in *putTenant) (*saved[api.Tenant], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.PutTenant, Tenant: in.Tenant, CIDR: in.Body.CIDR})
			return &saved[api.Tenant]{r.Status, r.Tenant}, err
		})
	huma.Register(v1, operation(http.MethodDelete, "/v1/tenants/{tenant}", "delete-tenant", "Delete a tenant that has no VMs"),
		func(ctx context.Context, in *deleteTenant) (*saved[api.Tenant], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.DeleteTenant, Tenant: in.Tenant})
			return &saved[api.Tenant]{r.Status, r.Tenant}, err
		})
	huma.Register(v1, operation(http.MethodPut, "/v1/hosts/{host}", "put-host", "Register a host"),
		func(ctx context.Context, in *putHost) (*saved[api.Registration], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.PutHost, Host: in.Host, ID: in.Body.ID, Address: in.Body.Address})
			return &saved[api.Registration]{r.Status, r.Host}, err
		})
	huma.Register(v1, operation(http.MethodDelete, "/v1/hosts/{host}", "delete-host", "Remove a host that has no VMs, and lock it out"),
		func(ctx context.Context, in *deleteHost) (*saved[api.Registration], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.DeleteHost, Host: in.Host})
			return &saved[api.Registration]{r.Status, r.Host}, err
		})
	huma.Register(v1, operation(http.MethodPost, "/v1/tenants/{tenant}/vms", "start-vm", "Start a VM"),
		func(ctx context.Context, in *startVM) (*saved[api.Change], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{
				Verb: api.Start, Tenant: in.Tenant, VM: in.Body.Name, Host: in.Body.Host,
				Address: in.Body.Address, Port: in.Body.Port, MAC: in.Body.MAC,
			})
			return &saved[api.Change]{r.Status, r.VM}, err
		})
	huma.Register(v1, operation(http.MethodPost, "/v1/tenants/{tenant}/vms/{vm}/move", "move-vm", "Move a VM"),
		func(ctx context.Context, in *moveVM) (*saved[api.Change], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.Move, Tenant: in.Tenant, VM: in.VM, Host: in.Body.Host})
			return &saved[api.Change]{r.Status, r.VM}, err
		})
	huma.Register(v1, operation(http.MethodDelete, "/v1/tenants/{tenant}/vms/{vm}", "stop-vm", "Stop a VM"),
		func(ctx context.Context, in *stopVM) (*saved[api.Change], error) {
			r, err := s.writeOne(ctx, in.WriteOptions, api.Op{Verb: api.Stop, Tenant: in.Tenant, VM: in.VM})
			return &saved[api.Change]{r.Status, r.VM}, err
		})
	huma.Register(v1, operation(http.MethodPost, batchPath, "batch", "Make many writes, each saved or refused by itself"), s.batch)
}

func (s *server) batch(ctx context.Context, in *batch) (*saved[api.BatchResults], error) {
	if in.IfMatch != "" {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "a batch has no seq to match: give each op its own if_match"))
	}
	if problem := intent.CheckKey(in.Key); problem != nil {
		return nil, failure(problem)
	}
	// The schema has these bounds too, but only for the field "ops". The decoder also takes "Ops", and the last one wins.
	if n := len(in.Body.Ops); n == 0 || n > api.MaxBatch {
		return nil, failure(intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "a batch cannot have %d ops: send from 1 to %d", n, api.MaxBatch))
	}
	// The keys that the ops get have a line break, which no header's can have.
	stem := in.Key
	if len(stem)+len("\n999") > intent.MaxKeyLen { // there is no room for an op's number
		stem = api.HashSecret(stem)
	}
	batchKey := in.Key
	ops := make([]api.Op, len(in.Body.Ops))
	refusals := make([]*api.Problem, len(ops))
	for i, op := range in.Body.Ops {
		ops[i] = op.Op
		switch {
		case in.Key == "":
		case len(ops) == 1 && cmp.Or(op.Key, in.Key) == in.Key: // as good as a single write
			ops[i].Key, batchKey = in.Key, ""
		case op.Key == "":
			ops[i].Key = stem + "\n" + strconv.Itoa(i)
		case op.Key == in.Key: // which stands for the whole batch
			ops[i].Key = stem + "\n"
		}
		if op.IfMatch != nil {
			ops[i].IfMatch = *op.IfMatch
			refusals[i] = checkSeqToMatch(*op.IfMatch)
		}
		refusals[i] = cmp.Or(op.choice("address", op.Address, &ops[i].Address), op.choice("mac", op.MAC, &ops[i].MAC),
			op.choice("port", op.Port, &ops[i].Port), refusals[i])
		if op.MaxVMs != nil {
			ops[i].MaxVMs = *op.MaxVMs
		} else if op.Verb == api.SetQuota {
			refusals[i] = intent.Refusal(http.StatusUnprocessableEntity, api.CodeInvalid, "the set_quota has no max_vms: give a number, or use delete_quota for no quota")
		}
	}
	results, status, problem := s.write(ctx, ops, refusals, batchKey, in.Wait != "")
	return &saved[api.BatchResults]{status, &api.BatchResults{Results: results}}, failure(problem)
}

func (s *server) writeOne(ctx context.Context, options WriteOptions, op api.Op) (api.Result, error) {
	if problem := options.addTo(&op); problem != nil {
		return api.Result{}, failure(problem)
	}
	results, status, problem := s.write(ctx, []api.Op{op}, []*api.Problem{nil}, "", options.Wait != "")
	if problem != nil {
		return api.Result{}, failure(problem)
	}
	results[0].Status = status
	return results[0], failure(results[0].Problem)
}
