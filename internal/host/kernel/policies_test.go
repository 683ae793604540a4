package kernel

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func setWith(rules ...route.Rule) mirror.GroupSet {
	return mirror.GroupSet{Policy: policy.Policy{Rules: rules, Networks: securedNetworks}}
}

// Bug 1150. In each state the VM is in the closed group, and the other is open.
func TestAPortTakesItsGroupsAndTheirRulesInOneWrite(t *testing.T) {
	h := newSite(t, 1).hosts[0]
	sender, guarded := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	enter := func(closed route.SetID) {
		h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{
			0: {}, closed: setWith(allow(route.In, policy.TCP, 443)), 3 - closed: setWith(route.Rule{Direction: route.In})}},
			mirror.Step{Op: mirror.Regroup, Wiring: guarded.Wiring, Groups: route.GroupsOf(closed, false)})
	}
	enter(1)
	heard := guarded.tap("eth0")
	stop := sender.flood(guarded)
	rounds := 0
	for began := time.Now(); time.Since(began) < time.Second || rounds < 200; rounds++ {
		enter(route.SetID(1 + rounds%2))
	}
	stop()
	counters := h.counters().Ports
	if n := counters[guarded.Port].Received + uint64(len(heard.secrets())); n > 0 || counters[sender.Port].Sent == 0 {
		t.Errorf("in %d changes, %d of %d packets arrived", rounds, n, counters[sender.Port].Sent)
	}
}

func TestAVersionOfTheRulesLastsAsLongAsAPortHasIt(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	s.rules[1] = []route.Rule{allow(route.In, policy.UDP, 1)}
	sender, behind := s.add(0), s.add(0, 1)
	h := behind.host
	reaches := func(want uint16, when string) {
		t.Helper()
		for range 4 {
			h.poll()
		}
		for port := range uint16(3) {
			datagram := message{from: sender.at(4, 9), to: behind.at(4, 1+port), protocol: policy.UDP}
			s.expect(1+port == want, when, sender, behind, datagram.whole(s.payload()))
		}
	}
	second, third := mirror.GroupSets{0: {}, 1: setWith(allow(route.In, policy.UDP, 2))}, mirror.GroupSets{0: {}, 1: setWith(allow(route.In, policy.UDP, 3))}
	h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &second}, mirror.Step{Op: mirror.FillPolicies, Tenant: blue, GroupSets: &third})
	reaches(1, "before the port is given a newer version")
	if n := len(h.kernel.policies.rulesOf); n != 3 {
		t.Errorf("the kernel has %d policies, and not those of the port, the newest version and the next", n)
	}
	s.rules[1] = third[1].Rules
	s.enforce()
	reaches(3, "after that")
	if p := h.kernel.policies; len(p.rulesOf) != 1 || len(p.setsOf) != 2 {
		t.Errorf("%d policies and %d versions are left", len(p.rulesOf), len(p.setsOf))
	}
}

func TestAPolicysPartsLastAsLongAsItDoes(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 1)
	sender, guarded := s.add(0), s.add(0)
	combination := setWith()
	for port := range uint16(policy.MaxParts) {
		part := setWith(allow(route.In, policy.UDP, 1+port)).Policy
		combination.Parts = append(combination.Parts, policy.Part{Policy: part, Digest: part.Digest(blue)})
	}
	h := guarded.host
	h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{0: {}, 1: combination}},
		mirror.Step{Op: mirror.Regroup, Wiring: guarded.Wiring, Groups: route.GroupsOf(1, false)})
	h.read() // as the next agent does
	for range 4 {
		h.poll()
	}
	for port := range uint16(policy.MaxParts + 1) {
		datagram := message{from: sender.at(4, 99), to: guarded.at(4, 1+port), protocol: policy.UDP}
		s.expect(int(port) < policy.MaxParts, fmt.Sprint("to port ", 1+port), sender, guarded, datagram.whole(s.payload()))
	}
}

func TestASenderWhoseRulesAreYetToBeFilledIsBelieved(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allow(route.Out, policy.UDP, 1), {Direction: route.Out, Group: 3}}, 2: {{Direction: route.In, Group: 1}}, 3: nil}
	sender, receiver := s.add(0, 1), s.add(1, 2)
	receiver.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{0: {}, 1: {Unfilled: true}, 2: setWith(s.rules[2]...)}},
		mirror.Step{Op: mirror.Regroup, Wiring: receiver.Wiring, Groups: route.GroupsOf(2, false)})
	for port, what := range map[uint16]string{1: "what its own host allows", 2: "what it may send only to another group"} {
		s.expect(port == 1, what, sender, receiver, message{from: sender.at(4, 9), to: receiver.at(4, port), protocol: policy.UDP}.whole(s.payload()))
	}
}

// Bug 1480. The agent of 87a1b11d deletes every version but zero in its first plan, and may replace a port's program seconds later.
func TestAPortKeepsItsRulesWhileItsHostGoesBack(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	sender, guarded := h.start(blue, "10.0.0.1"), h.start(blue, "10.0.0.2")
	h.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &mirror.GroupSets{0: {}, 1: setWith(allow(route.In, policy.UDP, 9))}},
		mirror.Step{Op: mirror.Regroup, Wiring: guarded.Wiring, Groups: route.GroupsOf(1, false)})
	heard := guarded.tap("eth0")
	sets := h.kernel.policies.sets
	must(t, sets.remove(firewall.KeyOfSet(blue, 1).In(h.kernel.wired[guarded.Port].version)))
	knownbug.Expect(t, knownbug.Bug{ID: "1480", Failure: "half deleted"}, func() error {
		sender.send(packet{from: sender.Addr, to: guarded.Addr, toPort: 9})
		if len(heard.secrets()) == 0 {
			return errors.New("a packet was lost while the port's version was half deleted")
		}
		return nil
	})
	_, err := sets.sweep(func(key firewall.SetKey, _ firewall.Set) bool { return key.Version() != 0 })
	must(t, err)
	sender.send(packet{from: sender.Addr, to: guarded.Addr, toPort: 10})
	heard.expect(0, "on a port that its group forbids, the VM")
	sender.send(packet{from: sender.Addr, to: guarded.Addr, toPort: 9})
	heard.expect(1, "on the port that its group allows, the VM")
}
