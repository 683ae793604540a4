package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// placementHandlers serve the programs that run VMs on hosts.
type placementHandlers struct {
	reads reader
	node  *node.Dir
}

func addPlacementEndpoints(r *router, p Parts) {
	h := &placementHandlers{reads: newReader(p), node: p.Node}
	register(r, h.getPlacement, endpoint{
		route: "GET /v1/tenants/{tenant}/vms/{vm}/placement", who: Tenants, memory: noMemory,
		id: "get-placement", summary: "Read how a VM came to be where it is, and its ticket",
	})
}

func (h *placementHandlers) getPlacement(ctx context.Context, in *VMPath) (*found[api.Placement], error) {
	if problem := cmp.Or(intent.CheckName("tenant", in.Tenant), intent.CheckName("VM", in.VM)); problem != nil {
		return nil, failure(problem)
	}
	shown := infoOf(ctx).host.ticketFor(in.Tenant, in.VM)
	return latest(ctx, h.reads, func(state *intent.State) (api.Placement, *api.Problem) {
		if problem := state.CheckMeantFor(callerOf(ctx), shown, in.Tenant, in.VM); problem != nil && shown.Port == 0 {
			return api.Placement{}, problem
		} else if problem != nil { // The ticket's VM is gone, and another may have its name.
			return state.PlacementOfStopped(shown.Port, time.Now()), nil
		}
		p, unsigned := state.Placement(in.Tenant, in.VM, time.Now())
		if p.VM != nil && callerOf(ctx).Role != api.OneHost {
			p.Ticket = ticketKey(h.node).Sign(unsigned, in.Tenant, in.VM)
		}
		return p, nil
	})
}

// ticketKey is the same on every control server, and after a restore.
func ticketKey(self *node.Dir) ticket.Key { return self.Authority.Secret("ticket") }

// hostHeaders is what only a request with a host's token may say.
type hostHeaders struct {
	key          ticket.Key
	tickets      []string // whose signatures have yet to be checked
	guestArrived time.Time
}

func hostHeadersOf(r *http.Request, token *intent.Token, self *node.Dir) (h hostHeaders, _ *api.Problem) {
	if token.Role != api.OneHost {
		return h, nil
	}
	h.key = ticketKey(self)
	h.tickets = strings.Fields(strings.ReplaceAll(strings.Join(r.Header.Values(api.TicketsHeader), ","), ",", " "))
	if len(h.tickets) > api.MaxTickets {
		return h, intent.Refusal(http.StatusBadRequest, api.CodeInvalid, "the request has %d tickets: show at most %d", len(h.tickets), api.MaxTickets)
	}
	if text := r.Header.Get(api.HeldUpHeader); text != "" {
		millis, err := strconv.ParseUint(text, 10, 42) // which a Duration can hold
		if err != nil {
			return h, intent.Refusal(http.StatusBadRequest, api.CodeInvalid, "%s cannot be %.40q: give a number of milliseconds", api.HeldUpHeader, text)
		}
		h.guestArrived = time.Now().Add(-time.Duration(millis) * time.Millisecond)
	}
	return h, nil
}

func (h hostHeaders) ticketFor(tenant, vm string) ticket.Ticket {
	return h.key.Find(h.tickets, tenant, vm)
}
