package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// Do sends one write to its own endpoint. A nil error means that it is saved;
// otherwise Refused tells "never saved" from "unknown".
func (c *Client) Do(ctx context.Context, op Op) (Result, error) {
	type fields = map[string]any
	var (
		result Result
		r      request
		body   fields
		out    any
	)
	switch op.Verb {
	case PutTenant:
		r.method, r.path, out = http.MethodPut, tenantPath(op.Tenant), &result.Tenant
		body = fields{"cidr": op.CIDR}
		if op.CIDR6 != "" {
			body["cidr6"] = op.CIDR6
		}
	case DeleteTenant:
		r.method, r.path, out = http.MethodDelete, tenantPath(op.Tenant), &result.Tenant
	case PutHost:
		r.method, r.path, out = http.MethodPut, hostPath(op.Host), &result.Host
		body = fields{"id": op.ID, "address": op.Address}
		if op.Pod != "" {
			body["pod"] = op.Pod
		}
	case SetPod:
		r.method, r.path, out = http.MethodDelete, hostPath(op.Host)+"/pod", &result.Host
		if op.Pod != "" {
			r.method, body = http.MethodPut, fields{"pod": op.Pod}
		}
	case PutEdge:
		r.method, r.path, out = http.MethodPut, edgePath(op.Edge), &result.Edge
		body = fields{"id": op.ID, "address": op.Address, "pod": op.Pod, "reflector": op.Reflector}
	case DeleteEdge:
		r.method, r.path, out = http.MethodDelete, edgePath(op.Edge), &result.Edge
	case DeleteHost:
		r.method, r.path, out = http.MethodDelete, hostPath(op.Host), &result.Host
	case Drain, Undrain:
		r.method, r.path, out = http.MethodPost, hostPath(op.Host)+"/"+string(op.Verb), &result.Host
	case Start:
		r.method, r.path, out = http.MethodPost, tenantPath(op.Tenant)+"/vms", &result.VM
		body = fields{"name": op.VM, "host": op.Host}
		for field, chosen := range map[string]string{"address": op.Address, "mac": op.MAC, "port": op.Port} {
			if chosen != "" {
				body[field] = chosen
			}
		}
		if !op.Groups.IsZero() || op.Untracked {
			body["groups"], body["untracked"] = op.Groups, op.Untracked
		}
	case Move:
		r.method, r.path, out = http.MethodPost, vmPath(op.Tenant, op.VM)+"/move", &result.VM
		body = fields{"host": op.Host}
	case Stop:
		r.method, r.path, out = http.MethodDelete, vmPath(op.Tenant, op.VM), &result.VM
	case Park:
		r.method, r.path, out = http.MethodPost, vmPath(op.Tenant, op.VM)+"/park", &result.VM
	case PutPrefix:
		r.method, r.path, out = http.MethodPut, prefixPath(op.Tenant, op.Name), &result.Prefix
		body = fields{"cidr": op.CIDR, "via": op.Via, "standby": op.Standby}
		if op.DespiteHeadless {
			body["despite_headless"] = true
		}
	case DeletePrefix:
		r.method, r.path, out = http.MethodDelete, prefixPath(op.Tenant, op.Name), &result.Prefix
	case PutDHCP:
		r.method, r.path, out = http.MethodPut, dhcpPath(op.Tenant), &result.DHCP
		body = fields{"dns": op.DNS}
	case DeleteDHCP:
		r.method, r.path, out = http.MethodDelete, dhcpPath(op.Tenant), &result.DHCP
	case PutGroup:
		r.method, r.path, out = http.MethodPut, groupPath(op.Tenant, op.Name), &result.Group
		body = fields{"rules": op.Rules}
	case DeleteGroup:
		r.method, r.path, out = http.MethodDelete, groupPath(op.Tenant, op.Name), &result.Group
	case SetGroups:
		r.method, r.path, out = http.MethodPut, vmPath(op.Tenant, op.VM)+"/groups", &result.VM
		body = fields{"groups": op.Groups, "untracked": op.Untracked}
		if op.KeepUntracked {
			body["keep_untracked"] = true
		}
	case SetHostLimit:
		r.method, r.path, out = http.MethodPut, limitsPath+"/host", &result.Limit
		body = fields{"max_vms": op.MaxVMs}
	case SetQuota:
		r.method, r.path, out = http.MethodPut, quotaPath(op.Tenant), &result.Limit
		body = fields{"max_vms": op.MaxVMs}
	case DeleteQuota:
		r.method, r.path, out = http.MethodDelete, quotaPath(op.Tenant), &result.Limit
	default:
		return result, fmt.Errorf("there is no op %q", op.Verb)
	}
	r.key, r.ifMatch = c.keyFor(op), op.IfMatch
	if body != nil {
		r.body, _ = json.Marshal(body) // strings and numbers always encode
	}
	var err error
	result.Status, err = c.write(ctx, r, out)
	result.markWait()
	return result, err
}

// markWait shows a 202 to the callers who see only the document.
func (r Result) markWait() {
	ranOut := r.Status == http.StatusAccepted
	switch {
	case r.VM != nil:
		r.VM.NotConverged = ranOut
	case r.Prefix != nil:
		r.Prefix.NotConverged = ranOut
	case r.Group != nil:
		r.Group.NotConverged = ranOut
	case r.DHCP != nil:
		r.DHCP.NotConverged = ranOut
	case r.Tenant != nil:
		r.Tenant.NotConverged = ranOut
	case r.Host != nil:
		r.Host.NotConverged = ranOut
	case r.Edge != nil:
		r.Edge.NotConverged = ranOut
	case r.Limit != nil:
		r.Limit.NotConverged = ranOut
	}
}

// Batch sends up to MaxBatch writes in one request. With a nil error there is
// a Result for each, which says whether it was saved.
func (c *Client) Batch(ctx context.Context, ops []Op) ([]Result, error) {
	return c.batch(ctx, "", ops, false)
}

// Atomic sends up to MaxBatch writes, of which all are saved or none. A nil error means that all are.
// If one is refused, the error is its Problem, and the results say which it was.
func (c *Client) Atomic(ctx context.Context, ops []Op) ([]Result, error) {
	return c.AtomicWithKey(ctx, "", ops)
}

// AtomicWithKey is Atomic with one idempotency key for the whole batch, unless that is empty.
// If any other write has had the key, nothing is saved. The ops then need no keys of their own.
func (c *Client) AtomicWithKey(ctx context.Context, key string, ops []Op) ([]Result, error) {
	results, err := c.batch(ctx, key, ops, true)
	if err == nil {
		err = causeOfRefusal(results)
	}
	return results, err
}

// causeOfRefusal returns the first problem that is an op's own.
func causeOfRefusal(results []Result) error {
	for _, r := range results {
		if r.Problem != nil && r.Problem.Code != CodeAborted {
			return r.Problem
		}
	}
	return nil
}

func (c *Client) batch(ctx context.Context, key string, ops []Op, atomic bool) ([]Result, error) {
	if key == "" {
		ops = slices.Clone(ops)
		for i := range ops {
			ops[i].Key = c.keyFor(ops[i])
		}
	}
	body, _ := json.Marshal(Batch{Ops: ops, Atomic: atomic}) // strings and numbers always encode
	var answer BatchResults
	r := request{method: http.MethodPost, path: "/v1/batch", body: body, key: key, slow: true}
	r.paced = time.Duration(len(ops)) * batchOpTime // a second copy would count against the tenant too
	// Servers remember the refusals of a longer batch, so all its attempts agree.
	// A lone op or an atomic batch that this attempt refused may yet be saved by another.
	r.refusal = func() error {
		if len(answer.Results) != 1 && !atomic {
			return nil
		}
		return causeOfRefusal(answer.Results)
	}
	_, err := c.write(ctx, r, &answer)
	for _, result := range answer.Results {
		result.markWait()
	}
	return answer.Results, err
}

// PutTenant creates a tenant, or confirms that it exists with that CIDR.
func (c *Client) PutTenant(ctx context.Context, name, cidr string) (Tenant, error) {
	return c.PutDualStackTenant(ctx, name, cidr, "")
}

// PutDualStackTenant is PutTenant, and also gives the tenant an IPv6 /64, unless that is empty. The tenant may be running.
func (c *Client) PutDualStackTenant(ctx context.Context, name, cidr, cidr6 string) (Tenant, error) {
	r, err := c.Do(ctx, Op{Verb: PutTenant, Tenant: name, CIDR: cidr, CIDR6: cidr6})
	return value(r.Tenant), err
}

// DeleteTenant deletes a tenant that has no VMs.
func (c *Client) DeleteTenant(ctx context.Context, name string) (Tenant, error) {
	r, err := c.Do(ctx, Op{Verb: DeleteTenant, Tenant: name})
	return value(r.Tenant), err
}

// PutHost registers a host, which takes packets at address (ip:port).
func (c *Client) PutHost(ctx context.Context, name string, id uint32, address string) (Registration, error) {
	r, err := c.Do(ctx, Op{Verb: PutHost, Host: name, ID: id, Address: address})
	return value(r.Host), err
}

// DeleteHost removes a host that has no VMs, and locks it out.
func (c *Client) DeleteHost(ctx context.Context, name string) (Registration, error) {
	r, err := c.Do(ctx, Op{Verb: DeleteHost, Host: name})
	return value(r.Host), err
}

// Drain closes a host to starts and moves. Its VMs stay until they are moved or stopped: see HostVMs.
func (c *Client) Drain(ctx context.Context, name string) (Registration, error) {
	r, err := c.Do(ctx, Op{Verb: Drain, Host: name})
	return value(r.Host), err
}

// Undrain lets a host take VMs again.
func (c *Client) Undrain(ctx context.Context, name string) (Registration, error) {
	r, err := c.Do(ctx, Op{Verb: Undrain, Host: name})
	return value(r.Host), err
}

// Start places a new VM on a host. To choose its address, MAC or port, use Do.
func (c *Client) Start(ctx context.Context, tenant, vm, host string) (Change, error) {
	r, err := c.Do(ctx, Op{Verb: Start, Tenant: tenant, VM: vm, Host: host})
	return value(r.VM), err
}

// Move moves a VM, with its address, to another host. It also brings back one that is parked.
func (c *Client) Move(ctx context.Context, tenant, vm, host string) (Change, error) {
	r, err := c.Do(ctx, Op{Verb: Move, Tenant: tenant, VM: vm, Host: host})
	return value(r.VM), err
}

// Park takes a VM off its host. It keeps its name, address, port, MAC and prefixes.
func (c *Client) Park(ctx context.Context, tenant, vm string) (Change, error) {
	r, err := c.Do(ctx, Op{Verb: Park, Tenant: tenant, VM: vm})
	return value(r.VM), err
}

// Stop stops a VM, frees its name and address, and takes it out of its prefixes.
func (c *Client) Stop(ctx context.Context, tenant, vm string) (Change, error) {
	r, err := c.Do(ctx, Op{Verb: Stop, Tenant: tenant, VM: vm})
	return value(r.VM), err
}

func (c *Client) write(ctx context.Context, r request, out any) (int, error) {
	if c.converged {
		r.path += "?wait=converged"
		r.slow, r.waits = true, true
	}
	return c.call(ctx, r, out)
}

// keyFor gives a key to every op that may be sent twice.
func (c *Client) keyFor(op Op) string {
	if op.Key == "" && c.only == anyServer {
		return rand.Text()
	}
	return op.Key
}

func tenantPath(tenant string) string { return "/v1/tenants/" + url.PathEscape(tenant) }
func vmPath(tenant, vm string) string { return tenantPath(tenant) + "/vms/" + url.PathEscape(vm) }
func hostPath(host string) string     { return "/v1/hosts/" + url.PathEscape(host) }

func value[T any](p *T) (v T) {
	if p != nil {
		v = *p
	}
	return v
}
