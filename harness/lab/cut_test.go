package lab

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/nftables"
)

// dropped sends a packet each way between all of the nodes and a client, whose
// socket is unbound, and returns those that did not arrive, as "from>to".
func dropped(t *testing.T, l *Lab, names ...string) string {
	t.Helper()
	sockets := make(map[string]*net.UDPConn)
	for _, name := range append(names, "client") {
		var address net.UDPAddr
		if node := l.Node(name); node != nil {
			address.IP = net.ParseIP(node.IP)
		}
		socket, err := net.ListenUDP("udp4", &address)
		must(t, err)
		defer socket.Close()
		sockets[name] = socket
	}
	var missing []string
	for from, sender := range sockets {
		for to, receiver := range sockets {
			missing = append(missing, from+">"+to)
			address := *receiver.LocalAddr().(*net.UDPAddr)
			if to == "client" {
				address.IP = net.IPv4(127, 0, 0, 1)
			}
			_, err := sender.WriteToUDP([]byte(from+">"+to), &address)
			must(t, err) // a cut is silent
		}
	}
	var (
		mu      sync.Mutex
		reading sync.WaitGroup
	)
	for _, socket := range sockets {
		reading.Go(func() {
			for buf := make([]byte, 64); ; {
				socket.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
				n, err := socket.Read(buf)
				if err != nil {
					return
				}
				mu.Lock()
				missing = slices.DeleteFunc(missing, func(packet string) bool { return packet == string(buf[:n]) })
				mu.Unlock()
			}
		})
	}
	reading.Wait()
	slices.Sort(missing)
	return strings.NewReplacer("host-", "h", "reflector-", "r").Replace(strings.Join(missing, " "))
}

func TestCuts(t *testing.T) {
	l, neighbour := testLab(t, 4000, plannedOnly), testLab(t, 2, plannedOnly)
	for _, step := range []struct {
		fault Fault
		want  string
	}{
		{Fault{Op: Cut, Nodes: []string{"host-1"}, From: []string{"reflectors"}, OneWay: true}, "h1>r1"},
		{Fault{Op: Cut, Nodes: []string{"host-2"}, From: []string{"host-4000"}}, "h1>r1 h2>h4000 h4000>h2"},
		{Fault{Op: Heal}, ""},
		{Fault{Op: Heal}, ""},
		{Fault{Op: Cut, Nodes: []string{"host-1"}, OneWay: true}, "h1>h2 h1>h4000 h1>r1"},
		{Fault{Op: Heal}, ""},
		{Fault{Op: Cut, Nodes: []string{"host-2..host-4000"}},
			"h1>h2 h1>h4000 h2>h1 h2>h4000 h2>r1 h4000>h1 h4000>h2 h4000>r1 r1>h2 r1>h4000"},
	} {
		apply(t, l, step.fault)
		if got := dropped(t, l, "host-1", "host-2", "host-4000", "reflector-1"); got != step.want {
			t.Errorf("after %+v\ndropped %s\nwant    %s", step.fault, got, step.want)
		}
	}
	if got := dropped(t, neighbour, "host-1", "host-2", "reflector-1"); got != "" {
		t.Errorf("another lab lost %s", got)
	}

	must(t, l.Down())
	if tables, err := new(nftables.Conn).ListTables(); err != nil || len(tables) > 0 {
		t.Errorf("after Down, the firewall has %d tables (%v)", len(tables), err)
	}
}

// plannedOnly makes a lab that has addresses, and neither files nor processes.
func plannedOnly(dir string, hosts int) (*Lab, error) {
	l, plan, err := create(Options{Dir: dir, Hosts: hosts, Controls: 1, Reflectors: 1})
	if err != nil {
		return nil, err
	}
	for _, placed := range plan.Nodes {
		l.Nodes = append(l.Nodes, placed.node(placed.Machine))
		l.Nodes[len(l.Nodes)-1].Argv = []string{dir, placed.Name}
	}
	l.index()
	return l, nil
}

func TestLabsNeverShareAddresses(t *testing.T) {
	// Even if they begin their search at the same place, at the same moment.
	var (
		claimed  sync.Map
		claiming sync.WaitGroup
	)
	for range 20 {
		claiming.Go(func() {
			r, release, err := claimRange("same")
			if err != nil {
				t.Error(err)
			} else if _, twice := claimed.LoadOrStore(r, release); twice {
				t.Errorf("two labs got 127.%d", r)
			}
		})
	}
	claiming.Wait()
	for _, release := range claimed.Range {
		release.(func())()
	}

	// A detached lab holds no claim, only its nodes' sockets.
	first, release, err := claimRange("same")
	must(t, err)
	address := netip.MustParseAddrPort(fmt.Sprintf("%s:%d", addressIn(loopbackRange(first), Host, 300), hostPort))
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	must(t, err)
	defer socket.Close()
	release()
	second, release, err := claimRange("same")
	must(t, err)
	defer release()
	if second == first {
		t.Errorf("a lab got 127.%d, where a node still runs", first)
	}
}
