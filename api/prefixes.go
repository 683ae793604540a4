package api

import (
	"context"
	"net/netip"
	"net/url"
)

// The limits on prefixes. Every host holds every prefix.
const (
	MaxVia     = 48 // VMs in one prefix's via
	MaxStandby = 16 // and in its standby

	MaxTenantPrefixes = 1 << 14
	MaxTenantMembers  = 1 << 16 // names in the via and standby of all of a tenant's prefixes

	MaxClusterPrefixes = 1 << 17
	MaxClusterMembers  = 1 << 19
	// AssuredPrefixes is how many prefixes a tenant may have even if others have used up the cluster's limits.
	AssuredPrefixes = 16
)

// A Prefix routes addresses outside a tenant's CIDR to some of the tenant's VMs, which may also send from them.
type Prefix struct {
	Tenant  string       `json:"tenant"`
	Name    string       `json:"name"`
	CIDR    netip.Prefix `json:"cidr"`
	Via     []string     `json:"via" nullable:"false" doc:"The VMs that share its flows. One that stops is taken out."`
	Standby []string     `json:"standby" nullable:"false" doc:"The VMs that get its flows while none in via can."`
	Seq     uint64       `json:"seq" doc:"Numbers the prefix's last change. A VM's move does not change it."`

	Parked   []string `json:"parked,omitempty" doc:"Only in a read: those of its VMs that are passed over because they are parked. The seq does not cover this."`
	HostDown []string `json:"host_down,omitempty" doc:"Likewise, those whose hosts are down."`

	EmptiedBy string `json:"emptied_by,omitempty" doc:"Only in a read: the VM whose stop left it with none, until the next put. Below level 12 a server forgets this when it restarts."`

	// NotConverged is set by the client, for 202: the change is saved, but the wait for it ran out.
	NotConverged bool `json:"-"`
}

// PutPrefix creates a prefix, or replaces its members. To give a seq to match, use Do.
func (c *Client) PutPrefix(ctx context.Context, tenant, name, cidr string, via, standby []string) (Prefix, error) {
	r, err := c.Do(ctx, Op{Verb: PutPrefix, Tenant: tenant, Name: name, CIDR: cidr, Via: ListOf(via...), Standby: ListOf(standby...)})
	return value(r.Prefix), err
}

// DeletePrefix deletes a prefix, and returns it with no members.
func (c *Client) DeletePrefix(ctx context.Context, tenant, name string) (Prefix, error) {
	r, err := c.Do(ctx, Op{Verb: DeletePrefix, Tenant: tenant, Name: name})
	return value(r.Prefix), err
}

// Prefix returns a prefix. The read is linearizable.
func (c *Client) Prefix(ctx context.Context, tenant, name string) (Prefix, error) {
	return get[Prefix](ctx, c, request{path: prefixPath(tenant, name)})
}

// Prefixes returns every prefix of a tenant, by name. Each page is linearizable by itself.
func (c *Client) Prefixes(ctx context.Context, tenant string) ([]Prefix, error) {
	return list[Prefix](ctx, c, tenantPath(tenant)+"/prefixes")
}

func prefixPath(tenant, name string) string {
	return tenantPath(tenant) + "/prefixes/" + url.PathEscape(name)
}
