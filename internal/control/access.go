package control

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

// An audience is who may call an endpoint.
type audience uint8

const (
	admins  audience = iota
	readers          // and admins
	// tenants is admins, readers if it is a GET, and a tenant's token unless the
	// path names another {tenant}. Without one, the handler must keep to the caller's.
	tenants
	invited // invitations alone
	bearers // any good token
	anyone  // no token is looked at
)

// audiences has every endpoint. One that is missing is for admins, and fails a test.
var audiences = map[string]audience{
	"GET /v1/ca":            anyone,
	"GET /openapi.json":     anyone,
	"GET /openapi.yaml":     anyone,
	"GET /openapi-3.0.json": anyone,
	"GET /openapi-3.0.yaml": anyone,
	"GET /healthz":          anyone,
	"GET /readyz":           anyone,

	"POST /v1/join": invited,

	"GET /{$}":            anyone, // the console, whose files hold no data
	"GET /console/{file}": anyone,

	"/": bearers, // which says that there is no such endpoint

	"GET /v1/tenants":                                 tenants,
	"GET /v1/tenants/{tenant}":                        tenants,
	"GET /v1/tenants/{tenant}/quota":                  tenants,
	"GET /v1/tenants/{tenant}/vms":                    tenants,
	"GET /v1/tenants/{tenant}/vms/{vm}":               tenants,
	"POST /v1/tenants/{tenant}/vms":                   tenants,
	"POST /v1/tenants/{tenant}/vms/{vm}/move":         tenants,
	"DELETE /v1/tenants/{tenant}/vms/{vm}":            tenants,
	"GET /v1/tenants/{tenant}/addresses/{ip}/history": tenants,
	"GET /v1/changes":                                 tenants,
	"GET /v1/version":                                 tenants,
	"POST /v1/batch":                                  tenants,

	"GET /metrics":                  readers,
	"GET /v1/series":                readers,
	"GET /v1/status":                readers,
	"GET /v1/limits":                readers,
	"GET /v1/members":               readers,
	"GET /v1/search":                readers,
	"GET /v1/health":                readers,
	"GET /v1/fleet":                 readers,
	"GET /v1/trace":                 readers,
	"GET /v1/hosts":                 readers,
	"GET /v1/hosts/{host}":          readers,
	"GET /v1/hosts/{host}/vms":      readers,
	"GET /v1/hosts/{host}/routes":   readers,
	"GET /v1/hosts/{host}/summary":  readers,
	"GET /v1/hosts/{host}/timeline": readers,

	"PUT /v1/tenants/{tenant}":          admins,
	"DELETE /v1/tenants/{tenant}":       admins,
	"PUT /v1/hosts/{host}":              admins,
	"DELETE /v1/hosts/{host}":           admins,
	"POST /v1/hosts/{host}/drain":       admins,
	"POST /v1/hosts/{host}/undrain":     admins,
	"DELETE /v1/members/{name}":         admins,
	"PUT /v1/limits/host":               admins,
	"PUT /v1/tenants/{tenant}/quota":    admins,
	"DELETE /v1/tenants/{tenant}/quota": admins,
	"POST /v1/upgrade/finish":           admins,
	"GET /v1/backup":                    admins,
	"GET /v1/tokens":                    admins,
	"PUT /v1/tokens/{name}":             admins,
	"DELETE /v1/tokens/{name}":          admins,
	"GET /debug/pprof/":                 admins,
	"GET /debug/pprof/profile":          admins,
}

// includes looks at no state, so a foreign tenant and an absent one get the same answer.
func (a audience) includes(t *intent.Token, r *http.Request) bool {
	switch {
	case a == bearers:
		return true
	case a == invited || t.Role == api.Invited:
		return a == invited && t.Role == api.Invited
	case t.Role == api.Reader:
		return a != admins && (r.Method == http.MethodGet || r.Method == http.MethodHead)
	case t.Role == api.OneTenant:
		named := r.PathValue("tenant")
		return a == tenants && (named == "" || named == t.Tenant)
	}
	return t.Role == api.Admin
}

// A visit is what the door found out about a request, and left in its context.
type visit struct {
	token    *intent.Token
	arrived  time.Time
	lifetime context.Context // the request's own, without the limit that all but a stream keep to
	nearby   *connection     // nil unless it came from this server's own machine
	endTurn  func()          // set by takeTurn
}

type visitKey struct{}

func visitOf(ctx context.Context) *visit { return ctx.Value(visitKey{}).(*visit) }

// callerOf returns the token of a request, to any endpoint that is not for anyone.
func callerOf(ctx context.Context) *intent.Token { return visitOf(ctx).token }

// identify finds a request's token, as far as this server knows. That may be
// behind, so whatever needs a majority checks again: a write as it is applied,
// and all else in current.
func (s *server) identify(r *http.Request) (*intent.Token, *api.Problem) {
	var t *intent.Token
	if scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") && secret != "" {
		hash := intent.HashOf(input.Typed(strings.TrimLeft(secret, " "))) // RFC 6750, 2.1: one space or more
		if t = s.token(hash); t == nil {
			if problem := s.resolveDoubt(r.Context()); problem != nil {
				return nil, problem
			}
			t = s.token(hash)
		}
	}
	return t, t.Check(time.Now())
}

// token returns the token with a hash, or nil if this server knows of none.
func (s *server) token(hash intent.Hash) *intent.Token {
	keyring := s.machine.keyring.Load()
	t := keyring.Find(hash)
	if !s.caughtUp.Load() && (t == nil || t.Revoked.IsZero()) {
		t = cmp.Or(s.recalled.Find(hash), t)
	}
	if t != nil || hash != s.cfg.FirstToken {
		return t
	}
	return keyring.SeedToken(hash)
}

// current returns once the machine holds all that was committed before the
// call, provided that the caller's token is still good in it.
func (s *server) current(ctx context.Context) error {
	err := s.barrier(ctx)
	if problem := problemIn(err); problem != nil {
		return failure(problem)
	} else if err != nil {
		return unconfirmedRead()
	}
	return failure(s.token(callerOf(ctx).Hash).Check(time.Now()))
}

// readAsCaller reads the state, provided that the caller's token is good in that very state.
// Since any earlier check its tenant may have been deleted, and the name given to another.
func (s *server) readAsCaller(ctx context.Context, read func(*intent.State) *api.Problem) (problem *api.Problem) {
	s.machine.read(func(state *intent.State) {
		if problem = s.token(callerOf(ctx).Hash).Check(time.Now()); problem == nil {
			problem = read(state)
		}
	})
	return problem
}

// maySeeVMs is for the endpoints that show VMs, and would otherwise need no majority. A server
// that is cut off never hears that a token was revoked, so it shows them only to an admin who could
// as well read its disk: a cluster that has lost its majority can still be looked into from there.
func (s *server) maySeeVMs(ctx context.Context, limit time.Duration) (confirmed bool, err error) {
	nearby := visitOf(ctx).nearby
	nearbyAdmin := nearby != nil && callerOf(ctx).Role == api.Admin
	if nearbyAdmin {
		limit = min(limit, confirmLimit)
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	switch err := s.barrier(ctx); {
	case err == nil:
		return true, failure(s.token(callerOf(ctx).Hash).Check(time.Now()))
	case nearbyAdmin && nearby.mayReadTheDisk():
		return false, nil
	case problemIn(err) != nil:
		return false, failure(problemIn(err))
	}
	return false, failure(intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"no majority confirmed that this token is still good, so no VMs are shown: try another control server, or ask as an admin on this server's own machine, with sudo"))
}

type connection struct{ from, to netip.AddrPort }

// fromThisMachine is nil for what a proxy here has passed on, if the proxy says so.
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
	return &connection{from, to.AddrPort()}
}

// mayReadTheDisk reports whether the caller is root, or the server's own user.
func (c connection) mayReadTheDisk() bool {
	user, found := listen.Owner(c.from, c.to)
	return found && (user == 0 || user == os.Geteuid())
}

// command returns an empty command in the caller's name.
func (s *server) command(ctx context.Context) intent.Command {
	by := callerOf(ctx).Hash
	lastBeat, _ := ctx.Value(lastBeatKey{}).(uint64)
	return intent.Command{At: time.Now(), ShareBits: s.cfg.ShareBits, By: by, Seed: by == s.cfg.FirstToken, LastBeat: lastBeat}
}
