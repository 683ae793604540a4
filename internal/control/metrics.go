package control

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/VictoriaMetrics/metrics"
	"github.com/danielgtaylor/huma/v2"

	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
)

// meters shows a control server to its monitors.
type meters struct {
	server *server
	commit *metrics.PrometheusHistogram

	// The library writes no help, so each metric that it writes has a set of its own.
	requests, commits *metrics.Set
}

func newMeters(s *server) *meters {
	m := &meters{server: s, requests: metrics.NewSet(), commits: metrics.NewSet()}
	m.commit = m.commits.NewPrometheusHistogramExt("perch_commit_seconds", metrics.ExponentialBuckets(0.00025, 2, 15))
	return m
}

func (s *server) measure(ctx huma.Context, next func(huma.Context)) {
	next(ctx)
	s.meters.answered(ctx.Operation().OperationID, ctx.Status())
}

func (m *meters) answered(operation string, status int) {
	m.requests.GetOrCreateCounter(fmt.Sprintf(`perch_api_requests_total{operation=%q,status="%d"}`, operation, status)).Inc()
}

// serve answers /metrics, /healthz and /readyz.
func (m *meters) serve(w http.ResponseWriter, r *http.Request) {
	status, body := monitor.Answer(m, r.URL.Path)
	w.Header().Set("Content-Type", monitor.ContentType)
	w.WriteHeader(status)
	w.Write(body)
}

// Unready implements monitor.Source. Once it is "" the server votes, so another
// may be stopped.
func (m *meters) Unready() string {
	s := m.server
	s.machine.seq() // which does not return if the machine has hung
	if problem := s.machine.halt.Load(); problem != nil {
		return problem.Detail
	}
	if why := s.store.Waiting(); why != "" {
		return why
	} else if s.store.Leader() == "" {
		return "it knows of no leader: see 'perch status'"
	}
	if members, _ := s.cfg.Node.Roster(); members.Controls.Counted().Index(s.name) < 0 {
		return "it is joining, and has no vote yet: see 'perch member list'"
	}
	ctx, cancel := context.WithTimeout(context.Background(), barrierLimit)
	defer cancel()
	if !s.caughtUp.Load() && s.barrier(ctx) != nil {
		return "it has yet to catch up with the leader"
	}
	return ""
}

// Metrics implements monitor.Source.
func (m *meters) Metrics() *monitor.Page {
	s := m.server
	p := monitor.NewPage(s.cfg.Node, m.Unready() == "")
	status, counts := s.fleet.status(s.machine.seq()), s.machine.counts()
	unconfirmed, window := s.admission.Backlog()

	p.Flag("perch_is_leader", "Whether this server believes that it leads.", s.store.IsLeader())
	p.Flag("perch_rolled_back", "Whether the cluster has halted, because the servers have lost saved changes.", s.machine.halted() != nil)
	p.Flag("perch_restart_would_wait", "Whether writes would wait for a reflector that is down if one more control server restarted.", len(s.store.RestartWaitsFor()) > 0)
	p.Gauge("perch_seq", "The last change that this server has.", float64(status.Seq))
	p.Gauge("perch_converged_seq", "The last change that every host that is up has.", float64(status.ConvergedSeq))
	p.Gauge("perch_hosts_up", "Hosts that a reflector hears.", float64(status.Hosts.Up))
	p.Gauge("perch_hosts_headless", "Hosts that are not up, but that other hosts reach. Their VMs keep their traffic.", float64(status.Hosts.Headless))
	p.Gauge("perch_hosts_down", "Hosts that are neither heard nor reached.", float64(status.Hosts.Down))
	p.Gauge("perch_hosts_unknown", "Hosts of which this server does not know whether they run.", float64(status.Hosts.Unknown))
	p.Gauge("perch_hosts_drained", "Hosts that are drained, have no VMs, and are not up. No other gauge counts them.", float64(status.Hosts.Drained))
	p.Gauge("perch_reflectors_heard", "Reflectors that have a session with this server.", float64(len(status.Reflectors)))
	p.Gauge("perch_tenants", "Tenants.", float64(counts.Tenants))
	p.Gauge("perch_vms", "VMs that run.", float64(counts.VMs))
	p.Gauge("perch_ports_missing", "VMs placed over 3 s ago whose hosts have no port for them.", float64(s.fleet.countUnwired(s.ages.due(time.Now()))))
	s.fleet.selfChecks().writeMetrics(p, s.ages.due(time.Now()))
	p.Gauge("perch_markers", "Addresses that stay hidden since their VM stopped.", float64(counts.Markers))
	p.Gauge("perch_idempotency_keys", "Writes whose answers are kept for a repeat.", float64(counts.Keys))
	p.Gauge("perch_unconfirmed_changes", "Changes that the fleet has yet to confirm.", float64(unconfirmed))
	p.Gauge("perch_admission_window", "How many may be unconfirmed before writes get 429.", float64(window))
	s.writeReleaseMetrics(p)
	sent := s.fleet.counters()
	p.Counter("perch_intent_changes_sent_total", "Changes sent to reflectors.", float64(sent.Changes))
	p.Counter("perch_intent_images_sent_total", "Whole intents sent to reflectors.", float64(sent.Images))
	p.Family("perch_api_connections", "gauge", "Open connections to the API, by the kind of caller.")
	for class, name := range []string{callers.Anonymous: "anonymous", callers.Restricted: "restricted", callers.Admin: "admin"} {
		held := s.budget.Held(callers.Class(class))
		p.Sample(fmt.Sprintf("perch_api_connections{callers=%q}", name), float64(held[callers.Connections]))
	}
	p.Family("perch_api_requests_total", "counter", "Requests answered.")
	m.requests.WritePrometheus(p)
	p.Family("perch_commit_seconds", "histogram", "From a proposal to its result.")
	m.commits.WritePrometheus(p)
	s.series.WriteMetrics(p)
	return p
}
