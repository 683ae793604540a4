package intent

import (
	"bytes"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 1224.
func TestALostVMComesBackNoMoreOpenThanItWas(t *testing.T) {
	const narrow, open, unknown, toLostGroup, toWeb = 1001, 1002, 1003, 1004, 1005 // ports
	s := withVMs(2)
	raise(s, level.L12)
	do(s, setGroup("web", api.Rule{Direction: "in", Protocol: "tcp", Ports: "80,443"}))
	do(s, setGroup("https", api.Rule{Direction: "in", Protocol: "tcp", Ports: "443", CIDR: "10.0.0.0/24"}))
	do(s, setGroup("closed"))
	blue := s.tenants["blue"]
	web, _ := s.groupAt(blue, "web", 0)
	had := func(port route.Port, rules ...route.Rule) route.PortRules {
		return route.PortRules{Tenant: blue.ID, Body: route.NewGroup(0, 0, rules).Body, Ports: []route.Port{port}, Peers: lostNames("other", "again")}
	}
	s.BeginRestoredEpoch(1)
	s.NoteLostPorts([]route.PortRules{
		had(narrow, route.Rule{Protocol: 6, Ports: route.PortRange{First: 400, Last: 500}}),
		{Tenant: blue.ID, Ports: []route.Port{open}},
	})
	s.BeginRestoredEpoch(2) // of a backup that was taken before those came back
	s.NoteLostPorts([]route.PortRules{had(toLostGroup, route.Rule{Group: 999}), had(toWeb, route.Rule{Group: web.ID})})
	do(s, setGroup("again"))
	do(s, setGroup("from-again", api.Rule{Direction: "in", Group: "again"}))
	do(s, setGroup("from-web", api.Rule{Direction: "in", Group: "web"}))
	snapshot := written(s.Snapshot())

	for _, c := range []struct {
		port    route.Port
		groups  []string
		isSaved bool
	}{
		{narrow, nil, false}, {narrow, []string{"web"}, false}, {narrow, []string{"https", "web"}, false},
		{narrow, []string{"https"}, true}, {narrow, []string{"closed"}, true},
		{open, nil, true}, {open, []string{"web"}, true},
		{unknown, nil, false}, {unknown, []string{"web"}, true},
		{toLostGroup, []string{"from-again"}, true}, {toLostGroup, []string{"web"}, false}, {toLostGroup, []string{"from-web"}, false},
		{toWeb, []string{"from-web"}, true}, {toWeb, []string{"from-again"}, false},
	} {
		s := must(Restore(bytes.NewReader(snapshot)))
		op := inGroups(start(9, 1), c.groups...)
		op.Port = c.port.Name()
		problem := do(s, op).Problem
		if (problem == nil) != c.isSaved || problem != nil && problem.Code != api.CodeMoreOpen {
			t.Errorf("%+v: %v", c, problem)
		}
		if c.isSaved { // from then on it is like any other
			op.Groups = api.List{}
			if do(s, vmOp(api.Stop, 9, "")).Problem != nil || do(s, op).Problem != nil {
				t.Errorf("%+v: it cannot be started again in no group", c)
			}
		}
	}
}

// Bug 1570.
func TestALostVMThatHadTakenOverAPortComesBackNoMoreOpen(t *testing.T) {
	s := withVMs(2)
	raise(s, level.L12)
	do(s, setGroup("closed"))
	onPort := func(vm int, port route.Port, groups ...string) *api.Problem {
		op := inGroups(start(vm, 1), groups...)
		op.Port = port.Name()
		return do(s, op).Problem
	}
	const takenOver, onlyMoved = 1001, 1002
	onPort(7, takenOver)
	onPort(8, onlyMoved)
	s.BeginRestoredEpoch(1)
	s.NoteLostPorts([]route.PortRules{{Tenant: s.tenants["blue"].ID, Body: route.NewGroup(0, 0, nil).Body, Ports: []route.Port{takenOver, onlyMoved}, Named: []route.Port{takenOver}}})
	s.BeginRestoredEpoch(2)
	s.NoteLostPorts(nil)
	do(s, vmOp(api.Stop, 7, ""))
	do(s, vmOp(api.Stop, 8, ""))
	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	if problem := onPort(9, takenOver); problem == nil || problem.Code != api.CodeMoreOpen {
		t.Fatalf("a start in no group gets %v", problem)
	}
	if problem := onPort(9, takenOver, "closed"); problem != nil {
		t.Fatal(problem)
	}
	do(s, vmOp(api.Stop, 9, ""))
	if back, neverLost := onPort(9, takenOver), onPort(8, onlyMoved); back != nil || neverLost != nil {
		t.Errorf("a port that has been back gets %v, and one that was never lost %v", back, neverLost)
	}
}

// Bug 1570.
func TestALostGroupStandsForOnlyOneNewGroup(t *testing.T) {
	for name, c := range map[string]struct {
		had     []route.Rule
		isSaved bool
	}{
		"one group":               {[]route.Rule{{Group: 998}}, false},
		"two":                     {[]route.Rule{{Group: 998}, {Group: 999}}, true},
		"two, in the other order": {[]route.Rule{{Group: 998}, {Group: 999, Protocol: 6}}, true},
		"two, of which one fits":  {[]route.Rule{{Group: 998}, {Group: 999, Protocol: 17}}, false},
	} {
		s := withVMs(2)
		raise(s, level.L12)
		s.BeginRestoredEpoch(1)
		s.NoteLostPorts([]route.PortRules{{Tenant: s.tenants["blue"].ID, Body: route.NewGroup(0, 0, c.had).Body, Ports: []route.Port{1001}, Peers: lostNames("guests", "admins")}})
		do(s, setGroup("admins"))
		do(s, setGroup("guests"))
		do(s, setGroup("db", api.Rule{Direction: "in", Protocol: "tcp", Group: "admins"}, api.Rule{Direction: "in", Group: "guests"}))
		op := inGroups(start(9, 1), "db")
		op.Port = route.Port(1001).Name()
		if problem := do(s, op).Problem; (problem == nil) != c.isSaved || problem != nil && problem.Code != api.CodeMoreOpen {
			t.Errorf("%s: %v", name, problem)
		}
	}
}

func TestALostGroupStandsForNoGroupOfAnotherName(t *testing.T) {
	const admins = 998 // the id of a group that was lost
	s := withVMs(2)
	raise(s, level.L12)
	s.BeginRestoredEpoch(1)
	s.NoteLostPorts([]route.PortRules{{Tenant: s.tenants["blue"].ID, Body: route.NewGroup(0, 0, []route.Rule{{Group: admins}}).Body, Ports: []route.Port{1001}, Peers: lostNames("admins", "guests")}})
	do(s, setGroup("guests"))
	do(s, setGroup("db", api.Rule{Direction: "in", Group: "guests"}))
	op := inGroups(start(9, 1), "db")
	op.Port = route.Port(1001).Name()
	if do(s, op).Problem == nil {
		t.Error("a VM that was open only to admins has come back open to guests")
	}
}

// lostNames names the groups 998 and 999.
func lostNames(first, second string) map[route.SetID]route.NameDigest {
	return map[route.SetID]route.NameDigest{998: route.DigestOfName(first), 999: route.DigestOfName(second)}
}

// Bug 1570.
func TestAPortThatNoReflectorKnewComesBackInAGroup(t *testing.T) {
	s := withVMs(1)
	raise(s, level.L12)
	mustDo(t, s, setGroup("closed"), putFirstIn("closed"))
	first, _ := s.findVM(s.tenants["blue"], "vm-1")
	s.BeginRestoredEpoch(1)
	s.NoteLostPorts(nil)
	mustDo(t, s, vmOp(api.Stop, 1, ""))
	op := start(9, 1)
	op.Port = first.Port.Name()
	if problem := do(s, op).Problem; problem == nil || problem.Code != api.CodeMoreOpen {
		t.Errorf("a start in no group got %v", problem)
	}
}
