package publisher

import (
	"errors"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file bounds the memory that a reflector with a stolen key can make a server hold.

// maxSessions is how many sessions one reflector may have. An honest one has a
// second only until the server notices that the first is dead. The rest is slack.
const maxSessions = 4

var (
	errReplaced    = errors.New("the reflector has opened a newer session")
	errReportLimit = errors.New("the reflector reports more routes as waiting than a cluster can have")
)

// endSurplusSessions ends the oldest sessions of a reflector that has too many.
func (p *Publisher) endSurplusSessions(name string) {
	var own []*Session
	for _, s := range p.sessions {
		if s.Name == name {
			own = append(own, s)
		}
	}
	for _, s := range own[:max(0, len(own)-maxSessions)] {
		p.abort(s, errReplaced)
	}
}

// takeReport ends a session whose reports add up to too much, which frees them.
func (p *Publisher) takeReport(s *Session, report *wire.Report) {
	p.Tally.Report(s, report)
	if p.Tally.SeqsHeld(s) > wire.MaxReportItems {
		p.abort(s, errReportLimit)
	}
}
