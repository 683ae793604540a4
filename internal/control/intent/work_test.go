package intent

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func weighed(s *State, atomic bool, requested ...api.Op) (ops []Op, sum Work, _ *api.Problem) {
	for _, op := range requested {
		ops = append(ops, Op{Op: op})
	}
	problem := s.Weigh(ops, atomic)()
	for _, op := range ops {
		sum += op.Work
	}
	return ops, sum, problem
}

func manyPrefixes(n int, via string) (ops []api.Op) {
	for i := range n {
		ops = append(ops, setPrefix(fmt.Sprint("p", i), fmt.Sprintf("100.%d.%d.0/24", 64+i/256, i%256), via, ""))
	}
	return ops
}

// Bug 1222.
func TestTheWorkOfOpsCoversWhatHostsAreSent(t *testing.T) {
	ports := strings.Repeat("80,", 499) + "80"
	stop := vmOp(api.Stop, 1, "")
	for name, c := range map[string]struct{ before, ops []api.Op }{
		"ports and an IPv6 CIDR":   {nil, []api.Op{setGroup("g", api.Rule{Direction: "in", Protocol: "tcp", Ports: ports, CIDR: "2001:db8::/48"})}},
		"ports and an IPv4 CIDR":   {nil, []api.Op{setGroup("g", api.Rule{Direction: "in", Protocol: "tcp", Ports: ports, CIDR: "10.0.0.0/8"})}},
		"ports and a group":        {nil, []api.Op{setGroup("g", api.Rule{Direction: "in", Protocol: "tcp", Ports: ports, Group: "g"})}},
		"many rules":               {nil, []api.Op{setGroup("g", manyRules(500, "in", "80")...)}},
		"a member's stop":          {manyPrefixes(500, "vm-1 vm-2"), []api.Op{stop}},
		"prefixes and then a stop": {nil, append(manyPrefixes(500, "vm-1 vm-2"), stop)},
	} {
		s := withVMs(2)
		do(s, api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: s.tenants["blue"].CIDR.String(), CIDR6: "fd00:1::/64"})
		for _, op := range c.before {
			do(s, op)
		}
		ops, work, _ := weighed(s, false, c.ops...)
		last := len(ops) - 1
		s.Apply(Command{At: epoch, Ops: ops[:last]})
		before := s.Seq()
		problem := do(s, c.ops[last]).Problem
		changes, _ := s.Since(before, 1000)
		var sent Work
		for _, change := range changes {
			if change.Object != nil {
				sent += objectWork + Work(len(change.Object.Body))
			}
		}
		if problem != nil || sent < 3000 || ops[last].Work+ordinaryWork < sent*3/4 || work > 8*sent {
			t.Errorf("%s: weighed at %d, and hosts are sent %d: %v", name, ops[last].Work, sent, problem)
		}
	}
}

func TestEverydayOpsAreNoExtraWork(t *testing.T) {
	s := withVMs(2)
	for _, op := range []api.Op{
		setGroup("a", api.Rule{Direction: "out"}), inGroups(start(3, 1), "a"), vmOp(api.Move, 3, "host-2"), vmOp(api.Park, 3, ""),
		setPrefix("p", "100.64.0.0/24", "vm-1 vm-2", ""), setPrefix("p", "100.64.0.0/24", "vm-2 vm-3", "vm-1"), vmOp(api.Stop, 3, ""),
	} {
		if _, work, _ := weighed(s, false, op); work != 0 || do(s, op).Problem != nil {
			t.Errorf("%s is %d of work", op.Verb, work)
		}
	}
}

// Bug 1221. Each of these deletions is refused, after a walk through all that names the group.
func TestOpsOnAGroupThatMuchDependsOnAreHeavy(t *testing.T) {
	s := withVMs(2)
	do(s, setGroup("base"))
	var users []api.Op
	for i := range 500 {
		users = append(users, setGroup(fmt.Sprint("g", i), api.Rule{Direction: "in", Group: "base"}))
	}
	deletions := slices.Repeat([]api.Op{{Verb: api.DeleteGroup, Tenant: "blue", Name: "base"}}, 500)
	if _, _, problem := weighed(s, true, slices.Concat(users, deletions)...); problem == nil {
		t.Error("a batch that makes the dependents itself is let in")
	}
	for _, op := range users {
		do(s, op)
	}
	if _, _, problem := weighed(s, false, deletions...); problem == nil {
		t.Error("a batch of the deletions is let in")
	}
	if _, _, problem := weighed(s, false, deletions[:10]...); problem != nil {
		t.Error(problem)
	}
}

// Bug 2101. A tenant's first group goes through the members of all its prefixes.
func TestEachFirstGroupIsChargedForItsTenantsPrefixes(t *testing.T) {
	s := withVMs(4)
	mustDo(t, s, manyPrefixes(1000, "vm-1 vm-2 vm-3 vm-4")...)
	var distinct []api.Op
	for i := range 1000 {
		distinct = append(distinct, setGroup(fmt.Sprint("g", i)))
	}
	if _, _, problem := weighed(s, false, distinct...); problem != nil {
		t.Errorf("only one of these is the first: %v", problem)
	}
	inTurn := slices.Repeat([]api.Op{setGroup("g"), deletionOf("g")}, 500)
	if _, _, problem := weighed(s, false, inTurn...); problem == nil {
		t.Error("500 first groups are let in")
	}
}
