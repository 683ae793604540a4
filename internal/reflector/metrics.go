package reflector

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/VictoriaMetrics/metrics"

	"github.com/kestrel-mobile/perch/internal/port"
	"github.com/kestrel-mobile/perch/internal/relay"
)

func (r *loop) serveMetrics(ctx context.Context, addr string) error {
	listener, err := port.TCP(addr)
	if err != nil {
		return fmt.Errorf("serving metrics: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) { r.writeMetrics(w) })
	server := &http.Server{Handler: mux, ReadHeaderTimeout: 5 * time.Second}
	context.AfterFunc(ctx, func() { server.Close() })
	return fmt.Errorf("serving metrics: %w", server.Serve(listener))
}

func (r *loop) writeMetrics(w io.Writer) {
	var (
		count  relay.Counters
		status relay.Status
		sent   uint64
	)
	if !r.call(r.urgent, func() { count, status, sent = r.relay.Counters, r.relay.Status(), r.outbox.Bytes }) {
		return
	}

	counter := func(name string, value uint64) { metrics.WriteCounterUint64(w, "perch_reflector_"+name, value) }
	counter(`routes_total{kind="intent"}`, count.Intent)
	counter(`routes_total{kind="assigned"}`, count.Assigned)
	counter(`routes_total{kind="announced"}`, count.Announced)
	counter(`routes_total{kind="withdrawn"}`, count.Withdrawn)
	counter(`routes_total{kind="reflected"}`, count.Reflected)
	counter(`routes_total{kind="fed"}`, count.Fed)
	counter(`routes_total{kind="snapshot"}`, count.Snapshot)
	counter("sent_bytes_total", sent)
	counter("updates_total", count.Updates)
	counter("forged_announcements_total", count.Forged)
	counter("table_repairs_total", count.Repairs)

	gauge := func(name string, value float64) { metrics.WriteGaugeFloat64(w, "perch_reflector_"+name, value) }
	gauge("intent_seq", float64(status.Intent))
	gauge("cursor_seq", float64(status.Cursor))
	gauge(`sessions{role="host"}`, float64(status.Hosts))
	gauge(`sessions{role="reflector"}`, float64(status.Peers))
	gauge(`sessions{role="control"}`, float64(status.Controls))
	gauge("fed_hosts", float64(status.Fed))
	gauge("owed_routes", float64(status.Owed))
	gauge("pace_seconds", status.Pace.Seconds())
	sound := 0.0
	if status.Sound {
		sound = 1
	}
	gauge("sound", sound)
	metrics.WriteProcessMetrics(w)
}
