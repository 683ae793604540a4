package lineage

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, the checkpoints that nodes hold can no longer show a rollback.
func TestACheckpointsProofIsFrozen(t *testing.T) {
	checkpoint := route.Checkpoint{Seq: 1, Edits: 2, Branch: 3, Term: 4, LastHost: 5, Sum: 6}
	const want = `864371170262270659`
	if got := fmt.Sprint(Prover("secret").Proof(checkpoint)); got != want {
		t.Errorf("the proof is %s, and was %s", got, want)
	}
}
