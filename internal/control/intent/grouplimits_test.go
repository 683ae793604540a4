package intent

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// isSavedAtomically fails unless a batch is either saved in one step, or refused for a limit with no change.
func isSavedAtomically(t *testing.T, s *State, ops ...api.Op) bool {
	t.Helper()
	cmd, before := Command{Atomic: true}, s.Seq()
	for _, op := range ops {
		cmd.Ops = append(cmd.Ops, Op{Op: op})
	}
	results := s.Apply(cmd).Results
	if slices.ContainsFunc(results, func(r api.Result) bool { return r.Problem != nil && r.Problem.Code == api.CodeOverQuota }) && s.Seq() == before {
		return false
	}
	changes, _ := s.Since(before, 1000)
	if len(changes) == 0 || changes[0].Object == nil || changes[0].Object.Kind != route.KindBatch {
		t.Fatalf("the batch did not begin with its mark: %v", results[0].Problem)
	}
	return true
}

// Bug 1602.
func TestAnAtomicBatchsRulesAreCountedAtItsEnd(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	rules := manyRules(300, api.In, "1")
	mustDo(t, s, setGroup("a", rules...), setGroup("b"), setGroup("c", rules...), putFirstIn("a", "b"))
	if isSavedAtomically(t, s, setGroup("b", rules...), setGroup("a", rules[:201]...)) || isSavedAtomically(t, s, putFirstIn("a", "c"), setGroup("d")) {
		t.Error("a VM is left with over 500 rules")
	}
	if do(s, setGroup("b", rules...)).Problem == nil {
		t.Error("a single write gives a VM 600 rules")
	}
	if !isSavedAtomically(t, s, setGroup("b", rules...), setGroup("a", rules[:200]...)) || !isSavedAtomically(t, s, setGroup("a", rules...), vmOp(api.Stop, 1, "")) {
		t.Error("a batch that ends within the limits is refused")
	}
}

// Bug 1602.
func TestAnAtomicBatchsGroupsAreCountedAtItsEnd(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	for i := range api.MaxTenantGroups {
		mustDo(t, s, setGroup(fmt.Sprint("old-", i)))
	}
	replace := func(made, deleted int) (ops []api.Op) {
		for i := range made {
			ops = append(ops, setGroup(fmt.Sprint("new-", i)))
		}
		for i := range deleted {
			ops = append(ops, api.Op{Verb: api.DeleteGroup, Tenant: "blue", Name: fmt.Sprint("old-", i)})
		}
		return ops
	}
	if isSavedAtomically(t, s, replace(2, 1)...) || isSavedAtomically(t, s, replace(mostOverdrawn+1, mostOverdrawn+1)...) {
		t.Error("a batch ends with too many groups, or takes too many ids on its way")
	}
	if !isSavedAtomically(t, s, replace(mostOverdrawn, mostOverdrawn)...) {
		t.Error("a batch that ends within the limits is refused")
	}
}

// Bug 1157. Without an alias, what a VM sends from a prefix has its set as its own host has it.
func TestEveryMemberOfAPrefixHasAnAlias(t *testing.T) {
	s := withVMs(mostAliases + 1)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"))
	var names []string
	for v := range all(s.vms) {
		names = append(names, v.name)
	}
	for i, via := range slices.Collect(slices.Chunk(names, 48)) {
		mustDo(t, s, setPrefix(fmt.Sprint("p", i), fmt.Sprintf("100.64.%d.0/24", i), strings.Join(via, " "), ""))
	}
	knownbug.Expect(t, knownbug.Bug{ID: "1157", Failure: "has no alias"}, func() error {
		for v := range all(s.vms) {
			if v.alias == 0 {
				return errors.New(v.name + " has no alias")
			}
		}
		return nil
	})
}
