// Package httpapi is the control server's HTTP API: routing, access by role, decoding, problems and
// the OpenAPI document. Its handlers translate requests into calls of the server's Parts.
//
// A request passes stalewrites.go, router.go, budget.go and huma, and then reaches its resource's file.
// tenants.go is a short example of one, and CONTRIBUTING.md says how to add another.
package httpapi

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/inspect"
	"github.com/kestrel-mobile/perch/internal/control/membership"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
)

const (
	BodyLimit = 2 * time.Second // how long a request's body may take to arrive

	DefaultMaxBody = 4 << 10
	// MaxBatchBody is the size in bytes of the largest request body, which only a batch may have.
	MaxBatchBody = 1 << 20
)

// resources has one line for each file of endpoints.
var resources = []func(*router, Parts){
	addTenantEndpoints,
	addHostEndpoints,
	addVMEndpoints,
	addPlacementEndpoints,
	addPrefixEndpoints,
	addGroupEndpoints,
	addDHCPEndpoints,
	addBatchEndpoints,
	addDrainEndpoints,
	addPodEndpoints,
	addTokenEndpoints,
	addLimitEndpoints,
	addUpgradeEndpoints,
	addMemberEndpoints,
	addChangeEndpoints,
	addInspectionEndpoints,
	addBackupEndpoints,
	addSearchEndpoints,
	addHealthEndpoints,
	addMonitorEndpoints,
	addConsoleEndpoints,
}

// Parts is what the handlers work with. Each resource keeps only those that it needs.
type Parts struct {
	Replica   *replica.Replica
	Auth      *auth.Authenticator
	Writer    *writes.Writer
	Fleet     *fleet.Fleet
	Health    *health.Checker
	Inspector *inspect.Inspector
	Registrar *membership.Registrar
	Series    *series.Recorder
	Budget    *callers.Budget // see PoolsWithin
	Node      *node.Dir
	Logger    *slog.Logger
}

// An API answers the HTTP requests to one control server.
type API struct {
	router  *router
	replica *replica.Replica
	logger  *slog.Logger
}

// New returns an API with every endpoint.
func New(p Parts) *API {
	r := newRouter(p)
	for _, addEndpoints := range resources {
		addEndpoints(r, p)
	}
	return &API{router: r, replica: p.Replica, logger: p.Logger}
}

func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) { a.router.ServeHTTP(w, r) }

// Audiences returns who may call each endpoint, by its http.ServeMux pattern.
func (a *API) Audiences() map[string]Audience {
	audiences := map[string]Audience{}
	for pattern, e := range a.router.endpoints {
		audiences[pattern] = e.who
	}
	return audiences
}

// WebServer returns a server for the connections of a callers.Budget, which has already done their TLS.
func (a *API) WebServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	web := &http.Server{
		Handler:     a,
		Protocols:   &protocols,
		ConnContext: withConn,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          1000, // bounds what can queue unseen on one connection
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: 128 << 10,
			WriteByteTimeout:              streamStall,
		},
		ReadTimeout:    5 * time.Second, // for the handshake, and for each request with its body
		WriteTimeout:   UnreadLimit,
		IdleTimeout:    5 * time.Minute,
		MaxHeaderBytes: 16 << 10,
		ErrorLog:       slog.NewLogLogger(a.logger.Handler(), slog.LevelWarn),
	}
	refuseStaleWrites(web, a.replica)
	return web
}

// refuseUnreadBody keeps a write that has no body from being done without a condition or a key that its sender put there.
func refuseUnreadBody(v1 huma.API) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		r, _ := humago.Unwrap(ctx)
		hasNoBody := r.Method == http.MethodDelete || r.Method == http.MethodPost && ctx.Operation().RequestBody == nil
		if hasNoBody && r.ContentLength != 0 {
			_ = ctx.SetReadDeadline(time.Now().Add(BodyLimit)) // or else the server's own limit holds
			body, err := io.ReadAll(io.LimitReader(r.Body, DefaultMaxBody))
			if err != nil {
				_ = huma.WriteErr(v1, ctx, http.StatusRequestTimeout, "the body did not arrive")
				return
			}
			if text := string(bytes.TrimSpace(input.Text(body))); len(body) == DefaultMaxBody || text != "" && text != "{}" && text != "null" {
				_ = huma.WriteErr(v1, ctx, http.StatusUnprocessableEntity, "this "+r.Method+" has no body: use the headers If-Match and Idempotency-Key, and ?wait=")
				return
			}
		}
		next(ctx)
	}
}

// withDeadline ends a request's context replica.RequestLimit after it arrived. It also ends the turn that takeTurn began.
func withDeadline(ctx huma.Context, next func(huma.Context)) {
	arrived := time.Now()
	if v, ok := ctx.Context().Value(requestInfoKey{}).(*requestInfo); ok {
		arrived = v.arrived // checking the token may have taken a while
		defer func() {
			if v.endTurn != nil {
				v.endTurn()
			}
		}()
	}
	limited, cancel := context.WithDeadline(ctx.Context(), arrived.Add(replica.RequestLimit))
	defer cancel()
	next(huma.WithContext(ctx, limited))
}
