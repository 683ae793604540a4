package publisher

import (
	"github.com/kestrel-mobile/perch/internal/lineage"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// announce makes the checkpoint that goes ahead of the history's changes.
func (p *Publisher) announce() {
	latest := p.history.Lineage()
	if p.announcement == nil || p.announcement.Seq != latest.Seq {
		latest.Proof = p.prover.Proof(latest.Checkpoint)
		p.announcement = lineage.Announce(latest)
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
