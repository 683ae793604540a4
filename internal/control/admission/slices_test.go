package admission

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/knownbug"
	"github.com/kestrel-mobile/perch/internal/route"
)

// surge has nine clients send a request over and over for two seconds, to three
// idle servers. The other tenants begin at the same time, at their rate. It
// returns how many of the clients' ops entered the log in each tenth of a second.
func surge(request []intent.Op, others int) (tenths [20]int) {
	servers := []*Gate{New(), New(), New()}
	var seq route.Seq
	var clients [9][]intent.Op // the ops that each has admitted and waiting
	for at := time.Duration(0); at < 2*time.Second; at += slicePause {
		now := time.Unix(0, int64(at))
		var log []intent.Op
		for i := range clients {
			g, ops := servers[i%len(servers)], &clients[i]
			if len(*ops) == 0 {
				if why, _ := g.try(request); why == "" {
					*ops = request
				}
			}
			n := g.slice(*ops, now)
			g.done((*ops)[:n])
			log, *ops = append(log, (*ops)[:n]...), (*ops)[n:]
		}
		tenths[at/(100*time.Millisecond)] += len(log)
		dueBy := func(at time.Duration) int { return others * int(at) / int(time.Second) }
		for i := range dueBy(at+slicePause) - dueBy(at) {
			log = append(log, by(fmt.Sprint("other-", i), 1)...)
		}
		seq += route.Seq(len(log))
		for _, g := range servers {
			g.count(log)
			g.charge(log, now)
			if at%TickEvery == 0 {
				g.Tick(seq, seq) // the fleet keeps up
			}
		}
	}
	return tenths
}

func TestAFloodThatBeginsWhileAllIsQuietMakesNoSurge(t *testing.T) {
	for _, size := range []int{1, 10, 500, 999, api.MaxBatch} {
		tenths := surge(by("flood", size), 300)
		for i, n := range tenths {
			if n > 200 || i == 0 && n == 0 {
				t.Errorf("requests of %d: the log got %v", size, tenths)
				break
			}
		}
	}
}

// Others that write under quietRate count as none, so their writes queue behind all that the flood puts in the log.
func TestAFloodKeepsItsPaceBesideATenantThatWritesLittle(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "191", Failure: "the log got"}, func() error {
		if tenths := surge(by("flood", 10), 5); slices.Max(tenths[:]) > 200 {
			return fmt.Errorf("beside 5 writes a second, the log got %v of the flood's in each 100 ms", tenths)
		}
		return nil
	})
}

func TestATenantAloneSoonHasNoPace(t *testing.T) {
	if tenths := surge(by("alone", api.MaxBatch), 0); tenths[9] < 3000 {
		t.Errorf("the log got %v", tenths)
	}
}

func TestABatchOfManyTenantsGoesWhole(t *testing.T) {
	var batch []intent.Op
	for rank := 1; rank <= 100; rank++ {
		batch = append(batch, by(fmt.Sprint("t", rank), 200/rank)...)
	}
	g := New()
	if why, _ := g.try(batch); why != "" || g.slice(batch, time.Now()) != len(batch) {
		t.Errorf("it was held back: %q", why)
	}
}

// Bug 214.
func TestARefusalOfALaterSliceLeavesTheBatchInDoubt(t *testing.T) {
	g, ops, proposed := New(), by("blue", 1000), 0
	if err := g.Admit(t.Context(), ops); err != nil {
		t.Fatal(err)
	}
	_, err := g.Commit(t.Context(), ops, func(_ context.Context, slice []intent.Op) (intent.Reply, error) {
		reply := intent.Reply{Results: make([]api.Result, len(slice))}
		if proposed++; proposed > 1 {
			reply.Problem = &api.Problem{Status: 401}
		}
		return reply, nil
	})
	if proposed != 2 || err == nil || api.StatusOf(err) != 0 {
		t.Errorf("after %d slices, got %v; want an error at the second that is no refusal", proposed, err)
	}
}
