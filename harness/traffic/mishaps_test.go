package traffic

import (
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func TestAHostWithAnIPv6AddressHarmsNoOther(t *testing.T) {
	w := newWorld(t, 2)
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-1")
	w.converge(api.Op{Verb: api.PutHost, Host: "odd", ID: 9, Address: "[fd00::9]:4790"})
	w.pinger(client, w.move(server, "host-2"))
}

// Without the filter a stranger reaches a host's end of the tunnel, where only the fence keeps it from
// the tenants. A foreign mark leads round that, so that the test can see when the filter is back.
func TestAnAgentThatCannotCatchUpStillPutsTheFilterBack(t *testing.T) {
	w := newWorld(t, 2)
	attacker, victim := w.sender(w.start("blue/attacker", "host-1")), w.start("red/victim", "host-1")
	red, inbox := w.tenant("red", "10.0.0.0/16"), w.inbox(Name(victim))
	breaksIn := func() bool {
		tag := newTag()
		inner := packet{from: netip.MustParseAddr("10.0.9.9"), to: victim.Address, payload: []byte(tag)}
		attacker.frame(unix.ETH_P_IP, packet{from: attacker.vm.Address, to: gateway, port: tunnelPort, payload: tunnelled(red.ID, inner)}.bytes())
		w.datagram(stranger, netip.AddrPortFrom(w.ip("host-1"), tunnelPort), tunnelled(red.ID, inner))
		time.Sleep(stragglers)
		return inbox(tag)
	}
	closed := func() bool { return !breaksIn() }

	w.fault(lab.Kill, "host-1")
	w.run("host-1", "nft flush ruleset")
	if breaksIn() {
		t.Error("with no filter and no agent, a packet crossed tenants")
	}
	const forgeMarks = "add table ip theirs { chain c { type filter hook input priority 0 ; udp dport 4790 meta mark set 2 ; } ; }"
	w.run("host-1", "nft "+forgeMarks)
	w.within(patience, "the way was open", breaksIn)
	w.cutFromReflectors("host-1")
	w.fault(lab.Restart, "host-1")
	w.within(startUp, "the agent closed what it found open", closed)
	w.run("host-1", "nft flush ruleset ; "+forgeMarks)
	w.within(convergence, "the agent closed it again", closed)

	w.run("host-1", "nft delete table ip theirs")
	w.fault(lab.Heal)
	w.pinger(w.start("red/friend", "host-2"), victim)
}

func TestAnAgentWithTheOtherDataPlaneSaysWhatHoldsItsPort(t *testing.T) {
	w := newWorld(t, 1)
	w.fault(lab.Kill, "host-1")
	argv := slices.Clone(w.lab.Node("host-1").Argv)
	argv[slices.Index(argv, "--dataplane")+1] = "udp"
	if output, err := exec.CommandContext(w.Context(), argv[0], argv[1:]...).CombinedOutput(); err == nil || !strings.Contains(string(output), "--remove") {
		t.Errorf("%v: %s", err, output)
	}
}

// The agent is killed a little later each time, after its VM and a route have both changed.
func TestAnAgentThatIsKilledAtWorkFinishesIt(t *testing.T) {
	w := newWorld(t, 3)
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-2")
	for delay := range 8 {
		old := w.startAt("red/old", "host-3", server.Address.String())
		w.save(op(api.Move, Name(server), "host-3"))
		time.Sleep(time.Duration(delay) * time.Millisecond)
		w.fault(lab.Kill, "host-3")
		w.save(op(api.Stop, Name(old), ""))
		w.save(op(api.Move, Name(server), "host-2"))
		w.restart("host-3")
		w.within(convergence, "host-3 had let go of both", func() bool {
			return !strings.Contains(w.show("host-3"), "perch-")
		})
		w.within(convergence, "host-3 was up", func() bool { return w.state("host-3") == "up" })
		w.pinger(client, server).Stop()
	}
}

func TestAProbeIsNotDeliveredToAVMWithNoPort(t *testing.T) {
	w := newWorld(t, 1)
	ping := func() error {
		return exec.CommandContext(w.Context(), filepath.Join(bin, "perch"), "ping", "blue/late", "--from", "host-1", "--lab", w.lab.Dir()).Run()
	}
	w.must(w.lab.HoldPort(w.Context(), "blue/late"))
	w.save(op(api.Start, "blue/late", "host-1"))
	w.start("blue/later", "host-1") // so the host knows of both
	if ping() == nil {
		t.Error("the probe was delivered")
	}
	w.must(w.lab.ReleasePort(w.Context(), "blue/late"))
	w.within(convergence, "the probe was delivered", func() bool { return ping() == nil })
}

// perch-filter.service does this at a boot.
func TestTheFilterIsMadeWithNoAgentAndNoNetwork(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	argv, s, host := w.lab.Node(web.Host).Argv, w.sender(web), w.inbox(web.Host)
	w.fault(lab.Kill, web.Host)
	w.run(web.Host, "%s --remove", filepath.Join(bin, "perch-host"))
	reachesHost := func() bool {
		tag := s.send(packet{to: w.ip(web.Host)})
		time.Sleep(stragglers)
		return host(tag)
	}
	if !reachesHost() {
		t.Fatal("the port is closed with nothing of Perch's in the kernel, so the test can show nothing")
	}
	w.run(web.Host, "%s --close", strings.Join(argv, " "))
	if reachesHost() {
		t.Error("after --close, a VM reaches its host")
	}
	w.run(web.Host, "unshare --net %s --close", strings.Join(argv, " "))
	w.restart(web.Host)
	w.pinger(client, web).Stop()
}
