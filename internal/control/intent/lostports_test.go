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
		return route.PortRules{Tenant: blue.ID, Body: route.NewGroup(0, 0, rules).Body, Ports: []route.Port{port}}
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
