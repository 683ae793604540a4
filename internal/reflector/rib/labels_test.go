package rib_test

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// Bug 1157.
func TestAVMThatKeepsItsOldLabelNeedsThatWithItsRules(t *testing.T) {
	vm := route.VM{Placement: route.Placement{Key: route.KeyOf(1, 1)}, Groups: 2}
	for sent, want := range map[route.Groups]route.Seq{1: 2, 2: 0} {
		r := rib.New(&wire.Image{Seq: 1}, 0)
		o := route.Label{Key: vm.Key, Set: 2, Sent: sent, Read: []route.SetID{1}}.Object()
		o.Seq = 2
		r.Extend(o.Change(), 0)
		if got := r.RulesSeqOf(vm); got != want {
			t.Errorf("a VM that is to send %d needs seq %d, and not %d", sent, got, want)
		}
	}
}
