package kernel

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// restore does what an agent does about drift: what is missing or wrong is set again.
func (h *host) restore(want *mirror.State) {
	h.t.Helper()
	h.setup()
	got := h.read()
	for p := range want.Peers {
		if !got.Peers[p] {
			h.apply(mirror.Step{Op: mirror.AddPeer, Peer: p})
		}
	}
	for r := range want.Routes {
		if !got.Routes[r] {
			h.apply(mirror.Step{Op: mirror.SetRoute, Route: r})
		}
	}
	for tenant := range want.Tenants {
		if !got.Tenants[tenant] {
			h.apply(mirror.Step{Op: mirror.OpenTenant, Tenant: tenant})
		}
	}
	for tenant, settings := range want.DHCP {
		h.apply(mirror.Step{Op: mirror.SetDHCP, Tenant: tenant, DHCP: &settings})
	}
	for w := range want.Wirings {
		if !got.Wirings[w] {
			h.apply(mirror.Step{Op: mirror.Wire, Wiring: w})
		}
	}
}

// news returns the events so far. It knows that there are no more by plugging in a last port.
func (h *host) news() (events []Event) {
	h.t.Helper()
	h.lastPort++
	h.sh("ip link add %v up type veth; ip link del %[1]v", h.lastPort)
	for {
		select {
		case e := <-h.kernel.Events():
			if e == (Event{Port: h.lastPort}) {
				return events
			} else if e.Port != h.lastPort {
				events = append(events, e)
			}
		case <-time.After(10 * time.Second):
			h.t.Fatalf("no news of a port that came and went, after %v", events)
		}
	}
}

// followNews does what an agent does about the ports' events so far, and reports whether there was drift too.
func (h *host) followNews() (drift bool) {
	h.t.Helper()
	for _, e := range h.news() {
		drift = drift || e.Drift
		if e.Present {
			h.followPort(e.Port)
		} else if e.Port != 0 {
			must(h.t, h.kernel.ForgetPort(e.Port))
		}
	}
	return drift
}

func sorted(text string) string {
	lines := strings.Split(text, "\n")
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func TestReadReturnsWhatStepsDid(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0)
	h := s.newHost(1)
	h.open()
	fresh := mirror.NewState()
	fresh.Exposed = true
	if got := h.read(); !reflect.DeepEqual(got, fresh) {
		t.Fatalf("a fresh kernel has %+v", got)
	}
	h.setup()
	v, want := h.plug(route.MaxTenant, "10.0.0.1"), mirror.NewState()
	want.Ports[v.Port], want.Wirings[v.Wiring], want.Tenants[v.Tenant] = true, true, true
	want.Layouts[v.Tenant] = mirror.Layout{CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: 12}
	do := []mirror.Step{{Op: mirror.Wire, Wiring: v.Wiring}, {Op: mirror.OpenTenant, Tenant: v.Tenant, Layout: want.Layouts[v.Tenant]}}
	for i := range 4000 {
		p := mirror.Peer{Addr: netip.AddrFrom4([4]byte{172, 16, byte(i >> 8), byte(i)}), ID: route.HostID(i + 1)}
		r := mirror.Route{Tenant: v.Tenant, Layer: []mirror.Layer{mirror.Block, mirror.Exception}[i/2000], Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 1, byte(i % 2000 >> 8), byte(i % 2000)}), 32)}
		if i%3 != 0 {
			r.Via = p.Addr
		}
		want.Peers[p], want.Routes[r] = true, true
		do = append(do, mirror.Step{Op: mirror.AddPeer, Peer: p}, mirror.Step{Op: mirror.SetRoute, Route: r})
		want.Shares[route.Share(p.ID)] = p.Addr
		do = append(do, mirror.Step{Op: mirror.SetShare, Share: route.Share(p.ID), Route: mirror.Route{Via: p.Addr}})
	}
	slices.SortStableFunc(do, func(a, b mirror.Step) int { return int(a.Op) - int(b.Op) })
	for range 2 {
		h.apply(do...)
		if got := h.read(); !reflect.DeepEqual(got, want) {
			t.Fatalf("read back %d routes, %d peers, %v, %v", len(got.Routes), len(got.Peers), got.Wirings, got.Tenants)
		}
	}

	renumbered := mirror.Peer{Addr: ip("172.16.0.0"), ID: 5000}
	h.apply(mirror.Step{Op: mirror.AddPeer, Peer: renumbered})
	if got := h.read().Peers; len(got) != 4000 || !got[renumbered] {
		t.Errorf("a new id for an address left %d peers", len(got))
	}

	for i := range do {
		do[i].Op++ // each is followed by its opposite
	}
	want = mirror.NewState()
	want.Ports[v.Port] = true
	for range 2 {
		h.apply(do...)
		if got := h.read(); !reflect.DeepEqual(got, want) {
			t.Fatalf("left over: %+v", got)
		}
	}
	if got := h.news(); !slices.Equal(got, []Event{{Port: v.Port, Present: true}}) || h.poll() {
		t.Errorf("our own changes came back as news: %v", got)
	}
}

func TestStepsWaitForThoseThatFailed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a := s.hosts[0]
	must(t, a.kernel.maps.Routes.Freeze())
	r := mirror.Route{Tenant: blue, Layer: mirror.Exception, Prefix: netip.MustParsePrefix("10.0.0.1/32"), Via: s.hosts[1].addr}
	refused, err := a.try([]mirror.Step{
		{Op: mirror.Wire, Wiring: mirror.Wiring{Port: 77, Tenant: blue, Addr: ip("10.0.0.7")}},
		{Op: mirror.SetRoute, Route: r}, {Op: mirror.OpenTenant, Tenant: blue},
	}...)
	mustContain(t, fmt.Sprint(err), "perch_routes", "not permitted")
	if got := a.read(); refused[77] == nil || len(got.Tenants) != 0 {
		t.Errorf("refused %v, and opened %v", refused, got.Tenants)
	}
}

func TestARestartOrAnUpgradeLosesNoPacket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a, b := s.hosts[0], s.hosts[1]
	client, server := a.start(blue, "10.0.0.1"), b.start(blue, "10.0.0.2")
	client.losesNothing(server, func() {
		for range 5 {
			for h, v := range map[*host]*vm{a: client, b: server} {
				h.open()
				if h.setup() {
					t.Error("a restart changed something")
				}
				h.sh("nft add rule perch from-peer counter") // as another version's rules would differ
				if !h.setup() {
					t.Error("rules that differ were kept")
				}
				h.apply(mirror.Step{Op: mirror.Wire, Wiring: v.Wiring})
			}
		}
	})
}

// losesNothing sends one datagram after another for as long as meanwhile takes.
func (v *vm) losesNothing(server *vm, meanwhile func()) {
	v.t.Helper()
	from, to := v.listen(0), server.listen(9)
	stop, lost := make(chan struct{}), make(chan bool, 1)
	go func() {
		for {
			select {
			case <-stop:
				lost <- false
				return
			default:
				if from.WriteToUDPAddrPort(secret, netip.AddrPortFrom(server.Addr, 9)); !receives(to, 5*time.Second) {
					lost <- true
					return
				}
			}
		}
	}()
	meanwhile()
	if close(stop); <-lost {
		v.t.Error("a packet was lost")
	}
}

func TestPortsComeAndGo(t *testing.T) {
	t.Parallel()
	a := newSite(t, 1).hosts[0]
	v := a.start(blue, "10.0.0.1")
	came, went := Event{Port: v.Port, Present: true}, Event{Port: v.Port}
	for _, step := range []struct {
		do   string
		want []Event
	}{
		{"true", []Event{came}},
		{"ip link set PORT mtu 1400", []Event{came}},
		{"ip link set PORT txqueuelen 7; ip link add other type veth; ip route add 10.9.0.0/16 dev eth0", nil},
		{"ip link set PORT down", []Event{went}},
		{"ip link set PORT up", []Event{came}},
		{"ip link add name lan type bridge; ip link set PORT master lan", []Event{went}},
		{"ip link set PORT nomaster", []Event{came}},
		{"ip link del PORT; ip link add PORT type veth", []Event{went}},
		{"ip link set PORT up", []Event{came}},
	} {
		a.sh("%s", strings.ReplaceAll(step.do, "PORT", v.Port.Name()))
		if got := a.news(); !slices.Equal(got, step.want) {
			t.Errorf("%s: got %v, want %v", step.do, got, step.want)
		}
	}
}

func TestDriftIsSeenAndRepaired(t *testing.T) {
	t.Parallel()
	for _, damage := range []string{
		"ip rule del priority 104", "ip rule del priority 105", "ip rule del priority 106",
		"ip rule add priority 103 protocol 112 blackhole", "ip rule add priority 105 protocol 112 blackhole",
		"ip rule add priority 101 iif perch0 protocol 112 blackhole",
		"ip rule add priority 101 iif $PORT from 10.0.0.1 fwmark 7 protocol 112 lookup 100000002",
		"ip link del perch0", "ip link set perch0 down", "ip link set perch0 down; ip link set perch0 name gone; ip link set gone up",
		"ip link set $PORT down; ip link set $PORT up", "ip link set perch0 group 0",
		"tc qdisc add dev perch0 root pfifo limit 0",
		"nft flush ruleset", "nft flush chain perch input", "nft insert rule perch prerouting accept",
		"nft 'add chain perch forward { policy drop; }'", "nft 'add table perch { flags dormant; }'",
		"nft flush map perch peers", "nft flush set perch quotable", "nft flush table arp perch",
		"nft 'delete table perch; add table perch; add set perch wired { type inet_service; elements = { 1 }; }'",
	} {
		t.Run(damage, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, 2)
			a := s.hosts[0]
			client, server := a.start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
			a.news()
			const look = "ip -4 route show table all; ip -4 rule; nft -s list ruleset"
			state, before := a.read(), a.sh(look)
			a.sh("PORT=%v; %s", client.Port, damage)
			select {
			case <-a.kernel.Events():
			case <-time.After(10 * time.Second):
				t.Error("the watch did not see it")
			}
			a.restore(state)
			if after := a.sh(look); sorted(after) != sorted(before) || !reflect.DeepEqual(a.read(), state) {
				t.Errorf("before:\n%s\nafter:\n%s", before, after)
			}
			if !client.reaches(server) || !server.reaches(client) {
				t.Error("the VMs do not reach each other")
			}
		})
	}
}

// Bug 424. On older kernels the command is refused, or does no harm.
func TestARetunedTunnelStillTakesPackets(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		s := newSite(t, 2)
		a := s.hosts[0]
		client, server := a.start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
		a.news()
		state := a.read()
		a.sh("ip link set perch0 type vxlan tos inherit || true")
		if restart {
			must(t, a.Do(func() error { return Check(a.config()) }))
			a.open()
		}
		if restart || slices.Contains(a.news(), Event{Drift: true}) {
			a.restore(state)
		}
		if !server.reaches(client) || !client.reaches(server) || a.setup() {
			t.Errorf("the VMs do not reach each other, or there is more to put right; with a new agent: %v", restart)
		}
	}
}

// Bug 1108.
func TestATunnelThatIsSetProtoDownIsPutRight(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a := s.hosts[0]
	client, server := a.start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	a.news()
	state := a.read()
	a.sh("ip link set perch0 protodown on")
	if !slices.Contains(a.news(), Event{Drift: true}) {
		t.Error("it was not seen")
	}
	a.restore(state)
	if !client.reaches(server) || a.setup() {
		t.Error("the VMs do not reach each other, or there is more to put right")
	}
}

// Bug 421.
func TestANewAgentKnowsItsTunnelInAnotherGroup(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	a := s.hosts[0]
	client, server := a.start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	const look = "ip -o link show group 112; ip -4 route show table all"
	state, before := a.read(), a.sh(look)
	a.sh("ip link set perch0 group 0")
	must(t, a.Do(func() error { return Check(a.config()) }))
	if a.open(); !reflect.DeepEqual(a.read(), state) {
		t.Error("the new agent does not find the routes that the old one left")
	}
	if a.setup(); a.sh(look) != before || !client.reaches(server) {
		t.Errorf("before:\n%s\nafter:\n%s", before, a.sh(look))
	}
	a.sh("ip link set perch0 group 0")
	if must(t, a.Do(Remove)); strings.Contains(a.sh("ip link"), Tunnel) {
		t.Error("Remove left the tunnel")
	}
}

func TestAWatchThatFallsBehindSaysSo(t *testing.T) {
	t.Parallel()
	a := newSite(t, 1).hosts[0]
	v := a.plug(blue, "10.0.0.1")
	a.sh("tc qdisc add dev %v ingress", v.Port)
	a.sh("for i in $(seq 10000); do echo filter replace dev %v ingress pref 1 handle 800::1 u32 match u32 0 0; done | tc -batch -", v.Port)
	for !(<-a.kernel.Events()).Drift {
	}
	a.news()
}
