package admission

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func by(tenant string, n int) []intent.Op {
	return slices.Repeat([]intent.Op{{Op: api.Op{Tenant: tenant}}}, n)
}

// Commit is for ordinary ops, which always have room in the budget of work.
func (g *Gate) Commit(ctx context.Context, ops []intent.Op, propose Propose) (intent.Reply, error) {
	room, _ := g.Reserve(ctx, ops, false)
	defer room.End()
	return room.Commit(ctx, ops, propose)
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
	return simulateChange(offered, capacity, capacity, haste)
}

// simulateChange is simulate for a fleet whose capacity changes half way.
func simulateChange(offered map[string]int, capacity, later int, haste time.Duration) (admitted map[string]int, worst time.Duration) {
	const seconds, ticksPerSecond = 30, int(time.Second / TickEvery)
	g, admitted := New(), map[string]int{}
	var seq, confirmed int
	var hurried bool
	tenants := slices.Sorted(maps.Keys(offered))
	taken := make([]int, ticksPerSecond/2) // at each tick
	for tick := range seconds * ticksPerSecond {
		if tick == seconds*ticksPerSecond/2 {
			capacity = later
		}
		for i := range tenants { // each is first in turn; a map's order would make the shares a lottery
			tenant := tenants[(tick+i)%len(tenants)]
			ops := []intent.Op{{Op: api.Op{Tenant: tenant}}}
			for range offered[tenant] / ticksPerSecond {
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
	const keepsUp, alone = "a fleet that keeps up is not held back", "a tenant alone may use it all"
	const unhurried = 500 * time.Millisecond
	type rates = map[string]int
	for _, tc := range []struct {
		name        string
		offered     rates
		capacity    int
		least, most rates // admitted
	}{
		{keepsUp, crowd(rates{"big": 5000}, 25, 1000), 40_000, rates{"big": 4900, "t0": 980}, nil},
		{alone, rates{"big": 30_000}, 10_000, rates{"big": 9500}, rates{"big": 11_000}},
		{"a flood is held to a share", crowd(rates{"big": 30_000}, 15, 20), 40_000, rates{"t0": 20}, rates{"big": 2000}},
		{"many floods leave room for the rest", crowd(rates{"small": 100}, 5, 6000), 10_000, rates{"small": 100, "t0": 1000}, nil},
		{"a slow fleet", crowd(rates{}, 10, 2000), 3000, rates{"t0": 200}, nil},
		{"the peak passes even if no host confirms", crowd(rates{}, 15, 60), 0, rates{"t0": 60}, nil},
	} {
		for _, haste := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, unhurried} {
			t.Run(fmt.Sprintf("%s, hurried to %v", tc.name, haste), func(t *testing.T) {
				t.Parallel()
				admitted, worst := simulate(tc.offered, tc.capacity, haste)
				if tc.capacity > 0 && worst > 2*time.Second {
					t.Errorf("a change waited %v for the fleet", worst)
				}
				reaches := func(limit func(least int) int) error {
					for _, tenant := range slices.Sorted(maps.Keys(tc.least)) {
						if least := limit(tc.least[tenant]); admitted[tenant] < least {
							return fmt.Errorf("%s got %d a second, want at least %d", tenant, admitted[tenant], least)
						}
					}
					return nil
				}
				err := reaches(func(least int) int { return least })
				if haste == unhurried && (tc.name == keepsUp || tc.name == alone) {
					// A fleet that needs over half of the horizon for any change is taken to be
					// too slow for a flood. The floods still get their shares of the assured rate.
					knownbug.Expect(t, knownbug.Bug{ID: "78", Failure: "want at least"}, func() error { return err })
					err = reaches(func(int) int { return assuredRate / len(tc.offered) })
				}
				if err != nil {
					t.Error(err)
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
	g.count(by("flood", 2*maxCredit)) // through other servers, while everyone else was quiet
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

// A fleet's capacity is not steady: hosts stop to grow their tables, or share their processors.
func TestChangesAreInTimeWhenAFloodedFleetSlowsDown(t *testing.T) {
	for _, perTenant := range []int{3000, 6000} {
		for _, haste := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond} {
			_, worst := simulateChange(crowd(map[string]int{}, 10, perTenant), 25_000, 5000, haste)
			if worst > 3*time.Second {
				t.Errorf("%d a second offered, hurried to %v: a change waited %v for the fleet", 10*perTenant, haste, worst)
			}
		}
	}
}

func TestABacklogOfThePeakPassesHoweverLongNoHostHasConfirmed(t *testing.T) {
	const perTick = 360 / int(time.Second/TickEvery)
	g := New()
	var seq route.Seq
	for range 10 * time.Minute / TickEvery {
		g.count(by("blue", perTick))
		seq += route.Seq(perTick)
		g.Tick(seq, 0)
	}
	for i := range 3600 { // the writes of 10 s without a leader
		if why, _ := g.try(by(fmt.Sprint("t", i%10), 1)); why != "" {
			t.Fatalf("write %d was refused: %s", i, why)
		}
	}
}

func TestAServerThatAppliesTheLogLateStillSeesTheBacklog(t *testing.T) {
	const perTick, behind = 1000, 50_000
	g := New()
	var applied route.Seq
	for range 100 { // the hosts are no further than this server
		g.count(by("flood", perTick))
		applied += perTick
		g.noteSaved(applied + behind)
		g.Tick(applied, applied)
	}
	if why, _ := g.try(by("flood", 1)); why == "" {
		t.Errorf("a write was admitted, with %d changes unconfirmed", behind)
	}
}

// At ten times the peak hosts confirm with their keepalives, and that delay is no sign of overload.
func TestASteadyLoadWellAboveThePeakSpendsNoCredit(t *testing.T) {
	const perTick, delay = 3000 / int(time.Second/TickEvery), int(600 * time.Millisecond / TickEvery)
	g := New()
	for tick := 1; tick <= 200; tick++ {
		g.count(by("blue", perTick))
		if g.Tick(route.Seq(tick*perTick), route.Seq(max(tick-delay, 0)*perTick)) {
			t.Fatalf("after %d ticks, hosts are hurried", tick)
		}
	}
	if g.window.credit != maxCredit {
		t.Errorf("a burst would find %d of %d", g.window.credit, maxCredit)
	}
}

func TestAFloodIsForgivenOnceTheFleetHasConfirmedIt(t *testing.T) {
	const flood = 3 * maxCredit
	g := New()
	g.count(by("blue", flood))
	g.Tick(flood, 0)
	for range time.Second / TickEvery {
		g.Tick(flood, flood)
	}
	if g.Tick(flood, flood) {
		t.Error("the hosts are still hurried")
	}
	for i := range 900 { // a burst of the peak
		if why, _ := g.try(by("blue", 1)); why != "" {
			t.Fatalf("write %d was refused: %s", i, why)
		}
	}
}

// Bug 318. The hosts have confirmed nothing of the flood, and the peak goes on from the tenants that made it.
func TestSingleWritesPassSoonAfterAFlood(t *testing.T) {
	g, seq := New(), 0
	tick := func(each int) {
		for _, tenant := range []string{"a", "b", "c"} {
			g.count(by(tenant, each))
			seq += each
		}
		g.Tick(route.Seq(seq), 0)
	}
	for range 20 {
		tick(300)
	}
	for i := range 60 {
		why, _ := g.try(by("a", 1))
		if why == "" {
			g.done(by("a", 1))
		}
		if since := time.Duration(i) * TickEvery; (why == "") != (since >= 250*time.Millisecond) {
			t.Fatalf("%v after the flood, a single write is refused because %q", since, why)
		}
		if why, _ := g.try(by("a", 2)); why == "" && i < 20 {
			t.Fatal("a batch is taken")
		}
		tick(5)
	}
}
