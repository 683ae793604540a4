package admission

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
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
			g.answered((*ops)[:n])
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

// A slowLog stands behind three servers. It takes commands in order, at logRate ops a second.
type slowLog struct {
	servers [3]*Gate
	turn    chan struct{}
	seq     atomic.Uint64

	confirmed atomic.Uint64
}

const logRate = 20_000

// newSlowLog must be called in a synctest bubble. Its fleet takes fleetRate changes a second.
func newSlowLog(t *testing.T, fleetRate uint64) *slowLog {
	l := &slowLog{servers: [3]*Gate{New(), New(), New()}, turn: make(chan struct{}, 1)}
	go func() {
		for {
			select {
			case <-t.Context().Done():
				return
			case <-time.After(TickEvery):
			}
			l.confirmed.Store(min(l.seq.Load(), l.confirmed.Load()+fleetRate/uint64(time.Second/TickEvery)))
			for _, g := range l.servers {
				g.Tick(route.Seq(l.seq.Load()), route.Seq(l.confirmed.Load()))
			}
		}
	}()
	return l
}

func (l *slowLog) write(ctx context.Context, via int, ops []intent.Op) error {
	g := l.servers[via%len(l.servers)]
	if err := g.Admit(ctx, ops); err != nil {
		return err
	}
	_, err := g.Commit(ctx, ops, func(_ context.Context, ops []intent.Op) (intent.Reply, error) {
		l.turn <- struct{}{}
		defer func() { <-l.turn }()
		time.Sleep(time.Duration(len(ops)) * time.Second / logRate)
		for _, g := range l.servers {
			g.Applied(ops, time.Now())
		}
		return intent.Reply{Seq: route.Seq(l.seq.Add(uint64(len(ops))))}, nil
	})
	return err
}

// flood has clients send full batches until the end. They ignore Retry-After.
func (l *slowLog) flood(ctx context.Context, clients int, end time.Time) *sync.WaitGroup {
	var flood sync.WaitGroup
	for via := range clients {
		flood.Go(func() {
			for batch := by("flood", api.MaxBatch); time.Now().Before(end); {
				l.write(ctx, via, batch)
			}
		})
	}
	return &flood
}

// Bug 191. The flood begins alone, so its pace has grown by the time of the other's first write.
func TestATenantThatWritesLittleDoesNotQueueBehindAFlood(t *testing.T) {
	for _, clients := range []int{18, 120} {
		for _, pause := range []time.Duration{200 * time.Millisecond, 2600 * time.Millisecond} {
			t.Run(fmt.Sprintf("%d clients, a write every %v", clients, pause), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					const seconds = 8
					log, end := newSlowLog(t, 10*logRate), time.Now().Add(seconds*time.Second)
					flood := log.flood(t.Context(), clients, end)
					var worst time.Duration
					for via := 0; time.Now().Before(end); via++ {
						time.Sleep(pause)
						began := time.Now()
						if err := log.write(t.Context(), via, by("quiet", 1)); err != nil {
							t.Error(err)
						}
						worst = max(worst, time.Since(began))
					}
					rate := log.seq.Load() / seconds
					flood.Wait()
					t.Logf("beside %d ops a second, a write took up to %v", rate, worst)
					if worst > 50*time.Millisecond || rate < leastPace {
						t.Errorf("want 50 ms at most, beside at least %d a second", leastPace)
					}
					for _, g := range log.servers {
						g.mu.Lock()
						if l := g.tenants["flood"]; l != nil && (l.pending != 0 || l.unbegun != 0 || l.inLog != 0) {
							t.Errorf("the flood is over, and still has %+v", *l)
						}
						g.mu.Unlock()
					}
				})
			})
		}
	}
}

func TestAFloodThatIsAloneKeepsTheLogBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 4
		log := newSlowLog(t, 10*logRate)
		defer log.flood(t.Context(), 18, time.Now().Add(seconds*time.Second)).Wait()
		time.Sleep(seconds * time.Second)
		if rate := log.seq.Load() / seconds; rate < logRate/2 {
			t.Errorf("it saved %d ops a second, want at least %d", rate, logRate/2)
		}
	})
}

// waitAtTheHosts has one tenant write five times a second, from a time after another's flood has begun, which may be negative.
// Hosts get changes in order, and are slower than the log. It returns the longest that one of the former's changes waited for them.
func waitAtTheHosts(t *testing.T, from time.Duration) (worst time.Duration) {
	const fleetRate = logRate / 2
	synctest.Test(t, func(t *testing.T) {
		log, end := newSlowLog(t, fleetRate), time.Now().Add(4*time.Second)
		var flood sync.WaitGroup
		defer flood.Wait()
		flood.Go(func() {
			time.Sleep(-from)
			log.flood(t.Context(), 18, end).Wait()
		})
		time.Sleep(from)
		for via := 0; time.Now().Before(end); via++ {
			if err := log.write(t.Context(), via, by("quiet", 1)); err != nil {
				t.Error(err)
			}
			confirmed := log.confirmed.Load()
			worst = max(worst, time.Duration(log.seq.Load()-confirmed)*time.Second/fleetRate)
			time.Sleep(200 * time.Millisecond)
		}
	})
	return worst
}

// Bug 191.
func TestATenantThatWritesLittleDoesNotQueueBehindAFloodAtTheHosts(t *testing.T) {
	if worst := waitAtTheHosts(t, -100*time.Millisecond); worst > 200*time.Millisecond {
		t.Errorf("beside a flood, one of 5 writes a second waited %v for the hosts", worst)
	}
}

// What is left of bug 191. Until that write the flood was alone, and only the window bounds what is ahead.
func TestAFirstWriteDoesNotQueueBehindAFloodAtTheHosts(t *testing.T) {
	worst := max(waitAtTheHosts(t, 200*time.Millisecond), waitAtTheHosts(t, time.Second))
	if worst > 700*time.Millisecond {
		t.Errorf("a change took %v to converge", worst)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "191", Failure: "for the hosts"}, func() error {
		if worst > 200*time.Millisecond {
			return fmt.Errorf("beside a flood, a tenant's first write waited %v for the hosts", worst)
		}
		return nil
	})
}

// Bug 270.
func TestBatchesUnderTheAssuredRateCostNoSingleWrite(t *testing.T) {
	for _, size := range []int{600, 850, 950} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := newSlowLog(t, 10*logRate)
				var writes sync.WaitGroup
				var refused, busy atomic.Int32
				for turn := range 10 * 20 {
					if turn%20 == 0 {
						writes.Go(func() { log.write(t.Context(), 0, by("bulk", size)) })
					}
					for _, tenant := range []string{"bulk", "other"} {
						writes.Go(func() {
							if log.servers[0].Busy() { // a tenant that is short of keys is then refused
								busy.Add(1)
							}
							if log.write(t.Context(), 0, by(tenant, 1)) != nil {
								refused.Add(1)
							}
						})
					}
					time.Sleep(time.Second / 20)
				}
				writes.Wait()
				if refused.Load() > 0 || busy.Load() > 0 || log.seq.Load() < uint64(5*size) {
					t.Errorf("batches of %d: %d single writes were refused, %d found the server busy, and %d ops were saved", size, refused.Load(), busy.Load(), log.seq.Load())
				}
			})
		})
	}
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

// Bug 191. The other's first write comes after 200 ms, and from then on the flood is not alone.
func TestAFloodKeepsItsPaceBesideATenantThatWritesLittle(t *testing.T) {
	for _, size := range []int{1, 10, api.MaxBatch} {
		if tenths := surge(by("flood", size), 5); slices.Max(tenths[2:]) > 200 {
			t.Errorf("beside 5 writes a second, the log got %v of the flood's in each 100 ms", tenths)
		}
	}
}

func TestATenantIsAloneAgainOnceTheOthersHaveStopped(t *testing.T) {
	g := New()
	g.count(by("other", 1))
	g.count(by("", 1)) // hosts and tokens are no tenant's
	for tick := range quietTicks + 1 {
		g.count(by("bulk", 100))
		if alone := g.paceOf("bulk") > leastPace; alone != (tick == quietTicks) {
			t.Fatalf("after %d ticks its pace is %v", tick, g.paceOf("bulk"))
		}
		g.Tick(0, 0)
	}
}

// Bug 1229. Each write takes as long, as on slow disks.
func TestABatchIsAnsweredInTimeHoweverLongEachSliceTakes(t *testing.T) {
	const requestLimit = 4 * time.Second
	for each := 100 * time.Millisecond; each < requestLimit/2; each += 100 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			g, ops, began := New(), by("blue", api.MaxBatch), time.Now()
			if err := g.Admit(t.Context(), ops); err != nil {
				t.Fatal(err)
			}
			g.Commit(t.Context(), ops, func(context.Context, []intent.Op) (intent.Reply, error) {
				time.Sleep(each)
				return intent.Reply{}, nil
			})
			if took := time.Since(began); took > max(requestLimit-each/2, 2*each+slicePause) {
				t.Errorf("at %v for a slice, the batch took %v", each, took)
			}
		})
	}
}
