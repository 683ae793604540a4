package intent

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func setGroup(name string, rules ...api.Rule) api.Op {
	return api.Op{Verb: api.PutGroup, Tenant: "blue", Name: name, Rules: api.RulesOf(rules...)}
}

func inGroups(op api.Op, groups ...string) api.Op {
	op.Groups = api.ListOf(groups...)
	return op
}

func manyRules(n int, direction, ports string) []api.Rule {
	return slices.Repeat([]api.Rule{{Direction: direction, Protocol: "tcp", Ports: ports}}, n)
}

func TestOnlyANewCombinationOfGroupsIsFedToOtherHosts(t *testing.T) {
	s := withVMs(2)
	do(s, setGroup("a"))
	do(s, setGroup("b"))
	for _, c := range []struct {
		op   api.Op
		want string // the verbs, and a star for each change that is fed
	}{
		{inGroups(start(3, 1), "a"), "start"},
		{inGroups(start(4, 1), "a", "b"), "put_combination* start"},
		{inGroups(start(5, 2), "b", "a"), "start"},
		{inGroups(vmOp(api.SetGroups, 5, ""), "a", "b"), ""},
		{vmOp(api.Stop, 4, ""), "stop"},
		{inGroups(vmOp(api.SetGroups, 5, ""), "b"), "set_groups delete_combination*"},
	} {
		before := s.Seq()
		result := do(s, c.op)
		changes, _ := s.Since(before, 10)
		records, _, _ := must(Restore(bytes.NewReader(written(s.Snapshot())))).Records(theServer, "blue", before, 10)
		var got []string
		for i, r := range records {
			got = append(got, string(r.Verb)+map[bool]string{true: "*"}[changes[i].Fed()])
			if r.VM != "" && (r.Groups != result.VM.Groups || changes[i].Groups == 0) {
				t.Errorf("%+v has the record %+v", c.op, r)
			}
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%+v made the changes %v", c.op, got)
		}
	}
}

func TestGroupsAndTheirAnswersOutlastARestore(t *testing.T) {
	s := withVMs(2)
	ops := []api.Op{setGroup("a"), setGroup("b", api.Rule{Direction: api.In, Ports: "1-9,80", Group: "a"}), inGroups(start(3, 1), "a", "b"),
		vmOp(api.Move, 3, "host-2"), inGroups(vmOp(api.SetGroups, 1, ""), "b", "a"), vmOp(api.Stop, 3, "")}
	ops[4].Untracked = true
	var first []api.Result
	for i := range ops {
		ops[i].Key = fmt.Sprint("key-", i)
		first = append(first, do(s, ops[i]))
	}
	restored := must(Restore(bytes.NewReader(written(s.Snapshot()))))
	for i, op := range ops {
		if again := do(restored, op); again.Status != 200 || !reflect.DeepEqual(again, first[i]) {
			t.Errorf("%+v got %+v, and then %+v", op, first[i], again)
		}
	}
	restored.BeginRestoredEpoch(1)
	image := restored.Snapshot().Image()
	vm, _ := restored.VM("blue", "vm-1")
	if vm.Groups.String() != "a,b" || !image.Home[0].Groups.Untracked() || route.CountKind(image.Objects, route.KindGroup) != 2 || route.CountKind(image.Objects, route.KindCombination) != 1 {
		t.Errorf("after a restore there is %+v, and reflectors get %+v", vm, image)
	}

	// A host may still have the group that the lost history made next.
	idOf := func(s *State, name string) route.SetID {
		do(s, setGroup(name))
		g, _ := s.groupAt(s.tenants["blue"], name, 0)
		return g.ID
	}
	if idOf(s, "lost") == idOf(restored, "new") {
		t.Error("a new epoch uses an id of the history that was given up")
	}
	do(s, vmOp(api.Stop, 1, ""))
	do(s, vmOp(api.Stop, 2, ""))
	do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
	if s = must(Restore(bytes.NewReader(written(s.Snapshot())))); s.groups.byID.Len() != 0 {
		t.Error("a deleted tenant has left groups")
	}
}

func TestADeletedGroupsIDRestsForAWholeRound(t *testing.T) {
	s := withVMs(1)
	blue := s.tenants["blue"]
	do(s, setGroup("old"))
	blue.security.issued = uint64(route.MaxSet) // so its id is the next to be looked at
	do(s, api.Op{Verb: api.DeleteGroup, Tenant: "blue", Name: "old"})
	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	issued := 0
	for s.issueSetID(s.tenants["blue"]) != 1 {
		issued++
	}
	if issued != int(route.MaxSet)-1 {
		t.Errorf("it was used again after %d others", issued)
	}
}

func TestNoWriteGivesAHostMoreRulesThanItCanEnforce(t *testing.T) {
	s := withVMs(1)
	var tooMany []string
	for n := range api.MaxVMGroups + 1 {
		tooMany = append(tooMany, fmt.Sprint("g", n))
	}
	for _, c := range []struct {
		op     api.Op
		status int
	}{
		{setGroup("a", manyRules(251, api.In, "1,2")...), 422},
		{setGroup("a", append(manyRules(300, api.In, "1"), manyRules(500, api.Out, "1")...)...), 200},
		{setGroup("b", manyRules(201, api.In, "1")...), 200},
		{inGroups(start(2, 1), "a", "b"), 409},
		{setGroup("b", manyRules(200, api.In, "1")...), 200},
		{inGroups(start(2, 1), "a", "b"), 200},
		{setGroup("b", manyRules(1, api.Out, "1")...), 409},
		{setGroup("a"), 200},
		{setGroup("b", manyRules(500, api.Out, "1")...), 200},
		{inGroups(start(3, 1), tooMany...), 422},
	} {
		before := s.Seq()
		r := do(s, c.op)
		if r.Status != c.status || r.Problem != nil && s.Seq() != before {
			t.Errorf("%.200v got %d %v", c.op, r.Status, r.Problem)
		}
		if changes, _ := s.Since(s.Seq()-1, 1); r.Group != nil && len(changes[0].Object.Body) > int(s.Seq()-before)*bytesPerSeq {
			t.Errorf("a group of %d bytes took %d seqs", len(changes[0].Object.Body), s.Seq()-before)
		}
	}

	const costOfEach = 500 * 30
	saved := 0
	for do(s, setGroup(fmt.Sprint("wide-", saved), manyRules(500, api.In, "1-65534")...)).Problem == nil {
		saved++
	}
	if saved != api.MaxTenantRules/costOfEach {
		t.Errorf("a tenant could have %d groups of the costliest rules", saved)
	}
}

// Bug 1901.
func TestAChangeOfGroupsCanKeepUntracked(t *testing.T) {
	for _, untracked := range []bool{false, true} {
		s := withVMs(1)
		raise(s, level.L12)
		first, keeping, opening := putFirstIn("a"), putFirstIn("b"), vmOp(api.SetGroups, 1, "")
		first.Untracked = untracked
		keeping.KeepUntracked = true
		keeping.Key = "k"
		opening.KeepUntracked = true
		mustDo(t, s, setGroup("a"), setGroup("b"), first)
		kept, open, repeat := do(s, keeping).VM, do(s, opening).VM, do(s, keeping).VM
		if kept.Untracked != untracked || open.Untracked || *repeat != *kept {
			t.Errorf("with untracked %v: got %+v, %+v and %+v", untracked, kept, open, repeat)
		}
	}
}
