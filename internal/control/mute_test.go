package control

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// An updater is a fleet.Fleet, which this package cannot import because that package's own tests import this one.
type updater interface {
	update(change func(*publisher.Publisher))
}

// A mute is a reflector with no socket, which a test speaks for. It discards what it is sent.
type mute struct {
	fleet   updater
	session *publisher.Session
}

// neverSilent is when a Reflector's messages arrive by the fleet's clock: so far ahead that its session never times out.
const neverSilent = time.Hour

// Join opens a session with a fleet, as reflector-1.
func (r *mute) Join(fleet updater) {
	r.fleet = fleet
	members := roster.Roster{Version: 1, Reflectors: roster.Members{{Name: "reflector-1", ID: 1}}}
	fleet.update(func(p *publisher.Publisher) {
		p.Publish(intent.New().History(), members)
		r.session = p.Add("reflector-1", 1, discard{}, neverSilent)
		p.Receive(r.session, &wire.Open{Cursor: route.MaxSeq}, neverSilent)
	})
}

// Send delivers a message to the fleet.
func (r *mute) Send(m wire.Message) {
	r.fleet.update(func(p *publisher.Publisher) { p.Receive(r.session, m, neverSilent) })
}

// Leave ends the session.
func (r *mute) Leave() { r.fleet.update(func(p *publisher.Publisher) { p.Remove(r.session) }) }

// discard is a link that drops every frame.
type discard struct{}

func (discard) Backlog() int       { return 0 }
func (discard) Level() level.Level { return level.Highest }
func (discard) Abort(error)        {}
func (discard) Queue([]byte)       {}

// verdicts returns a sound reflector's complete liveness report, in which the given hosts are up.
func verdicts(up ...route.HostID) *wire.Verdicts {
	v := &wire.Verdicts{Sound: true, Informed: true, Complete: true}
	for _, h := range up {
		v.Up.Add(h)
	}
	return v
}

// settled returns a report that hosts have settled a seq.
func settled(seq route.Seq, hosts ...route.HostID) *wire.Report {
	report := new(wire.Report)
	for _, h := range hosts {
		report.Hosts = append(report.Hosts, wire.HostReport{Host: h, Cursor: seq, Settled: seq, Routes: 2})
	}
	return report
}

// silent returns a report that a host has gone silent.
func silent(h route.HostID) *wire.Report {
	return &wire.Report{Hosts: []wire.HostReport{{Host: h, Silent: true}}}
}
