package reflector

import (
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// monitored is a reflector as package monitor sees it.
type monitored struct {
	*loop
	self     *node.Dir
	endpoint *session.Endpoint
}

// A reading is all zero once the loop has ended.
type reading struct {
	relay.Status
	count      relay.Counters
	sent       uint64
	controlIDs []uint32
	trunks     int
}

func (m monitored) read() reading {
	taken := make(chan reading, 1)
	if !m.call(m.urgent, func() {
		taken <- reading{m.relay.Status(), m.relay.Counters, m.outbox.Bytes, m.relay.ControlIDs(), len(m.trunks.all)}
	}) {
		return reading{}
	}
	return <-taken
}

// serves is the answer to [witness.Serves].
func (m monitored) serves() witness.Service {
	r := m.read()
	if r.Controls == 0 {
		return witness.Service{}
	}
	return witness.Service{Protocol: witness.HostService, Controls: r.controlIDs, Hosts: r.Hosts}
}

// Unready implements monitor.Source.
func (m monitored) Unready() string { return m.read().unready() }

// unready is strict enough that another reflector may be stopped once it is "".
func (r reading) unready() string {
	switch {
	case r.Controls == 0:
		return "it reaches no control server; its log says why"
	case !r.Current:
		return "it has yet to catch up with a leader of the control servers"
	case !r.Sound:
		return "it reaches neither a majority of the control servers nor most hosts"
	case !r.Judging:
		return "it is giving the hosts a few seconds to find it"
	}
	return ""
}

// Metrics implements monitor.Source.
func (m monitored) Metrics() *monitor.Page {
	r := m.read()
	p := monitor.NewPage(m.self, r.unready() == "")
	p.ClusterLevel(r.Level)
	p.Family("perch_reflector_routes_total", "counter", "Routes taken and sent, once for each receiver.")
	routes := func(kind string, n uint64) { p.Sample(`perch_reflector_routes_total{kind="`+kind+`"}`, float64(n)) }
	routes("intent", r.count.Intent)
	routes("assigned", r.count.Assigned)
	routes("announced", r.count.Announced)
	routes("withdrawn", r.count.Withdrawn)
	routes("reflected", r.count.Reflected)
	routes("fed", r.count.Fed)
	routes("snapshot", r.count.Snapshot)
	p.Counter("perch_reflector_sent_bytes_total", "Bytes sent, before TLS.", float64(r.sent))
	p.Counter("perch_reflector_updates_total", "Messages that carried the feed.", float64(r.count.Updates))
	p.Counter("perch_reflector_backup_updates_total", "Messages that carried the feed to the hosts of a peer that had stalled.", float64(r.count.BackupUpdates))
	p.Counter("perch_reflector_detoured_messages_total", "Messages taken from peers through a control server, because those peers were not heard directly.", float64(r.count.Detoured))
	p.Counter("perch_reflector_pings_total", "Pings that hosts were asked to send, to hosts that this reflector does not hear.", float64(r.count.Pings))
	p.Counter("perch_reflector_forged_announcements_total", "Announcements that the intent contradicts.", float64(r.count.Forged))
	p.Counter("perch_reflector_host_sessions_total", "Sessions that hosts have opened. It stands still in a healthy cluster.", float64(r.count.Sessions))
	p.Counter("perch_reflector_refused_hosts_total", "Sessions refused because the intent lacks their hosts.", float64(r.count.Strangers))
	p.Counter("perch_reflector_table_repairs_total", "Hosts' tables that differed, and were sent a snapshot.", float64(r.count.Repairs))

	p.Gauge("perch_reflector_intent_seq", "The last change heard from the control servers.", float64(r.Intent))
	p.Gauge("perch_reflector_cursor_seq", "The last change let into the feed.", float64(r.Cursor))
	p.Family("perch_reflector_sessions", "gauge", "Sessions, by the role at the other end.")
	p.Sample(`perch_reflector_sessions{role="host"}`, float64(r.Hosts))
	p.Sample(`perch_reflector_sessions{role="reflector"}`, float64(r.Peers))
	p.Sample(`perch_reflector_sessions{role="control"}`, float64(r.Controls))
	p.Sample(`perch_reflector_sessions{role="edge"}`, float64(r.trunks))
	fallbacks, refused := m.endpoint.Fallbacks()
	p.Gauge("perch_reflector_fallback_hosts", "Hosts that are connected directly, although they have pods.", float64(fallbacks))
	p.Counter("perch_reflector_refused_fallbacks_total", "Dials refused because too many hosts had fallen back from their edges.", float64(refused))
	p.Gauge("perch_reflector_fed_hosts", "Hosts that take their feed from this reflector.", float64(r.Fed))
	p.Gauge("perch_reflector_owed_routes", "Routes that their hosts have yet to announce.", float64(r.Owed))
	p.Gauge("perch_reflector_pace_seconds", "How long one round of the hosts takes.", r.Pace.Seconds())
	p.Flag("perch_reflector_sound", "Whether it reaches a control majority, or most hosts.", r.Sound)
	return p
}
