package kernel

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

var groupSeeds = flag.Uint64("group-seeds", 2, "how many random stories of security groups to compare with the model")

var securedNetworks = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/16"), netip.MustParsePrefix("fd00:5ec::/64")}

// securedSite is a site whose VMs send and hear only raw packets.
type securedSite struct {
	*site
	t            testing.TB
	rules        modelRules
	combinations [][]route.SetID // their ids count down from the highest
	members      []*member
	sent         int
}

type member struct {
	*vm
	modelVM
	host *host
	wire wiretap
}

func newSecuredSite(t testing.TB, hosts int) *securedSite {
	s := &securedSite{site: newSiteOf(t, hosts, (*host).limitRights), t: t, rules: modelRules{}}
	for _, h := range s.hosts {
		must(t, h.kernel.maps.IPv6.Put(forward.WholeKey(blue), &forward.Network6{Prefix: [8]byte(securedNetworks[1].Addr().AsSlice())}))
	}
	return s
}

func (s *securedSite) add(host int, groups ...route.SetID) *member {
	h := s.hosts[host]
	m := &member{vm: h.start(blue, fmt.Sprint("10.0.0.", len(s.members)+1)), modelVM: modelVM{groups: groups, flows: map[modelFlowKey]*modelFlow{}}, host: h}
	m.sh("ip address flush dev eth0") // so that its own stack answers nothing
	m.wire = m.tap("eth0")
	s.members = append(s.members, m)
	s.enforce()
	return m
}

func (m *member) at(family int, port uint16) netip.AddrPort {
	if family == 4 {
		return netip.AddrPortFrom(m.Addr, port)
	}
	return netip.AddrPortFrom(ip("fd00:5ec::"+m.Addr.String()), port)
}

func (s *securedSite) groupsOf(m *member) route.Groups {
	switch len(m.groups) {
	case 0:
		return 0
	case 1:
		return route.GroupsOf(m.groups[0], m.untracked)
	}
	i := slices.IndexFunc(s.combinations, func(c []route.SetID) bool { return slices.Equal(c, m.groups) })
	if i < 0 {
		i, s.combinations = len(s.combinations), append(s.combinations, m.groups)
	}
	return route.GroupsOf(route.MaxSet-route.SetID(i), m.untracked)
}

// enforce gives every host the rules, and the VMs their groups.
func (s *securedSite) enforce() {
	regroups := map[*host][]mirror.Step{}
	for _, m := range s.members {
		regroups[m.host] = append(regroups[m.host], mirror.Step{Op: mirror.Regroup, Wiring: m.Wiring, Groups: s.groupsOf(m)})
	}
	sets := mirror.GroupSets{0: {}}
	for id, rules := range s.rules {
		sets[id] = mirror.GroupSet{Policy: policy.Policy{Rules: rules, Networks: securedNetworks}}
	}
	for i, groups := range s.combinations {
		set := mirror.GroupSet{Policy: policy.Policy{Networks: securedNetworks}, Groups: groups}
		for _, group := range groups {
			own := sets[group].Policy
			if i%2 == 0 {
				set.Rules = append(set.Rules, own.Rules...)
			} else if !own.IsEmpty() { // as for groups that are in very many combinations
				set.Parts = append(set.Parts, policy.Part{Policy: own, Digest: own.Digest(blue)})
			}
		}
		sets[route.MaxSet-route.SetID(i)] = set
	}
	for _, h := range s.hosts {
		h.apply(append([]mirror.Step{{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets}}, regroups[h]...)...)
	}
}

// move leaves the other hosts with their old routes, so the old host relays for them.
func (s *securedSite) move(m *member, to *host) {
	from := m.host
	for _, other := range s.hosts {
		if other != from {
			other.point(blue, m.Addr, from)
		}
	}
	from.apply(mirror.Step{Op: mirror.Unwire, Wiring: m.Wiring})
	must(s.t, from.kernel.ForgetPort(m.Port))
	from.sh("ip link set %s netns /proc/$PPID/fd/%d up", m.Port.Name(), to.Fd())
	to.point(blue, m.Addr, nil)
	to.apply(mirror.Step{Op: mirror.Wire, Wiring: m.Wiring, Groups: s.groupsOf(m)})
	from.point(blue, m.Addr, to)
	flows, err := from.kernel.Flows().Export(m.Port)
	must(s.t, err)
	must(s.t, to.kernel.Flows().Import(m.Port, flows))
	must(s.t, from.kernel.Flows().Clear(m.Port))
	maps.DeleteFunc(m.flows, func(_ modelFlowKey, flow *modelFlow) bool { return flow.guessed })
	m.host = to
}

// payload returns one that no other packet has, any 16 bytes of which show that.
func (s *securedSite) payload() []byte {
	s.sent++
	return bytes.Repeat(fmt.Appendf(nil, "<%06d>", s.sent), 16)
}

func (m *member) emit(packet []byte) {
	etherType := uint16(unix.ETH_P_IP)
	if packet[0]>>4 == 6 {
		etherType = unix.ETH_P_IPV6
	}
	m.wire.send(GatewayMAC, etherType, packet)
}

// denied counts the packets that have been dropped for their groups.
func (s *securedSite) denied(ends ...*member) (n uint64) {
	for _, m := range ends {
		var p forward.Port
		must(s.t, m.host.kernel.maps.Ports.Lookup(forward.WholeKey(m.host.kernel.wired[m.Port].device), &p))
		n += p.Drops[forward.DeniedOut] + p.Drops[forward.DeniedIn] + p.Drops[forward.Malformed] + p.Drops[forward.WrongSource] + p.Drops[forward.WrongSource6]
	}
	return n
}

// arrives sends a packet, and waits until it has been heard or a drop has been counted.
func (s *securedSite) arrives(from, to *member, packet []byte) bool {
	s.t.Helper()
	before, heard := s.denied(from, to), make([]byte, 2048)
	from.emit(packet)
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		n, source, err := unix.Recvfrom(to.wire.fd, heard, 0)
		if err == nil && source.(*unix.SockaddrLinklayer).Pkttype != unix.PACKET_OUTGOING && bytes.HasSuffix(heard[:n], packet[12:]) {
			return true
		}
		if err != nil && s.denied(from, to) > before {
			return false
		}
	}
	s.t.Fatalf("a packet neither arrived nor was denied: %x", packet)
	return false
}

func (s *securedSite) expect(want bool, what string, from, to *member, packet []byte) {
	s.t.Helper()
	if s.arrives(from, to, packet) != want {
		s.t.Errorf("IPv%d, %s: it arrived is %v", packet[0]>>4, what, !want)
	}
}

func allow(d route.Direction, protocol uint8, port uint16) route.Rule {
	return route.Rule{Direction: d, Protocol: protocol, Ports: route.PortRange{First: port, Last: port}}
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

var (
	storyGroups = []route.SetID{1, 255, 256, 0x5a3c}
	storyPorts  = []uint16{1, 79, 80, 81, 255, 256, 8080, 65535}
)

func randomRules(r *rand.Rand) (rules []route.Rule) {
	for range r.IntN(9) {
		rule := route.Rule{Direction: pick(r, route.In, route.Out), Protocol: pick[uint8](r, 0, 0, 0, policy.TCP, policy.UDP, policy.SCTP, policy.ICMP, policy.ICMPv6, unix.IPPROTO_GRE)}
		if a, b := pick(r, storyPorts...), pick(r, storyPorts...); (rule.Protocol == 0 || policy.HasPorts(rule.Protocol)) && r.IntN(2) == 0 {
			rule.Ports = route.PortRange{First: min(a, b), Last: max(a, b)}
		}
		switch r.IntN(4) {
		case 0, 1:
			rule.Group = pick(r, storyGroups...)
		case 2:
			rule.CIDR = netip.MustParsePrefix(pick(r, "0.0.0.0/0", "10.0.0.0/30", "10.0.0.2/31", "10.0.0.5/32", "::/0", "fd00:5ec::10.0.0.4/126", "fd00:5ec::10.0.0.1/128"))
		}
		rules = append(rules, rule)
	}
	return rules
}

// An exchange is a message, with the VMs at its ends.
type exchange struct {
	message
	sender, receiver *member
}

// randomExchange often goes on with an earlier one.
func (s *securedSite) randomExchange(r *rand.Rand, earlier []exchange) (e exchange) {
	ends, family := r.Perm(len(s.members)), pick(r, 4, 6)
	if len(earlier) == 0 || r.IntN(3) == 0 {
		e.sender, e.receiver = s.members[ends[0]], s.members[ends[1]]
		e.from, e.to = e.sender.at(family, pick(r, storyPorts...)), e.receiver.at(family, pick(r, storyPorts...))
		e.protocol = pick(r, policy.TCP, policy.UDP, policy.SCTP, icmpOf(e.to.Addr()), unix.IPPROTO_GRE)
		if e.protocol == unix.IPPROTO_GRE {
			e.from = e.sender.at(family, 0)
		}
		if !policy.HasPorts(e.protocol) {
			e.to = e.receiver.at(family, e.from.Port())
		}
	} else {
		e = pick(r, earlier[max(0, len(earlier)-24):]...)
		family = map[bool]int{true: 4, false: 6}[e.to.Addr().Is4()]
		switch quoted, complainer := e.message, pick(r, e.receiver, e.receiver, s.members[ends[0]]); {
		case r.IntN(5) == 0 && complainer != e.sender:
			return exchange{message{from: complainer.at(family, 0), to: e.sender.at(family, 0), protocol: icmpOf(e.to.Addr()), quotes: &quoted}, complainer, e.sender}
		case r.IntN(4) > 0:
			e = exchange{e.reversed(), e.receiver, e.sender}
		}
	}
	e.opens = e.protocol != policy.UDP && e.protocol != unix.IPPROTO_GRE && r.IntN(3) == 0
	e.extensions = nil
	for family == 6 && len(e.extensions) < 3 && r.IntN(4) == 0 {
		e.extensions = append(e.extensions, pick[uint8](r, unix.IPPROTO_HOPOPTS, unix.IPPROTO_ROUTING, unix.IPPROTO_DSTOPTS))
	}
	return e
}

func TestRealPacketsFareAsInAPlainModelOfTheGroups(t *testing.T) {
	for seed := range *groupSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			compareWithModel(t, rand.New(rand.NewPCG(seed, 40)))
		})
	}
}

func compareWithModel(t *testing.T, r *rand.Rand) {
	s := newSecuredSite(t, 3)
	regroup := func(m *member) {
		m.groups = slices.DeleteFunc(slices.Clone(storyGroups), func(route.SetID) bool { return r.IntN(5) > 1 })
		m.untracked = r.IntN(6) == 0 && len(m.groups) > 0
	}
	for _, group := range storyGroups {
		s.rules[group] = randomRules(r)
	}
	for i := range 5 {
		regroup(s.add(i % len(s.hosts)))
	}
	var earlier []exchange
	outcomes := map[string]int{}
	for round := range 100 {
		switch m := pick(r, s.members...); {
		case round%8 == 7:
			s.move(m, s.hosts[(slices.Index(s.hosts, m.host)+1+r.IntN(2))%3])
		case r.IntN(2) == 0:
			regroup(m)
		default:
			s.rules[pick(r, storyGroups...)] = randomRules(r)
		}
		s.enforce()
		for range 100 {
			e, payload := s.randomExchange(r, earlier), s.payload()
			packets := [][]byte{e.whole(payload)}
			if e.quotes == nil && r.IntN(5) == 0 {
				packets = [][]byte{e.fragment(payload, uint16(s.sent), 0, 64), e.fragment(payload, uint16(s.sent), 64, 0)}
			}
			needsState := len(e.receiver.groups) > 0 && !s.rules.allow(&e.receiver.modelVM, route.In, e.flowKey(route.In), e.sender.groups)
			want := s.rules.arrives(e.message, &e.sender.modelVM, &e.receiver.modelVM)
			for i, packet := range packets {
				if (i == 0 || want) && s.arrives(e.sender, e.receiver, packet) != want {
					t.Fatalf("in round %d, part %d of %+v (quoting %+v) arrived is %v\nfrom %v, untracked %v\nto %v, untracked %v\nby the rules %+v",
						round, i, e.message, e.quotes, !want, e.sender.groups, e.sender.untracked, e.receiver.groups, e.receiver.untracked, s.rules)
				}
			}
			outcomes[fmt.Sprintf("IPv4 %v, error %v, needs a flow %v, arrives %v", e.to.Addr().Is4(), e.quotes != nil, needsState, want)]++
			if e.quotes == nil && (want || r.IntN(3) == 0) {
				earlier = append(earlier, e)
			}
		}
	}
	if len(outcomes) != 16 {
		t.Errorf("the story lacks some kinds of packets: %v", outcomes)
	}
}

func TestNoFragmentOrExtensionHeaderGetsPastAGroup(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allow(route.In, policy.TCP, 80), allow(route.In, policy.UDP, 53), {Direction: route.In, Group: 2}}, 2: {{Direction: route.Out}}}
	victim, friend := s.add(0, 1), s.add(1, 2)
	for i, hostile := range []*member{s.add(0), s.add(1)} {
		for _, family := range []int{4, 6} {
			try := func(want bool, what string, packet []byte) {
				t.Helper()
				s.expect(want, fmt.Sprint(what, " from host ", i), hostile, victim, packet)
			}
			web := message{from: hostile.at(family, 80), to: victim.at(family, 80), protocol: policy.TCP, opens: true}
			ssh, forged := web, web
			ssh.to = victim.at(family, 22)
			forged.from, forged.to = friend.at(family, 80), ssh.to
			try(false, "a closed port", ssh.whole(s.payload()))
			try(false, "a friend's address", forged.whole(s.payload()))
			try(false, "a first fragment", ssh.fragment(s.payload(), 1, 0, 24))
			try(false, "its later fragment", ssh.fragment(s.payload(), 1, 24, 0))
			try(false, "a later fragment alone", web.fragment(s.payload(), 2, 24, 0))
			try(false, "a fragment that ends before the flags", web.fragment(s.payload(), 3, 0, 8))
			body, _ := web.body(s.payload())
			try(false, "ports in the padding", append(web.withHeader(policy.TCP, 0, 0, nil), body...))
			try(true, "an open port's first fragment", web.fragment(s.payload(), 4, 0, 24))
			try(false, "a fragment that overwrites its flags", web.fragment(s.payload(), 4, 8, 0))
			try(true, "its true later fragment", web.fragment(s.payload(), 4, 24, 0))
			if family == 4 {
				continue
			}
			for n := range 9 {
				web.extensions = slices.Repeat([]uint8{unix.IPPROTO_DSTOPTS}, n)
				ssh.extensions = web.extensions
				try(n <= 5, "an open port behind extension headers", web.whole(s.payload()))
				try(false, "a closed port behind extension headers", ssh.whole(s.payload()))
			}
			web.extensions = []uint8{unix.IPPROTO_DSTOPTS, unix.IPPROTO_DSTOPTS, unix.IPPROTO_DSTOPTS}
			ssh.extensions = web.extensions
			try(false, "a first fragment of extension headers alone", ssh.fragment(s.payload(), 5, 0, 24))
			try(true, "an open port's first fragment with extension headers", web.fragment(s.payload(), 6, 0, 48))
			try(false, "a fragment that overwrites its ports", ssh.fragment(s.payload(), 6, 24, 0))
		}
	}
}

// Bug 921. A receiver ignores the protocol that a later IPv6 fragment names (RFC 8200 §4.5).
func TestALaterIPv6FragmentGainsNothingByNamingAnotherProtocol(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{allow(route.In, policy.TCP, 80), {Direction: route.In, Protocol: policy.ICMP}}
	victim, hostile := s.add(0, 1), s.add(0)
	web := message{from: hostile.at(6, 80), to: victim.at(6, 80), protocol: policy.TCP, opens: true, extensions: []uint8{unix.IPPROTO_DSTOPTS}}
	ping := message{from: web.from, to: web.to, protocol: policy.ICMPv6, opens: true}
	s.expect(false, "a fragment that will lie over the ports", hostile, victim, ping.fragment(s.payload(), 1, 8, 0))
	s.expect(true, "an open port's first fragment", hostile, victim, web.fragment(s.payload(), 1, 0, 32))
	s.expect(false, "a fragment that overwrites its ports", hostile, victim, ping.fragment(s.payload(), 1, 8, 0))
	s.expect(true, "a ping's first fragment", hostile, victim, ping.fragment(s.payload(), 2, 0, 32))
	s.expect(true, "its later fragment", hostile, victim, ping.fragment(s.payload(), 2, 32, 0))
}

func TestAFloodOfFlowsEndsNoConnectionAndKeepsToItsPortsBudget(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{{Direction: route.Out}}
	flooder, neighbour, server, sink := s.add(0, 1), s.add(0, 1), s.add(0), s.add(0)
	connection := message{from: flooder.at(4, 1000), to: server.at(4, 80), protocol: policy.TCP, opens: true}
	query := message{from: neighbour.at(4, 1000), to: server.at(4, 53), protocol: policy.UDP}
	replies := func(want bool, when string) {
		t.Helper()
		s.expect(want, "a segment "+when, server, flooder, connection.reversed().whole(s.payload()))
		s.expect(want, "a neighbour's answer "+when, server, neighbour, query.reversed().whole(s.payload()))
	}
	replies(false, "that nobody asked for")
	s.expect(true, "a SYN", flooder, server, connection.whole(s.payload()))
	s.expect(true, "a query", neighbour, server, query.whole(s.payload()))
	replies(true, "before the flood")

	var last message
	for n := range firewall.FlowsPerPort * 5 / 4 {
		last = message{from: flooder.at(4, uint16(n)), to: sink.at(4, uint16(n>>16)), protocol: policy.UDP}
		flooder.emit(last.whole(nil))
	}
	replies(true, "after the flood")
	last.to = server.at(4, 7)
	s.expect(true, "a new flow", flooder, server, last.whole(s.payload()))
	s.expect(true, "its answer", server, flooder, last.reversed().whole(s.payload()))
	k := s.hosts[0].kernel
	must(t, k.SweepFlows())
	counts, err := k.Flows().Count()
	if n := counts[flooder.Port]; err != nil || n > firewall.FlowsPerPort || n < firewall.FlowsPerPort/2 || counts[neighbour.Port] != 1 {
		t.Errorf("the ports have the flows %v: %v", counts, err)
	}

	flooder.untracked = true
	s.enforce()
	must(t, k.SweepFlows())
	must(t, k.SweepFlows())
	if counts, err := k.Flows().Count(); err != nil || counts[flooder.Port] != 0 || counts[neighbour.Port] != 1 {
		t.Errorf("after a port has become untracked, there are the flows %v: %v", counts, err)
	}
}

func TestAFlowLastsLongOnlyWhileItsConnectionIsEstablished(t *testing.T) {
	t.Parallel()
	const fin, syn, rst = 1, 2, 4
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{{Direction: route.Out}}
	client, server := s.add(0, 1), s.add(0)
	out := message{from: client.at(6, 1000), to: server.at(6, 80), protocol: policy.TCP}
	table := s.hosts[0].kernel.Flows()
	for i, step := range []struct {
		reply, opens bool
		flags        uint8
		lastsLong    bool
	}{{opens: true}, {reply: true, flags: syn}, {lastsLong: true}, {flags: fin, lastsLong: true}, {reply: true, flags: fin}, {},
		{opens: true}, {reply: true, flags: syn}, {lastsLong: true}, {reply: true, flags: rst}} {
		e := exchange{out, client, server}
		if step.reply {
			e = exchange{out.reversed(), server, client}
		}
		e.opens, e.flags = step.opens, step.flags
		s.expect(true, fmt.Sprint("step ", i), e.sender, e.receiver, e.whole(s.payload()))
		if flows, err := table.Export(client.Port); err != nil || len(flows) != 1 || flows[0].Expires > 3600 != step.lastsLong {
			t.Fatalf("after step %d, the flows are %+v: %v", i, flows, err)
		}
	}

	flows := s.hosts[0].kernel.maps.Firewall.Flows
	must(t, each(flows, func(key firewall.FlowKey, flow firewall.Flow) {
		flow.Expires = 0
		must(t, flows.Put(&key, &flow))
	}))
	s.expect(false, "a reply in a flow that has ended", server, client, out.reversed().whole(s.payload()))
}

func TestGroupsFailClosed(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{300: {{Direction: route.Out, Group: 2}}, 2: {{Direction: route.In, Group: 300}}, 3: {{Direction: route.In}}}
	client, server, other, open := s.add(0, 300), s.add(1, 2), s.add(1, 3), s.add(1)
	check := func(reachesServer bool, when string) {
		t.Helper()
		for _, to := range []*member{server, other, open} {
			datagram := message{from: client.at(4, 9), to: to.at(4, 9), protocol: policy.UDP}
			s.expect(reachesServer && to == server, fmt.Sprint("to ", to.Addr, " ", when), client, to, datagram.whole(s.payload()))
		}
	}
	check(true, "at first")
	for _, nft := range []string{"nft --json", "nft"} {
		for _, h := range s.hosts {
			h.sh("%s list ruleset >%s; nft flush ruleset; %[1]s -f %[2]s", nft, t.TempDir()+"/saved")
		}
		check(true, "by a ruleset that "+nft+" has saved and loaded")
	}
	client.host.sh("nft flush ruleset")
	check(false, "with no filter on its host")
	for _, h := range s.hosts {
		state := h.read()
		h.open()
		h.setup()
		if after := h.read(); len(after.PortGroups) != len(state.PortGroups) || !after.WithGroups[blue] {
			t.Errorf("the next agent found %+v", after)
		}
	}
	check(true, "after the agents' restarts")

	k := server.host.kernel
	must(t, k.maps.Firewall.Sets.Delete(firewall.KeyOfSet(blue, 2)))
	must(t, each(k.maps.Firewall.Rules, func(key firewall.RuleKey, _ policy.Bitmap) { must(t, k.maps.Firewall.Rules.Put(key, policy.Bitmap{})) }))
	check(false, "with the rules gone")
	if !server.host.poll() {
		t.Error("that was not seen")
	}
	server.host.read()
	s.enforce()
	check(true, "after the repair")

	must(t, k.maps.Firewall.Rules.Freeze())
	stricter := mirror.GroupSets{2: {Policy: policy.Policy{Rules: []route.Rule{allow(route.In, policy.TCP, 80)}}}}
	if _, err := server.host.try(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &stricter}); err == nil {
		t.Fatal("the kernel took rules into a frozen map")
	}
	if wired := server.host.read().Wirings; wired[server.Wiring] || !wired[open.Wiring] {
		t.Errorf("after the kernel refused the server's rules, the ports are %v", wired)
	}
}

// BenchmarkGroups times 64 bytes from one host's VM to another's, with the unit's capabilities.
func BenchmarkGroups(b *testing.B) {
	s := newSecuredSite(b, 2)
	for n := range uint16(98) {
		rule := allow(route.Direction(n%2), policy.UDP, 10+n)
		rule.CIDR = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(n), 0}), 24)
		s.rules[1] = append(s.rules[1], rule)
	}
	s.rules[2] = []route.Rule{{Direction: route.In, Group: 1}, {Direction: route.Out}}
	s.rules[3] = []route.Rule{{Direction: route.In, Group: 1}, {Direction: route.Out, Group: 1}}
	for i, h := range s.hosts {
		s.members = append(s.members, &member{vm: h.start(blue, fmt.Sprint("10.0.0.", i+1)), host: h})
	}
	client, server := s.members[0], s.members[1]
	server.ordinarySocket(9)
	for _, c := range []struct {
		name string
		modelVM
	}{{"open", modelVM{}}, {"tracked", modelVM{groups: []route.SetID{1, 2}}}, {"untracked", modelVM{groups: []route.SetID{1, 2}, untracked: true}},
		{"out-to-a-group", modelVM{groups: []route.SetID{1, 3}}}} {
		client.modelVM, server.modelVM = c.modelVM, c.modelVM
		s.enforce()
		b.Run(c.name, func(b *testing.B) { timeDatagramsTo(b, client.vm, server.Addr, server.host, server.Port) })
	}
}
