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

// Bug 601. The write is due at 20 s, and is saved at 40 s.
func TestFromWhenAWriteIsOwed(t *testing.T) {
	restart := func(when int, disk string, nodes ...string) workload.Fault {
		f := faultAtMs(when, workload.Restart, nodes...)
		f.Disk = disk
		return f
	}
	kill := func(when int, nodes ...string) workload.Fault { return faultAtMs(when, workload.Kill, nodes...) }
	var write change
	write.due = at(ms(20_000))
	write.acked = at(ms(40_000))
	all := []string{"control-1", "control-2", "control-3"}
	for name, c := range map[string]struct {
		faults *schedule
		want   int
	}{
		"it was late before the majority was lost":  {scheduleOf(kill(30_000, all[:2]...), restart(38_000, "", all[:2]...)), 20_000},
		"the majority is lost twice in a row":       {scheduleOf(kill(21_000, all...), restart(25_000, "", all...), restart(30_000, "", all...)), 33_000},
		"the servers restarted long ago":            {scheduleOf(restart(1000, "", all...), kill(19_000, "reflector-1")), 20_000},
		"the servers have just restarted":           {scheduleOf(restart(18_000, "", all...), kill(19_000, "reflector-1")), 40_000},
		"one server has just restarted":             {scheduleOf(kill(1000, "reflector-1"), restart(10_000, "", "control-1")), 20_000},
		"the majority needs an empty disk":          {scheduleOf(kill(1000, "control-1"), restart(2000, workload.DiskEmpty, "control-2"), restart(36_000, "", "control-1")), 39_000},
		"the majority needs one that is full again": {scheduleOf(restart(1000, workload.DiskEmpty, "control-2"), kill(19_000, "control-1")), 20_000},
	} {
		if got := c.faults.clockStart(&write); got != at(ms(c.want)) {
			t.Errorf("%s: it is owed from %v, want %d ms", name, got.since(at(ms(0))), c.want)
		}
	}
}
