package lab

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestPlanSpreadsHostsEvenly(t *testing.T) {
	plan, err := NewPlan(Options{Hosts: 8, Controls: 1, Reflectors: 2}, strings.Fields("a b c d e f"))
	must(t, err)
	const want = "[{a control-1} {b reflector-1} {c reflector-2} {d host-1..host-3} {e host-4..host-6} {f host-7..host-8}]"
	if got := fmt.Sprint(plan.Shares()); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}

	// Nodes listen on every address, leave the next host its ports, and name each other as the plan does.
	standIns := testLab(t, 1, installStandIns)
	l := plan.newLab(t.TempDir())
	l.LogDir = t.TempDir()
	must(t, l.install(plan, plan.Nodes, standIns.Dir()))
	argv := l.Node("host-5").Argv
	for _, word := range []string{"0.0.0.0:4792", "off"} {
		if !slices.Contains(argv, word) {
			t.Errorf("host-5 runs as %q, without %s", argv, word)
		}
	}
	if got := l.Node("host-5").Probe + " " + plan.roster().Reflectors[1].Addr; got != "e:4793 c:7410" {
		t.Errorf("host-5's probes and reflector-2 are at %s", got)
	}
}

func TestBadPlans(t *testing.T) {
	for _, tc := range []struct {
		options        Options
		machines, want string
	}{
		{Options{Hosts: 10}, "a b c d e f", "at least 7 machines"},
		{Options{Hosts: 10}, "a b c d e f a", "named twice"},
		{Options{Hosts: 10}, "a b c d e f g:22", "without a port"},
		{Options{Hosts: 6000}, "a b c d e f g", "name more machines"},
		{Options{Hosts: 0}, "a b c d e f g", "from 1 to"},
		{Options{Hosts: 1, Controls: 2}, "a b c d e f g", "1, 3 or 5"},
	} {
		if _, err := NewPlan(tc.options, strings.Fields(tc.machines)); err == nil || !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%+v on %s: got %v, want %q", tc.options, tc.machines, err, tc.want)
		}
	}
}
