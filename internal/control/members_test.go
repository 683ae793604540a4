package control

import (
	"context"
	"net/http"
	"testing"

	"github.com/kestrel-mobile/perch/internal/store"
)

// A deafLog answers reads and changes the roster, and saves no command.
type deafLog struct{ *memoryLog }

func (deafLog) Propose(context.Context, []byte) ([]byte, error) { return nil, store.ErrNoMajority }

func (l deafLog) ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error) {
	return l.Propose(ctx, cmd)
}

// Bug 133.
func TestARemovalIsConfirmedOnlyOnceTheCheckpointCountsIt(t *testing.T) {
	// A server's own removal is counted first, so it has not happened if that fails.
	for member, want := range map[string]int{"reflector-1": http.StatusGatewayTimeout, "control-1": http.StatusServiceUnavailable} {
		r := newRigWithNoSockets(t, 0)
		r.log.removes = true
		r.curl("PUT /v1/tenants/blue", `{"cidr": "10.0.0.0/16"}`)
		before := r.machine.Checkpoint()

		r.useLog(deafLog{r.log})
		if got := r.curl("DELETE /v1/members/"+member, ""); got.Code != want {
			t.Errorf("the removal of %s got %d, though no host could show its loss; want %d", member, got.Code, want)
		}
		r.useLog(r.log)
		if got := r.curl("DELETE /v1/members/"+member, ""); got.Code != http.StatusOK || r.machine.Checkpoint().Step() <= before.Step() {
			t.Errorf("its repeat got %d, and took the checkpoint from %+v to %+v", got.Code, before, r.machine.Checkpoint())
		}
	}
}
