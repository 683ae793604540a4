package intent

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestANewEpochOutranksWhatWasLost(t *testing.T) {
	s := cluster(3, "10.0.0.0/16")
	for vm := range 9 {
		do(s, start(vm, 1))
		do(s, api.Op{Verb: api.Move, Tenant: "blue", VM: fmt.Sprint("vm-", vm), Host: fmt.Sprint("host-", 1+vm%3)})
	}
	keyed := api.Op{Verb: api.Stop, Tenant: "blue", VM: "vm-1", Key: "once"}
	do(s, keyed)
	backup, before := written(s.Snapshot().WithoutPast()), s.Snapshot().Image()
	lost := do(s, api.Op{Verb: api.PutTenant, Tenant: "lost", CIDR: "10.0.0.0/8"}).Tenant

	restored := must(Restore(bytes.NewReader(backup)))
	restored.BeginEpoch(1)
	once := written(restored.Snapshot())
	if restored.BeginEpoch(1); !bytes.Equal(once, written(restored.Snapshot())) {
		t.Error("the same epoch began twice")
	}
	restored = must(Restore(bytes.NewReader(once)))
	after, seen := restored.Snapshot().Image(), map[route.Seq]bool{}
	old := append(before.Home, before.Away...)
	for i, p := range append(after.Home, after.Away...) {
		if p.Key != old[i].Key || p.Host != old[i].Host || p.Port != old[i].Port || p.Seq.Epoch() != 1 || p.Seq > after.Seq || seen[p.Seq] {
			t.Errorf("%+v became %+v, at seq %d", old[i], p, after.Seq)
		}
		seen[p.Seq] = true
	}
	if _, kept := restored.Since(s.Seq(), 1); kept || len(seen) != len(old) {
		t.Errorf("%d of %d addresses are left; a cursor of the lost history can resume: %v", len(seen), len(old), kept)
	}
	if next := do(restored, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/8"}).Tenant; next.ID <= lost.ID {
		t.Errorf("a new tenant got id %d, and a lost one had %d", next.ID, lost.ID)
	}
	if err := do(restored, keyed).Err(); api.CodeOf(err) != api.CodeNoVM {
		t.Errorf("a key of the old epoch got %v", err)
	}
}

// Bug 327. The override's first tenant id jumps as far as it can.
func TestARestoredEpochBeginsPastAnOverridesOfTheSameNumber(t *testing.T) {
	for _, jumps := range []bool{false, true} {
		overridden, restored := New(), New()
		overridden.tenantIDs.mustJump, restored.tenantIDs.mustJump = jumps, jumps
		overridden.BeginEpoch(1)
		restored.BeginRestoredEpoch(1)
		restored = must(Restore(bytes.NewReader(written(restored.Snapshot()))))
		latest := instant(route.Epoch(0).LastTenant()/2-1) * jumpTick
		lost, _ := overridden.tenantIDs.issue(1, latest)
		next, _ := restored.tenantIDs.issue(1, latest)
		const many = 1000
		if next <= lost+many || restored.Seq() <= overridden.Seq()+1<<36 || restored.hostIDs.next() <= overridden.hostIDs.next()+many || restored.Epoch() != 1 {
			t.Errorf("an override issues tenant %d, seq %d and host %d; a restore %d, %d and %d",
				lost, overridden.Seq(), overridden.hostIDs.next(), next, restored.Seq(), restored.hostIDs.next())
		}
	}
}
