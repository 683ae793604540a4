package api

import (
	"context"
	"time"
)

const (
	// TicketsHeader carries the tickets of the VMs that a request with a host's token is about, separated by commas.
	TicketsHeader = "Perch-Tickets"
	// MaxTickets is the most tickets that one request carries.
	MaxTickets = 64
	// HeldUpHeader says, with a move by a host's token, for how many milliseconds the guest has been on that host.
	HeldUpHeader = "Perch-Held-Up"
)

// A Placement is what the program that runs a VM needs in order to decide whether its host should take it.
type Placement struct {
	VM    *VM   `json:"vm,omitempty" doc:"Absent if there is no such VM, or no such tenant."`
	Epoch uint8 `json:"epoch" doc:"Rises with each restore or override."`

	EpochEnds []uint64 `json:"epoch_ends,omitempty" doc:"The last seq that a restore or an override has kept of each earlier epoch, where that is known. No change of that epoch up to it was lost."`

	AgeMillis *uint64 `json:"age_ms,omitempty" doc:"How long ago the VM was last started, moved or parked, or the VM of the request's ticket was stopped. A host's move counts from the guest's arrival. Absent if the time is no longer known, or lies in the future."`
	ByHost    bool    `json:"by_host,omitempty" doc:"A host's token made that change."`
	Inherited bool    `json:"inherited,omitempty" doc:"That change is from before the last restore or override."`

	LastGroups    List `json:"last_groups,omitzero" doc:"Those that the ticket's VM was in when it stopped, while the history has that."`
	LastOpen      bool `json:"last_open,omitempty" doc:"The history has that stop, and the VM was in no group."`
	LastUntracked bool `json:"last_untracked,omitempty" doc:"That VM was untracked."`

	OpenToHosts bool `json:"open_to_hosts,omitempty" doc:"The VM is from before the upgrade to level 12, and needs no ticket until a host's move has shown one."`

	Ticket string `json:"ticket,omitempty" doc:"With this, a host's token may read the VM, move it to its host, and start it again. A host's token is not given it."`
}

// Placement returns a VM, and how it came to be where it is. The read is linearizable.
func (c *Client) Placement(ctx context.Context, tenant, vm string) (Placement, error) {
	return get[Placement](ctx, c, request{path: vmPath(tenant, vm) + "/placement"})
}

// WithTickets returns a client that shows up to MaxTickets tickets in each call. A host's token needs them: see Placement.Ticket.
func (c *Client) WithTickets(tickets ...string) *Client {
	holder := *c
	holder.tickets = tickets
	return &holder
}

// ArrivedAt returns a client whose moves say that the guest has been on its host since a time: see HeldUpHeader.
func (c *Client) ArrivedAt(at time.Time) *Client {
	late := *c
	late.arrived = at
	return &late
}
