package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// largeGroup is the work of a group with two rules of 500 ports.
const largeGroup intent.Work = 23_000

func heavy(tenant string, n int, each intent.Work) []intent.Op {
	ops := by(tenant, n)
	for i := range ops {
		ops[i].Work = each
	}
	return ops
}

// A narrowFleet stands behind three servers. A change takes one seq for each byte, and the hosts' links carry so many a second.
type narrowFleet struct {
	servers [3]*Gate
	refuses bool // the log saves nothing, as for an atomic batch whose last op is refused

	mu             sync.Mutex
	seq, confirmed route.Seq
	worstBacklog   route.Seq
	applied        map[string]intent.Work
}

// newNarrowFleet must be called in a synctest bubble.
func newNarrowFleet(t *testing.T, bytesPerSecond route.Seq) *narrowFleet {
	f := &narrowFleet{servers: [3]*Gate{New(), New(), New()}, applied: map[string]intent.Work{}}
	const step = TickEvery / 5 // the servers' ticks are not in phase
	go func() {
		for i := 0; ; i++ {
			select {
			case <-t.Context().Done():
				return
			case <-time.After(step):
			}
			f.mu.Lock()
			f.confirmed = min(f.seq, f.confirmed+bytesPerSecond/route.Seq(time.Second/step))
			if i%5 < len(f.servers) {
				f.servers[i%5].Tick(f.seq, f.confirmed)
			}
			f.mu.Unlock()
		}
	}()
	return f
}

func (f *narrowFleet) write(ctx context.Context, via int, ops []intent.Op, atomic bool) error {
	g := f.servers[via%len(f.servers)]
	room, err := g.Reserve(ctx, ops, atomic)
	if err != nil {
		return err
	}
	defer room.End()
	if err := g.Admit(ctx, ops); err != nil {
		return err
	}
	_, err = room.Commit(ctx, ops, func(_ context.Context, ops []intent.Op) (intent.Reply, error) {
		time.Sleep(2 * time.Millisecond)
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, op := range ops {
			f.applied[op.Tenant] += op.Work
			if !f.refuses {
				f.seq += route.Seq(op.Work) + 1
			}
		}
		f.worstBacklog = max(f.worstBacklog, f.seq-f.confirmed)
		for _, g := range f.servers {
			g.Applied(ops, time.Now())
			g.Charge(ops, f.seq)
		}
		return intent.Reply{Seq: f.seq, Results: make([]api.Result, len(ops))}, nil
	})
	return err
}

// offer sends a request every 10 ms for some seconds, whatever the answers. Each must be saved, or be refused within about a second.
func (f *narrowFleet) offer(t *testing.T, seconds int, atomic bool, request func(i int) []intent.Op) {
	var requests sync.WaitGroup
	for i := range 100 * seconds {
		requests.Go(func() {
			began := time.Now()
			if err := f.write(t.Context(), i, request(i), atomic); err != nil && (!errors.Is(err, ErrOverBudget) || time.Since(began) > 1200*time.Millisecond) {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		})
		time.Sleep(10 * time.Millisecond)
	}
	requests.Wait()
}

// Bug 1222. The links are those of 4,000 hosts behind one reflector's 10 Gbit/s.
func TestHeavyOpsPutNoChangeBehindALongQueueOnTheLinks(t *testing.T) {
	const link, seconds = 312_500, 15
	for _, c := range []struct{ tenants, opsPerRequest int }{{1, 1}, {1, 4}, {10, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newNarrowFleet(t, link)
				f.offer(t, seconds, false, func(i int) []intent.Op { return heavy(fmt.Sprint("t", i%c.tenants), c.opsPerRequest, largeGroup) })
				if f.worstBacklog > 2*link {
					t.Errorf("a change found %d bytes ahead of it", f.worstBacklog)
				}
				for tenant, got := range f.applied {
					if want := linkRate * seconds / intent.Work(c.tenants) * 3 / 4; got < want {
						t.Errorf("%s got %d, want %d", tenant, got, want)
					}
				}
			})
		})
	}
}

// Bug 1221.
func TestRefusedWorkIsChargedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 10
		f := newNarrowFleet(t, 1<<30)
		f.refuses = true
		f.offer(t, seconds, true, func(int) []intent.Op { return heavy("big", 2, 300_000) })
		if got := f.applied["big"]; got > serverRate*(seconds+2) || got < serverRate {
			t.Errorf("the servers did %d of work in %d s", got, seconds)
		}
	})
}

func TestATenantInDebtHoldsUpNoOrdinaryOpAndNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newNarrowFleet(t, 0)
		if err := f.write(t.Context(), 0, heavy("big", 1, 8*bucketSize), false); err != nil {
			t.Fatalf("a single op is never too large: %v", err)
		}
		for _, ops := range [][]intent.Op{by("big", 1), heavy("other", 1, largeGroup)} {
			began := time.Now()
			if err := f.write(t.Context(), 1, ops, false); err != nil || time.Since(began) > TickEvery {
				t.Errorf("%s waited %v: %v", ops[0].Tenant, time.Since(began), err)
			}
		}
		if err := f.write(t.Context(), 2, heavy("big", 1, 1), false); !errors.Is(err, ErrOverBudget) {
			t.Errorf("another server lets the tenant go on: %v", err)
		}
		time.Sleep(10 * time.Second)
		for _, g := range f.servers {
			g.work.mu.Lock()
			if len(g.work.accounts) > 0 {
				t.Errorf("accounts are left: %v", g.work.accounts)
			}
			g.work.mu.Unlock()
		}
	})
}

func TestALargeBatchGoesAsFastAsTheLinksAllow(t *testing.T) {
	const groups = 56 // as many as a batch may have
	for link, limit := range map[route.Seq]time.Duration{100 << 20: time.Second, 312_500: lastOpWait + TickEvery, 0: lastOpWait + TickEvery} {
		synctest.Test(t, func(t *testing.T) {
			f := newNarrowFleet(t, link)
			began := time.Now()
			if err := f.write(t.Context(), 0, heavy("big", groups, largeGroup), false); err != nil || time.Since(began) > limit {
				t.Errorf("with %d bytes a second, after %v: %v", link, time.Since(began), err)
			}
			if link > 0 && f.worstBacklog > 2*link {
				t.Errorf("with %d bytes a second, a change found %d ahead of it", link, f.worstBacklog)
			}
		})
	}
}

// Each server begins a large batch before it hears of the others'.
func TestLargeBatchesThatCollideAreGivenUpRatherThanFillTheLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const link = 312_500
		f := newNarrowFleet(t, link)
		var requests sync.WaitGroup
		for via := range f.servers {
			requests.Go(func() {
				if err := f.write(t.Context(), via, heavy("big", 56, largeGroup), false); errors.Is(err, ErrOverBudget) {
					t.Errorf("a batch that has begun is called refused: %v", err)
				}
			})
		}
		requests.Wait()
		if f.worstBacklog > 4*link {
			t.Errorf("a change found %d bytes ahead of it", f.worstBacklog)
		}
	})
}
