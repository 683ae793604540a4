package traffic

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// settle is converge for a test that has no deadline: it waits again if the wait runs out.
func (w *world) settle(op api.Op) (result api.Result) {
	w.Helper()
	op.Key = rand.Text()
	w.within(patience, fmt.Sprintf("%+v converged", op), func() bool {
		var err error
		result, err = w.client.Converged().Do(w.Context(), op)
		return err == nil && result.Status == http.StatusOK
	})
	return result
}

// settleIn starts a VM in some groups, or in none.
func (w *world) settleIn(name, host string, groups ...string) api.VM {
	w.Helper()
	start := op(api.Start, name, host)
	start.Groups = api.ListOf(groups...)
	return w.settle(start).VM.VM
}

// carries reports whether a datagram that one socket sends now reaches the other.
func carries(from, to *net.UDPConn, limit time.Duration) bool {
	word := rand.Text()
	_, _ = from.WriteTo([]byte(word), to.LocalAddr()) // if these fail, so does the read
	_ = to.SetReadDeadline(time.Now().Add(limit))
	for heard := make([]byte, 64); ; {
		if n, err := to.Read(heard); err != nil || string(heard[:n]) == word {
			return err == nil
		}
	}
}

// A subscription is a flow in which, after the client's first datagram, only the server sends.
type subscription struct{ client, server *net.UDPConn }

func (w *world) subscribe(client, server api.VM, port uint16) subscription {
	w.Helper()
	s := subscription{w.udpSocket(client, netip.AddrPortFrom(client.Address, port)), w.udpSocket(server, netip.AddrPortFrom(server.Address, port))}
	w.within(patience, Name(client)+" reached "+Name(server), func() bool { return carries(s.client, s.server, silence) })
	w.goesOn(s, "at first")
	return s
}

func (w *world) goesOn(s subscription, when string) {
	w.Helper()
	w.within(patience, fmt.Sprint(s.client.LocalAddr(), " got a reply ", when), func() bool { return carries(s.server, s.client, 50*time.Millisecond) })
}

// Bug 1127.
func TestFlowsWaitForAVMThatIsParkedOrWhosePortIsLate(t *testing.T) {
	w := newWorld(t, 3)
	w.setGroup("blue/clients", "out")
	server := w.settleIn("blue/server", "host-3")
	parked, late := w.settleIn("blue/parked", "host-1", "clients"), w.settleIn("blue/late", "host-1", "clients")
	subscriptions := []subscription{w.subscribe(parked, server, 7001), w.subscribe(late, server, 7002)}
	w.settle(op(api.Park, Name(parked), ""))
	w.fault(lab.Restart, "host-1")
	w.within(patience, "host-1 was up", func() bool { return w.ready("host-1") && w.state("host-1") == api.Up })

	hypervisor := w.lab.Hypervisor.PID
	w.must(syscall.Kill(hypervisor, syscall.SIGSTOP))
	defer syscall.Kill(hypervisor, syscall.SIGCONT)
	w.save(op(api.Move, Name(late), "host-2"))
	time.Sleep(18 * time.Second)
	w.must(syscall.Kill(hypervisor, syscall.SIGCONT))
	w.settle(op(api.Move, Name(parked), "host-2"))
	for _, s := range subscriptions {
		w.goesOn(s, "on its new host")
	}
}

// Bug 1126.
func TestTheFlowsOfAWholeHostMoveAtOnce(t *testing.T) {
	const vms, flowsEach, samplesEach = 30, 20_000, 10
	w := newWorld(t, 3)
	w.setGroup("blue/clients", "out")
	server := w.settleIn("blue/server", "host-3")
	var clients []api.VM
	var samples []subscription
	for i := range vms {
		client := w.settleIn(fmt.Sprint("blue/client-", i), "host-1", "clients")
		for range samplesEach {
			samples = append(samples, w.subscribe(client, server, uint16(7000+len(samples))))
		}
		for port := range uint16(flowsEach) { // to an address that no VM has
			_, err := samples[len(samples)-1].client.WriteToUDPAddrPort(nil, netip.AddrPortFrom(netip.MustParseAddr("10.0.200.1"), 1+port))
			w.must(err)
		}
		clients = append(clients, client)
	}
	var kept []subscription // a few have been replaced by later flows
	for _, s := range samples {
		if carries(s.server, s.client, silence) {
			kept = append(kept, s)
		}
	}
	if len(kept) < len(samples)/2 {
		t.Fatalf("only %d of %d flows outlasted the others of their ports", len(kept), len(samples))
	}
	for _, client := range clients {
		w.save(op(api.Move, Name(client), "host-2"))
	}
	w.settle(op(api.Move, Name(clients[vms-1]), "host-2"))
	for _, s := range kept {
		w.goesOn(s, "on its new host")
	}
}

// Bugs 1122 and 1123. Each heir has the address of a VM that has stopped, and some its port too.
func TestANewVMInheritsNoFlow(t *testing.T) {
	w := newWorld(t, 3)
	w.setGroup("blue/clients", "out")
	w.setGroup("blue/feeds", "in udp")
	startAt := func(name, host, address, port string, groups ...string) api.VM {
		start := op(api.Start, name, host)
		start.Address, start.Port, start.Groups = address, port, api.ListOf(groups...)
		return w.settle(start).VM.VM
	}
	open, feed := w.settleIn("blue/open", "host-3"), w.settleIn("blue/feed", "host-3", "feeds")
	for i, c := range []struct {
		server   api.VM
		host     string
		samePort bool
		groups   []string
	}{{feed, "host-1", false, nil}, {feed, "host-2", false, nil}, {open, "host-1", true, []string{"clients"}}, {open, "host-2", true, []string{"clients"}}} {
		address, port := fmt.Sprint("10.0.201.", i+1), uint16(7000+i)
		first := startAt(fmt.Sprint("blue/first-", i), "host-1", address, "", "clients")
		s := w.subscribe(first, c.server, port)
		w.run(Name(first), "ip link delete eth0") // or else the lab could not yet make a device with the same name
		w.stop(first)
		if !c.samePort {
			first.Port = ""
		}
		heir := startAt(fmt.Sprint("blue/heir-", i), c.host, address, first.Port, c.groups...)
		s.client = w.udpSocket(heir, netip.AddrPortFrom(heir.Address, port))
		w.subscribe(heir, c.server, port+100) // so nothing else is in the way
		if carries(s.server, s.client, silence) {
			t.Errorf("%s on %s, in the groups %v, got a reply that it never asked for", Name(heir), c.host, c.groups)
		}
	}
}

func TestFlowsOutlastAnUpgradeAndMoveBetweenReleases(t *testing.T) {
	previous := labtest.Previous(t)
	w := newWorldOf(t, lab.Options{Hosts: 3, NodeBin: previous})
	w.setGroup("blue/clients", "out")
	w.setGroup("blue/feeds", "in udp")
	feed, client, open := w.settleIn("blue/feed", "host-3", "feeds"), w.settleIn("blue/client", "host-1", "clients"), w.settleIn("blue/open", "host-1")
	subscriptions := []subscription{w.subscribe(client, feed, 7001), w.subscribe(open, feed, 7002)}
	restart := func(host, programs string) {
		_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{host}, Graceful: true, Bin: programs})
		w.must(err)
		w.within(patience, host+" was up", func() bool { return w.ready(host) && w.state(host) == api.Up })
	}
	for _, step := range []string{"host-1 new", "host-2", "host-1", "host-3 new", "host-1 old", "host-2 new", "host-2", "host-1"} {
		if host, release, restarts := strings.Cut(step, " "); restarts {
			restart(host, map[string]string{"old": previous, "new": bin}[release])
		} else {
			w.settle(op(api.Move, Name(client), host))
			w.settle(op(api.Move, Name(open), host))
		}
		for _, s := range subscriptions {
			w.goesOn(s, "after the step "+step)
		}
	}

	// Bug 1133. The previous release tracks no flow of an open VM's.
	late := w.settleIn("blue/late", "host-2")
	restart("host-2", previous)
	s := w.subscribe(late, feed, 7003)
	restart("host-2", bin)
	w.settle(op(api.Move, Name(open), "host-2")) // so that its ports have the new agent's rules
	w.goesOn(s, "after a second upgrade")
}
