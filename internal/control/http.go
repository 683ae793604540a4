package control

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
)

const (
	bodyLimit = 2 * time.Second // how long a request's body may take to arrive

	maxBody = 4 << 10
	// maxBatchBody is the size in bytes of the largest request body, which only a batch may have.
	maxBatchBody = 1 << 20
)

// resources has one line for each file of endpoints.
var resources = []func(*router, Parts){
	addTenantEndpoints,
	addHostEndpoints,
	addVMEndpoints,
	addBatchEndpoints,
	addDrainEndpoints,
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
	Replica   *localReplica
	Auth      *authenticator
	Writer    *pathWriter
	Fleet     *fleet
	Health    *checker
	Inspector *inspector
	Registrar *registrar
	Series    *series.Recorder
	Budget    *callers.Budget // see PoolsWithin
	Node      *node.Dir
	Logger    *slog.Logger
}

// An API answers the HTTP requests to one control server.
type API struct {
	router  *router
	replica *localReplica
	logger  *slog.Logger
}

// newAPI returns an API with every endpoint.
func newAPI(p Parts) *API {
	r := newRouter(p)
	for _, addEndpoints := range resources {
		addEndpoints(r, p)
	}
	return &API{router: r, replica: p.Replica, logger: p.Logger}
}

func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) { a.router.ServeHTTP(w, r) }

// Audiences returns who may call each endpoint, by its http.ServeMux pattern.
func (a *API) Audiences() map[string]audience {
	audiences := map[string]audience{}
	for pattern, e := range a.router.endpoints {
		audiences[pattern] = e.who
	}
	return audiences
}

// webServer returns a server for the connections of a callers.Budget, which has already done their TLS.
func (a *API) webServer() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	web := &http.Server{
		Handler:     a,
		Protocols:   &protocols,
		ConnContext: callers.WithConn,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          1000, // bounds what can queue unseen on one connection
			MaxReadFrameSize:              16 << 10,
			MaxReceiveBufferPerConnection: 128 << 10,
			WriteByteTimeout:              streamStall,
		},
		ReadTimeout:    5 * time.Second, // for the handshake, and for each request with its body
		WriteTimeout:   unreadLimit,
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
			_ = ctx.SetReadDeadline(time.Now().Add(bodyLimit)) // or else the server's own limit holds
			body, err := io.ReadAll(io.LimitReader(r.Body, maxBody))
			if err != nil {
				_ = huma.WriteErr(v1, ctx, http.StatusRequestTimeout, "the body did not arrive")
				return
			}
			if text := string(bytes.TrimSpace(input.Text(body))); len(body) == maxBody || text != "" && text != "{}" && text != "null" {
				_ = huma.WriteErr(v1, ctx, http.StatusUnprocessableEntity, "this "+r.Method+" has no body: use the headers If-Match and Idempotency-Key, and ?wait=")
				return
			}
		}
		next(ctx)
	}
}

// withinLimit ends a request's context replica.RequestLimit after it arrived. It also ends the turn that takeTurn began.
func withinLimit(ctx huma.Context, next func(huma.Context)) {
	arrived := time.Now()
	if v, ok := ctx.Context().Value(visitKey{}).(*visit); ok {
		arrived = v.arrived // checking the token may have taken a while
		defer func() {
			if v.endTurn != nil {
				v.endTurn()
			}
		}()
	}
	limited, cancel := context.WithDeadline(ctx.Context(), arrived.Add(requestLimit))
	defer cancel()
	next(huma.WithContext(ctx, limited))
}
