package dataplane

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 1123.
func TestAPortsFlowsPassOnlyToTheSameGuest(t *testing.T) {
	restored, _ := route.Epoch(1).Start()
	first := firewall.VM{Port: 5, Tenant: 1}
	named := func(tenant route.TenantID, at route.Seq) resident {
		return resident{VM: firewall.VM{Port: 5, Tenant: tenant, Started: at}, epoch: at.Epoch(), isNew: true}
	}
	had := firewall.Owner{VM: first, HasAll: true}
	type outcome struct{ cleared, hasAll, accepts bool }
	for name, c := range map[string]struct {
		last    firewall.Owner
		vm      resident
		arrives bool
		want    outcome
	}{
		"a start":                           {firewall.Owner{}, resident{VM: first, isNew: true}, true, outcome{hasAll: true}},
		"a move":                            {firewall.Owner{}, resident{VM: first}, true, outcome{accepts: true}},
		"a move back":                       {had, resident{VM: first}, true, outcome{accepts: true}},
		"an upgrade":                        {firewall.Owner{}, named(1, 9), false, outcome{}},
		"a change of groups":                {had, resident{VM: first, groups: 1}, false, outcome{hasAll: true}},
		"a change to untracked":             {had, resident{VM: first, groups: route.GroupsOf(1, true)}, false, outcome{}},
		"a start that names the port":       {had, named(1, 9), true, outcome{cleared: true, hasAll: true}},
		"one while the port stays wired":    {had, named(1, 9), false, outcome{cleared: true, hasAll: true}},
		"one after the previous release":    {firewall.Owner{}, named(1, 9), true, outcome{cleared: true, hasAll: true}},
		"one for a VM that a restore lost":  {had, named(1, restored+9), true, outcome{}},
		"one for a VM that a restore kept":  {firewall.Owner{VM: first, Epoch: 1}, named(1, restored+9), true, outcome{cleared: true, hasAll: true}},
		"one in another tenant, after that": {had, named(2, restored+9), true, outcome{cleared: true, hasAll: true}},
	} {
		last, _ := c.last.Record().Owner(c.last.Port)
		next, cleared := c.vm.takeOver(last, c.arrives, false)
		if got := (outcome{cleared, next.HasAll, next.Accepts()}); got != c.want || next.VM != c.vm.VM {
			t.Errorf("after %s, %+v is the owner: %+v, and not %+v", name, next.VM, got, c.want)
		}
	}
}

// Bugs 2000 and 2001.
func TestAVMThatRanNowhereElseKeepsWhatIsKnownOfItsFlows(t *testing.T) {
	vm := resident{VM: firewall.VM{Port: 5, Tenant: 1}}
	if next, _ := vm.takeOver(firewall.Owner{VM: vm.VM, HasAll: true}, true, true); !next.HasAll || !next.AwaitsNone() {
		t.Errorf("a VM that had all its flows comes back as %+v", next)
	}
	waiting := firewall.Owner{VM: vm.VM}
	waiting.AcceptFor(acceptFor)
	another := firewall.Owner{VM: firewall.VM{Port: 5, Tenant: 2}, HasAll: true}
	for _, last := range []firewall.Owner{waiting, another} {
		if next, _ := vm.takeOver(last, true, true); next.HasAll || next.AwaitsNone() {
			t.Errorf("after %+v, the owner is %+v", last, next)
		}
	}
}
