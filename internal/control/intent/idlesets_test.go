package intent

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// mustDo saves each op, and returns the set that the first VM is in afterwards.
func mustDo(t *testing.T, s *State, ops ...api.Op) route.SetID {
	t.Helper()
	for _, op := range ops {
		if r := do(s, op); r.Problem != nil {
			t.Fatalf("%.200v got %v", op, r.Problem)
		}
	}
	v, _ := s.findVM(s.tenants["blue"], "vm-1")
	return v.Groups.Set()
}

func putFirstIn(groups ...string) api.Op { return inGroups(vmOp(api.SetGroups, 1, ""), groups...) }

func deletionOf(group string) api.Op {
	return api.Op{Verb: api.DeleteGroup, Tenant: "blue", Name: group}
}

// hostsHave reports whether a host that begins from a snapshot of the intent has a set.
func hostsHave(s *State, id route.SetID) bool {
	for _, o := range must(Restore(bytes.NewReader(written(s.Snapshot())))).Snapshot().Image().Objects {
		if set, ok := o.GroupSet(); ok && set.ID == id {
			return true
		}
	}
	return false
}

// Bug 1151.
func TestACombinationOutlastsItsLastVMAndAllButOneOfItsGroups(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	blue := s.tenants["blue"]
	old := mustDo(t, s, setGroup("web"), setGroup("old", manyRules(5, api.In, "1")...), putFirstIn("web", "old"))
	deleted, _ := s.groupAt(blue, "old", 0)
	mustDo(t, s, putFirstIn("web"), deletionOf("old"))
	if !hostsHave(s, old) {
		t.Error("the combination has gone, though a group of it is left")
	}
	later := must(Restore(bytes.NewReader(written(s.Snapshot()))))
	later.tenants["blue"].security.issued = uint64(deleted.ID - 1) // as after a whole round of ids
	mustDo(t, later, setGroup("new"))
	if hostsHave(later, old) {
		t.Error("the combination still has an id that the next round would give to a new group")
	}
	mustDo(t, s, putFirstIn(), deletionOf("web"))
	if hostsHave(s, old) || blue.security != (groupUsage{issued: blue.security.issued}) {
		t.Errorf("with no group left, the tenant has %+v", blue.security)
	}
}

func TestIdleCombinationsAreBoundedAndGetNoWriteRefused(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	blue := s.tenants["blue"]
	mustDo(t, s, setGroup("base"))
	var ids []route.SetID
	for n := range api.MaxTenantCombinations + 2 {
		name := fmt.Sprint("g", n)
		ids = append(ids, mustDo(t, s, setGroup(name, manyRules(1, api.In, "1")...), putFirstIn("base", name)))
	}
	if hostsHave(s, ids[0]) || !hostsHave(s, ids[1]) {
		t.Error("it is not just the oldest that has gone")
	}
	mustDo(t, s, putFirstIn("base"), setGroup("base", manyRules(api.MaxRules, api.In, "2")...))
	if blue.security.idleCost > api.MaxTenantRules || !hostsHave(s, ids[len(ids)-1]) {
		t.Errorf("after a group of them all has grown, the tenant has %+v", blue.security)
	}
	if r := do(s, putFirstIn("base", fmt.Sprint("g", len(ids)-1))); r.Status != 409 {
		t.Errorf("to join one that has too many rules got %d", r.Status)
	}
	mustDo(t, s, vmOp(api.Stop, 1, ""))
	do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
	if s.groups.byID.Len()+s.groups.idle.Len()+s.groups.idleCost != 0 {
		t.Error("a deleted tenant has left combinations")
	}
}

// Bug 891.
func TestARehearsalSavesOnlyTheCombinationsOfWritesThatWouldBeSaved(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"), setGroup("b"), setGroup("c"))
	noVM := inGroups(vmOp(api.SetGroups, 9, ""), "a", "c")
	ops := []Op{{Op: putFirstIn("a", "b")}, {Op: noVM}}
	ops[0].Key = "key"
	for _, c := range []struct {
		atomic  bool
		changes route.Seq
	}{{true, 0}, {false, 1}, {false, 0}} {
		before := s.Seq()
		s.Apply(must(DecodeCommand(Command{Ops: ops, Atomic: c.atomic, Rehearsal: true}.Encode())))
		if s.Seq()-before != c.changes || mustDo(t, s) != 0 {
			t.Errorf("%+v made %d changes", c, s.Seq()-before)
		}
	}
	published := s.Seq()
	if needed, again := s.Unprepared(ops[:1], false); needed != published || len(again) > 0 {
		t.Errorf("the write needs seq %d, and a rehearsal of %v", needed, again)
	}
	if set := mustDo(t, s, ops[0].Op); set == 0 || s.Seq() != published+2 { // its label, and the VM
		t.Errorf("the write itself made %d changes, and put the VM in set %d", s.Seq()-published, set)
	}
}

// Bug 1157.
func TestAChangeOfGroupsAndAnEditWaitForEachOther(t *testing.T) {
	s := withVMs(1)
	mustDo(t, s, setGroup("a"), setGroup("b"))
	edit, join, begin := Op{Op: setGroup("a", manyRules(1, api.In, "1")...)}, Op{Op: putFirstIn("b")}, Op{Op: inGroups(start(2, 1), "a")}
	for _, c := range []struct {
		first, second Op
		waits         bool
	}{{edit, join, true}, {join, edit, true}, {join, join, true}, {edit, begin, true}, {edit, edit, false}, {join, begin, false}} {
		later := must(Restore(bytes.NewReader(written(s.Snapshot()))))
		mustDo(t, later, c.first.Op)
		needed, _ := later.Unprepared([]Op{c.second}, false)
		if stage := FirstStage([]Op{c.first, c.second}); needed == later.Seq() != c.waits || len(stage) == 1 != c.waits {
			t.Errorf("after a %s at seq %d, a %s needs seq %d, and the first stage has %d ops", c.first.Verb, later.Seq(), c.second.Verb, needed, len(stage))
		}
	}
}
