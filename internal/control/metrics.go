package control

import (
	"fmt"
	"net/http"

	"github.com/VictoriaMetrics/metrics"
	"github.com/danielgtaylor/huma/v2"
)

// meters is what /metrics shows; docs/api.md lists it.
type meters struct {
	server      *server
	set         *metrics.Set
	commit      *metrics.PrometheusHistogram
	changesSent *metrics.Counter
	imagesSent  *metrics.Counter
}

func newMeters(s *server) *meters {
	metrics.ExposeMetadata(true) // without TYPE lines, Prometheus takes every series as untyped
	set := metrics.NewSet()
	return &meters{
		server:      s,
		set:         set,
		commit:      set.NewPrometheusHistogramExt("perch_commit_seconds", metrics.ExponentialBuckets(0.00025, 2, 15)),
		changesSent: set.NewCounter("perch_intent_changes_sent_total"),
		imagesSent:  set.NewCounter("perch_intent_images_sent_total"),
	}
}

func (s *server) measure(ctx huma.Context, next func(huma.Context)) {
	next(ctx)
	s.meters.answered(ctx.Operation().OperationID, ctx.Status())
}

func (m *meters) answered(operation string, status int) {
	m.set.GetOrCreateCounter(fmt.Sprintf(`perch_api_requests_total{operation=%q,status="%d"}`, operation, status)).Inc()
}

func (m *meters) serve(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/plain; version=0.0.4")
	s := m.server
	status, counts := s.fleet.status(s.machine.seq()), s.machine.counts()
	unconfirmed, window := s.admission.backlog()
	leads := 0
	if s.store.IsLeader() {
		leads = 1
	}
	for _, gauge := range []struct {
		name  string
		value int
	}{
		{"perch_is_leader", leads},
		{"perch_seq", int(status.Seq)},
		{"perch_converged_seq", int(status.ConvergedSeq)},
		{"perch_hosts_up", status.Hosts.Up},
		{"perch_hosts_down", status.Hosts.Down},
		{"perch_reflectors_heard", len(status.Reflectors)},
		{"perch_tenants", counts.Tenants},
		{"perch_vms", counts.VMs},
		{"perch_markers", counts.Markers},
		{"perch_idempotency_keys", counts.Keys},
		{"perch_unconfirmed_changes", unconfirmed},
		{"perch_admission_window", window},
	} {
		metrics.WriteGaugeUint64(w, gauge.name, uint64(gauge.value))
	}
	m.set.WritePrometheus(w)
	metrics.WriteProcessMetrics(w)
}
