package bench

import (
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/workload"
)

func TestMissedDeadlines(t *testing.T) {
	cut := scheduleOf(faultAtMs(150, workload.Cut, "host-1"), faultAtMs(8000, workload.Heal))
	noReflector := scheduleOf(faultAtMs(250, workload.Kill, "reflector-1", "reflector-2"), faultAtMs(5000, workload.Restart, "reflector-1"))
	lastSavedAt := func(when int, timelines ...string) *evidence {
		e := evidenceOf(noReflector, timelines...)
		e.changes[2].acked = at(ms(when))
		return e
	}
	for name, c := range map[string]struct {
		e       *evidence
		figures Figures
		want    string
	}{
		"calm":                           {e: evidenceOf(scheduleOf(), host1, host2, host3)},
		"a slow host":                    {e: evidenceOf(scheduleOf(), "vm 1 110, cursor 2 220, cursor 3 3400", host2, host3), want: "1 changes took more than 3 s"},
		"a host catches up in time":      {e: evidenceOf(cut, "vm 1 110, cursor 3 10900", host2, host3)},
		"a host catches up late":         {e: evidenceOf(cut, "vm 1 110, cursor 3 11500", host2, host3), want: "1 changes came after a host's time to catch up, by up to 0.5 s"},
		"a write waits while it may":     {e: lastSavedAt(7000, host1[:22]+", cursor 3 7020", host2[:22]+", cursor 3 7020", "cursor 2 230, vm 3 7010")},
		"a write that is left out waits": {e: lastSavedAt(13000, host1[:22]+", cursor 3 13020", host2[:22]+", cursor 3 13020", "cursor 2 230, vm 3 13010"), want: "while writes were owed, and one 5.0 s"},
		"a dead host stays":              {e: evidenceOf(scheduleOf(), host1, host2, host3), figures: Figures{"withdrawn_ms": 10100}, want: "for 10.1 s"},
	} {
		for i := range c.e.changes {
			c.e.changes[i].timed = true
		}
		got := strings.Join(missedDeadlines(c.e, c.e.measure(), c.figures), "; ")
		if !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: missed %q, want %q", name, got, c.want)
		}
	}
}
