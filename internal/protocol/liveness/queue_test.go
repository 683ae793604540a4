package liveness

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Pings wait while hosts arrive in numbers, and so does rule 8. The last host, whose pings come last, is headless, and never arrives.
func TestAHeadlessHostKeepsItsTrafficWhileAFleetQueuesForHandshakes(t *testing.T) {
	const fleet = 4000
	for name, arriving := range map[string]func(step int) int{
		"in a trickle":                       func(step int) int { return step % 2 },
		"slowly":                             func(int) int { return 1 },
		"steadily":                           func(int) int { return 8 },
		"in bursts that the pings just miss": burstsEvery(28),
		"in bursts that cut the pings short": burstsEvery(32),
		"in bursts that rule 8 does not see": burstsEvery(56),
	} {
		b := newPingBench(fleet, 0, reachesAll)
		up := slices.Clone(b.fleet)
		up.Remove(fleet)
		var belief Belief
		belief.Assume(up, set(fleet))
		for step := 0; b.now < 30*time.Second; step++ {
			for range min(arriving(step), fleet-1-len(b.helpers)) {
				b.helpers = append(b.helpers, route.HostID(len(b.helpers)+1))
			}
			b.scheduler.Rush = len(b.helpers) < fleet-1
			b.judge.HostsWaitUntil(min(b.now+time.Second, 20*time.Second))
			b.step()
			if belief.Revise(reports{b.report}, b.now); !belief.IsHeadless(fleet) {
				t.Errorf("if hosts come %s, it loses its traffic at %v", name, b.now)
				break
			}
		}
	}
}

func burstsEvery(steps int) func(int) int {
	return func(step int) int {
		if step%steps == 0 {
			return 200
		}
		return 0
	}
}
