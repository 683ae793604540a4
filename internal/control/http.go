package control

import (
	"context"
	"io"
	"net/http"
	"net/http/pprof"
	"path"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/console"
	"github.com/kestrel-mobile/perch/internal/intent"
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
	s.addLooks(v1)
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

// The door turns away what it can tell from a request's head alone. Every
// endpoint is registered with it, so none can be reached around it.
type door struct {
	*server
	mux        *http.ServeMux
	patterns   []string
	requests   atomic.Int64
	strangers  atomic.Int64 // requests that need no token, and so must not use up the others' budget
	batchBytes atomic.Int64
}

// Handle adds an endpoint, for whom audiences says.
func (d *door) Handle(pattern string, handler http.Handler) { d.HandleFunc(pattern, handler.ServeHTTP) }

// HandleFunc is Handle for a function.
func (d *door) HandleFunc(pattern string, handler func(http.ResponseWriter, *http.Request)) {
	d.patterns = append(d.patterns, pattern)
	who := audiences[pattern]
	d.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if who == anyone {
			d.withinBudget(&d.strangers, handler, w, r)
			return
		}
		arrived := time.Now()
		token, problem := d.identify(r)
		if problem == nil && !who.includes(token, r) {
			problem = token.Forbidden()
		}
		if problem != nil {
			d.meters.answered("unauthorized", problem.Status)
			writeProblem(w, problem)
			return
		}
		w.Header().Set(api.ServersHeader, d.directory().String())
		d.withinBudget(&d.requests, handler, w, r.WithContext(context.WithValue(r.Context(), visitKey{}, &visit{token, arrived, r.Context()})))
	})
}

func (d *door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set(api.ServerHeader, d.name)
	w.Header().Set(api.LeaderHeader, d.store.Leader())
	if escaped := r.URL.EscapedPath(); escaped != "/" && path.Clean(escaped) != strings.TrimSuffix(escaped, "/") {
		writeProblem(w, unknownPath(r)) // which the mux would redirect to something else
		return
	}
	d.mux.ServeHTTP(w, r)
}

func (d *door) withinBudget(budget *atomic.Int64, handler http.HandlerFunc, w http.ResponseWriter, r *http.Request) {
	cost, limit := int64(1), int64(maxRequests)
	if r.URL.Path == batchPath {
		budget, cost, limit = &d.batchBytes, max(r.ContentLength, maxBody), maxBatchBytes
		if r.ContentLength < 0 || cost > maxBatchBody {
			cost = maxBatchBody
		}
	}
	defer budget.Add(-cost)
	if budget.Add(cost) > limit {
		d.meters.answered("unread", http.StatusTooManyRequests)
		writeProblem(w, overloaded("this server has too many requests under way"))
		return
	}
	if r.ContentLength > maxBatchBody {
		d.meters.answered("unread", http.StatusRequestEntityTooLarge)
		refuseHuge(w, r)
		return
	}
	r.Header.Set("Content-Type", "application/json") // there is no other kind, whatever curl -d says
	handler(w, r)
}

// refuseHuge first lets the body pass, for as long as any may take: many clients
// read nothing until they have sent it all, and would see only a reset.
func refuseHuge(w http.ResponseWriter, r *http.Request) {
	// If either fails, the answer is the same.
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyLimit))
	_, _ = io.Copy(io.Discard, r.Body)
	writeProblem(w, intent.Refusal(http.StatusRequestEntityTooLarge, api.CodeInvalid,
		"the request body is too large: send at most %d bytes, or %d in a batch", maxBody, maxBatchBody))
}

// noRoute answers a request that no endpoint took.
func noRoute(mux *http.ServeMux, w http.ResponseWriter, r *http.Request) {
	var allowed []string
	for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete} {
		if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); pattern != "/" {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		writeProblem(w, unknownPath(r))
		return
	}
	w.Header().Set("Allow", strings.Join(allowed, ", "))
	writeProblem(w, intent.Refusal(http.StatusMethodNotAllowed, api.CodeInvalid, "this path takes no %s: use %s", r.Method, strings.Join(allowed, " or ")))
}

func unknownPath(r *http.Request) *api.Problem {
	return intent.Refusal(http.StatusNotFound, api.CodeInvalid, "there is nothing at %.200q: see %s for the paths", r.URL.Path, openAPIPath)
}
