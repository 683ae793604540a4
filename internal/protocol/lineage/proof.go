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
	mac := hmac.New(sha256.New, p)
	mac.Write(fields[:])
	return binary.BigEndian.Uint64(mac.Sum(nil))
}
