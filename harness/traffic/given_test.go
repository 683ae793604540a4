package traffic

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// The cut is noticed after a second or more. If this machine is so slow that it is noticed before the move, that must be refused.
func TestAVMThatMovesToAHostJustAsThatLosesItsReflectorsGetsRealPackets(t *testing.T) {
	w := newWorld(t, 4)
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-3")
	w.cutFromReflectors("host-2")
	_, err := w.client.Do(t.Context(), op(api.Move, Name(server), "host-2"))
	if api.CodeOf(err) == api.CodeHostDown {
		t.Log("the move came too late, and was refused")
		return
	}
	w.must(err)
	saved := time.Now()
	server.Host = "host-2"
	w.within(patience, "host-2 wired the port", func() bool { return w.fate(server, server.Address) == "port "+server.Port })
	steady := w.pinger(client, server)
	t.Logf("the VM answered %v after the move", time.Since(saved))

	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-2") == api.Headless })
	w.fault(lab.Heal)
	w.within(patience, "the host is up", func() bool { return w.state("host-2") == api.Up })
	w.lostNothing(steady)
}
