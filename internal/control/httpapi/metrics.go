package httpapi

import (
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/VictoriaMetrics/metrics"
	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
)

// monitorHandlers serve the endpoints for Prometheus, load balancers and profilers.
type monitorHandlers struct {
	parts    Parts // each writes its own metrics
	requests requestCounts
}

func addMonitorEndpoints(r *router, p Parts) {
	h := &monitorHandlers{parts: p, requests: r.requests}
	r.registerPlain(h.serve, endpoint{route: "GET /metrics", who: Readers})
	r.registerPlain(h.serve, endpoint{route: "GET /healthz", who: Anyone, memory: noMemory})
	r.registerPlain(h.serve, endpoint{route: "GET /readyz", who: Anyone, memory: noMemory})
	r.registerPlain(pprof.Index, endpoint{route: "GET /debug/pprof/", who: Admins})
	r.registerPlain(pprof.Profile, endpoint{route: "GET /debug/pprof/profile", who: Admins, memory: noMemory})
}

func (h *monitorHandlers) serve(w http.ResponseWriter, r *http.Request) {
	status, body := monitor.Answer(h, r.URL.Path)
	w.Header().Set("Content-Type", monitor.ContentType)
	w.WriteHeader(status)
	w.Write(body)
}

// Unready implements monitor.Source.
func (h *monitorHandlers) Unready() string { return h.parts.Health.Unready() }

// Metrics implements monitor.Source.
func (h *monitorHandlers) Metrics() *monitor.Page {
	p := monitor.NewPage(h.parts.Node, h.Unready() == "")
	h.parts.Health.WriteMetrics(p)
	h.parts.Writer.WriteMetrics(p)
	p.ClusterLevel(h.parts.Replica.Machine.Level())
	h.parts.Fleet.WriteMetrics(p)
	p.Family("perch_api_connections", "gauge", "Open connections to the API, by the kind of caller.")
	for class, name := range []string{callers.Anonymous: "anonymous", callers.Restricted: "restricted", callers.Admin: "admin"} {
		held := h.parts.Budget.Held(callers.Class(class))
		p.Sample(fmt.Sprintf("perch_api_connections{callers=%q}", name), float64(held[callers.Connections]))
	}
	p.Family("perch_api_requests_total", "counter", "Requests answered.")
	h.requests.set.WritePrometheus(p)
	h.parts.Replica.WriteMetrics(p)
	h.parts.Series.WriteMetrics(p)
	return p
}

// requestCounts counts the answers given, by operation and status.
type requestCounts struct{ set *metrics.Set }

func (c requestCounts) answered(operation string, status int) {
	c.set.GetOrCreateCounter(fmt.Sprintf(`perch_api_requests_total{operation=%q,status="%d"}`, operation, status)).Inc()
}

// count is a middleware that counts each answer of an operation.
func (c requestCounts) count(ctx huma.Context, next func(huma.Context)) {
	next(ctx)
	c.answered(ctx.Operation().OperationID, ctx.Status())
}
