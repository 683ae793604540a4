package libvirt

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
	"github.com/kestrel-mobile/perch/internal/store"
)

// A cluster is the part of the API that a follower calls. Each call shows the tickets of its interfaces.
type cluster interface {
	epoch() route.Epoch // as far as the host's agent knows
	placement(context.Context, Interface) (api.Placement, error)
	// heldUp is for how long the domain has been here.
	atomic(ctx context.Context, ops []api.Op, interfaces []Interface, heldUp time.Duration) ([]api.Result, error)
}

// idleTimeout keeps the leader from holding a connection for every host, and answering its pings.
const idleTimeout = time.Second

// controls is the cluster whose control servers the host's agent knows of.
type controls struct {
	nodeDir, token string
	current        atomic.Pointer[rosterClient]
}

type rosterClient struct {
	*api.Client
	roster roster.Roster // that the client was made from
}

func (c *rosterClient) epoch() route.Epoch {
	return route.Epoch(min(store.EpochOf(c.roster.Version), uint64(route.MaxEpoch)))
}

func (c *rosterClient) showing(interfaces ...Interface) *api.Client {
	var tickets []string
	for _, i := range interfaces {
		if _, ok := ticket.Parse(i.Ticket); ok {
			tickets = append(tickets, i.Ticket)
		}
	}
	return c.WithTickets(tickets...)
}

// followRoster reads the agent's roster again. It reports whether a new epoch has begun, in which a restore or an override may have lost changes.
func (c *controls) followRoster() (newEpoch bool, err error) {
	r, err := node.ReadRoster(filepath.Join(c.nodeDir, node.RosterFile))
	if err != nil {
		return false, err
	}
	old, next := c.current.Load(), &rosterClient{roster: r}
	if old != nil && slices.Equal(r.Controls, old.roster.Controls) {
		next.Client = old.Client
	} else {
		cfg := api.Config{CAFile: filepath.Join(c.nodeDir, pki.AuthorityFile), Token: c.token, IdleTimeout: idleTimeout}
		for _, control := range r.Controls.Counted() {
			cfg.Servers = append(cfg.Servers, "https://"+control.API)
		}
		if next.Client, err = api.New(cfg); err != nil {
			return false, err
		}
		if old != nil {
			defer old.Close()
		}
	}
	c.current.Store(next)
	return old != nil && next.epoch() != old.epoch(), nil
}

func (c *controls) epoch() route.Epoch { return c.current.Load().epoch() }

func (c *controls) placement(ctx context.Context, i Interface) (api.Placement, error) {
	current := c.current.Load()
	p, err := readPlacement(ctx, current.showing(i), i.Tenant, i.VM)
	if epoch := uint8(current.epoch()); epoch > p.Epoch { // so what the answer says of the past is of a history that was given up
		p = api.Placement{VM: p.VM, Epoch: epoch, OpenToHosts: p.OpenToHosts}
	}
	return p, err
}

func (c *controls) atomic(ctx context.Context, ops []api.Op, interfaces []Interface, heldUp time.Duration) ([]api.Result, error) {
	return c.current.Load().showing(interfaces...).ArrivedAt(time.Now().Add(-heldUp)).Atomic(ctx, ops)
}

// readPlacement is Client.Placement. From a control server of the previous release, which lacks that endpoint, it gets the VM alone.
func readPlacement(ctx context.Context, client *api.Client, tenant, name string) (api.Placement, error) {
	p, err := client.Placement(ctx, tenant, name)
	if api.StatusOf(err) != http.StatusNotFound {
		return p, err
	}
	vm, err := client.VM(ctx, tenant, name)
	if code := api.CodeOf(err); code == api.CodeNoVM || code == api.CodeNoTenant {
		return api.Placement{}, nil
	} else if err != nil {
		return api.Placement{}, err
	}
	return api.Placement{VM: &vm, Epoch: uint8(route.Seq(vm.Seq).Epoch())}, nil
}

// ReadTicketed returns a VM with its ticket.
func ReadTicketed(ctx context.Context, client *api.Client, tenant, name string) (TicketedVM, error) {
	p, err := readPlacement(ctx, client, tenant, name)
	if err != nil {
		return TicketedVM{}, err
	}
	if p.VM == nil { // this read's refusal says what is missing
		_, err := client.VM(ctx, tenant, name)
		return TicketedVM{}, cmp.Or(err, fmt.Errorf("%s/%s has only just started: try again", tenant, name))
	}
	return TicketedVM{*p.VM, p.Ticket}, nil
}
