package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
)

func by(tenant string, n int) []intent.Op {
	return slices.Repeat([]intent.Op{{Op: api.Op{Tenant: tenant}}}, n)
}

// crowd is n tenants that each write at a rate.
func crowd(offered map[string]int, n, rate int) map[string]int {
	for i := range n {
		offered[fmt.Sprint("t", i)] = rate
	}
	return offered
}

// simulate offers writes, at so many a second for each tenant, to a fleet that
// can take capacity a second. It confirms them half a second later, or after
// haste if it is hurried. simulate returns the rates admitted, and the longest
// that a change waited for the fleet.
func simulate(offered map[string]int, capacity int, haste time.Duration) (admitted map[string]int, worst time.Duration) {
	const seconds, ticksPerSecond = 30, int(time.Second / TickEvery)
	g, admitted := New(), map[string]int{}
	var seq, confirmed int
	var hurried bool
	taken := make([]int, ticksPerSecond/2) // at each tick
	for range seconds * ticksPerSecond {
		for tenant, rate := range offered {
			ops := []intent.Op{{Op: api.Op{Tenant: tenant}}}
			for range rate / ticksPerSecond {
				if why, _ := g.try(ops); why == "" {
					g.count(ops)
					g.done(ops)
					admitted[tenant]++
					seq++
				}
			}
		}
		cursor := min(seq, taken[len(taken)-1]+capacity/ticksPerSecond)
		worst = max(worst, time.Duration(seq-cursor)*time.Second/time.Duration(max(capacity, 1)))
		taken = append(taken, cursor)
		delay := ticksPerSecond / 2
		if hurried {
			delay = int(haste / TickEvery)
		}
		confirmed = max(confirmed, taken[len(taken)-1-delay])
		hurried = g.Tick(route.Seq(seq), route.Seq(confirmed))
	}
	for tenant := range admitted {
		admitted[tenant] /= seconds
	}
	return admitted, worst
}

func TestAdmission(t *testing.T) {
	const keepsUp = "a fleet that keeps up is not held back"
	const unhurried = 500 * time.Millisecond
	type rates = map[string]int
	for _, tc := range []struct {
		name        string
		offered     rates
		capacity    int
		least, most rates // admitted
	}{
		{keepsUp, crowd(rates{"big": 5000}, 25, 1000), 40_000, rates{"big": 4900, "t0": 980}, nil},
		{"a tenant alone may use it all", rates{"big": 30_000}, 10_000, rates{"big": 9500}, rates{"big": 11_000}},
		{"a flood is held to a share", crowd(rates{"big": 30_000}, 15, 20), 40_000, rates{"t0": 20}, rates{"big": 2000}},
		{"many floods leave room for the rest", crowd(rates{"small": 100}, 5, 6000), 10_000, rates{"small": 100, "t0": 1000}, nil},
		{"a slow fleet", crowd(rates{}, 10, 2000), 3000, rates{"t0": 200}, nil},
		{"the peak passes even if no host confirms", crowd(rates{}, 15, 60), 0, rates{"t0": 60}, nil},
	} {
		for _, haste := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, unhurried} {
			if haste == unhurried && tc.name == keepsUp {
				continue // nothing then tells it from a slow one, until it has shown its speed
			}
			t.Run(fmt.Sprintf("%s, hurried to %v", tc.name, haste), func(t *testing.T) {
				t.Parallel()
				admitted, worst := simulate(tc.offered, tc.capacity, haste)
				if tc.capacity > 0 && worst > 2*time.Second {
					t.Errorf("a change waited %v for the fleet", worst)
				}
				for tenant, least := range tc.least {
					if admitted[tenant] < least {
						t.Errorf("%s got %d a second, want at least %d", tenant, admitted[tenant], least)
					}
				}
				for tenant, most := range tc.most {
					if admitted[tenant] > most {
						t.Errorf("%s got %d a second, want at most %d", tenant, admitted[tenant], most)
					}
				}
			})
		}
	}
}

func TestATenantThatFillsTheWindowShutsOutOnlyItself(t *testing.T) {
	g := New()
	g.count(by("flood", 2*minWindow)) // through other servers, while everyone else was quiet
	if why, _ := g.try(by("flood", 1)); why == "" {
		t.Error("the flood goes on")
	}
	admitted := 0
	for why := ""; why == ""; admitted++ {
		why, _ = g.try(by(fmt.Sprint("t", admitted%300), 1))
	}
	if admitted < assuredRate || admitted > assuredRate+1 {
		t.Errorf("the others got %d writes in, and are assured of %d", admitted, assuredRate)
	}
}
