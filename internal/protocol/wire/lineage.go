package wire

import (
	"encoding/binary"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the messages by which a rollback of the servers' disks is
// noticed. Package lineage has the rules.

// Checkpoint says which history the sender's next messages belong to, and reaches
// at least as far as they do. It goes from a control server to a reflector, and
// from a reflector to a host.
type Checkpoint struct {
	route.Checkpoint
	Branches route.Branches // empty if they are as in the session's last Checkpoint
	// Sums are those of the steps since the session's last Checkpoint, or else all that are kept. Only a reflector gets them.
	Sums route.Sums
}

// Advance is a checkpoint that differs from the session's last one only in these fields, as it does after most changes.
type Advance struct {
	Seq   route.Seq
	Sum   uint32
	Proof uint64
}

// Claim gives a control server a checkpoint that its history may lack: the
// reflector's own, or one from a host's Open.
type Claim struct{ route.Checkpoint }

// ClaimsSent tells a control server how complete a reflector's claims so far are.
type ClaimsSent struct {
	// Listened says that the reflector has run for long enough for hosts to dial it.
	Listened bool
	// Current is as in Keepalive, but even in a halt: the reflector's own checkpoint
	// is then at or beyond every one that it has ever given to a host.
	Current bool
}

// Halt tells a reflector that the control servers have found that they were rolled
// back, and have stopped at this seq. It holds until a later epoch begins.
type Halt struct{ Seq route.Seq }

func (c *coder) checkpoint(p *route.Checkpoint) {
	c.seq(&p.Seq)
	c.seq(&p.Edits)
	c.uint64(&p.Branch)
	c.uint64(&p.Term)
	c.hostID(&p.LastHost)
	c.uint32(&p.Sum)
	c.uint64(&p.Proof)
}

// anchoredCheckpoint is for the messages that bring a checkpoint to a host, and back as a claim.
func (c *coder) anchoredCheckpoint(p *route.Checkpoint) {
	c.checkpoint(p)
	c.since(level.L12, func() {
		c.uint32(&p.Anchor.Sum)
		c.uint64(&p.Anchor.Proof)
	})
}

// advance gives the two hashes fixed sizes, since varints would be longer.
func (c *coder) advance(a *Advance) {
	const hashesSize = 4 + 8
	c.seq(&a.Seq)
	if a.Seq == 0 {
		return
	}
	if !c.reading {
		c.buf = binary.BigEndian.AppendUint32(c.buf, a.Sum)
		c.buf = binary.BigEndian.AppendUint64(c.buf, a.Proof)
		return
	}
	c.require(len(c.buf) >= hashesSize)
	if !c.failed {
		a.Sum = binary.BigEndian.Uint32(c.buf)
		a.Proof = binary.BigEndian.Uint64(c.buf[4:])
		c.buf = c.buf[hashesSize:]
	}
}

func (*Checkpoint) kind() kind { return kindCheckpoint }
func (m *Checkpoint) fields(c *coder) {
	c.anchoredCheckpoint(&m.Checkpoint)
	list(c, (*[]route.Branch)(&m.Branches), func(c *coder, b *route.Branch) {
		c.uint64(&b.ID)
		c.uint64(&b.Term)
		c.uint64(&b.Span)
		c.seq(&b.After)
	})
	shortList(c, (*[]uint32)(&m.Sums), route.KeptSums, (*coder).uint32)
}

func (*Claim) kind() kind        { return kindClaim }
func (m *Claim) fields(c *coder) { c.anchoredCheckpoint(&m.Checkpoint) }

func (*ClaimsSent) kind() kind { return kindClaimsSent }
func (m *ClaimsSent) fields(c *coder) {
	c.bool(&m.Listened)
	c.bool(&m.Current)
}

func (*Halt) kind() kind        { return kindHalt }
func (m *Halt) fields(c *coder) { c.seq(&m.Seq) }
