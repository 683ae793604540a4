package kernel

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// isKnownToFareOtherwise expects a bug to keep a packet from faring as it should.
func (s *securedSite) isKnownToFareOtherwise(bug string, shouldArrive bool, from, to *member, m message) {
	knownbug.Expect(s.t, knownbug.Bug{ID: bug, Failure: "arrived is"}, func() error {
		if arrived := s.arrives(from, to, m.whole(s.payload())); arrived != shouldArrive {
			return fmt.Errorf("arrived is %v", arrived)
		}
		return nil
	})
}

// talkAcross has the server change, while the client's host stays behind.
func talkAcross(t *testing.T, from, to stance) talk {
	s := newSecuredSite(t, 2)
	client, server := s.add(theClient), s.add(theServer)
	cells := []cell{{older: {theServer: from}, newer: {theServer: to}}}
	s.give(theClient, older, cells)
	s.give(theServer, newer, cells)
	return talk{s, client, server, message{from: client.at(4, 1), to: server.at(4, 1), protocol: policy.UDP}}
}

// Bug 1905.
func TestAVMThatBecomesUntrackedGetsNoRepliesByARuleThatWasNarrowed(t *testing.T) {
	t.Parallel()
	c := talkAcross(t, stance{route.GroupsOf(2, false), anyPeer, otherGroup}, stance{route.GroupsOf(2, true), otherGroup, otherGroup})
	c.asks(false, "from outside the group")
	c.answers(false, "by the former rule")
}

// Bug 1906.
func TestAnUntrackedServersLateAnswerRevivesNoFlow(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	client, server := s.add(theClient), s.add(theServer)
	cells := []cell{{
		older: {{route.GroupsOf(1, false), anyPeer, peersGroup}, {route.GroupsOf(2, true), anyPeer, anyPeer}},
		newer: {{route.GroupsOf(1, false), anyPeer, serversFirstGroup}, {route.GroupsOf(4, true), anyPeer, anyPeer}},
	}}
	cells = slices.Repeat(cells, 3)
	flow := func(port uint16) talk {
		return talk{s, client, server, message{from: client.at(4, port), to: server.at(4, port), protocol: policy.UDP}}
	}
	s.give(theClient, older, cells)
	s.give(theServer, older, cells)
	late, early, fresh := flow(1), flow(2), flow(3)
	late.asks(true, "to the group")
	early.asks(true, "to the group")
	s.give(theServer, newer, cells)
	early.answers(true, "before the client's host has the change")
	s.give(theClient, newer, cells)
	for _, c := range []talk{late, early} {
		c.asks(false, "to another group")
		c.answers(true, "by both ends' rules")
		c.asks(false, "after a late answer")
	}

	time.Sleep(1200 * time.Millisecond) // flows count time in ticks of 1.07 s
	s.give(theClient, newer, cells)
	fresh.asks(false, "in a new flow")
	fresh.answers(true, "which opens that flow")
	fresh.asks(true, "as a reply")
}

// Bug 1906. No label tells the client's host of the change, as below level 12, or if it has no agent.
func TestALateAnswerRevivesNoFlowAtAHostThatLacksTheLabel(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	all := []route.Rule{{Direction: route.In}, allOut}
	s.rules = modelRules{1: {{Direction: route.In}, {Direction: route.Out, Group: 2}}, 2: all, 3: all}
	client, server := s.add(0, 1), s.add(1)
	server.untracked = true
	s.putIn(server, 2)
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "to the group")
	s.putIn(server, 3)
	c.asks(false, "to another group")
	c.answers(true, "by both ends' rules")
	s.isKnownToFareOtherwise("1906", false, client, server, c.request)
}

// Bug 1908.
func TestAServerWhoseOwnDatagramWasDroppedCanAnswerAfterAnEdit(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In, Group: 2}, {Direction: route.Out, Group: 3}}, 2: {{Direction: route.In}, allOut}, 3: {}, 4: {allow(route.Out, policy.TCP, 443)}}
	server, client := s.add(0, 1), s.add(1)
	client.untracked = true
	s.putIn(client, 2)
	askAfter := func(port uint16, change func()) talk {
		c := talk{s, client, server, message{from: client.at(4, port), to: server.at(4, port), protocol: policy.UDP}}
		c.answers(false, "unasked")
		change()
		s.enforce()
		c.asks(true, "by both ends' rules")
		return c
	}
	askAfter(1, func() { s.rules[1] = append(s.rules[1], allow(route.In, policy.TCP, 22)) }).answers(true, "after an edit")
	askAfter(2, func() { s.putIn(server, 1, 4) }).answers(true, "in one more group")

	c := askAfter(3, func() { s.rules[1] = append(s.rules[1], allow(route.Out, policy.UDP, 53)) })
	s.isKnownToFareOtherwise("1908", true, server, client, c.request.reversed())
}

// Bug 1909.
func TestAVMThatBecomesUntrackedStillSendsErrorsToAHostThatIsBehind(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}}}
	server, client := s.add(0, 1), s.add(1)
	tenant, untracked := route.Tenant{ID: blue, CIDR: securedNetworks[0]}, route.GroupsOf(s.groupsOf(server).Set(), true)
	key, _ := tenant.Key(server.Addr)
	label := route.Label{Key: key, Set: untracked, Sent: s.groupsOf(server), Read: []route.SetID{untracked.Set()}}
	sets := mirror.GroupSets{
		0:               {Policy: policy.Policy{Relabellings: mirror.RelabellingsOf(tenant, []route.Label{label}, nil)}},
		untracked.Set(): {Policy: policy.Policy{Rules: []route.Rule{{Direction: route.In}, allOut}, Networks: securedNetworks}},
	}
	server.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets}, mirror.Step{Op: mirror.Regroup, Wiring: server.Wiring, Groups: untracked})
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "by both states")
	c.answers(true, "by both states")
	if !s.errorArrives(server, client, c.request) {
		t.Error("the error about the request was dropped")
	}
}

func (s *securedSite) errorArrives(from, to *member, about message) bool {
	return s.arrives(from, to, message{from: from.at(4, 0), to: to.at(4, 0), protocol: policy.ICMP, quotes: &about}.whole(s.payload()))
}

// Bug 1909. A VM trades its flows for a rule that lets ICMP out, or the reverse. Its peer has no rule for ICMP.
func TestWhileTrackingChangesErrorsPassOnlyAboutTheSendersFlows(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	peer, changer := s.add(theClient), s.add(theServer)
	peers := stance{route.GroupsOf(1, false), anyPeer, anyPeer}
	tracked := stances{peers, {route.GroupsOf(2, false), anyPeer, anyPeer}}
	untracked := stances{peers, {route.GroupsOf(2, true), anyPeer, anyPeerAndProtocol}}
	for at, c := range []cell{older: {tracked, untracked}, newer: {untracked, tracked}} {
		s.loseFlows(peer, changer)
		s.give(theClient, at, []cell{c})
		s.give(theServer, 1-at, []cell{c})
		served := talk{s, peer, changer, message{from: peer.at(4, 5000), to: changer.at(4, 1), protocol: policy.UDP}}
		opened := talk{s, changer, peer, message{from: changer.at(4, 1), to: peer.at(4, 1), protocol: policy.UDP}}
		if s.errorArrives(changer, peer, served.request) {
			t.Errorf("%v: an error about no flow arrived", c)
		}
		served.asks(true, "by both states")
		opened.asks(true, "by both states")
		opened.answers(true, "by both states")
		if !s.errorArrives(changer, peer, served.request) || !s.errorArrives(changer, peer, opened.request.reversed()) {
			t.Errorf("%v: an error about a flow was dropped", c)
		}
	}
}

// Bug 2000. The client's last host is down, so its flows never come.
func TestAVMThatAwaitsItsFlowsGetsAnUntrackedServersAnswers(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allOut}, 2: {allow(route.In, policy.UDP, 53), {Direction: route.In, Group: 1}, {Direction: route.Out, Group: 1}}}
	client, server := s.add(0, 1), s.add(1)
	server.untracked = true
	s.putIn(server, 2)
	owner := firewall.Owner{VM: firewall.VM{Port: client.Port}}
	owner.AcceptFor(time.Hour)
	must(t, client.host.kernel.Flows().SetOwner(owner))
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "of a port that a rule names")
	c.answers(true, "from that port")
	c.request.to = server.at(4, 54)
	c.asks(true, "of another port")
	s.isKnownToFareOtherwise("2000", true, server, client, c.request.reversed())
}
