package traffic

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// Bug 1100. Release 87a1b11d keeps its ports in other maps than this one. Its agent must find those that this one has wired, and the reverse.
func TestPortsOutlastAnUpgradeAndTheWayBack(t *testing.T) {
	previous := labtest.Previous(t)
	w := newWorldOf(t, lab.Options{Hosts: 3, NodeBin: previous})
	w.setGroup("blue/open", "in", "out")
	w.setGroup("blue/shut", "out")
	pairs := w.busyHost()
	far, home, limited := pairs[0][0], pairs[0][1], pairs[1][1]
	w.run("host-2", "tc qdisc add dev %s ingress", limited.Port)
	w.run("host-2", "tc filter add dev %s ingress protocol all u32 match u32 0 0", limited.Port)
	shut := w.startIn("blue/shut", "host-2", "shut")
	twin := w.startAt("red/twin", "host-2", shut.Address.String())
	pingers, forbidden := w.pingers(pairs), w.hopefulPinger(far, shut.Address)
	sender, twinsInbox := w.sender(home), w.capture(Name(twin), "eth0")

	ports := func(programs string) []string {
		lines := strings.Split(w.run("host-2", "%s/perch-host --show", programs), "\n")
		return slices.DeleteFunc(lines, func(line string) bool {
			return !strings.Contains(line, " port ") && !strings.Contains(line, " groups of ")
		})
	}
	withoutFlows := func(a, b string) bool {
		a, _, _ = strings.Cut(a, " flows ")
		b, _, _ = strings.Cut(b, " flows ")
		return a == b
	}
	leaver := w.start("blue/leaver", "host-2")
	for i, programs := range []string{bin, previous, bin, bin, previous} {
		_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"host-2"}, Graceful: i%2 == 0, Bin: programs})
		w.must(err)
		w.within(startUp, "host-2 was ready and up", func() bool { return w.ready("host-2") && w.state("host-2") == api.Up })

		// These changes must be there for the next agent.
		w.stop(leaver)
		leaver = w.start(fmt.Sprint("blue/leaver-", i), "host-2")
		newcomer := w.startIn(fmt.Sprint("blue/newcomer-", i), "host-2", "shut")
		w.putIn(newcomer, "open")
		pingers = append(pingers, w.pinger(far, newcomer), w.pinger(limited, newcomer))
		if ours, theirs := ports(bin), ports(previous); !slices.EqualFunc(ours, theirs, withoutFlows) || len(ours) < 8 {
			t.Fatalf("after restart %d, this release sees\n%s\nand the previous one\n%s", i, strings.Join(ours, "\n"), strings.Join(theirs, "\n"))
		}
		w.reachNone(tags{"a packet of another tenant's": sender.send(packet{to: shut.Address})}, twinsInbox)
	}
	w.lostNothing(pingers...)
	if echoes := forbidden.Stop(); len(Lost(echoes)) == 0 || slices.ContainsFunc(echoes, func(e Echo) bool { return !e.Answered.IsZero() }) {
		t.Errorf("of %d pings that a group forbids, only %d were dropped", len(echoes), len(Lost(echoes)))
	}
}
