package kernel

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// beginFlows sends a datagram in each of so many flows. They are noted before they are found to have no route.
func (m *member) beginFlows(n int) {
	for i := range n {
		m.emit(message{from: m.at(4, uint16(i)), to: netip.AddrPortFrom(ip("198.51.100.7"), uint16(1+i>>16)), protocol: policy.UDP}.whole(nil))
	}
}

func (s *securedSite) flowsOf(m *member) int {
	counts, err := m.host.kernel.Flows().Count()
	must(s.t, err)
	return counts[m.Port]
}

// Bug 1621.
func TestAMoveLosesNoFlowOfAPortThatIsNearlyFull(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules[1] = []route.Rule{allOut}
	vm := s.add(0, 1)
	vm.beginFlows(firewall.FlowsPerPort)
	before := s.flowsOf(vm)
	s.move(vm, s.hosts[1])
	if after := s.flowsOf(vm); after != before || before < firewall.FlowsPerPort*3/4 {
		t.Errorf("the VM had %d flows, and has %d", before, after)
	}
}

// Bug 1622. A VM in no group cannot be untracked, so one with very many flows can lose each before it has answered.
// Its peers have just moved, and have all their flows.
func TestAnOpenVMThatLosesItsFlowsLosesNoPacket(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allOut}, 2: {{Direction: route.In}}}
	open, client, server := s.add(0), s.add(1, 1), s.add(1, 2)
	for _, peer := range []*member{client, server} {
		owner := firewall.Owner{VM: firewall.VM{Port: peer.Port}, HandedOver: true}
		owner.AcceptFor(time.Hour)
		must(t, peer.host.kernel.Flows().SetOwner(owner))
	}
	for _, protocol := range []uint8{policy.TCP, policy.SCTP, policy.UDP} {
		for _, ends := range [][2]*member{{client, open}, {open, server}} {
			first := message{from: ends[0].at(4, 40000), to: ends[1].at(4, 53), protocol: protocol}
			c := talk{s, ends[0], ends[1], first}
			first.opens = true
			s.expect(true, "a first packet", c.client, c.server, first.whole(s.payload()))
			for round := range 2 {
				s.loseFlows(open)
				c.answers(true, fmt.Sprint("in round ", round))
				s.loseFlows(open)
				c.asks(true, fmt.Sprint("in round ", round))
			}
		}
	}
}
