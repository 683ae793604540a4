package kernel

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// These tests are of bug 2004. A peer in group 1 has a UDP flow with a VM in group 2, which is replaced by one in group 3.

// talkToSuccessor returns that flow with its roles reversed, once the VM has been replaced.
func talkToSuccessor(t *testing.T, peerHasOpened bool, peers, successors []route.Rule) talk {
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: peers, 2: {{Direction: route.In}, allOut}, 3: successors}
	peer, vm := s.add(0, 1), s.add(1, 2)
	opener, other := vm, peer
	if peerHasOpened {
		opener, other = peer, vm
	}
	old := s.open(opener, other, policy.UDP, 8805)
	s.loseFlows(vm)
	s.putIn(vm, 3)
	must(t, vm.host.kernel.Flows().SetOwner(firewall.Owner{VM: firewall.VM{Port: vm.Port}, HasAll: true}))
	return talk{s, other, opener, old.request.reversed()}
}

func TestASuccessorAnswersOnPortsThatItsPredecessorHadOpened(t *testing.T) {
	t.Parallel()
	in := route.Rule{Direction: route.In}
	c := talkToSuccessor(t, false, []route.Rule{in, allOut}, []route.Rule{in})
	for range 2 {
		c.asks(true, "of the successor")
		c.answers(true, "from the successor")
	}
	c.s.rules[1] = []route.Rule{in}
	c.s.enforce()
	c.asks(false, "with no rule out")
}

func TestAPredecessorsFlowThatKeepsAnswersOutIsNotRenewed(t *testing.T) {
	t.Parallel()
	for _, opened := range []route.Direction{route.In, route.Out} {
		peers := []route.Rule{{Direction: opened, Group: 2}, {Direction: opened.Reverse(), Group: 3}}
		c := talkToSuccessor(t, opened == route.Out, peers, []route.Rule{{Direction: opened, Group: 1}})
		c.asks(true, "by both ends' rules")
		c.s.isKnownToFareOtherwise("2004", true, c.server, c.client, c.request.reversed())

		const ticksLeft = 100
		peer := c.s.members[0]
		table := peer.host.kernel.Flows()
		flows, err := table.Export(peer.Port)
		must(t, err)
		flows[0].Expires = ticksLeft
		must(t, table.Import(peer.Port, flows))
		c.asks(true, "again")
		c.s.arrives(c.server, c.client, c.request.reversed().whole(c.s.payload()))
		if flows, err = table.Export(peer.Port); err != nil || flows[0].Expires > ticksLeft {
			t.Errorf("the flows are %+v: %v", flows, err)
		}
	}
}
