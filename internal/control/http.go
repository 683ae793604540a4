package control

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/console"
	"github.com/kestrel-mobile/perch/internal/input"
)

const (
	// requestLimit leaves a second of the promised five for a busy machine.
	requestLimit = 4 * time.Second
	bodyLimit    = 2 * time.Second

	maxBody      = 4 << 10
	maxBatchBody = 1 << 20

	batchPath   = "/v1/batch"
	openAPIPath = "/openapi.json"
)

// webServer returns a server for the connections of a callers.Budget, which do the TLS.
func webServer(handler http.Handler, logger *slog.Logger) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler:     handler,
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
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
}

func (s *server) handler() http.Handler {
	config := huma.DefaultConfig("Perch", "1")
	config.Info.Description = "Start, move and stop VMs. 2xx means saved; 4xx and 503, never saved; 504, unknown."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}
	config.OnAddOperation = append(config.OnAddOperation, describeAccepted)
	json := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: decodeBody}
	config.Formats = map[string]huma.Format{"application/json": json, "json": json}

	mux := &door{server: s, mux: http.NewServeMux()}
	v1 := humago.New(mux, config)
	v1.UseMiddleware(s.measure, withinLimit, watchBody, refuseUnreadBody(v1), refuseRivalValues(v1))
	s.addWrites(v1)
	s.addDrain(v1)
	s.addTokens(v1)
	limitEndpoints{s}.addTo(v1)
	upgradeEndpoints{s}.addTo(v1)
	s.addJoin(v1, mux)
	s.addChanges(v1)
	s.addReads(v1)
	s.addMembers(v1)
	s.addInspection(v1)
	s.addBackup(v1)
	s.addSearch(v1)
	mux.HandleFunc("GET /{$}", console.Serve)
	mux.HandleFunc("GET /console/{file}", console.Serve)
	s.addHealth(v1)
	mux.HandleFunc("GET /metrics", s.meters.serve)
	mux.HandleFunc("GET /healthz", s.meters.serve)
	mux.HandleFunc("GET /readyz", s.meters.serve)
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) { noRoute(mux.mux, w, r) })
	return mux
}

// operation describes an endpoint for huma.
func operation(method, path, id, summary string) huma.Operation {
	op := huma.Operation{
		Method: method, Path: path, OperationID: id, Summary: summary,
		DefaultStatus: http.StatusOK, MaxBodyBytes: maxBody, BodyReadTimeout: bodyLimit,
		RejectUnknownQueryParameters: true,
	}
	if path == batchPath {
		op.MaxBodyBytes = maxBatchBody
	}
	return op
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
