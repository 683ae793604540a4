package intent

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A viewAtCursor is what a host with some cursor knows of one address and of the rules, and who was at that address then.
type viewAtCursor struct {
	seq, rules route.Seq
	label      route.Label
	vm         vm
}

func (m viewAtCursor) sends() route.SetID {
	if m.label.Sent != m.label.Set {
		return m.label.Sent.Set()
	}
	return m.vm.Groups.Set()
}

func (m viewAtCursor) reads(label route.SetID) route.SetID {
	if slices.Contains(m.label.Read, label) {
		return m.label.Set.Set()
	}
	return label
}

// Bug 1157. VMs come and go at one address, and change their groups among edits. The hosts of a packet's two ends have any cursors that the server allows for.
func TestAtAnyTwoCursorsALabelIsReadAsAStateThatTheIntentHad(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := withVMs(1)
		raise(s, level.L12)
		mustDo(t, s, setGroup("a"), setGroup("b"), setGroup("c"))
		blue := s.tenants["blue"]
		first, _ := s.findVM(blue, "vm-1")
		var past []viewAtCursor
		slowest := 0 // an index of past
		note := func() {
			v, _ := s.findVM(blue, "vm-1")
			past = append(past, viewAtCursor{s.Seq(), blue.lastChanges.edited, s.labelOf(first.Key), v})
		}
		progress := func() HostProgress { return HostProgress{Converged: past[slowest].seq} }
		apply := func(ops ...api.Op) {
			cmd := Command{Atomic: len(ops) > 1}
			for _, op := range ops {
				cmd.Ops = append(cmd.Ops, Op{Op: op})
			}
			s.SetReach(cmd.Ops, progress())()
			if len(ops) == 0 {
				cmd.Labels = s.SettledLabels(progress(), 1)()
			}
			for _, r := range s.Apply(must(DecodeCommand(cmd.Encode()))).Results {
				if r.Problem != nil {
					t.Fatal(r.Problem)
				}
			}
			note()
		}
		note()
		for step := range 40 {
			groups := [][]string{nil, {"a"}, {"b"}, {"c"}}[random.IntN(4)]
			edit := setGroup("a", manyRules(1+step, api.In, "1")...)
			switch random.IntN(7) {
			case 0, 1:
				apply(putFirstIn(groups...))
			case 2:
				apply(edit)
			case 3:
				apply(putFirstIn(groups...), edit)
			case 4:
				again := inGroups(start(1, 1), groups...)
				again.Address = blue.Addr(first.Key).String()
				apply(vmOp(api.Stop, 1, ""))
				apply(again)
			default:
				slowest = min(slowest+random.IntN(10), len(past)-1)
				apply()
			}
			for _, sender := range past[slowest:] {
				for _, receiver := range past[slowest:] {
					read := receiver.reads(sender.sends())
					wasSo := slices.ContainsFunc(past, func(m viewAtCursor) bool {
						return m.vm.Port == sender.vm.Port && m.vm.Groups.Set() == read && (m.rules == receiver.rules || receiver.vm.Port != m.vm.Port)
					})
					isNoSet := read != 0 && s.groups.withID(blue.ID, read) == nil
					if sender.vm.Port != 0 && (receiver.vm.Port == sender.vm.Port || receiver.seq < sender.seq && !isNoSet) && !wasSo {
						t.Fatalf("seed %d: set %d is what\n%+v reads of\n%+v", seed, read, receiver, sender)
					}
				}
			}
		}
		if snapshot := written(s.Snapshot()); !bytes.Equal(snapshot, written(must(Restore(bytes.NewReader(snapshot))).Snapshot())) {
			t.Fatalf("seed %d: a snapshot does not come back whole", seed)
		}
		for range 3 {
			slowest = len(past) - 1
			apply()
		}
		if s.objects.Count(route.KindLabel)+s.objects.Count(route.KindBatch) > 0 {
			t.Fatalf("seed %d: every host has every change, and %v are left", seed, s.objects.Sorted())
		}
	}
}

// Bug 1157.
func TestAVMThatKeepsItsOldLabelSendsANewAliasAtOnce(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"), setGroup("a", manyRules(1, api.In, "1")...), putFirstIn("a"))
	blue := s.tenants["blue"]
	s.giveAliases(blue, []string{"vm-1"}, false)
	v, _ := s.findVM(blue, "vm-1")
	if l := s.labelOf(v.Key); l.Sent == l.Set || l.NewAlias || v.alias == 0 {
		t.Errorf("the VM has the alias %d, and the label %+v", v.alias, l)
	}
}

// Bug 1600.
func TestAParkedVMsReturnFollowsEarlierEditsOfRules(t *testing.T) {
	s := withVMs(2)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"), putFirstIn("a"), setGroup("a", manyRules(1, api.In, "1")...))
	edited := s.Seq()
	waitsFor := func(mayBeBehind bool) (needed route.Seq, firstStage int) {
		ops := []Op{{Op: setGroup("a")}, {Op: vmOp(api.Move, 1, "host-2")}}
		s.MarkReturns(ops, mayBeBehind)
		needed, _ = s.Unprepared(ops[1:], false)
		return needed, len(FirstStage(ops))
	}
	if needed, stage := waitsFor(false); needed != 0 || stage != 2 {
		t.Errorf("a plain move waits for seq %d, and the first stage has %d ops", needed, stage)
	}
	if needed, _ := waitsFor(true); needed != edited { // Bug 2071.
		t.Errorf("on a server that may lack a park, a move waits for seq %d and not %d", needed, edited)
	}
	mustDo(t, s, vmOp(api.Park, 1, ""))
	if needed, stage := waitsFor(false); needed != edited || stage != 1 {
		t.Errorf("a return waits for seq %d and not %d, and the first stage has %d ops", needed, edited, stage)
	}
}

// Bug 1441. No host has heard of the group new, and the VM still sends its label after it has left.
func TestALabelThatIsStillSentGetsABaselineThoughItsSetIsEmpty(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	mustDo(t, s, setGroup("new"), setGroup("closed"), putFirstIn("closed"))
	for _, group := range []string{"new", "closed"} {
		s.Apply(Command{Ops: []Op{{Op: putFirstIn(group), Reach: Reach{Groups: s.Seq()}}}})
	}
	mustDo(t, s, setGroup("new", api.Rule{Direction: "out"}), putFirstIn("new"))
	v, _ := s.findVM(s.tenants["blue"], "vm-1")
	o, _ := s.Object(route.KindBaseline, uint64(route.BaselineKey(v.Key.Tenant(), v.Groups.Set())))
	if b, _ := o.Baseline(); o.Deleted() || b.EncodedRules() != "" {
		t.Errorf("the label is %+v, and its baseline %v", s.labelOf(v.Key), o)
	}
}

// Bug 891.
func TestAStartTakesAnAddressWhereItWouldBeMisreadOnlyIfItsBlockHasNoOther(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	blue := s.tenants["blue"]
	first, _ := s.findVM(blue, "vm-1")
	mustDo(t, s, setGroup("a"), putFirstIn("a"), putFirstIn(), vmOp(api.Stop, 1, ""))
	last := int(blue.BlockSize() - first.Key.Offset()%blue.BlockSize())
	for n := 1; n <= last; n++ {
		mustDo(t, s, inGroups(start(n, 1), "a"))
		if v, _ := s.findVM(blue, fmt.Sprint("vm-", n)); (v.Key == first.Key) != (n == last) {
			t.Errorf("VM %d of %d has %v", n, last, blue.Addr(v.Key))
		}
	}
}

// Bug 1707.
func TestTheSuccessorOfAVMThatOnlyBecameUntrackedSendsItsOwnSet(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	first, untrack := inGroups(start(1, 1), "a"), putFirstIn("a")
	first.Address = "10.0.0.1"
	untrack.Untracked = true
	mustDo(t, s, vmOp(api.Stop, 1, ""), setGroup("a"), first, untrack, vmOp(api.Stop, 1, ""), first)
	v, _ := s.findVM(s.tenants["blue"], "vm-1")
	if l := s.labelOf(v.Key); l.Sent != l.Set {
		t.Errorf("the label is %+v", l)
	}
}

// Bug 1907. A host that is behind takes whatever VM is at that address to be untracked.
func TestATrackedVMAvoidsTheAddressOfOneThatBecameUntracked(t *testing.T) {
	const stepsOfALabel = 3
	for settled := range stepsOfALabel + 1 {
		s := withVMs(1)
		raise(s, level.L12)
		untrack := putFirstIn("a")
		untrack.Untracked = true
		mustDo(t, s, vmOp(api.Stop, 1, ""), setGroup("a"), inGroups(start(1, 1), "a"), untrack)
		first, _ := s.findVM(s.tenants["blue"], "vm-1")
		for range settled {
			s.Apply(Command{Labels: s.SettledLabels(HostProgress{Converged: s.Seq()}, 1)()})
		}
		mustDo(t, s, vmOp(api.Stop, 1, ""), inGroups(start(2, 1), "a"))
		if next, _ := s.findVM(s.tenants["blue"], "vm-2"); (next.Key == first.Key) != (settled == stepsOfALabel) {
			t.Errorf("after %d steps of the label of %v, the next VM has %v", settled, first.Key, next.Key)
		}
	}
}

func TestAServerThatIsBehindAllowsForAParkedVMsFirstGroup(t *testing.T) {
	s := withVMs(2)
	raise(s, level.L12)
	mustDo(t, s, setGroup("a"))
	ops := []Op{{Op: vmOp(api.Move, 1, "host-2")}}
	s.MarkReturns(ops, true)
	knownbug.Expect(t, knownbug.Bug{ID: "2071", Failure: "waits for no edit"}, func() error {
		if !ConcernGroups(ops) {
			return errors.New("the move waits for no edit, though the server may lack a park and a change of groups")
		}
		return nil
	})
}
