package fib

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// beforeAMoveHere returns host 1's table at seq 10, and the move at seq 12 of a VM from host 2's block.
func beforeAMoveHere() (*Table, *wire.SignedAssign, netip.Addr) {
	tenant := route.Tenant{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/24"), ShareBits: 4}
	t, k := New(1, 0), route.KeyOf(1, 17)
	t.Assign(&wire.Assign{Through: 10, Whole: true})
	t.Apply(&wire.Update{To: 10, Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{tenant}, []route.Host{{ID: 2, Seq: 2, Addr: netip.MustParseAddrPort("192.0.2.2:4790"), Block: 2}})})
	t.SetUp(route.HostSet{0xff})
	vm := route.VM{Placement: route.Placement{Key: k, Seq: 12, Host: 1}, Port: 5}
	return t, &wire.SignedAssign{To: 1, After: 10, Through: 12, AsOf: 12, VMs: []route.VM{vm}}, tenant.Addr(k)
}

func TestAVMWhoseAnnouncementWasLostInTheCutIsConfirmedToo(t *testing.T) {
	table, m, _ := beforeAMoveHere()
	table.Assign(&wire.Assign{Through: 14, VMs: []wire.Assignment{{Key: m.VMs[0].Key, Seq: 12, Port: 5}}})
	table.Give(m)
	if given, asOf := table.Given(); given != 12 || asOf != 14 {
		t.Errorf("the host says that it runs its VMs up to %d, as of %d", given, asOf)
	}
}

func TestAGivenVMThatHasLeftAgainIsNotSoughtWhereItWasBefore(t *testing.T) {
	table, m, addr := beforeAMoveHere()
	table.Give(m)
	table.Assign(&wire.Assign{Through: 14, Greeting: true, Whole: true})
	if d := table.Receive(1, addr, 3, false); d.Result != probe.NoSuchVM {
		t.Errorf("until the feed has caught up, a packet ends in %+v", d)
	}
}

func TestAKernelForwardsAsBeforeWhenItsHostIsGivenAVM(t *testing.T) {
	table, m, addr := beforeAMoveHere()
	table.ShareGiven()
	before := table.Forward(1, addr)
	table.Give(m)
	knownbug.Expect(t, knownbug.Bug{ID: "171", Failure: "to delivered"}, func() error {
		if after := table.Forward(1, addr); after != before {
			return fmt.Errorf("the host's own packets went from %v to %v", before.Result, after.Result)
		}
		return nil
	})
}

func TestAWholeListOfANewEpochEndsTheLostVMsAndBringsBackALostTenant(t *testing.T) {
	table, lost, lostAddr := beforeAMoveHere()
	table.Give(lost)
	seq, _ := route.Epoch(1).Start()
	deleted := route.Tenant{ID: 2, Seq: 3, CIDR: netip.MustParsePrefix("10.0.0.0/24"), ShareBits: 4}
	vm := route.VM{Placement: route.Placement{Key: route.KeyOf(2, 1), Seq: seq + 1, Host: 1}, Port: 4}
	table.Give(&wire.SignedAssign{To: 1, Through: seq + 5, AsOf: seq + 5, Tenants: []route.Tenant{deleted}, VMs: []route.VM{vm}, Last: true})
	check := func(when string) {
		t.Helper()
		old, restored := table.Receive(1, lostAddr, 3, true), table.Receive(2, deleted.Addr(vm.Key), 3, false)
		if old.Result == probe.Delivered || restored.Result != probe.Delivered {
			t.Errorf("%s, a packet for the lost VM ends in %+v, and one for the restored VM in %+v", when, old, restored)
		}
	}
	check("while the host is headless")
	table.Assign(&wire.Assign{Through: seq + 6, Greeting: true, Whole: true, VMs: []wire.Assignment{{Key: vm.Key, Seq: vm.Seq, Port: vm.Port}}})
	check("after its greeting")
	table.Apply(&wire.Update{To: seq + 6, Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{deleted}, nil)})
	check("after its snapshot")
}
