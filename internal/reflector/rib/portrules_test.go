package rib_test

import (
	"maps"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

func TestPagesOfPortRulesHaveEachLaterVMOnce(t *testing.T) {
	r := rib.New(&wire.Image{Seq: 1}, 0)
	put := func(o route.Object) {
		o.Seq = r.Intent() + 1
		r.Extend(o.Change(), 0)
	}
	in, out := route.Rule{Direction: route.In, Protocol: 6}, route.Rule{Direction: route.Out}
	put(route.Tenant{ID: 1, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 4}.Object())
	put(route.NewGroup(1, 1, []route.Rule{in}).Object())
	put(route.NewGroup(1, 2, []route.Rule{out}).Object())
	put(route.NewCombination(1, 3, []route.SetID{1, 2}).Object())
	r.Publish(nil, 0, 0)
	bodies := []string{"", route.NewGroup(0, 0, []route.Rule{in}).Body, route.NewGroup(0, 0, []route.Rule{out}).Body, route.NewGroup(0, 0, []route.Rule{in, out}).Body}

	const backup = 10
	want := map[route.Port]string{}
	for i := range uint32(40) {
		seq := r.Intent() + 1
		r.Extend(route.Change{Seq: seq, Key: route.KeyOf(1, i+1), To: route.HostID(2*(i%3) + 1), Port: route.Port(seq), Groups: route.Groups(i % 4)}, 0)
		if seq > backup {
			want[route.Port(seq)] = bodies[i%4]
		}
	}
	for _, size := range []int{1, 100, 1 << 20} {
		got, count := map[route.Port]string{}, 0
		for page := r.PortRules(backup, route.PortRulesCursor{}, size); ; page = r.PortRules(backup, page.Next, size) {
			for _, rules := range page.Rules {
				for _, port := range rules.Ports {
					got[port] = rules.Body
					count++
				}
			}
			if page.Next == (route.PortRulesCursor{}) {
				break
			}
		}
		if !maps.Equal(got, want) || count != len(want) {
			t.Errorf("pages of %d bytes have %d ports: %q", size, count, got)
		}
	}
}

// withGroupedVM returns a RIB at a seq, and its image. Host 1 has one VM, with port 2, in the only group.
func withGroupedVM(seq route.Seq) (*rib.RIB, *wire.Image) {
	group := route.NewGroup(1, 1, nil).Object()
	group.Seq = 1
	vm := route.VM{Placement: route.Placement{Key: route.KeyOf(1, 1), Seq: seq, Host: 1}, Port: 2, Groups: 1}
	image := &wire.Image{Seq: seq, Objects: []route.Object{group}, Away: []route.VM{vm}}
	return rib.New(image, 0), image
}

// Bug 1225. Port 3 is that of a VM which the restore has lost, so its set is no longer known.
func TestARegroupedVMIsRememberedThroughARestore(t *testing.T) {
	saved := &wire.Image{Seq: 9}
	for port := range route.Port(2) {
		saved.Away = append(saved.Away, route.VM{Placement: route.Placement{Key: route.KeyOf(1, 1), Seq: 9}, Port: 2 + port, Groups: 7})
	}
	seq, _ := route.Epoch(1).Start()
	r, image := withGroupedVM(seq)
	r.Inherit(rib.OfLastGroups(saved), image)
	if vms := r.LastGroups().Away; len(vms) != 1 || vms[0].Port != 2 || vms[0].Groups != 1 {
		t.Errorf("the reflector would save %+v", vms)
	}
}

// Bug 891.
func TestAHostThatIsBroughtANewGroupIsBroughtItsEditsToo(t *testing.T) {
	r, _ := withGroupedVM(2)
	for i, c := range []struct {
		group  route.SetID
		needed route.Seq
	}{{1, 0}, {2, 4}, {2, 5}, {1, 6}} {
		o := route.NewGroup(1, c.group, make([]route.Rule, 1+i)).Object()
		o.Seq = r.Intent() + 1
		r.Extend(o.Change(), 0)
		if _, needed := r.GroupsNeeded(1, 2); needed != c.needed {
			t.Errorf("at seq %d the host needs the groups of %d, not %d", o.Seq, needed, c.needed)
		}
	}
}

// Bug 1803.
func TestAVMThatLeavesItsLastGroupOnNoHostIsRemembered(t *testing.T) {
	for how, c := range map[string]route.Change{"parked": {}, "started again": {To: 1, Started: 4}} {
		r, image := withGroupedVM(2)
		c.Key = image.Away[0].Key
		r.Extend(route.Change{Seq: 3, Key: c.Key, From: 1, Port: 2, Groups: 1}, 0)
		c.Seq = 4
		c.Port = 2
		r.Extend(c, 0)
		if vms := r.LastGroups().Away; len(vms) != 1 || vms[0].Groups != 0 {
			t.Errorf("of a VM that is %s, the reflector would save %+v", how, vms)
		}
	}
}

// Bug 1805. The VM has started at seq 2, and the image has no history.
func TestAReflectorWithNoFileRemembersEachVMThatHasEverChanged(t *testing.T) {
	for seq, want := range map[route.Seq]int{2: 0, 9: 1} {
		r, image := withGroupedVM(seq)
		r.Inherit(nil, image)
		if vms := r.LastGroups().Away; len(vms) != want {
			t.Errorf("of a VM at seq %d, the reflector would save %+v", seq, vms)
		}
	}
}
