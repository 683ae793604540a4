package kernel

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 2002.
func TestFragmentsTakeNoRoomFromFlows(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules = modelRules{1: {allOut}, 2: {}}
	client, server, sink := s.add(0, 1), s.add(0), s.add(0, 2)
	table := client.host.kernel.Flows()
	must(t, table.SetOwner(firewall.Owner{VM: firewall.VM{Port: client.Port}, HasAll: true}))
	c := s.open(client, server, policy.UDP, 53)
	large, payload := message{from: client.at(4, 9), to: sink.at(4, 9), protocol: policy.UDP}, s.payload()
	for id := range firewall.FlowsPerPort {
		client.emit(large.fragment(payload, uint16(id), 0, 16))
	}
	c.asks(true, "after the fragments")
	c.answers(true, "after the fragments")
	counts, err := table.Count()
	if owner, _ := table.Owner(client.Port); err != nil || !owner.HasAll || counts[client.Port] != 2 {
		t.Errorf("the port has %d flows, and the owner %+v: %v", counts[client.Port], owner, err)
	}
}

// Bug 2003.
func TestAnEditDropsNoFragmentOfADatagramThatIsUnderWay(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{allow(route.In, policy.UDP, 53)}
	server, client := s.add(0, 1), s.add(0)
	large := message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}
	var id uint16
	for wasPrompt := false; !wasPrompt; { // on a crowded machine, a round can outlast the datagram
		id++
		began := time.Now()
		s.expect(true, "a first fragment", client, server, large.fragment(s.payload(), id, 0, 8))
		s.rules[1] = append(s.rules[1], allow(route.In, policy.TCP, id))
		s.enforce()
		arrived := s.arrives(client, server, large.fragment(s.payload(), id, 8, 0))
		wasPrompt = arrived || time.Since(began) < time.Second
		if wasPrompt && !arrived {
			t.Error("the later fragment was dropped")
		}
	}
	s.rules[1] = nil
	s.enforce()
	time.Sleep(2200 * time.Millisecond)
	s.expect(false, "a fragment two ticks after its rule has gone", client, server, large.fragment(s.payload(), id, 8, 0))
}
