package traffic

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/cli"
)

// groupOp returns the write that gives TENANT/GROUP some rules, which are as the command line takes them.
func (w *world) groupOp(name string, typed ...string) api.Op {
	w.Helper()
	tenant, name, _ := strings.Cut(name, "/")
	var rules []api.Rule
	for _, text := range typed {
		rule, err := cli.ParseRule(tenant, text)
		w.must(err)
		rules = append(rules, rule)
	}
	return api.Op{Verb: api.PutGroup, Tenant: tenant, Name: name, Rules: api.RulesOf(rules...)}
}

// setGroup returns once the rules are in force.
func (w *world) setGroup(name string, rules ...string) {
	w.Helper()
	w.converge(w.groupOp(name, rules...))
}

func (w *world) startIn(name, host string, groups ...string) api.VM {
	w.Helper()
	start := op(api.Start, name, host)
	start.Groups = api.ListOf(groups...)
	return w.converge(start).VM.VM
}

func (w *world) putIn(vm api.VM, groups ...string) {
	w.Helper()
	w.converge(api.Op{Verb: api.SetGroups, Tenant: vm.Tenant, VM: vm.Name, Groups: api.ListOf(groups...)})
}

// A connection is both ends of one.
type connection struct{ client, server net.Conn }

// connect opens a connection with no keepalives, so that each end sends only when the test has it do so.
func (w *world) connect(from, to api.VM, at netip.AddrPort, limit time.Duration) (c connection, connected bool) {
	w.Helper()
	var listener net.Listener
	w.must(w.lab.Inside(w.Context(), Name(to), func() (err error) {
		listener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(w.Context(), "tcp", at.String())
		return err
	}))
	defer listener.Close()
	err := w.lab.Inside(w.Context(), Name(from), func() (err error) {
		c.client, err = (&net.Dialer{Timeout: limit, KeepAlive: -1}).Dial("tcp", at.String())
		return err
	})
	if err != nil {
		return c, false
	}
	c.server, err = listener.Accept()
	w.must(err)
	w.Cleanup(func() { c.client.Close(); c.server.Close() })
	return c, true
}

// serverIsHeard has the server speak first, which needs the client's host to know the flow.
func (c connection) serverIsHeard(limit time.Duration) bool {
	said, heard := bytes.Repeat([]byte(rand.Text()), 1000), make([]byte, 26_000)
	_ = c.client.SetDeadline(time.Now().Add(limit)) // if these fail, so does the read
	_ = c.server.SetDeadline(time.Now().Add(limit))
	_, _ = c.server.Write(said)
	_, err := io.ReadFull(c.client, heard)
	return err == nil && bytes.Equal(said, heard)
}

// silence is how long a test listens for what must not come.
const silence = 300 * time.Millisecond

func TestConnectionsBehindGroupsOutlastMovesAndAgentsButNotTheirRule(t *testing.T) {
	w := newWorld(t, 3)
	w.converge(api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16", CIDR6: "fd00:b::/64"})
	w.setGroup("blue/db")
	w.setGroup("blue/web", "out tcp 5432 to group db")
	w.setGroup("blue/db", "in tcp 5000-6000 from group web")
	w.setGroup("blue/pingable", "in icmp")
	web, db, open := w.startIn("blue/web", "host-1", "web"), w.startIn("blue/db", "host-2", "db", "pingable"), w.start("blue/open", "host-3")

	var connections []connection
	for _, addr := range []netip.Addr{db.Address, db.Address6} {
		c, connected := w.connect(web, db, netip.AddrPortFrom(addr, 5432), patience)
		if !connected {
			t.Fatalf("web does not reach %v", addr)
		}
		connections = append(connections, c)
		_, otherPort := w.connect(web, db, netip.AddrPortFrom(addr, 5433), silence)
		_, otherSender := w.connect(open, db, netip.AddrPortFrom(addr, 5434), silence)
		if otherPort || otherSender || !w.pings(open, addr) {
			t.Errorf("%v is reached at another port: %v; by another VM: %v; or it answers no ping", addr, otherPort, otherSender)
		}
	}
	if _, connected := w.connect(web, open, netip.AddrPortFrom(open.Address, 5432), silence); connected {
		t.Error("web reaches a VM that is not in db")
	}
	if shown := w.show("host-2"); !strings.Contains(shown, db.Port+" dropped denied_in") || !strings.Contains(w.show("host-1"), web.Port+" dropped denied_out") {
		t.Errorf("the drops were not counted:\n%s", shown)
	}
	w.says(0, "trace blue db", `\AREACHABLE`, `groups \(db,pingable\)`)
	w.says(0, "trace blue "+db.Address6.String()+" --sender web --port 5432", `\AREACHABLE.* from host-1`, `^in +db: allowed by rules\[0\] of group db, 'in tcp 5000-6000 from group web'`)
	w.says(2, "trace blue db --sender open --port 5432", `\AUNREACHABLE`, `^out +open: open`, `nearest\s+is\s+rules\[0\]\s+of\s+group\s+db`)

	heard := func(after string) {
		t.Helper()
		for i, c := range connections {
			if !c.serverIsHeard(convergence) {
				t.Fatalf("after %s, connection %d is broken", after, i)
			}
		}
	}
	for _, move := range [][2]string{{"blue/web", "host-3"}, {"blue/db", "host-3"}, {"blue/db", "host-1"}, {"blue/web", "host-2"}} {
		heard("a rest")
		time.Sleep(250 * time.Millisecond) // for the last delayed ACK, which would make the flow anew
		w.converge(op(api.Move, move[0], move[1]))
		heard("the move of " + move[0])
	}
	w.putIn(web, "web", "pingable")
	heard("web has joined another group")
	w.fault(lab.Kill, "hosts")
	heard("the agents' deaths")
	if _, connected := w.connect(web, db, netip.AddrPortFrom(db.Address, 5432), convergence); !connected || w.pings(db, open.Address) {
		t.Error("with no agent, the rules are not the same")
	}
	w.fault(lab.Restart, "hosts")
	w.within(patience, "the hosts were up", func() bool {
		return w.ready("host-1") && w.ready("host-2") && w.state("host-1") == api.Up && w.state("host-2") == api.Up
	})
	heard("the agents' restarts")

	w.setGroup("blue/db", "out")
	for i, c := range connections {
		c.serverIsHeard(silence) // which the new rule allows, and must not make the connection the server's own
		if (connection{c.server, c.client}).serverIsHeard(silence) {
			t.Errorf("connection %d has outlasted its rule", i)
		}
	}
}

func TestAVMThatStartsInAGroupIsNeverOpen(t *testing.T) {
	w := newWorld(t, 2)
	w.setGroup("blue/a")
	w.setGroup("blue/b")
	const address = "10.0.200.1"
	var pingers []*Pinger
	for _, host := range []string{"host-1", "host-2"} {
		pingers = append(pingers, w.hopefulPinger(w.start("blue/on-"+host, host), netip.MustParseAddr(address)))
	}
	start := api.Op{Verb: api.Start, Tenant: "blue", VM: "closed", Host: "host-1", Address: address, Groups: api.ListOf("a", "b")}
	for range 5 {
		vm := w.converge(start).VM.VM // its combination is new each time
		w.converge(op(api.Move, Name(vm), "host-2"))
		w.putIn(vm, "a")
		w.putIn(vm, "a", "b")
		w.stop(vm)
	}
	vm := w.converge(start).VM.VM
	for _, p := range pingers {
		if at, answered := p.AnsweredSince(time.Time{}); answered {
			t.Errorf("a ping was answered at %v", at)
		}
	}
	w.putIn(vm)
	for _, p := range pingers {
		w.answered(p, time.Now())
	}
}

func TestAWaitForARuleIncludesAHeadlessHostThatEnforcesIt(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/web", "in icmp")
	w.setGroup("blue/other")
	web, client := w.startIn("blue/web", "host-1", "web"), w.startIn("blue/client", "host-2", "other")
	w.cutFromReflectors("host-1")
	w.within(patience, "host-1 was headless", func() bool { return w.state("host-1") == api.Headless })
	if _, err := w.client.SetGroups(t.Context(), "blue", "web", "other"); api.CodeOf(err) != api.CodeHostDown {
		t.Errorf("a change of the groups of a VM on a headless host got %v", err)
	}
	w.setGroup("blue/newer", "out")
	w.putIn(client, "newer", "other")
	w.within(convergence, "a VM in groups that host-1 has never heard of reached it", func() bool { return w.pings(client, web.Address) })

	closing := w.groupOp("blue/web")
	closing.Key = "closing"
	if result, err := w.client.On(0).Converged().Do(t.Context(), closing); err != nil || result.Status != http.StatusAccepted {
		t.Errorf("a change of its rules got %d, %v", result.Status, err)
	}
	w.fault(lab.Heal)
	w.within(patience, "host-1 was up", func() bool { return w.state("host-1") == api.Up })
	w.converge(closing)
	if w.pings(client, web.Address) {
		t.Error("the wait has ended, and the old rule is in force")
	}
}

// Bug 891, for a host that is connected, and a moment behind the sender's.
func TestASenderThatGainsAGroupLosesNoPacketToASlowHost(t *testing.T) {
	w := newWorld(t, 2)
	w.setGroup("blue/web", "out")
	w.setGroup("blue/db", "in from group web")
	db, web := w.startIn("blue/db", "host-1", "db"), w.startIn("blue/web", "host-2", "web")
	for try := range 10 {
		more := fmt.Sprint("more-", try)
		w.setGroup("blue/" + more)
		pinger := w.pinger(web, db)
		w.fault(lab.Pause, "host-1")
		began, saved := time.Now(), make(chan error)
		go func() {
			_, err := w.client.SetGroups(t.Context(), "blue", "web", "web", more)
			saved <- err
		}()
		time.Sleep(300 * time.Millisecond)
		w.fault(lab.Resume, "host-1")
		w.must(<-saved)
		wasWaitedFor := time.Since(began) < time.Second // which a busy machine can spoil
		w.putIn(web, "web", more)
		if wasWaitedFor {
			w.answered(pinger, time.Now())
			w.lostNothing(pinger)
			return
		}
		pinger.Stop()
	}
	t.Error("each change took a second or more")
}

// leaksAtASlowHost has a receiver's agent stall while some requests take a rule for group b away, and put the sender in b.
// No state allows the sender's datagrams. It returns how many arrived.
func leaksAtASlowHost(t *testing.T, send func(w *world, edit, join api.Op) error) int {
	w := newWorld(t, 2)
	w.setGroup("blue/a", "out")
	w.setGroup("blue/b", "out")
	w.setGroup("blue/db")
	db, web := w.startIn("blue/db", "host-1", "db"), w.startIn("blue/web", "host-2", "a")
	edit, join := w.groupOp("blue/db"), api.Op{Verb: api.SetGroups, Tenant: "blue", VM: "web", Groups: api.ListOf("b")}
	at := netip.AddrPortFrom(db.Address, 7000)
	sender, receiver := w.udpSocket(web, netip.AddrPortFrom(web.Address, 7000)), w.udpSocket(db, at)
	for range 10 {
		w.putIn(web, "a")
		w.setGroup("blue/db", "in from group b")
		w.fault(lab.Pause, "host-1")
		began, saved := time.Now(), make(chan error)
		go func() { saved <- send(w, edit, join) }()
		for time.Since(began) < 300*time.Millisecond {
			_, err := sender.WriteToUDPAddrPort([]byte("forbidden"), at)
			w.must(err)
			time.Sleep(5 * time.Millisecond)
		}
		w.fault(lab.Resume, "host-1")
		w.must(<-saved)
		wasWaitedFor := time.Since(began) < time.Second // which a busy machine can spoil
		w.converge(join)
		arrived := 0
		w.must(receiver.SetReadDeadline(time.Now().Add(silence)))
		for ; ; arrived++ {
			if _, err := receiver.Read(make([]byte, 16)); err != nil {
				break
			}
		}
		if wasWaitedFor {
			return arrived
		}
	}
	t.Fatal("each change took a second or more")
	return 0
}

// Bug 1157.
func TestAVMJoinsAGroupOnlyOnceHostsHaveEarlierRules(t *testing.T) {
	for name, send := range map[string]func(w *world, edit, join api.Op) error{
		"two writes": func(w *world, edit, join api.Op) error {
			_, first := w.client.Do(t.Context(), edit)
			_, second := w.client.Do(t.Context(), join)
			return errors.Join(first, second)
		},
		"a batch": func(w *world, edit, join api.Op) error {
			_, err := w.client.Batch(t.Context(), []api.Op{edit, join})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			if n := leaksAtASlowHost(t, send); n > 0 {
				t.Errorf("%d forbidden datagrams arrived", n)
			}
		})
	}
}

func TestManyFlowsFollowAVMThroughQuickMoves(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/clients", "out udp")
	client, server := w.startIn("blue/client", "host-1", "clients"), w.start("blue/server", "host-4")
	serverAt := netip.AddrPortFrom(server.Address, testPort)
	answers := w.udpSocket(server, serverAt)
	passes := func(from, to *net.UDPConn, limit time.Duration) bool {
		_, _ = from.WriteTo([]byte("?"), to.LocalAddr()) // if these fail, so does the read
		_ = to.SetReadDeadline(time.Now().Add(limit))
		_, err := to.Read(make([]byte, 1))
		return err == nil
	}
	var sockets []*net.UDPConn
	for port := range uint16(400) {
		sockets = append(sockets, w.udpSocket(client, netip.AddrPortFrom(client.Address, 20000+port)))
		if !passes(sockets[port], answers, patience) {
			t.Fatal("the client does not reach the server")
		}
	}
	for _, host := range []string{"host-2", "host-3", "host-2"} {
		w.save(op(api.Move, Name(client), host))
	}
	w.converge(op(api.Move, Name(client), "host-3"))
	for i, socket := range sockets {
		w.within(convergence, fmt.Sprint("flow ", i, " got an answer"), func() bool { return passes(answers, socket, 50*time.Millisecond) })
	}
}

// A packet's receiver checks its sender's rules again, so a headless host must hear of a rule that lets more out.
func TestAWaitForAWiderRuleIncludesAHeadlessReceiver(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/web", "out tcp 1-1000")
	w.setGroup("blue/empty")
	w.startIn("blue/open", "host-1")
	w.startIn("blue/web", "host-2", "web")
	w.cutFromReflectors("host-1")
	w.within(patience, "host-1 was headless", func() bool { return w.state("host-1") == api.Headless })
	w.setGroup("blue/web", "out tcp 80 to 10.0.0.0/8")
	w.setGroup("blue/empty", "out")
	if result, err := w.client.On(0).Converged().Do(t.Context(), w.groupOp("blue/web", "out")); err != nil || result.Status != http.StatusAccepted {
		t.Errorf("a wider rule got %d, %v", result.Status, err)
	}
}

// An untracked port's host checks each reply by its sender's rules in.
func TestAWaitForARuleInIncludesAHeadlessHostWithAnUntrackedVM(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/web")
	w.startIn("blue/web", "host-2", "web")
	w.setGroup("blue/gateways", "in", "out")
	w.start("blue/gateway", "host-1")
	w.converge(api.Op{Verb: api.SetGroups, Tenant: "blue", VM: "gateway", Groups: api.ListOf("gateways"), Untracked: true})
	w.cutFromReflectors("host-1")
	w.within(patience, "host-1 was headless", func() bool { return w.state("host-1") == api.Headless })
	if result, err := w.client.On(0).Converged().Do(t.Context(), w.groupOp("blue/web", "in tcp 80")); err != nil || result.Status != http.StatusAccepted {
		t.Errorf("a new rule got %d, %v", result.Status, err)
	}
}
