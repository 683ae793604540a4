package control

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
)

func tenantCommand(name string) intent.Command {
	return intent.Command{At: time.Now(), ShareBits: 12, Term: 1, Ops: []intent.Op{{Op: api.Op{Verb: api.PutTenant, Tenant: name, CIDR: "10.0.0.0/8"}}}}
}

func (r *checkRig) putTenant(name string) (id uint32) {
	return must(intent.DecodeReply(must(r.Propose(r.Context(), tenantCommand(name).Encode())))).Results[0].Tenant.ID
}

// serve brings the server to where it has saved a write.
func (r *checkRig) serve() {
	r.setPeer("control-2", fakePeer{checked: true})
	r.setPeer("control-3", fakePeer{checked: true})
	r.passesAfter(0)
	r.putTenant("first")
}

// copyOfState returns the state as a snapshot of the server's memory would have it.
func (r *checkRig) copyOfState() *intent.State {
	var written bytes.Buffer
	must(r.machine.IntentSnapshot().WriteTo(&written))
	return must(intent.Restore(&written))
}

// Bug 131. The rig does nothing while the test sleeps, which is all that a resumed server sees of its lost life.
func TestAHostShowsALostChangeForGoodIfTheResumedServerSeesTheGap(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.serve()
		lost := r.copyOfState()
		lostID := lost.Apply(tenantCommand("precious")).Results[0].Tenant.ID
		held := lost.Lineage().Checkpoint
		time.Sleep(2 * replica.LongFreeze)

		if r.putTenant("another") == lostID {
			r.Error("a tenant has got the id of one that was lost")
		}
		resumed := r.copyOfState()
		for range route.KeptSums {
			resumed.Apply(intent.Command{Term: 1, Members: true})
		}
		resumed.Apply(intent.Command{Term: 1, Claim: &held})
		if resumed.Halted() == nil {
			r.Error("a history without the host's last change has not halted")
		}
	})
}

func TestAFreezeThatLostNothingCostsOneBranch(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.serve()
		before := r.copyOfState().Lineage()
		time.Sleep(2 * replica.LongFreeze)

		r.log.failAfter(0, store.ErrUnknown)
		if _, err := r.Propose(r.Context(), tenantCommand("refused").Encode()); !errors.Is(err, store.ErrNoMajority) {
			r.Errorf("a write that never went to the log got %v", err)
		}
		r.log.failAfter(0, nil)
		for _, name := range []string{"second", "third", "fourth"} {
			r.putTenant(name)
		}
		after := r.copyOfState().Lineage()
		if len(after.Branches) != len(before.Branches)+1 || !after.Contains(before.Checkpoint) {
			r.Errorf("the branches were %v, and are %v", before.Branches, after.Branches)
		}
	})
}
