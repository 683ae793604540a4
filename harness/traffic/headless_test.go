package traffic

import (
	"flag"
	"net"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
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

func TestAVMThatWasStoppedOnAHeadlessHostIsNotHeard(t *testing.T) {
	w := newWorld(t, 4)
	listener, staying := w.start("blue/listener", "host-1"), w.start("blue/staying", "host-2")
	atHome, guest := w.start("blue/at-home", "host-2"), w.move(w.start("blue/guest", "host-3"), "host-2")
	inbox := w.capture(Name(listener), "eth0")
	w.cutFromReflectors("host-2")
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-2") == api.Headless })

	// The lab ends a VM that is stopped, where a real host would not have heard of it. So the host sends for it.
	blue := w.tenant("blue", "10.0.0.0/16").ID
	sendAs := func(vm api.VM) (tag string) {
		tag = newTag()
		w.datagram("host-2", netip.AddrPortFrom(w.ip("host-1"), tunnelPort), tunnelled(blue, packet{from: vm.Address, to: listener.Address, payload: []byte(tag)}))
		return tag
	}
	for _, vm := range []api.VM{atHome, guest} {
		inbox.sees("a packet of a VM that runs", sendAs(vm))
		w.stop(vm)
		w.reachNone(tags{"a packet of a VM that was stopped": sendAs(vm)}, inbox)
		next := w.startAt(Name(vm)+"-2", "host-3", vm.Address.String())
		w.reachNone(tags{"a packet from an address that is now another's": sendAs(vm)}, inbox)
		inbox.sees("a packet of the new VM", w.sender(next).send(packet{to: listener.Address}))
	}
	inbox.sees("a packet of the VM that stays", w.sender(staying).send(packet{to: listener.Address}))
}

func TestAHeadlessHostHearsAVMThatMovedToAHostThatHasComeBack(t *testing.T) {
	w := newWorld(t, 4)
	listener, native, mover := w.start("blue/listener", "host-1"), w.start("blue/native", "host-2"), w.start("blue/mover", "host-3")
	inbox := w.capture(Name(listener), "eth0")
	w.killMachine("host-2")
	w.within(patience, "host-1 knew that host-2 was down", func() bool { return w.fate(listener, native.Address) == Drop })
	w.cutFromReflectors("host-1")
	w.restart("host-2")
	w.within(patience, "host-2 was up, and host-1 headless", func() bool { return w.state("host-2") == api.Up && w.state("host-1") == api.Headless })
	sendFrom := func(vm api.VM) (tag string) { return w.sender(vm).send(packet{to: listener.Address}) }
	mover = w.move(mover, "host-2")
	w.within(convergence, "a packet of the VM that had moved came", func() bool {
		tag := sendFrom(mover)
		time.Sleep(stragglers)
		return inbox.count(tag) > 0
	})
	inbox.sees("a packet of a VM that had stayed", sendFrom(native))
}

// A lab cannot grow, so a control server's machine joins as the new host, runs a stand-in, and sends as a kernel would.
func TestAHeadlessHostsKernelTakesPacketsFromAHostThatJoinedLater(t *testing.T) {
	w := newWorld(t, 4)
	listener := w.start("blue/listener", "host-2")
	inbox := w.capture(Name(listener), "eth0")
	w.cutFromReflectors("host-2")
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-2") == api.Headless })

	blue := w.tenant("blue", "10.0.0.0/16").ID
	sendFrom := func(node, tag string) string {
		inner := packet{from: netip.MustParseAddr("10.0.200.1"), to: listener.Address, payload: []byte(tag)}
		w.must(w.lab.Inside(t.Context(), node, func() error {
			conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: w.ip(node).AsSlice()}) // the servers share a namespace
			if err != nil {
				return err
			}
			defer conn.Close()
			if err := passForATunnel(conn); err != nil {
				return err
			}
			_, err = conn.WriteToUDPAddrPort(tunnelled(blue, inner), netip.AddrPortFrom(w.ip("host-2"), tunnelPort))
			return err
		}))
		return tag
	}
	w.reachNone(tags{"a packet of a machine that has not joined": sendFrom("control-1", newTag())}, inbox)

	dir := t.TempDir()
	invitation := strings.TrimSpace(regexp.MustCompile(`(?m)^\S{40,}$`).FindString(w.says(0, "invite host --name late")))
	w.run("control-1", "%s/perch join %s --node-dir %s/node --address %s", bin, invitation, dir, w.ip("control-1"))
	time.Sleep(convergence)                                                                                      // for the introduction
	w.reachNone(tags{"a packet of a machine whose agent has never run": sendFrom("control-1", newTag())}, inbox) // bug 234

	agent := w.lab.Command(t.Context(), "control-1", bin+"/perch-host", "--node-dir", dir+"/node", "--run-dir", dir+"/run", "--dataplane", "udp")
	w.must(agent.Start())
	t.Cleanup(func() { agent.Wait() }) // the test's context has ended by then
	tag := newTag()
	w.within(patience, "the new host's packet came", func() bool { return inbox.count(sendFrom("control-1", tag)) > 0 })
	w.reachNone(tags{"a stranger's packet": sendFrom("control-2", newTag())}, inbox)
}
