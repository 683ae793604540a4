package api

import (
	"context"
	"fmt"
	"net/netip"
	"net/url"
	"time"
)

// The changes that no client asks for.
const (
	Release Verb = "release" // a marker leaves the tables, and its address is Vacant
	Skip    Verb = "skip"    // nothing changes: the seq is passed over, because a start has named the port that goes with it, ahead of a large group, or while hosts follow a change of groups

	PutCombination    Verb = "put_combination"    // a VM is about to be the first in this set of two or more groups
	DeleteCombination Verb = "delete_combination" // the last one has left it

	DeleteCIDR6 Verb = "delete_cidr6" // comes just before the deletion of a tenant that has IPv6
)

// A Record is one change in the history of the cluster.
type Record struct {
	Seq     uint64       `json:"seq"`
	At      time.Time    `json:"at" doc:"By the clock of the server that took the request."`
	By      string       `json:"by,omitempty" doc:"The name of the token that asked. Absent if none did. A tenant sees (admin) for any but its own."`
	Verb    Verb         `json:"op" doc:"As in a batch, or release, skip, delete_cidr6, put_combination or delete_combination."`
	Tenant  string       `json:"tenant,omitempty"`
	CIDR    netip.Prefix `json:"cidr,omitzero"`
	VM      string       `json:"vm,omitempty"`
	Address netip.Addr   `json:"address,omitzero"`
	Port    string       `json:"port,omitempty" doc:"The VM's, for a start, a move, a park or a stop."`
	MAC     string       `json:"mac,omitempty"`
	From    string       `json:"from,omitempty" doc:"The host that the VM left. Absent if it was parked."`
	Host    string       `json:"host,omitempty" doc:"The host that the VM came to, or that was registered, drained, undrained, given a pod or removed."`
	Pod     string       `json:"pod,omitempty" doc:"For set_pod: the host's new pod. Absent if it is now in none."`
	Edge    string       `json:"edge,omitempty" doc:"The edge that was registered or removed."`

	CIDR6    netip.Prefix `json:"cidr6,omitzero" required:"false" doc:"For the put_tenant that gave the tenant IPv6, which is a change of its own."`
	Address6 netip.Addr   `json:"address6,omitzero" required:"false"`

	Name      string `json:"name,omitempty" doc:"The prefix or the group that was set or deleted. A stop first sets each prefix that it takes the VM out of."`
	Via       List   `json:"via,omitzero" required:"false"`
	Standby   List   `json:"standby,omitzero" required:"false"`
	Groups    List   `json:"groups,omitzero" required:"false" doc:"Those of the VM, or of the combination."`
	Untracked bool   `json:"untracked,omitempty"`
	DNS       List   `json:"dns,omitzero" required:"false"`
}

// A History is the recent changes of one address.
type History struct {
	Tenant  string     `json:"tenant"`
	Address netip.Addr `json:"address"`
	Records []Record   `json:"records" doc:"Oldest first."`
	After   uint64     `json:"after" doc:"No change after this seq is missing. 0 if none is missing at all."`
}

// History returns up to limit of an address's latest changes. The read is linearizable.
func (c *Client) History(ctx context.Context, tenant, address string, limit int) (History, error) {
	return get[History](ctx, c, request{path: fmt.Sprintf("%s/addresses/%s/history?limit=%d", tenantPath(tenant), url.PathEscape(address), limit)})
}
