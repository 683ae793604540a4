package rib

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestAVMNeedsOnlyItsOwnGroupsRulesOnAHeadlessHost(t *testing.T) {
	r := newWorld().ribs[0]
	put := func(set route.GroupSet) route.Seq {
		o := set.Object()
		o.Seq = r.Intent() + 1
		r.Extend(o.Change(), 0)
		return o.Seq
	}
	put(route.NewGroup(1, 1, nil))
	put(route.NewGroup(1, 2, nil))
	put(route.NewCombination(1, 3, []route.SetID{1, 2}))
	own := put(route.NewGroup(1, 2, []route.Rule{{}}))
	other := put(route.NewGroup(1, 4, nil))
	vm := route.VM{Placement: route.Placement{Key: route.KeyOf(1, 1)}, Groups: route.GroupsOf(3, false)}
	if r.RulesSeqOf(vm) != own || r.RulesSeq(1) != other {
		t.Errorf("the VM needs seq %d, and its tenant's last change is %d", r.RulesSeqOf(vm), r.RulesSeq(1))
	}
}
