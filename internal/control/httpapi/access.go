package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

// An Audience is who may call an endpoint.
type Audience uint8

// The audiences. The zero value is the narrowest.
const (
	Admins  Audience = iota
	Readers          // and admins
	// Tenants is admins, readers if the request is a GET, and a tenant's token unless the path names
	// another {tenant}. If the path names none, the handler must itself keep to the caller's tenant.
	Tenants
	Invited // only invitations
	Bearers // any good token
	Anyone  // no token is needed, or checked
)

// includes reports whether a token may make a request. It reads no state, so
// another's tenant and one that does not exist get the same answer.
func (a Audience) includes(t *intent.Token, r *http.Request) bool {
	switch {
	case a == Bearers:
		return true
	case a == Invited || t.Role == api.Invited:
		return a == Invited && t.Role == api.Invited
	case t.Role == api.Reader:
		return a != Admins && (r.Method == http.MethodGet || r.Method == http.MethodHead)
	case t.Role == api.OneTenant:
		named := r.PathValue("tenant")
		return a == Tenants && (named == "" || named == t.Tenant)
	}
	return t.Role == api.Admin || t.Role == api.OneHost && slices.Contains(openToHosts, r.Pattern)
}

// openToHosts are the endpoints that a host's token may call. What its writes may do is for intent.Token.Permits to say.
var openToHosts = []string{
	"GET /v1/version", "GET /v1/tenants/{tenant}/vms/{vm}", "GET /v1/tenants/{tenant}/vms/{vm}/placement", "POST /v1/tenants/{tenant}/vms",
	"POST /v1/tenants/{tenant}/vms/{vm}/move", "POST /v1/tenants/{tenant}/vms/{vm}/park", "POST /v1/batch",
}

// A requestInfo is what the router has found out about a request, and put in its context.
type requestInfo struct {
	token    *intent.Token
	host     hostHeaders
	arrived  time.Time
	lifetime context.Context // the request's context without its deadline, for a stream
	local    *connection     // nil unless it came from this server's own machine
	budget   *callers.Budget
	endTurn  func() // set by takeTurn
}

type requestInfoKey struct{}

func infoOf(ctx context.Context) *requestInfo { return ctx.Value(requestInfoKey{}).(*requestInfo) }

// callerOf returns a request's token. It panics in an endpoint that is open to Anyone.
func callerOf(ctx context.Context) *intent.Token { return infoOf(ctx).token }

// authorOf returns the author of the write that a request asks for.
func authorOf(ctx context.Context) writes.Author {
	lastBeat, _ := ctx.Value(lastBeatKey{}).(uint64)
	return writes.Author{Token: callerOf(ctx), LastBeat: lastBeat, TicketFor: infoOf(ctx).host.ticketFor, GuestArrived: infoOf(ctx).host.guestArrived}
}

type connection struct {
	from, to netip.AddrPort
	owner    *listen.KnownOwner
}

type ownerKey struct{}

// withConn is the server's ConnContext.
func withConn(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(callers.WithConn(ctx, c), ownerKey{}, new(listen.KnownOwner))
}

// fromThisMachine returns a request's connection if that is local. It returns nil
// for a remote one, and for a request that a local proxy says it has forwarded.
func fromThisMachine(r *http.Request) *connection {
	for _, header := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-Ip"} {
		if r.Header[header] != nil {
			return nil
		}
	}
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	to, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if err != nil || to == nil || !from.Addr().IsLoopback() && to.AddrPort().Addr().Unmap() != from.Addr().Unmap() {
		return nil
	}
	owner, ok := r.Context().Value(ownerKey{}).(*listen.KnownOwner)
	if !ok {
		owner = new(listen.KnownOwner)
	}
	return &connection{from, to.AddrPort(), owner}
}

// mayReadTheDisk reports whether the caller is root, or the server's own user.
func (c connection) mayReadTheDisk() bool {
	user, found := c.owner.Find(c.from, c.to)
	return found && (user == 0 || user == os.Geteuid())
}
