package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

var allOut = route.Rule{Direction: route.Out}

// A talk is one flow between two VMs.
type talk struct {
	s              *securedSite
	client, server *member
	request        message
}

// open has the client send a first packet, and the server answer.
func (s *securedSite) open(client, server *member, protocol uint8, port uint16) talk {
	s.t.Helper()
	first := message{from: client.at(4, uint16(40000+s.sent)), to: server.at(4, port), protocol: protocol}
	c := talk{s, client, server, first}
	first.opens = true
	s.expect(true, "a first packet", client, server, first.whole(s.payload()))
	c.answers(true, "at first")
	return c
}

func (c talk) asks(arrives bool, when string) {
	c.s.t.Helper()
	c.s.expect(arrives, fmt.Sprint("protocol ", c.request.protocol, " to ", c.request.to, " ", when), c.client, c.server, c.request.whole(c.s.payload()))
}

func (c talk) answers(arrives bool, when string) {
	c.s.t.Helper()
	c.s.expect(arrives, fmt.Sprint("protocol ", c.request.protocol, " from ", c.request.to, " ", when), c.server, c.client, c.request.reversed().whole(c.s.payload()))
}

func (s *securedSite) putIn(m *member, groups ...route.SetID) {
	m.groups = groups
	s.enforce()
}

// loseFlows is what a move from a host that is down does.
func (s *securedSite) loseFlows(members ...*member) {
	for _, m := range members {
		must(s.t, m.host.kernel.Flows().Clear(m.Port))
	}
}

// Bugs 1120 and 1124. The VM's own packet comes first in the one flow, and last in the other, so each would be taken for the other kind.
func TestAFirstGroupEndsWhatItForbidsAndNothingElse(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	vm := s.add(0)
	var inbound, outbound []talk
	for _, peer := range []*member{s.add(0), s.add(1)} {
		for _, protocol := range []uint8{policy.TCP, policy.SCTP, policy.UDP} {
			inbound = append(inbound, s.open(peer, vm, protocol, 50051))
			outbound = append(outbound, s.open(vm, peer, protocol, 50051))
		}
	}
	s.rules[1] = []route.Rule{allow(route.In, policy.TCP, 80), allOut}
	s.putIn(vm, 1)
	for i := range inbound {
		inbound[i].answers(true, "by the rule out")
		inbound[i].asks(false, "after the join")
		outbound[i].answers(true, "after the join")
	}
}

// Bugs 1120 and 1124.
func TestAfterFlowsAreLostOnlyTheirTrueOpenersGetReplies(t *testing.T) {
	t.Parallel()
	outToGroup := route.Rule{Direction: route.Out, Group: 9}
	ephemeral := route.Rule{Direction: route.Out, Ports: route.PortRange{First: 1024, Last: 65535}}
	for _, out := range []route.Rule{allOut, outToGroup, ephemeral} {
		s := newSecuredSite(t, 2)
		s.rules = modelRules{1: {{Direction: route.In}, allOut}, 2: {{Direction: route.In}, allOut}, 9: nil}
		vm, peer, gateway := s.add(0, 1), s.add(1), s.add(1, 2)
		gateway.untracked = true
		s.enforce()
		forbidden := []talk{s.open(peer, vm, policy.TCP, 22), s.open(gateway, vm, policy.TCP, 22)}
		allowed := []talk{s.open(peer, vm, policy.TCP, 80), s.open(gateway, vm, policy.TCP, 80), s.open(peer, vm, policy.TCP, 10000)}
		outbound := s.open(vm, peer, policy.TCP, 5432)
		s.rules[1] = []route.Rule{allow(route.In, policy.TCP, 80), {Direction: route.In, Ports: route.PortRange{First: 10000, Last: 20000}}, out}
		s.enforce()

		for i, losers := range [][]*member{{vm}, {vm, peer}} {
			s.loseFlows(losers...)
			when := fmt.Sprint("with ", out, " and the flows of ", len(losers), " lost")
			for _, c := range forbidden {
				c.answers(out != outToGroup, when)
				c.asks(false, when)
			}
			for _, c := range allowed[:3-i] { // if both ends have lost a connection, only a rule that names its port tells who opened it
				s.arrives(vm, c.client, c.request.reversed().whole(s.payload())) // the server speaks first, and may be denied
				c.asks(true, when)
			}
			if i == 0 && out != outToGroup {
				outbound.asks(true, when)
				outbound.answers(true, when)
			}
			rules := s.rules[1]
			s.rules[1] = rules[:2]
			s.enforce()
			for _, c := range allowed[:3-i] {
				c.answers(true, when+", as a reply")
			}
			s.rules[1] = rules
			s.enforce()
		}
	}
}

// Bug 1121.
func TestALateAnswerDoesNotReviveAFlowWhoseRuleHasGone(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{allow(route.In, policy.UDP, 5060), allOut}
	server, client := s.add(0, 1), s.add(1)
	busy, lost := s.open(client, server, policy.UDP, 5060), s.open(client, s.add(0, 1), policy.UDP, 5060)
	s.loseFlows(lost.server)
	lost.answers(true, "with its flow lost")
	lost.asks(true, "with its flow lost")
	s.rules[1] = []route.Rule{allOut}
	s.enforce()
	for _, c := range []talk{busy, lost, busy, lost} {
		c.answers(true, "by the rule out")
		c.asks(false, "after its rule has gone")
	}
}

// Bug 1121. Each VM has come from another host, and has a packet of a forbidden flow before its flows have followed.
func TestAMoveRevivesNoFlowWhoseRuleHasGone(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	all := []route.Rule{{Direction: route.In}, allOut}
	s.rules = modelRules{1: all, 2: all}
	open := s.add(0)
	toServer, fromClient := s.open(open, s.add(1, 1), policy.UDP, 5060), s.open(s.add(1, 2), open, policy.UDP, 5060)
	s.rules = modelRules{1: all[1:], 2: all[:1]}
	s.enforce()
	for _, m := range []*member{toServer.server, fromClient.client} {
		s.loseFlows(m)
		owner := firewall.Owner{VM: firewall.VM{Port: m.Port}}
		owner.AcceptFor(time.Hour)
		must(t, m.host.kernel.Flows().SetOwner(owner))
	}
	for _, c := range []talk{toServer, fromClient} {
		c.answers(true, "by a rule")
		c.asks(false, "after the move")
	}
}

// Bug 1122.
func TestRepliesGoByTheGroupsThatTheirReceiverIsNowIn(t *testing.T) {
	t.Parallel()
	for host := range 2 {
		s := newSecuredSite(t, 2)
		from := func(group route.SetID) []route.Rule { return []route.Rule{{Direction: route.In, Group: group}} }
		s.rules = modelRules{1: from(2), 2: {allOut}, 3: {allOut}}
		server, client := s.add(0, 1), s.add(host, 2)
		for _, protocol := range []uint8{policy.TCP, policy.UDP} {
			s.rules[1] = from(2)
			s.putIn(client, 2)
			c := s.open(client, server, protocol, 7000)
			s.putIn(client, 3)
			c.answers(false, "to a VM in another group")
			s.putIn(client)
			c.answers(false, "to a VM in no group")
			s.rules[1] = from(3)
			s.putIn(client, 3)
			c.answers(true, "to a VM that has been silent since it joined the group")
		}
	}
}

// Bug 1122. The server's rule allows anybody, so only the receiver's own flows can tell.
func TestAVMThatHasAllItsFlowsGetsNoReplyThatItNeverAskedFor(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{allow(route.In, policy.UDP, 7000)}
	server, client := s.add(0, 1), s.add(1)
	c := s.open(client, server, policy.UDP, 7000)
	s.loseFlows(client)
	c.answers(true, "to a VM that may have lost its flows")
	s.loseFlows(client)
	must(t, client.host.kernel.Flows().SetOwner(firewall.Owner{VM: firewall.VM{Port: client.Port}, HasAll: true}))
	c.answers(false, "to a new VM")
	c.asks(true, "from a new VM")
	c.answers(true, "to a new VM that has asked")

	for n := range firewall.FlowsPerPort {
		client.emit(message{from: client.at(4, uint16(n)), to: netip.AddrPortFrom(server.Addr, 9), protocol: policy.UDP}.whole(nil))
	}
	if owner, _ := client.host.kernel.Flows().Owner(client.Port); owner.HasAll {
		t.Error("a port whose flows have replaced each other is taken to have all")
	}
}

// Bug 1444. The client's rule out names a group that the server has left.
func TestAServerThatHasJustMovedTakesNoForbiddenRequestForAReply(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}, {Direction: route.Out, Group: 2}}, 2: {{Direction: route.In}}}
	c := s.open(s.add(0, 1), s.add(1, 2), policy.UDP, 53)
	s.putIn(c.server)
	s.loseFlows(c.server)
	owner := firewall.Owner{VM: firewall.VM{Port: c.server.Port}}
	owner.AcceptFor(time.Hour)
	must(t, c.server.host.kernel.Flows().SetOwner(owner))
	c.answers(true, "by the client's rule in")
	c.asks(false, "while the flows are on their way")
}

// Bugs 1125 and 1442.
func TestAResetThatBothEndsIgnoreLeavesAConnectionItsLife(t *testing.T) {
	t.Parallel()
	const rst = 4
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{allOut}
	c := s.open(s.add(0, 1), s.add(0), policy.TCP, 80)
	lastsLong := func(want bool, when string) {
		t.Helper()
		if flows, err := s.hosts[0].kernel.Flows().Export(c.client.Port); err != nil || len(flows) != 1 || flows[0].Expires > 3600 != want {
			t.Errorf("%s, the flows are %+v: %v", when, flows, err)
		}
	}
	reset := func(sequence uint32) {
		m := c.request.reversed()
		m.flags = rst
		segment := m.whole(s.payload())
		network.PutUint32(segment[24:], sequence)
		s.expect(true, "a reset", c.server, c.client, segment)
	}
	c.asks(true, "with an acknowledgement of 1")
	for _, stray := range []uint32{1 << 31, 1 << 23, 1 << 14, 1<<32 - 1000} {
		reset(stray)
		lastsLong(true, fmt.Sprint("after a stray reset at ", stray))
	}
	c.asks(true, "after that reset")
	lastsLong(true, "once the connection has gone on")
	reset(1000)
	lastsLong(false, "after a reset that may be right")
	c.asks(true, "after the reset")
	lastsLong(true, "once the connection has gone on")
	reset(1)
	lastsLong(false, "after a true reset")

	// Within each pair the first byte is the same, so only a write in place keeps the second number.
	for _, acks := range [][2]uint32{{1, 0x00abcdef}, {0x7f000000, 0x7fffff00}, {0xff000000, 0xffffffff}} {
		for _, ack := range acks {
			segment := c.request.whole(s.payload())
			network.PutUint32(segment[28:], ack)
			s.expect(true, "an acknowledgement", c.client, c.server, segment)
		}
		reset(acks[0])
		lastsLong(true, fmt.Sprintf("after a reset at the first of %x", acks))
		reset(acks[1] + 9000)
		lastsLong(false, fmt.Sprintf("after a reset one segment past %x", acks))
	}
}

// Bug 1624. The rule out is about other VMs, so it must not let an untracked port answer this one.
func TestAnUntrackedVMAnswersOnlyByItsRulesOut(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}, {Direction: route.Out, Group: 2}}, 2: {allOut}}
	server := s.add(0, 1)
	server.untracked = true
	for host := range s.hosts {
		client := s.add(host)
		c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
		c.asks(true, "by the rule in")
		c.answers(false, "to a VM in no group")
		s.putIn(client, 2)
		c.answers(true, "to a VM in the group")
	}
}

// Bug 1624. Only the tunnel's header tells the last host that the server's port has the flow.
func TestAReplyToAVMThatHasChangedItsGroupsCanBeRelayed(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 3)
	for _, group := range []route.SetID{1, 0x7f80} {
		s.rules = modelRules{group: {{Direction: route.In, Group: 2}}, 2: {allOut}, 3: {allOut}}
		c := s.open(s.add(1, 2), s.add(0, group), policy.TCP, 7000)
		s.move(c.client, s.hosts[2])
		s.rules[group] = []route.Rule{{Direction: route.In, Group: 3}}
		s.putIn(c.client, 3)
		c.answers(true, "by way of the client's old host")
		for _, h := range s.hosts {
			h.sh("nft list ruleset >%s; nft flush ruleset; nft -f %[1]s", t.TempDir()+"/saved")
		}
		c.answers(true, "with saved rulesets")
	}
}

// Bug 1623. No path here has had an INIT, and both ends test each.
func TestAFurtherPathOfAnAssociationComesUp(t *testing.T) {
	t.Parallel()
	const heartbeat, heartbeatAck = 4, 5
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allOut}, 2: {{Direction: route.In}}, 3: {{Direction: route.In}, allOut}}
	client, gateway := s.add(0, 1), s.add(1, 3)
	gateway.untracked = true
	chunk := func(m message, kind uint8) []byte {
		m.chunk = kind
		return m.whole(s.payload())
	}
	for _, server := range []*member{s.add(1, 2), s.add(1), gateway} {
		c := talk{s, client, server, message{from: client.at(4, 40000), to: server.at(4, 38412), protocol: policy.SCTP}}
		s.expect(false, "the server's heartbeat", server, client, chunk(c.request.reversed(), heartbeat))
		s.expect(false, "an answer to no heartbeat", server, client, chunk(c.request.reversed(), heartbeatAck))
		s.expect(true, "the client's heartbeat", client, server, chunk(c.request, heartbeat))
		s.expect(true, "its answer", server, client, chunk(c.request.reversed(), heartbeatAck))
		c.answers(true, "on the new path")
	}

	// A heartbeat revives no forbidden association that either host knows.
	c := s.open(s.add(0), s.add(1, 3), policy.SCTP, 38412)
	s.putIn(c.server, 1)
	for _, when := range []string{"after its rule has gone", "after its server has lost the flow"} {
		s.expect(true, "a heartbeat "+when, c.server, c.client, chunk(c.request.reversed(), heartbeat))
		s.expect(false, "its answer "+when, c.client, c.server, chunk(c.request, heartbeatAck))
		c.asks(false, when)
		s.loseFlows(c.server)
	}
}

// Bug 1623. Both ends are in no group when the path comes up, so nothing says who opened its association.
func TestAPathWhoseServerSentTheFirstHeartbeatIsNotTakenForItsOwn(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allow(route.In, policy.SCTP, 3868)}, 2: {allOut}}
	isAnswered := func(c talk) bool { return c.reversed().heartbeatIsAnswered() } // the server's heartbeat
	var c talk
	for _, group := range []route.SetID{1, 2} {
		client, server := s.add(0), s.add(1)
		c = talk{s, client, server, message{from: client.at(4, 40000), to: server.at(4, 3868), protocol: policy.SCTP}}
		if !isAnswered(c) {
			t.Fatal("the path did not come up")
		}
		s.putIn(server, group)
		isAnswered(c)
		c.asks(group == 1, fmt.Sprint("under ", s.rules[group]))
		c.answers(true, fmt.Sprint("under ", s.rules[group]))
	}
	s.loseFlows(c.server)
	knownbug.Expect(t, knownbug.Bug{ID: "1623", Failure: "came up again"}, func() error {
		if isAnswered(c) {
			return errors.New("a forbidden path that no host knew came up again")
		}
		return nil
	})
}

// Bug 1130.
func TestAConnectionThatNoHostKnowsGoesOnUnderARuleWithNoPort(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{allOut}
	c := s.open(s.add(0, 1), s.add(0), policy.TCP, 443)
	s.loseFlows(c.client, c.server)
	c.asks(true, "with the flows lost")
	c.answerIsKnownToBeLost("1130")
}

// Bug 1131.
func TestAFormerServerCanOpenTheSameUDPFlowAtOnce(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{{Direction: route.In}}
	old := s.open(s.add(0), s.add(0, 1), policy.UDP, 5060)
	s.rules[1] = []route.Rule{allOut}
	s.enforce()
	c := talk{s, old.server, old.client, old.request.reversed()}
	c.asks(true, "by the rule out")
	c.answerIsKnownToBeLost("1131")
}

func (c talk) answerIsKnownToBeLost(bug string) {
	knownbug.Expect(c.s.t, knownbug.Bug{ID: bug, Failure: "denied"}, func() error {
		if !c.s.arrives(c.server, c.client, c.request.reversed().whole(c.s.payload())) {
			return errors.New("the answer was denied")
		}
		return nil
	})
}

// Bug 1128.
func TestAHostsDefaultTTLIsNotTakenForAVerdict(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{{Direction: route.In}}
	client, server := s.add(0), s.add(1, 1)
	for _, ttl := range []int{20, 150, 255} {
		for _, h := range s.hosts {
			h.sh("echo %d >/proc/sys/net/ipv4/ip_default_ttl", ttl)
		}
		s.open(client, server, policy.UDP, 9)
	}
}

// Bug 1129.
func TestARoutersErrorPassesARuleOutToItsGatewaysGroup(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules = modelRules{1: {{Direction: route.Out, Group: 2}}, 2: {{Direction: route.In}, allOut}}
	client, gateway, stranger := s.add(0, 1), s.add(0, 2), s.add(0)
	sent := message{from: client.at(4, 9), to: netip.MustParseAddrPort("198.51.100.7:9"), protocol: policy.UDP}
	client.emit(sent.whole(nil)) // it is noted before it is found to have no route
	for _, router := range []*member{stranger, gateway} {
		tooBig := message{from: router.at(4, 0), to: client.at(4, 0), protocol: policy.ICMP, quotes: &sent}
		s.expect(router == gateway, fmt.Sprint("an error from ", router.Addr), router, client, tooBig.whole(s.payload()))
	}
}

// Bug 1132. The receiver's host lacks the server's new rule, as when it is headless. Its VM lacks the flow, like a gateway that sees only replies.
func TestAnOpenVMGetsRepliesByARuleThatItsHostLacks(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{allow(route.In, policy.UDP, 53)}
	server, client := s.add(0, 1), s.add(1)
	client.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{0: {}, 1: {}}}, mirror.Step{Op: mirror.Regroup, Wiring: client.Wiring})
	c := s.open(client, server, policy.UDP, 53)
	s.loseFlows(client)
	c.answers(true, "with no flow")
}

// Bug 1440. The gateway's host lacks the server's new rule. In the second case it also lacks the earlier end of the gateway's rule in, so no state allows the reply.
func TestAnUntrackedVMGetsRepliesByARuleThatItsHostLacks(t *testing.T) {
	t.Parallel()
	all := []route.Rule{{Direction: route.In}, allOut}
	for _, newer := range [][]route.Rule{all, {allOut}} {
		s := newSecuredSite(t, 2)
		s.rules = modelRules{1: {allow(route.In, policy.UDP, 53)}, 2: newer}
		server, gateway := s.add(0, 1), s.add(1, 2)
		older := mirror.GroupSets{0: {}, 1: {}, 2: {Policy: policy.Policy{Rules: all, Networks: securedNetworks}}}
		gateway.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &older},
			mirror.Step{Op: mirror.Regroup, Wiring: gateway.Wiring, Groups: route.GroupsOf(2, true)})
		c := talk{s, gateway, server, message{from: gateway.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
		c.asks(true, "by the new rule")
		c.answers(len(newer) == len(all), fmt.Sprint("to a gateway with ", newer))
	}
}

// Bug 1440.
func TestAnUntrackedVMGetsRepliesByARuleForItsGroupThatItsHostLacks(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In, Group: 2}}, 2: {{Direction: route.In}, allOut}}
	server, gateway := s.add(0, 1), s.add(1, 2)
	older := mirror.GroupSets{0: {}, 1: {}, 2: {Policy: policy.Policy{Rules: s.rules[2], Networks: securedNetworks}}}
	gateway.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &older},
		mirror.Step{Op: mirror.Regroup, Wiring: gateway.Wiring, Groups: route.GroupsOf(2, true)})
	c := talk{s, gateway, server, message{from: gateway.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "by the new rule")
	c.answerIsKnownToBeLost("1440")
}

// The sender's host has the older rules, as when its agent is away.
func TestHostsWithDifferentRulesPassWhatBothAllowAndNothingThatBothForbid(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		older, newer []route.Rule
		arrives      bool
	}{
		{[]route.Rule{allOut}, []route.Rule{{Direction: route.In}}, false},
		{[]route.Rule{{Direction: route.In}, {Direction: route.Out, Group: 1}}, []route.Rule{{Direction: route.In}, allOut}, true},
	} {
		s := newSecuredSite(t, 2)
		s.rules[1] = c.older
		sender, receiver := s.add(0, 1), s.add(1, 1)
		sets := mirror.GroupSets{0: {}, 1: {Policy: policy.Policy{Rules: c.newer, Networks: securedNetworks}}}
		receiver.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets}, mirror.Step{Op: mirror.Regroup, Wiring: receiver.Wiring, Groups: 1})
		datagram := message{from: sender.at(4, 9), to: receiver.at(4, 9), protocol: policy.UDP}
		s.expect(c.arrives, fmt.Sprint("between ", c.older, " and ", c.newer), sender, receiver, datagram.whole(s.payload()))
	}
}
