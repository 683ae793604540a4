// Package fleettest lets a test play a reflector.
package fleettest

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
	Update(change func(*publisher.Publisher))
}

// A Reflector is a reflector with no socket, which a test speaks for. It discards what it is sent.
type Reflector struct {
	fleet   updater
	Session *publisher.Session
}

// NeverSilent is when a Reflector's messages arrive by the fleet's clock: so far ahead that its session never times out.
const NeverSilent = time.Hour

// Join opens a session with a fleet, as reflector-1.
func (r *Reflector) Join(fleet updater) {
	r.fleet = fleet
	members := roster.Roster{Version: 1, Reflectors: roster.Members{{Name: "reflector-1", ID: 1}}}
	fleet.Update(func(p *publisher.Publisher) {
		p.Publish(intent.New().History(), members)
		r.Session = p.Add("reflector-1", 1, discard{}, NeverSilent)
		p.Receive(r.Session, &wire.Open{Cursor: route.MaxSeq}, NeverSilent)
	})
}

// Send delivers a message to the fleet.
func (r *Reflector) Send(m wire.Message) {
	r.fleet.Update(func(p *publisher.Publisher) { p.Receive(r.Session, m, NeverSilent) })
}

// Leave ends the session.
func (r *Reflector) Leave() { r.fleet.Update(func(p *publisher.Publisher) { p.Remove(r.Session) }) }

// discard is a link that drops every frame.
type discard struct{}

func (discard) Backlog() int       { return 0 }
func (discard) Level() level.Level { return level.Highest }
func (discard) Abort(error)        {}
func (discard) Queue([]byte)       {}

// Verdicts returns a sound reflector's complete liveness report, in which the given hosts are up.
func Verdicts(up ...route.HostID) *wire.Verdicts {
	v := &wire.Verdicts{Sound: true, Informed: true, Complete: true}
	for _, h := range up {
		v.Up.Add(h)
	}
	return v
}

// Settled returns a report that hosts have settled a seq.
func Settled(seq route.Seq, hosts ...route.HostID) *wire.Report {
	report := new(wire.Report)
	for _, h := range hosts {
		report.Hosts = append(report.Hosts, wire.HostReport{Host: h, Cursor: seq, Settled: seq, Routes: 2})
	}
	return report
}

// Silent returns a report that a host has gone silent.
func Silent(h route.HostID) *wire.Report {
	return &wire.Report{Hosts: []wire.HostReport{{Host: h, Silent: true}}}
}
