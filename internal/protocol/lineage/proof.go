package lineage

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Prover is the secret key with which control servers authenticate checkpoints.
// They alone need to check one, so a MAC does, at a hundredth of a signature's cost.
type Prover []byte

// ProverSecret names the secret of the CA's that is the cluster's Prover.
const ProverSecret = "checkpoint"

// Proof returns what belongs in a checkpoint's Proof. Its 64 bits are enough,
// because a guess can only be tried by sending it to a control server.
func (p Prover) Proof(c route.Checkpoint) uint64 {
	var fields [44]byte
	binary.BigEndian.PutUint64(fields[0:], uint64(c.Seq))
	binary.BigEndian.PutUint64(fields[8:], c.Branch)
	binary.BigEndian.PutUint64(fields[16:], uint64(c.LastHost))
	binary.BigEndian.PutUint64(fields[24:], c.Term)
	binary.BigEndian.PutUint64(fields[32:], uint64(c.Edits))
	binary.BigEndian.PutUint32(fields[40:], c.Sum)
	return p.mac(fields[:])
}

// Checkpoint returns a history's last checkpoint, with its anchor and both proofs.
func (p Prover) Checkpoint(l route.Lineage) route.Checkpoint {
	c := l.Checkpoint
	c.Proof = p.Proof(c)
	c.Anchor = route.Anchor{Sum: l.AnchorSum(c)}
	if c.Anchor.Sum != 0 {
		c.Anchor.Proof = p.anchorProof(c)
	}
	return c
}

func (p Prover) anchorProof(c route.Checkpoint) uint64 {
	fields := binary.BigEndian.AppendUint64(nil, uint64(c.AnchorStep()))
	return p.mac(binary.BigEndian.AppendUint32(fields, c.Anchor.Sum))
}

func (p Prover) mac(fields []byte) uint64 {
	mac := hmac.New(sha256.New, p)
	mac.Write(fields)
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
