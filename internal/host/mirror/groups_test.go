package mirror

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func (w *world) putSet(set route.GroupSet) {
	u, o := w.update(), set.Object()
	o.Seq = u.To
	u.Objects = append(u.Objects, o)
	w.table.Apply(u)
}

// groupSteps words those of a plan's steps that bear on security groups. A set is its id and how many rules it has.
func groupSteps(steps []Step) string {
	var words []string
	for _, s := range steps {
		switch s.Op {
		case Wire, Unwire, Regroup:
			words = append(words, fmt.Sprint(s.Op, " ", s.Groups))
		case SetGroupSets:
			word := "sets"
			for _, id := range slices.Sorted(maps.Keys(*s.GroupSets)) {
				word += fmt.Sprintf(" %d:%d", id, len((*s.GroupSets)[id].Rules))
			}
			words = append(words, word)
		case FillPolicies:
			words = append(words, "fill")
		}
	}
	return strings.Join(words, ", ")
}

// A groupStory is a mirror with ports 1 and 2, for the VMs at those offsets.
type groupStory struct {
	*world
	*Mirror
	t *testing.T
}

func newGroupStory(t *testing.T) groupStory {
	w := newWorld()
	m := New(w.table)
	m.SetPort(1, true)
	m.SetPort(2, true)
	return groupStory{w, m, t}
}

// run places a VM, and says that its tenant's groups last changed at a seq.
func (s groupStory) run(vm uint32, set route.SetID, rules route.Seq) {
	seq := s.next()
	s.world.table.Assign(&wire.Assign{Through: seq, VMs: []wire.Assignment{
		{Key: route.KeyOf(1, vm), Seq: seq, Port: route.Port(vm), Groups: route.GroupsOf(set, false), Rules: rules}}})
}

// feed brings a change of a set that was made at a seq.
func (s groupStory) feed(seq route.Seq, set route.GroupSet) {
	o := set.Object()
	o.Seq = seq
	s.world.table.Apply(&wire.Update{From: s.world.table.Cursor(), To: seq, Objects: []route.Object{o}})
}

func (s groupStory) expect(when, want string) {
	s.t.Helper()
	if got := groupSteps(s.Plan(0)); got != want {
		s.t.Fatalf("%s, the steps are %q, and not %q", when, got, want)
	}
}

func groupWith(id route.SetID, rules int) route.GroupSet {
	return route.NewGroup(1, id, slices.Repeat([]route.Rule{{Protocol: uint8(140 + id)}}, rules))
}

func TestAPortNeverHasASetWhoseRulesTheKernelCouldLack(t *testing.T) {
	s := newGroupStory(t)
	s.run(1, 1, 0)
	s.expect("with a VM ahead of its group", "")
	s.putSet(groupWith(1, 3))
	s.putSet(groupWith(2, 1))
	s.expect("once the group has come", "sets 0:0 1:3 2:1, wire 1")
	s.putSet(route.NewGroup(2, 1, nil))
	s.expect("after a change of a tenant with no VM here", "")

	s.run(1, 3, 0)
	s.expect("with a VM ahead of its new combination", "")
	s.putSet(route.NewCombination(1, 3, []route.SetID{1, 2}))
	s.expect("once that has come", "sets 0:0 1:3 2:1 3:4, regroup 3")
	s.run(1, 2, 0)
	s.putSet(route.GroupSet{Tenant: 1, ID: 3, Kind: route.KindCombination})
	s.expect("when the VM leaves it", "sets 0:0 1:3 2:1, regroup 2")

	s.run(1, 4, 0)
	s.expect("with a set that never comes", "")
	s.assign(route.KeyOf(1, 1), wire.Stop, 0)
	s.setTenant(route.Tenant{ID: 1})
	s.expect("when the tenant goes", "unwire 2, sets")
	s.expect("in the end", "")
}

// Bug 1150.
func TestAPortHasNoOlderRulesThanItsGroups(t *testing.T) {
	s := newGroupStory(t)
	s.putSet(groupWith(1, 1))
	s.putSet(groupWith(2, 1))
	s.run(1, 1, s.seq)
	s.expect("with no newer rules than the table's", "sets 0:0 1:1 2:1, wire 1")

	before := s.world.table.Cursor()
	first, second := s.next(), s.next()
	s.run(1, 2, second)
	s.run(2, 2, second)
	s.expect("with two VMs ahead of two edits", "")
	s.feed(first, groupWith(1, 2))
	s.expect("after the edit of the group that the first has left", "sets 0:0 1:2 2:1")
	if s.Enforced() != before {
		t.Errorf("a port has the rules of seq %d, and the host would report %d", before, s.Enforced())
	}
	s.feed(second, groupWith(2, 0))
	s.expect("after both", "sets 0:0 1:2 2:0, regroup 2, wire 2")
	if s.Enforced() != second {
		t.Errorf("the ports have the rules of seq %d, and the host would report %d", second, s.Enforced())
	}
}

// Bug 1153.
func TestAnEditOfAGroupOfManyCombinationsRewritesItsRulesOnce(t *testing.T) {
	const base, combinations = 1, 100
	s := newGroupStory(t)
	s.SetLevel(level.L12)
	s.putSet(groupWith(base, 400))
	for id := route.SetID(2); id < 2+combinations; id++ {
		s.putSet(groupWith(id, 100))
		s.putSet(route.NewCombination(1, id+combinations, []route.SetID{base, id}))
	}
	s.run(1, base, s.seq)
	had := map[policy.Digest]bool{}
	newRules := func() (rules int) {
		for more := true; more; more = s.Unfinished() {
			for _, step := range s.Plan(0) {
				if step.Op != SetGroupSets {
					continue
				}
				for _, set := range *step.GroupSets {
					for _, p := range append(set.Parts, policy.Part{Policy: set.Policy, Digest: set.Digest(1)}) {
						if !had[p.Digest] {
							rules += len(p.Rules)
						}
						had[p.Digest] = true
					}
				}
			}
		}
		return rules
	}
	newRules()
	s.putSet(groupWith(base, 399))
	if n := newRules(); n != 399 {
		t.Errorf("the kernel compiles %d rules", n)
	}
}

func TestAnEditOfManyGroupsIsDoneInParts(t *testing.T) {
	const groups, rules = 100, 500
	s := newGroupStory(t)
	s.putSet(groupWith(1, 1))
	s.run(1, 1, s.seq)
	s.Plan(0)

	before, plans := s.Enforced(), 0
	for id := range route.SetID(groups) {
		s.putSet(groupWith(1+id, rules))
	}
	edited := s.seq
	for ; groupSteps(s.Plan(0)) == "fill"; plans++ {
		if !s.Unfinished() || s.Enforced() != before {
			t.Fatalf("in part %d, unfinished is %v, and the host would report %d", plans, s.Unfinished(), s.Enforced())
		}
		s.putSet(groupWith(1, plans)) // which must not put the first edit off
	}
	if want := groups * rules / part; plans < want-2 || plans > want || s.Enforced() != edited || !s.Unfinished() {
		t.Errorf("after %d parts, the host would report %d for an edit at %d, and unfinished is %v", plans, s.Enforced(), edited, s.Unfinished())
	}
}

func TestNoPolicyHasPartsWhileTheHostMayGoBack(t *testing.T) {
	s := newGroupStory(t)
	s.SetLevel(level.L11)
	s.putSet(groupWith(1, 499))
	for id := route.SetID(2); id < 50; id++ {
		s.putSet(groupWith(id, 1))
		s.putSet(route.NewCombination(1, 100+id, []route.SetID{1, id}))
	}
	s.run(1, 1, s.seq)
	anyParts := func() (found bool) {
		for more := true; more; more = s.Unfinished() {
			for _, step := range s.Plan(0) {
				found = found || step.Op == SetGroupSets && len((*step.GroupSets)[102].Parts) > 0
			}
		}
		return found
	}
	before := anyParts()
	s.SetLevel(level.L12)
	if after := anyParts(); before || !after {
		t.Errorf("there are parts at level 11: %v; at level 12: %v", before, after)
	}
	s.SetLevel(level.L11) // bug 1574
	version := s.groupSets[1].version
	if anyParts() || s.groupSets[1].version == version {
		t.Error("the kernel keeps its parts after a restore to level 11")
	}
}

func TestALargeTenantsFirstVMWaitsOnlyForItsOwnRules(t *testing.T) {
	s := newGroupStory(t)
	for id := range route.SetID(100) {
		s.putSet(groupWith(1+id, 500))
	}
	s.run(1, 2, s.seq)
	if got := groupSteps(s.Plan(0)); !strings.HasPrefix(got, "sets 0:0 1:0 2:500 3:0 ") || !strings.HasSuffix(got, " 100:0, wire 2") {
		t.Fatalf("the first steps are %q", got)
	}
	s.set(route.KeyOf(2, 1), route.Announced, 2)
	got := groupSteps(s.Plan(0))
	if got != "fill" || s.Enforced() != s.seq {
		t.Errorf("the next are %q, and the host would report %d of %d", got, s.Enforced(), s.seq)
	}
	for s.Unfinished() {
		got = groupSteps(s.Plan(0))
	}
	if !strings.HasPrefix(got, "sets 0:0 1:500 2:500 3:500 ") || !strings.HasSuffix(got, "regroup 2") {
		t.Errorf("the last are %q", got)
	}
}

func (s groupStory) feedObject(o route.Object) {
	u := s.update()
	o.Seq = u.To
	u.Objects = append(u.Objects, o)
	s.world.table.Apply(u)
}

// Bug 1157.
func TestNoVersionIsMadeFromTheMiddleOfAnAtomicBatch(t *testing.T) {
	s := newGroupStory(t)
	s.putSet(route.NewGroup(1, 1, nil))
	s.run(1, 1, s.world.table.Cursor())
	s.expect("at first", "sets 0:0 1:0, wire 1")
	s.feedObject(route.Object{Kind: route.KindBatch, ID: 1, Body: "\x00"})
	s.putSet(route.NewGroup(1, 1, make([]route.Rule, 2)))
	s.expect("inside the batch", "")
	if s.Unfinished() || s.Enforced() >= s.world.table.Cursor() {
		t.Errorf("inside the batch, unfinished is %v, and seq %d is enforced", s.Unfinished(), s.Enforced())
	}
	s.putSet(route.NewGroup(1, 1, make([]route.Rule, 1)))
	s.feedObject(route.Object{Kind: route.KindBatch, ID: 1})
	s.expect("after it", "sets 0:0 1:1, regroup 1")
}

// Bug 1441. What a baseline does not allow comes unsettled, and a set with no rules yet cannot settle it.
func TestAPreviewIsNotReportedWhileItsTenantHasABaseline(t *testing.T) {
	s := newGroupStory(t)
	for id := range route.SetID(100) {
		s.putSet(groupWith(1+id, 500))
	}
	s.feedObject(route.Baseline{GroupSet: route.NewGroup(1, 3, nil)}.Object())
	s.run(1, 2, s.seq)
	s.Plan(0)
	s.set(route.KeyOf(2, 1), route.Announced, 2)
	if got := groupSteps(s.Plan(0)); got != "fill" || s.Enforced() == s.seq {
		t.Errorf("the steps are %q, and the host would report %d of %d", got, s.Enforced(), s.seq)
	}
}

// Bug 891. The second VM was stopped before those rules were made, and its guest runs on.
func TestAVMThatHasLeftLosesItsPortBeforeBroughtRulesTakeEffect(t *testing.T) {
	s := newGroupStory(t)
	s.putSet(groupWith(1, 1))
	s.putSet(groupWith(2, 1))
	rules := s.seq
	s.run(1, 1, rules)
	s.run(2, 2, rules)
	s.Plan(0)
	data := wire.EncodeGroups([]wire.TenantGroups{{Tenant: 1, Kept: []route.SetID{2}, Objects: []route.Object{groupWith(1, 2).Object()}, VMs: []route.Key{route.KeyOf(1, 1)}}})
	s.world.table.TakeGroups(&wire.SignedGroups{To: self, AsOf: s.seq + 9, Parts: 1, Data: data}, 1)
	s.expect("with the brought groups", "unwire 2, sets 0:0 1:2 2:1, regroup 1")
}
