package kernel

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 1707.
func TestAHeadlessHostTakesNoUntrackedPacketForAReply(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}}, 2: {allOut}}
	server := s.add(0, 1)
	server.untracked = true
	client := s.add(1, 2)
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "by the first rules")
	c.answers(false, "by the first rules")

	hosts, members := s.hosts, s.members
	s.hosts, s.members = hosts[:1], members[:1]
	s.rules = modelRules{1: {{Direction: route.In}, allOut}, 2: {}}
	s.enforce()
	s.hosts, s.members = hosts, members
	c.answers(false, "by a rule out that came after the client had lost its own")
}

// heartbeatIsAnswered has the client test an SCTP path.
func (c talk) heartbeatIsAnswered() bool {
	heartbeat, answer := c.request, c.request.reversed()
	heartbeat.chunk, answer.chunk = 4, 5
	return c.s.arrives(c.client, c.server, heartbeat.whole(c.s.payload())) && c.s.arrives(c.server, c.client, answer.whole(c.s.payload()))
}

func (c talk) reversed() talk { return talk{c.s, c.server, c.client, c.request.reversed()} }

// Bugs 1623 and 1708. The table is that of twostates_test.go, with no change, and with rules that name no port.
func TestAFurtherPathComesUpJustIfOneEndMayOpenIt(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	client, server := s.add(theClient), s.add(theServer)
	path := talk{s, client, server, message{from: client.at(4, 40000), to: server.at(4, 38412), protocol: policy.SCTP}}
	mayOpen := func(s stances) bool { return s.allowRequest() && s.allowAnswer([2]bool{true, true}) }
	for _, state := range steadyStates() {
		s.begin(state)
		path.heartbeatIsAnswered()
		path.reversed().heartbeatIsAnswered()
		isUp := path.heartbeatIsAnswered() && path.reversed().heartbeatIsAnswered()
		if isUp != (mayOpen(state) || mayOpen(state.reversed())) {
			t.Errorf("under %v, the path is up is %v", state, isUp)
		}
	}
}

// begin puts two VMs in a state, as if they had just started.
func (s *securedSite) begin(state stances) {
	for vm, m := range s.members {
		set := state[vm].groups.Set()
		m.groups = nil
		m.untracked = state[vm].groups.Untracked()
		if set != 0 {
			m.groups = []route.SetID{set}
			s.rules[set] = state.rulesOf(vm, route.PortRange{})
		}
	}
	s.enforce()
	s.loseFlows(s.members...)
	for _, m := range s.members {
		must(s.t, m.host.kernel.Flows().SetOwner(firewall.Owner{VM: firewall.VM{Port: m.Port}, HasAll: true}))
	}
}

// Bug 1808.
func TestAServerWhoseOwnDatagramWasDroppedCanAnswer(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	client, server := s.add(theClient), s.add(theServer)
	c := talk{s, client, server, message{from: client.at(4, 8805), to: server.at(4, 8805), protocol: policy.UDP}}
	for _, state := range steadyStates() {
		if state.allowRequest() && !state.reversed().allowRequest() {
			s.begin(state)
			when := fmt.Sprint("under ", state)
			c.answers(false, when)
			c.asks(true, when)
			c.answers(state.allowAnswer([2]bool{true, true}), when)
		}
	}
}

func (s stances) reversed() stances { return stances{s[theServer], s[theClient]} }

func steadyStates() (all []stances) {
	for _, client := range regroupings(theClient) {
		for _, server := range regroupings(theServer) {
			if client[older] != client[newer] || server[older] != server[newer] {
				continue
			}
			for _, c := range cellsOf(client, server) {
				if c[older] == c[newer] {
					all = append(all, c[older])
				}
			}
		}
	}
	return all
}

// Bug 1708. Only the client's host knows who opened the association, and its verdict is Unsettled.
func TestAHeartbeatRevivesNoPathOfAClientWithARuleOutToAGroup(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}, {Direction: route.Out, Group: 2}}, 2: {{Direction: route.In}}}
	c := s.open(s.add(0, 1), s.add(1, 2), policy.SCTP, 38412)
	s.rules[2] = []route.Rule{allOut}
	s.enforce()
	s.loseFlows(c.server)
	if c.reversed().heartbeatIsAnswered() {
		t.Error("the server's heartbeat was answered")
	}
	c.asks(false, "after its rule has gone")
}

// Bugs 1122 and 1440. The server's host still takes the gateway to be in its first group.
func TestAnUntrackedVMThatHasLeftAGroupGetsNoMoreReplies(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	all := []route.Rule{{Direction: route.In}, allOut}
	s.rules = modelRules{1: {{Direction: route.In, Group: 2}}, 2: all, 3: all}
	server, gateway := s.add(0, 1), s.add(1)
	gateway.untracked = true
	s.putIn(gateway, 2)
	c := s.open(gateway, server, policy.UDP, 53)
	s.putIn(gateway, 3)
	c.answers(false, "to a VM in another group")
}

// Bug 1807. The client's port is again as it was when it opened the flow.
func TestAVMThatReturnsToItsFirstGroupGetsNoRepliesByItsSecond(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In, Group: 3}}, 2: {allOut}, 3: {allOut}}
	server, client := s.add(0, 1), s.add(1, 2)
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(false, "from the first group")
	s.putIn(client, 3)
	c.asks(true, "from the second group")
	s.putIn(client, 2)
	c.answers(false, "to the first group")
}

// Bug 1707. The wait for the end of the rule in has not included the client's host, so the server's must enforce that.
func TestAVMThatBecomesUntrackedGetsNoRepliesBackByAFormerRule(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	client, server := s.add(theClient), s.add(theServer)
	cells := []cell{{
		older: {theServer: {route.GroupsOf(2, false), anyPeer, otherGroup}},
		newer: {theServer: {route.GroupsOf(2, true), noPeer, otherGroup}},
	}}
	s.give(theClient, older, cells)
	s.give(theServer, newer, cells)
	c := talk{s, client, server, message{from: client.at(4, 1), to: server.at(4, 1), protocol: policy.UDP}}
	c.asks(false, "with no rule in")
	c.answers(false, "with no rule in")
}
