package control

import (
	"context"
	"net/http"
	"net/http/pprof"
	"runtime"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/internal/console"
)

const (
	// requestLimit leaves a second of the promised five for a busy machine.
	requestLimit = 4 * time.Second
	bodyLimit    = 2 * time.Second

	// These bound the memory that requests hold, before admission has seen them.
	// Batches have a budget of their own, so a flood of them shuts out no single write.
	maxBody       = 4 << 10
	maxBatchBody  = 1 << 20
	maxBatchBytes = 16 << 20

	batchPath   = "/v1/batch"
	openAPIPath = "/openapi.json"
)

// maxRequests bounds the single requests under way. It goes by the processors, for
// a server that takes more than it can finish in time owes 429 and gives 504.
// Even the least holds all that a burst of the peak load sends while a server
// waits for a leader.
var maxRequests = min(max(1000*runtime.GOMAXPROCS(0), 2000), 10_000)

func (s *server) handler() http.Handler {
	config := huma.DefaultConfig("Perch", "1")
	config.Info.Description = "Start, move and stop VMs. 2xx means saved; 4xx and 503, never saved; 504, unknown."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	config.Security = []map[string][]string{{"token": {}}}

	mux := &door{server: s, mux: http.NewServeMux()}
	v1 := humago.New(mux, config)
	v1.UseMiddleware(s.measure, withinLimit)
	s.addWrites(v1)
	s.addTokens(v1)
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

func withinLimit(ctx huma.Context, next func(huma.Context)) {
	arrived := time.Now()
	if v, ok := ctx.Context().Value(visitKey{}).(*visit); ok {
		arrived = v.arrived // checking the token may have taken a while
	}
	limited, cancel := context.WithDeadline(ctx.Context(), arrived.Add(requestLimit))
	defer cancel()
	next(huma.WithContext(ctx, limited))
}
