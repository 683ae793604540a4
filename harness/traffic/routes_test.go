package traffic

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// The protocol makes such tables all but impossible, so they are made by hand, with the agents dead.
func TestStaleRoutesMakeNoLoop(t *testing.T) {
	w := newWorld(t, 4)
	var vms []api.VM
	var arrivals []*capture
	for _, host := range w.lab.Hosts() {
		vms, arrivals = append(vms, w.start("blue/on-"+host.Name, host.Name)), append(arrivals, w.capture(host.Name, "eth0"))
	}
	s, target := w.sender(vms[0]), vms[3]
	inbox := w.capture(Name(target), "eth0")
	w.inbox(Name(target)) // with no listener, it would send each packet back inside an ICMP error
	w.fault(lab.Kill, "hosts")

	for _, c := range []struct {
		what      string
		next      []int // the host to which each of host-1, host-2 and so on points
		visits    []int // how often the packet must come to each host
		delivered int
	}{
		{"one stale route, which is relayed", []int{2, 4}, []int{0, 1, 0, 1}, 1},
		{"two that point at each other", []int{2, 1}, []int{0, 1, 0, 0}, 0},
		{"a third that points at those two", []int{2, 3, 2}, []int{0, 1, 1, 0}, 0},
		{"three in a ring", []int{2, 3, 1}, []int{0, 1, 1, 0}, 0},
	} {
		for i, next := range c.next {
			w.misroute(vms[i].Host, target, vms[next-1].Host)
		}
		var sent []string
		for _, ttl := range []byte{255, 64, 63, 8} { // a VM chooses its own, so it cannot serve to count hops
			sent = append(sent, s.send(packet{to: target.Address, ttl: ttl}))
			arrivals[1].sees("the first hop", sent[len(sent)-1])
		}
		time.Sleep(stragglers)
		for _, tag := range sent {
			var visits []int
			for _, host := range arrivals {
				visits = append(visits, host.count(tag))
			}
			if !slices.Equal(visits, c.visits) || inbox.count(tag) != c.delivered {
				t.Errorf("with %s, the hosts saw a packet %v times and its VM %d; want %v and %d", c.what, visits, inbox.count(tag), c.visits, c.delivered)
			}
		}
	}
}

func TestMarkersOwedRoutesAndDeadHostsDrop(t *testing.T) {
	w := newWorld(t, 4)
	s, network := w.sender(w.start("blue/client", "host-1")), w.capture(lab.Router, "")
	stopped, owed := w.start("blue/stopped", "host-2"), w.start("blue/owed", "host-2")
	stranded, doomed := w.start("blue/stranded", "host-2"), w.start("blue/doomed", "host-4")
	stopped, stranded = w.move(stopped, "host-3"), w.move(stranded, "host-4")
	// goes sends a packet to each VM, which must leave host-1 for that host, or not at all.
	goes := func(host string, vms ...api.VM) {
		t.Helper()
		for _, vm := range vms {
			tag := s.send(packet{to: vm.Address})
			if host == "" {
				w.reachNone(tags{"a packet for " + Name(vm): tag}, network)
			} else if network.sees("a packet for "+Name(vm), tag); network.destinations(tag)[0] != w.ip(host) {
				t.Errorf("a packet for %s went to %v, and not to %s", Name(vm), network.destinations(tag), host)
			}
		}
	}
	underTheSameBlock := api.VM{Tenant: "blue", Name: "unused", Address: stranded.Address.Next()}
	goes("host-2", owed, underTheSameBlock)
	goes("host-3", stopped)
	goes("host-4", stranded, doomed)

	w.stop(stopped)
	goes("", stopped)

	w.must(w.lab.HoldPort(t.Context(), Name(owed)))
	w.save(op(api.Move, Name(owed), "host-3"))
	time.Sleep(convergence)
	goes("", owed)

	w.killMachine("host-4")
	time.Sleep(withdrawal)
	goes("", stranded, doomed, stopped, owed)
	goes("host-2", underTheSameBlock)
}

// The VM's first host, whose block holds its address, must never see a packet for it again.
func TestAnOlderLocationIsNeverUncovered(t *testing.T) {
	w := newWorld(t, 8)
	client, server := w.start("blue/client", "host-2"), w.start("blue/server", "host-1")
	home := w.capture("host-1", "eth0")
	p := w.pinger(client, server)
	home.sees("pings while the VM was at home", p.tag)
	p.Stop()

	server = w.move(server, "host-3")
	pingers := []*Pinger{w.pinger(client, server), w.pinger(client, server), w.pinger(client, server)}
	// The client's host loads the tenant afresh, and loses the server's port when they part.
	for _, host := range []string{"host-4", "host-5", "host-6", "host-7", "host-8"} {
		client = w.move(client, host)
		server = w.move(w.move(w.move(server, host), "host-2"), "host-3")
		w.answered(pingers[0], time.Now())
	}
	w.stop(w.move(server, client.Host))
	w.fault(lab.Restart, client.Host)
	w.must(w.lab.AwaitReady(t.Context(), w.lab.Node(client.Host)))
	for _, p := range pingers {
		p.Stop()
		w.reachNone(tags{"a ping for a VM that had left": p.tag}, home)
	}
}

func TestAKernelHasOnlyTheTenantsOfItsVMs(t *testing.T) {
	w := newWorld(t, 3)
	w.tenant("green", "10.99.0.0/16")
	w.start("blue/web", "host-1")
	web := w.startAt("green/web", "host-2", "10.99.200.1")
	has := func(host string) bool { return w.holdsTenant(host, "green") }
	if has("host-1") || !has("host-2") || has("host-3") {
		t.Fatalf("only host-2 should have green's routes; host-1: %v, host-2: %v, host-3: %v", has("host-1"), has("host-2"), has("host-3"))
	}
	before := w.kernel("host-1")
	visitor := w.start("green/visitor", "host-1")
	w.run(Name(visitor), "ping -n -c 1 -W 3 10.99.200.1")
	w.stop(w.move(visitor, "host-2"))
	w.stop(web)
	w.converge(api.Op{Verb: api.DeleteTenant, Tenant: "green"})
	w.within(patience, "host-1 was as before green came", func() bool { return w.kernel("host-1") == before })
}

// A packet leaves within microseconds of the answer, and must go straight to the right host.
func TestConvergedMeansThatTheKernelsHaveIt(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 5, LinuxHosts: 3})
	var senders []*sender
	for _, host := range []string{"host-1", "host-2", "host-3"} {
		senders = append(senders, w.sender(w.start("blue/on-"+host, host)))
	}
	network := w.capture(lab.Router, "")
	// astray counts the packets, one from each kernel to each address, that do not go to a host; or to none.
	astray := func(host string, addrs ...netip.Addr) (n int) {
		var sent []string
		for _, s := range senders {
			for _, addr := range addrs {
				sent = append(sent, s.send(packet{to: addr}))
			}
		}
		var want []netip.Addr
		if time.Sleep(stragglers); host != "" {
			want = append(want, w.ip(host))
		}
		for _, tag := range sent {
			if !slices.Equal(network.destinations(tag), want) {
				n++
			}
		}
		return n
	}

	// A thousand routes keep a kernel busy for long enough to tell. Their VMs are on stand-ins, and need no ports.
	first := netip.MustParseAddr("10.0.100.0")
	for range 3 {
		for _, step := range []api.Op{{Verb: api.Start, Host: "host-4"}, {Verb: api.Move, Host: "host-5"}, {Verb: api.Move, Host: "host-4"}, {Verb: api.Stop}} {
			var ops []api.Op
			var sample []netip.Addr
			for i, addr := 0, first; i < api.MaxBatch; i, addr = i+1, addr.Next() {
				if ops = append(ops, op(step.Verb, fmt.Sprintf("blue/vm-%d", i), step.Host)); step.Verb == api.Start {
					ops[i].Address = addr.String()
				}
				if i%111 == 0 {
					sample = slices.Insert(sample, 0, addr)
				}
			}
			_, err := w.client.Converged().Batch(t.Context(), ops)
			if w.must(err); astray(step.Host, sample...) > 0 {
				t.Fatalf("after a batch of %s had converged, packets still went the old way", step.Verb)
			}
		}
	}
	w.converge(api.Op{Verb: api.Start, Tenant: "blue", VM: "one", Host: "host-4", Address: first.String()})
	for i := range 10 {
		host := []string{"host-5", "host-4"}[i%2]
		if w.converge(op(api.Move, "blue/one", host)); astray(host, first) > 0 {
			t.Fatal("after a move had converged, packets still went the old way")
		}
	}

	w.fault(lab.Pause, "host-1")
	if w.save(op(api.Move, "blue/one", "host-5")); astray("host-5", first) == 0 {
		t.Error("the test does not notice a kernel that lags")
	}
}

// A kernel takes a thousand routes in a millisecond, so the test above would hardly ever catch an agent that confirmed them too early.
func TestAChangeThatAKernelRefusesDoesNotConverge(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	w.freezeRoutes(client.Host)
	ctx, cancel := context.WithTimeout(t.Context(), convergence)
	defer cancel()
	result, err := w.client.Converged().Do(ctx, op(api.Move, Name(web), "host-3"))
	if err == nil && result.Status == http.StatusOK {
		t.Error("the move has converged")
	}
	if moved, err := w.client.VM(t.Context(), web.Tenant, web.Name); err != nil || moved.Host != "host-3" {
		t.Fatalf("the move was not saved: %v", err)
	}
	if fate := w.fate(client, web.Address); fate != Tunnelled(w.ids["blue"], w.ip(web.Host).String()) {
		t.Errorf("the kernel was to refuse the move, and a packet's fate is %q", fate)
	}
}

func TestASlowPort(t *testing.T) {
	const slowness = 15 * time.Second
	w := newWorld(t, 3)
	client, neighbour := w.start("blue/client", "host-1"), w.start("blue/neighbour", "host-2")
	mover, other := w.start("blue/mover", "host-3"), w.start("blue/other", "host-3")
	steady := w.pinger(client, neighbour)

	var slow []api.VM
	for _, op := range []api.Op{
		op(api.Start, "blue/at-home", "host-2"),
		{Verb: api.Start, Tenant: "blue", VM: "chosen", Host: "host-2", Address: "10.0.200.1"},
		op(api.Move, Name(mover), "host-2"),
	} {
		w.must(w.lab.HoldPort(t.Context(), op.Tenant+"/"+op.VM))
		slow = append(slow, w.save(op))
	}
	for i, end := 0, time.Now().Add(slowness); time.Now().Before(end); i++ {
		if w.state("host-2") != api.Up {
			t.Fatalf("host-2 is down, %v before its ports are to come", time.Until(end))
		}
		began, move := time.Now(), op(api.Move, Name(other), []string{"host-2", "host-3"}[i%2])
		if w.converge(move); time.Since(began) > convergence {
			t.Errorf("another VM's move took %v to converge", time.Since(began))
		}
		w.by(began.Add(convergence), "the other VM answered", func() bool { return w.pings(client, other.Address) })
		time.Sleep(250 * time.Millisecond)
	}

	kinds := func() (kinds []string) {
		table, err := w.client.Routes(t.Context(), "host-1")
		w.must(err)
		for _, route := range table.Routes {
			if route.Address != other.Address {
				kinds = append(kinds, route.Kind)
			}
		}
		return kinds
	}
	if got := kinds(); !slices.Equal(got, []string{api.Owed, api.Owed}) {
		t.Errorf("before the ports have come, their two routes are %v", got)
	}
	for _, vm := range slow {
		p := w.hopefulPinger(client, vm.Address)
		time.Sleep(stragglers)
		released := time.Now() // a little before the port appears
		if _, early := p.AnsweredSince(time.Time{}); early {
			t.Fatalf("%s answers without a port, so the lab did not hold it", Name(vm))
		}
		w.must(w.lab.ReleasePort(t.Context(), Name(vm)))
		w.answered(p, released)
	}
	if got := kinds(); !slices.Equal(got, []string{api.Exception, api.Exception}) {
		t.Errorf("after the ports have come, their two routes are %v", got)
	}
	w.lostNothing(steady)
}

func TestAPortThatCannotBeWiredHoldsUpOnlyItsOwnVM(t *testing.T) {
	w := newWorld(t, 3)
	client, neighbour := w.twoVMs()
	steady := w.pinger(client, neighbour)
	refused := w.prepareTap("blue/refused", "host-2", 1464)
	makeRoom := w.crowd("host-2", unnamedPort)
	w.plugIn(refused)
	w.within(patience, "the agent had refused the port", func() bool {
		text, _ := os.ReadFile(w.lab.LogFile(w.lab.Node("host-2")))
		return strings.Contains(string(text), "cannot wire a port")
	})

	other := w.start("blue/other", "host-3")
	for i, end := 0, time.Now().Add(2*convergence); time.Now().Before(end); i++ {
		began := time.Now()
		if other = w.move(other, []string{"host-2", "host-3"}[i%2]); time.Since(began) > convergence {
			t.Errorf("another VM's move took %v to converge", time.Since(began))
		}
		if state := w.state("host-2"); state != api.Up {
			t.Fatalf("host-2 is %s", state)
		}
		time.Sleep(250 * time.Millisecond)
	}
	makeRoom()
	w.pinger(client, refused.VM).Stop()
	w.lostNothing(steady)
}
