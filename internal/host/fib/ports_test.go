package fib

import (
	"maps"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAPortThatWasNamedAgainBelongsToTheLaterVM(t *testing.T) {
	const port = 5
	earlier, later, mac := route.KeyOf(1, 1), route.KeyOf(1, 2), route.MAC{0x52, 0x54, 0, 1, 2, 3}
	for name, restart := range map[string]func(*Table){
		"the earlier one is a leaver": func(table *Table) {
			table.Assign(&wire.Assign{Through: 14, VMs: []wire.Assignment{
				{Key: earlier, Seq: 12, Action: wire.Leave}, {Key: later, Seq: 14, Port: port, MAC: mac},
			}})
		},
		"the host is headless": func(table *Table) {
			vm := route.VM{Placement: route.Placement{Key: later, Seq: 14, Host: 1}, Port: port, MAC: mac}
			table.Give(&wire.SignedAssign{To: 1, After: 11, Through: 14, AsOf: 14, VMs: []route.VM{vm}})
		},
	} {
		table, _, _ := beforeAMoveHere()
		table.ShareGiven()
		table.PortMask = 0x100
		table.Assign(&wire.Assign{Through: 11, VMs: []wire.Assignment{{Key: earlier, Seq: 11, Port: port}}})
		if got := table.GuestMAC(earlier).String(); got != "02:00:00:00:01:05" {
			t.Errorf("a VM that named no MAC has %s", got)
		}
		restart(table)
		if got := maps.Collect(table.Ports()); !maps.Equal(got, map[route.Key]route.Port{later: port}) || table.GuestMAC(later) != mac {
			t.Errorf("%s: the ports are %v, and the later VM has %s", name, got, table.GuestMAC(later))
		}
	}
}
