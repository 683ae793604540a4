package traffic

import (
	"flag"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/lab"
)

var cutLength = flag.Duration("cut", withdrawal+time.Second, "how long the headless host is cut from the reflectors")

func TestAStreamToAHeadlessHostLastsThroughTheCut(t *testing.T) {
	w := newWorld(t, 4)
	client := w.start("blue/client", "host-1")
	server := w.move(w.start("blue/server", "host-3"), "host-2")
	s := w.stream(Name(client), Name(server), server.Address)
	steady := w.pinger(client, server)

	w.cutFromReflectors(server.Host)
	s.flowsFor(*cutLength, "while its server's host has no reflector")
	if state := w.state(server.Host); state != api.Headless {
		t.Errorf("the host is %s", state)
	}
	_, err := w.client.Start(t.Context(), "blue", "refused", server.Host)
	if api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("a start on the host got %v", err)
	}
	w.start("blue/elsewhere", "host-4") // which must converge without it

	w.fault(lab.Heal)
	w.within(patience, "the host is up", func() bool { return w.state(server.Host) == api.Up })
	s.flows("after the cut")
	w.lostNothing(steady)
}
