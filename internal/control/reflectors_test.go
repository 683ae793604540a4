package control

import (
	"bytes"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestStreamsFromAnyCursor(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	fresh, behind, ahead := r.reflector(0), r.reflector(2), r.reflector(4)
	if image := next[*wire.Image](t, fresh); image.Seq != 3 || route.CountKind(image.Objects, route.KindHost) != 2 || len(image.History) != 3 {
		t.Errorf("a new reflector got %+v", image)
	}
	first := func(c *wire.Changes) route.Seq { return c.Changes[0].Seq }
	if seq := first(next[*wire.Changes](t, behind)); seq != 3 {
		t.Errorf("a reflector at 2 was sent %d first", seq)
	}
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	must(r.client.Move(t.Context(), "blue", "web", "host-2"))
	if a, b := first(next[*wire.Changes](t, fresh)), first(next[*wire.Changes](t, ahead)); a != 4 || b != 5 {
		t.Errorf("reflectors at 3 and 4 were sent %d and %d first", a, b)
	}
	behind.Send(&wire.Barrier{ID: 7})
	if c := next[*wire.Confirmed](t, behind); *c != (wire.Confirmed{ID: 7, Seq: 5}) {
		t.Errorf("the barrier got %+v", c)
	}
}

func TestAJumpBeyondTheHistorySendsAnImage(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	reflector := r.reflector(3)
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	next[*wire.Changes](t, reflector)

	// The leader goes far ahead, and sends this server a snapshot.
	var snapshot bytes.Buffer
	must(r.machine.IntentSnapshot().WriteTo(&snapshot))
	leader := must(intent.Restore(&snapshot))
	for range route.HistoryLimit + 1 {
		leader.Apply(intent.Command{Ops: []intent.Op{{Op: api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2"}}}})
	}
	must(leader.Snapshot().WriteTo(&snapshot))
	if err := r.machine.Restore(&snapshot); err != nil {
		t.Fatal(err)
	}
	if image := next[*wire.Image](t, reflector); image.Seq != leader.Seq() || len(image.Away) != 1 {
		t.Errorf("got an image at %d with %v away", image.Seq, image.Away)
	}
}

func TestAWrongMessageEndsOnlyItsSession(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	good, bad := r.reflector(3), r.reflector(3)
	bad.Send(&wire.Image{})
	for err := error(nil); err == nil; {
		_, err = bad.Receive()
	}
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	next[*wire.Changes](t, good)
}

func TestALookGoesRoundASilentReflector(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	if _, err := r.client.Summary(t.Context(), "host-1"); api.CodeOf(err) != api.CodeHostUnreached {
		t.Errorf("with no reflector, got %v", err)
	}
	silent, helpful := r.reflector(3), r.reflector(3)
	next[*wire.Keepalive](t, helpful)
	silent.Send(fleettest.Verdicts(1))
	silent.Send(fleettest.Settled(3, 1))
	r.eventually("the silent one hears host-1", func(s api.Status) bool { return s.ConvergedSeq == 3 })

	bodies := make(chan string)
	go func() { bodies <- r.curl("GET /v1/hosts/host-1/routes", "").Body.String() }()
	answer := &wire.Answer{ID: next[*wire.Query](t, helpful).ID, Reached: true, Cursor: 9}
	image := r.machine.IntentSnapshot().Image()
	tenant, _ := image.Objects[0].Tenant()
	firstHost, _ := image.Objects[1].Host()
	answer.Tenants = []route.Tenant{tenant}
	answer.Hosts = []route.Host{firstHost}
	answer.Routes.Add(route.Route{Key: route.KeyOf(1, 258), Seq: 8, State: route.Marker})
	helpful.Send(answer)
	const want = `{"host":"host-1","cursor":9,"ready":false,"blocks":[{"share":1,"host_id":1,"host":"host-1","up":false}],` +
		`"routes":[{"kind":"marker","tenant_id":1,"tenant":"blue","address":"10.0.1.2","seq":8}],"vms":[]}` + "\n"
	if got := <-bodies; got != want {
		t.Errorf("got %swant %s", got, want)
	}
}

// Bug 433. A host that has booted is not ready until it has such an answer.
func TestABarrierThatTakesOverASecondIsAnswered(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	r.log.barrierTakes.Store(int64(replica.BarrierLimit * 5 / 4))
	conn := r.reflector(3)
	conn.Send(&wire.Barrier{ID: 7})
	if answer := next[*wire.Confirmed](t, conn); answer.ID != 7 {
		t.Errorf("got %+v", answer)
	}
}
