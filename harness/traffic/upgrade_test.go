package traffic

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// This follows docs/upgrading.md, there and back.
func TestAHostGoesOverFromThePreviousReleaseAndBackWithNoLoss(t *testing.T) {
	previous := labtest.Previous(t)
	w := newWorldOf(t, lab.Options{Hosts: 4, NodeBin: previous})
	pairs := w.busyHost()
	far, home := pairs[0][0], pairs[0][1]
	onTap := w.startOnTap("blue/on-tap", "host-2", 1464).VM
	pingers := w.pingers(append(pairs, [2]api.VM{onTap, far}, [2]api.VM{home, onTap}))
	stream := w.stream(Name(far), Name(onTap), onTap.Address)

	note := func(what string) { t.Logf("%s %s", time.Now().Format(time.StampMilli), what) }
	run := func(programs string) {
		t.Helper()
		note("restarting from " + programs)
		_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"host-2"}, Graceful: true, Bin: programs})
		w.must(err)
		w.within(startUp, "host-2 was ready", func() bool { return w.ready("host-2") })
	}
	mover := w.start("blue/mover", "host-3")
	// follows requires that host-2 goes by changes, and not by what an earlier agent left.
	follows := func(when string) {
		t.Helper()
		w.within(convergence, "host-2 was up", func() bool { return w.state("host-2") == api.Up })
		for _, host := range []string{"host-2", "host-4", "host-3"} {
			note("moving a VM to " + host)
			mover = w.move(mover, host)
			w.within(convergence, when+", a VM that had moved answered", func() bool { return w.pings(home, mover.Address) })
		}
		stream.flowsFor(time.Second, when)
	}

	for range 2 {
		run(bin)
		follows("after the upgrade")
		run(previous)
		follows("after the way back")
	}
	w.lostNothing(pingers...)
}

// A host of either release relays once, and tells a host of the other not to relay again.
func TestHostsOfBothReleasesRelayOnce(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 4, NodeBin: labtest.Previous(t)})
	var vms []api.VM
	for _, host := range w.lab.Hosts() {
		vms = append(vms, w.start("blue/on-"+host.Name, host.Name))
	}
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"host-1", "host-2"}, Bin: bin})
	w.must(err)
	w.must(w.lab.AwaitReady(t.Context(), w.lab.Hosts()...))
	s, target := w.sender(vms[0]), vms[3]
	inbox, newRelay, oldRelay := w.capture(Name(target), "eth0"), w.capture("host-2", "eth0"), w.capture("host-3", "eth0")
	w.fault(lab.Kill, "hosts")
	// send has host-1, host-2 and host-3 point at these hosts, and sends a packet.
	send := func(next ...string) string {
		w.misroute("host-1", target, next[0])
		w.misroute("host-2", target, next[1])
		w.misroute("host-3", target, next[2])
		return s.send(packet{to: target.Address})
	}
	inbox.sees("what the new host relayed", send("host-2", "host-4", "host-4"))
	inbox.sees("what the old host relayed", send("host-3", "host-4", "host-4"))
	for _, next := range [][]string{{"host-2", "host-3", "host-4"}, {"host-3", "host-4", "host-2"}} {
		tag := send(next...)
		newRelay.sees("a packet to relay", tag)
		oldRelay.sees("a packet to relay", tag)
		w.reachNone(tags{"a packet that both would have to relay": tag}, inbox)
	}
}

// A restore at level 11 notes where the backup ended (bug 1504), and that must not bar the way back.
func TestThePreviousReleaseRunsOnWhatThisOneHasRestored(t *testing.T) {
	previous := labtest.Previous(t)
	w := newWorldOf(t, lab.Options{Hosts: 3, NodeBin: previous})
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-2")
	w.backUp()(previous)
	w.move(server, "host-3")
	w.within(convergence, "the VM was reached", func() bool { return w.pings(client, server.Address) })
}
