package control

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
)

func TestAdminsWithNoRoomForKeysGet429ButRepeatsTheirAnswers(t *testing.T) {
	t.Parallel()
	r := newStillRig(t).atLevel11()
	// The quickest way to fill the room: refusals that quote a long key.
	long := strings.Repeat("\x01", intent.MaxKeyLen)
	r.curl("POST /v1/tenants/blue/vms", `{"name": "web", "host": "host-1"}`, "Idempotency-Key: "+long)
	r.machine.Read(func(state *intent.State) {
		cmd := intent.Command{At: time.Now(), Ops: []intent.Op{{Op: api.Op{Verb: api.Stop, Tenant: "blue", VM: "web", Key: long}}}}
		for admin := state.Keyring().Find(intent.HashOf("secret")); state.HasRoomForKeys(admin) && cmd.Ops[0].InBatch < 300_000; {
			cmd.Ops[0].InBatch++
			state.Apply(cmd)
		}
	})
	if err := r.replica.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}

	const batch = `{"ops": [{"op": "drain", "host": "host-1", "key": "a"}, {"op": "drain", "host": "host-2", "key": "b"}]}`
	logged := r.log.proposed()
	w := r.curl("POST /v1/batch", batch)
	if w.Code != http.StatusTooManyRequests || w.Header().Get("Retry-After") == "" || r.log.proposed() != logged {
		t.Errorf("the batch got %d %v %s, and %d bytes entered the log", w.Code, w.Header(), w.Body, r.log.proposed()-logged)
	}

	// Another server has taken the batch, and this one has yet to hear of that.
	r.log.unheard = append(r.log.unheard, intent.Command{At: time.Now(), Ops: []intent.Op{
		{Op: api.Op{Verb: api.Drain, Host: "host-1", Key: "a"}}, {Op: api.Op{Verb: api.Drain, Host: "host-2", Key: "b"}},
	}}.Encode())
	if w := r.curl("POST /v1/batch", batch); w.Code != http.StatusOK {
		t.Errorf("the repeat got %d %s", w.Code, w.Body)
	}
}
