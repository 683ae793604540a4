package publisher

import (
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// announce makes the checkpoint that goes ahead of the history's changes.
func (p *Publisher) announce() {
	latest := p.history.Lineage()
	if p.announcement == nil || p.announcement.Step() != latest.Step() {
		latest.Checkpoint = p.prover.Checkpoint(latest)
		p.announcement = lineage.Announce(latest)
	}
}

// sendEdits tells a reflector that has every seq of the changes that take none.
func (p *Publisher) sendEdits(s *Session) {
	if a := p.announcement; a != nil && a.Edits > 0 && !s.needsImage && s.sent == a.Seq {
		s.checkpoints.SendWithSums(s.link, a)
	}
}

// sendHalt tells a reflector, once, that a rollback has halted the cluster.
func (p *Publisher) sendHalt(s *Session) {
	halted := p.history.Halted()
	if halted && !s.toldHalt {
		s.Send(&wire.Halt{Seq: p.history.Seq()})
	}
	s.toldHalt = halted
}
