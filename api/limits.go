package api

import (
	"context"
)

const (
	// DefaultVMsPerHost is how many VMs a host may have until an admin sets another limit.
	DefaultVMsPerHost = 1000
	// MaxVMsPerHost is the highest limit that an admin can set.
	MaxVMsPerHost = 4096
)

const limitsPath = "/v1/limits"

// A Limit is what a write of the host limit or of a quota has set.
type Limit struct {
	Tenant string  `json:"tenant,omitempty" doc:"Whose quota it is. Absent for the limit on each host."`
	MaxVMs *uint32 `json:"max_vms" doc:"Null if the tenant has no quota."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// A Quota is how many VMs a tenant may run, and how many it does.
type Quota struct {
	Limit
	VMs int `json:"vms" doc:"Above max_vms only if the quota was lowered."`
}

// Limits is every limit on VMs in the cluster.
type Limits struct {
	VMsPerHost uint32  `json:"vms_per_host"`
	Quotas     []Quota `json:"quotas" doc:"The tenants that have one, by name."`
}

// Limits returns the limit on each host and the tenants' quotas. The read is linearizable.
func (c *Client) Limits(ctx context.Context) (Limits, error) {
	return get[Limits](ctx, c, request{path: limitsPath})
}

// Quota returns a tenant's quota. The read is linearizable.
func (c *Client) Quota(ctx context.Context, tenant string) (Quota, error) {
	return get[Quota](ctx, c, request{path: quotaPath(tenant)})
}

// SetHostLimit sets how many VMs each host may have. It stops none that run.
func (c *Client) SetHostLimit(ctx context.Context, maxVMs uint32) (Limit, error) {
	r, err := c.Do(ctx, Op{Verb: SetHostLimit, MaxVMs: maxVMs})
	return value(r.Limit), err
}

// SetQuota sets how many VMs a tenant may run. It stops none that run.
func (c *Client) SetQuota(ctx context.Context, tenant string, maxVMs uint32) (Limit, error) {
	r, err := c.Do(ctx, Op{Verb: SetQuota, Tenant: tenant, MaxVMs: maxVMs})
	return value(r.Limit), err
}

// DeleteQuota lets a tenant run as many VMs as its CIDR has addresses for.
func (c *Client) DeleteQuota(ctx context.Context, tenant string) (Limit, error) {
	r, err := c.Do(ctx, Op{Verb: DeleteQuota, Tenant: tenant})
	return value(r.Limit), err
}

func quotaPath(tenant string) string { return tenantPath(tenant) + "/quota" }
