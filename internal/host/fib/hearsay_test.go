package fib

import (
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestWhoIsUpIsToldInPartsAndOnlyUntilItIsKnown(t *testing.T) {
	const high = 20_000
	helper, headless := New(1, 0), New(2, 0)
	for _, table := range []*Table{helper, headless} {
		table.Apply(&wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: high, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.9:4790")}})})
	}
	for _, isUp := range []bool{true, false} {
		up := route.HostSet{0b10}
		if isUp {
			up.Add(high)
		}
		helper.SetUp(up)
		for _, part := range helper.TellUp(headless.UpDigest()) {
			m, err := new(wire.Decoder).Decode(wire.Encode(part))
			if err != nil {
				t.Fatal(err)
			}
			headless.HearUp(m.(*wire.HostsUp))
		}
		if n := headless.Neighbours()[high]; n.CutOff == isUp || n.Up || helper.TellUp(headless.UpDigest()) != nil {
			t.Errorf("told that the host is up: %v. It sees %+v, and is told %d more parts", isUp, n, len(helper.TellUp(headless.UpDigest())))
		}
	}
}

// Bug 252.
func TestASecondHostAtAnIPDoesNotPassForTheFirst(t *testing.T) {
	table := New(1, 1)
	table.Apply(&wire.Update{To: 2, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{
		{ID: 2, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:4790")}, {ID: 3, Seq: 2, Addr: netip.MustParseAddrPort("192.0.2.2:4890")},
	})})
	if all := table.Neighbours(); !all[2].Addr.IsValid() || all[3].Addr.IsValid() {
		t.Errorf("the kernel would know host 2 as %v, and host 3 as %v", all[2].Addr, all[3].Addr)
	}
}

// Bug 282.
func TestAMachineThatJoinsAfreshWithTheRightPortIsNotChecked(t *testing.T) {
	table := New(1, 1)
	table.Apply(&wire.Update{To: 2, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 2, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:4890")}})})
	table.Welcome([]route.Host{{ID: 3, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.2:4790")}})
	for _, isUp := range []bool{false, true, false} {
		up := make(route.HostSet, 1)
		if isUp {
			up.Add(3)
		}
		table.HearUp(&wire.HostsUp{Part: up})
		if n := table.Neighbours()[2]; n.CutOff == isUp {
			t.Errorf("told that the new host is up: %v. The kernel knows its IP as %+v", isUp, n)
		}
	}
}

// Bug 234. A kernel takes whatever a guest sends, which may be the old kernel of a machine that has joined afresh.
func TestAKernelTakesAnIntroducedHostOnlyOnceItHasBeenUp(t *testing.T) {
	helper, headless := New(1, 0), New(2, 0)
	headless.Apply(&wire.Update{To: 4, Snapshot: true})
	helper.Apply(&wire.Update{To: 5, Snapshot: true, Objects: route.ObjectsOf(nil, []route.Host{{ID: 3, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.9:4790")}})})
	for _, step := range []struct {
		when  string
		up    byte
		heard bool
	}{{"before it has been up", 0b0010, false}, {"once it is up", 0b1010, true}, {"when it is headless", 0b0010, true}} {
		helper.SetUp(route.HostSet{step.up})
		headless.Welcome(helper.JoinedAfter(headless.Cursor()))
		for _, part := range helper.TellUp(headless.UpDigest()) {
			headless.HearUp(part.(*wire.HostsUp))
		}
		if all := headless.Neighbours(); (len(all) > 3 && all[3].Addr.IsValid()) != step.heard {
			t.Errorf("%s, the kernel's hosts are %+v", step.when, all)
		}
	}
}

// Bug 322. The table was cut off while host 2 was removed, its machine joined afresh, and a restore brought host 2 back.
func TestAHostThatMissedARemovalLocksThatMachineOutAfterARestore(t *testing.T) {
	table, hosts := New(1, 0), []route.Host{{ID: 2, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.9:4790")}}
	table.Apply(&wire.Update{To: 5, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	table.SetUp(route.HostSet{0b110})
	seq, _ := route.Epoch(1).Start()
	table.Apply(&wire.Update{To: seq, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	table.SetUp(route.HostSet{0b010})
	if !table.MayBeLockedOut(2) {
		t.Errorf("the machine at %v is heard", hosts[0].Addr)
	}
}

// Bug 322. The helper was cut off since before host 2 was removed, and has yet to learn that it is down.
func TestAStaleHelpersWordLetsNoLockedOutMachineIn(t *testing.T) {
	hosts := []route.Host{{ID: 2, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.9:4790")}}
	helper, headless := New(3, 0), New(1, 0)
	helper.Apply(&wire.Update{To: 5, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	helper.SetUp(route.HostSet{0b1110})
	seq, _ := route.Epoch(1).RestoredStart()
	headless.Apply(&wire.Update{To: seq, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	headless.SetUp(route.HostSet{0b0010})
	if !headless.MayBeLockedOut(2) {
		t.Fatal("the machine is heard before any helper has spoken")
	}
	for _, part := range helper.TellUp(headless.UpDigest()) {
		headless.HearUp(part.(*wire.HostsUp))
	}
	headless.ForgetHearsay()
	if !headless.MayBeLockedOut(2) {
		t.Error("the machine is still heard once a reflector says who is up")
	}

	// The helper has now been fed the restore, and a report has listed the other two.
	helper.Apply(&wire.Update{To: seq, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	helper.NoteListed(route.HostSet{0b1010})
	for _, part := range helper.TellUp(headless.UpDigest()) {
		headless.HearUp(part.(*wire.HostsUp))
	}
	if !headless.MayBeLockedOut(2) || !headless.saidUp.Has(3) {
		t.Errorf("the helper says that %08b are up", headless.saidUp)
	}
}

// Bug 322. The word was given just before the restore, when host 2 may have stood for the machine's last owner.
func TestAWordFromBeforeARestoreLetsNoLockedOutMachineIn(t *testing.T) {
	hosts := []route.Host{{ID: 2, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.9:4790")}}
	table := New(1, 0)
	table.Apply(&wire.Update{To: 5, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	table.HearUp(&wire.HostsUp{Part: route.HostSet{0b0110}})
	seq, _ := route.Epoch(1).RestoredStart()
	table.Apply(&wire.Update{To: seq, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
	if !table.MayBeLockedOut(2) {
		t.Error("the machine is heard on the strength of a word from the last epoch")
	}
}
