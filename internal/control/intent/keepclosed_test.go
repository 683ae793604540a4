package intent

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// testimonyOf returns what a reflector would tell a restore of the tenant blue.
func testimonyOf(s *State) (heard []route.PortRules) {
	blue := s.tenants["blue"].ID
	for g := range s.groups.ofTenant(blue, "") {
		heard = append(heard, route.PortRules{Tenant: blue, Body: g.Body, Groups: g.Groups()})
	}
	for v := range vmsOf(s.vms, blue) {
		h := route.PortRules{Tenant: blue, Groups: s.groupsOf(v), Ports: []route.Port{v.Port}}
		var rules []route.Rule
		for _, id := range h.Groups {
			rules = slices.AppendSeq(rules, s.groups.withID(blue, id).Rules())
			h.Body = route.NewGroup(0, 0, rules).Body
		}
		heard = append(heard, h)
	}
	return heard
}

// allowedPackets tries a few packets between each two VMs of the tenant blue.
func allowedPackets(s *State) map[string]bool {
	blue, allowed := s.tenants["blue"], map[string]bool{}
	for from := range vmsOf(s.vms, blue.ID) {
		for to := range vmsOf(s.vms, blue.ID) {
			for _, protocol := range []uint8{policy.TCP, policy.UDP, policy.ICMP} {
				for _, port := range []uint16{10, 20, 30} {
					rulings, _ := s.Rulings("blue", End{from.name, blue.Addr(from.Key)}, End{to.name, blue.Addr(to.Key)}, protocol, port)
					allowed[fmt.Sprint(from.name, to.name, " ", protocol, port)] = rulings[0].Needs == nil && rulings[1].Needs == nil
				}
			}
		}
	}
	return allowed
}

// Bug 1225. With even seeds no rule names a group, and then nothing may be lost either.
func TestARestoredVMPassesOnlyWhatBothTheBackupAndTheLastStateAllow(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
		s := withVMs(4)
		raise(s, []level.Level{level.L11, level.L12}[seed/2%2])
		shuffle := func(groups ...string) {
			for _, name := range groups {
				var rules []api.Rule
				for range random.IntN(5) {
					r := api.Rule{Direction: pick("in", "out"), Protocol: pick("", "", "tcp", "udp"), Ports: pick("", "", "10-20", "20-30"), CIDR: pick("", "", "10.0.0.0/8", "10.0.0.2/31")}
					if seed%2 == 1 && r.CIDR == "" {
						r.Group = pick("", pick(groups...))
					}
					rules = append(rules, r)
				}
				if random.IntN(4) > 0 {
					mustDo(t, s, setGroup(name, rules...))
				}
			}
			for vm := 1; vm <= 4; vm++ {
				mustDo(t, s, inGroups(vmOp(api.SetGroups, vm, ""), []string{pick(groups...), pick(groups...)}[:random.IntN(3)]...))
			}
		}
		mustDo(t, s, setGroup("a"), setGroup("b"), setGroup("restored-1"))
		shuffle("a", "b", "restored-1")
		restored := must(Restore(bytes.NewReader(written(s.Snapshot()))))
		mustDo(t, s, setGroup("later"))
		shuffle("a", "b", "later")

		backup, last := allowedPackets(restored), allowedPackets(s)
		restored.BeginRestoredEpoch(1)
		if kept := restored.KeepClosed(testimonyOf(restored)); len(kept.NarrowedGroups)+len(kept.RegroupedVMs) > 0 {
			t.Fatalf("seed %d: with no change since the backup, the restore changes %v", seed, kept)
		}
		restored.KeepClosed(testimonyOf(s))
		restored = must(Restore(bytes.NewReader(written(restored.Snapshot()))))
		for packet, passes := range allowedPackets(restored) {
			if both := backup[packet] && last[packet]; passes && !both || seed%2 == 0 && both && !passes {
				t.Fatalf("seed %d: %s passes: in the backup %v, at the end %v, and now %v", seed, packet, backup[packet], last[packet], passes)
			}
		}
		for vm := 1; vm <= 4; vm++ {
			mustDo(t, restored, vmOp(api.Stop, vm, ""))
		}
		for g := range all(restored.groups.byName) {
			if g.vms != 0 {
				t.Fatalf("seed %d: %v counts %d VMs, and has none", seed, g.names, g.vms)
			}
		}
	}
}

// Bug 1225. In the backup the VM is untracked, with a rule out for its replies. At the end it is tracked, and has no such rule.
func TestAVMThatWasUntrackedAtOneTimeKeepsItsReplies(t *testing.T) {
	for ports, isTracked := range map[string]bool{"": true, "53": false} {
		s := withVMs(1)
		raise(s, level.L12)
		untrack := putFirstIn("dns")
		untrack.Untracked = true
		mustDo(t, s, setGroup("dns", api.Rule{Direction: "in", Protocol: "udp"}, api.Rule{Direction: "out", Protocol: "udp", Ports: ports}), untrack)
		blue := s.tenants["blue"]
		v, _ := s.findVM(blue, "vm-1")
		s.BeginRestoredEpoch(1)
		s.KeepClosed([]route.PortRules{{Tenant: blue.ID, Body: route.NewGroup(0, 0, []route.Rule{{Protocol: 17}}).Body, Ports: []route.Port{v.Port}, Groups: []route.SetID{v.Groups.Set()}}})
		if v, _ = s.findVM(blue, "vm-1"); v.Groups.Untracked() == isTracked {
			t.Errorf("with replies to the ports %q, the VM is untracked: %v", ports, v.Groups.Untracked())
		}
	}
}
