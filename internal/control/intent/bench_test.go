package intent

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A town is a fleet with 30 VMs a host, placed at random, in 300 tenants of Zipf sizes.
type town struct {
	*State
	rng       *rand.Rand
	shareBits uint8
	now       time.Time
	hosts     int
	zipf      []float64 // cumulative
	running   []api.Op  // the start of each VM
	named     int
	fed       int
	past      []moment // of the last ten minutes
	old       moment   // the latest before those
}

type moment struct {
	at  time.Time
	seq route.Seq
	key uint64
}

// newTown fills a fleet. prefix gives the CIDR's length for a tenant of so many VMs.
func newTown(hosts int, shareBits uint8, prefix func(vms int) int) *town {
	t := &town{State: New(), rng: rand.New(rand.NewPCG(1, 1)), shareBits: shareBits, now: epoch, hosts: hosts}
	var sum float64
	for rank := range 300 {
		sum += 1 / float64(rank+1)
		t.zipf = append(t.zipf, sum)
	}
	for id := range hosts {
		t.do(putHost(id + 1))
	}
	for rank := range t.zipf {
		vms := int(float64(30*hosts) / sum / float64(rank+1))
		t.do(api.Op{Verb: api.PutTenant, Tenant: fmt.Sprint("t", rank), CIDR: fmt.Sprint("10.0.0.0/", prefix(vms))})
	}
	for range 30 * hosts {
		t.running = append(t.running, t.start())
	}
	return t
}

func (t *town) do(op api.Op) {
	op.Key = fmt.Sprint(t.Seq())
	for len(t.past) > 0 && t.now.Sub(t.past[0].at) > 10*time.Minute {
		t.old = t.past[0]
		t.past = t.past[1:]
	}
	cmd := Command{At: t.now, ShareBits: t.shareBits, Ops: []Op{{Op: op}}, ForgetKeys: t.old.key}
	settled := func(route.HostID) route.Seq { return t.Seq() }
	cmd.Release = append(t.Confirmations(settled, 100), t.DueMarkers(t.old.seq, settled, 100)...)
	if r := t.Apply(cmd).Results[0]; r.Problem != nil {
		panic(r.Problem)
	} else if r.VM != nil && r.VM.Fed {
		t.fed++
	}
}

func (t *town) start() api.Op {
	rank, _ := slices.BinarySearch(t.zipf, t.rng.Float64()*t.zipf[len(t.zipf)-1])
	t.named++
	op := start(t.named, 1+t.rng.IntN(t.hosts))
	op.Tenant = fmt.Sprint("t", rank)
	t.do(op)
	return op
}

// churn moves one VM, stops another and starts a third: three changes.
func (t *town) churn() {
	moved, stopped := t.running[t.rng.IntN(len(t.running))], &t.running[t.rng.IntN(len(t.running))]
	t.do(api.Op{Verb: api.Move, Tenant: moved.Tenant, VM: moved.VM, Host: fmt.Sprint("host-", 1+t.rng.IntN(t.hosts))})
	t.do(api.Op{Verb: api.Stop, Tenant: stopped.Tenant, VM: stopped.VM})
	*stopped = t.start()
}

// routes returns the blocks, exceptions and markers in every host's table.
func (t *town) routes() float64 {
	return float64(min(t.hosts, 1<<t.shareBits) + len(t.Snapshot().Image().Away))
}

// BenchmarkVacancies counts what released markers leave in every table, after hours of the brief's load.
func BenchmarkVacancies(b *testing.B) {
	t := newTown(4000, 12, func(vms int) int { return min(16, roomy(2, vms)) })
	for hour := 1; hour <= 3; hour++ {
		for range 3600 * 100 {
			t.past = append(t.past, moment{t.now, t.Seq(), t.LastKey()})
			t.now = t.now.Add(10 * time.Millisecond)
			t.churn()
		}
		vacant := 0
		for id := range t.tenantByID {
			vacant += len(slices.Collect(t.vacant.Of(id)))
		}
		b.Logf("after %d h: %.0f routes, and %d vacant addresses in %d KiB", hour, t.routes(), vacant, len(t.vacant.Pages())/2)
	}
}

// roomy returns the length of a prefix with at least so many addresses for each VM.
func roomy(times, vms int) int { return max(8, 32-bits.Len(uint(times*(vms+8)))) }

// BenchmarkTableSize counts routes and not time; journal/shares.md has its
// results. A table is aged by 30 minutes of the peak, which is 300 changes a
// second for 4,000 hosts, on VMs picked uniformly. Run it with -benchtime 1x.
func BenchmarkTableSize(b *testing.B) {
	for _, fleet := range []struct {
		hosts     int
		shareBits []uint8
	}{{20, []uint8{4, 5, 6, 8, 12}}, {4000, []uint8{10, 11, 12, 13, 14, 16}}, {40_000, []uint8{12, 15, 16, 17}}} {
		for _, cidrs := range []struct {
			name   string
			prefix func(vms int) int
		}{
			{"16", func(vms int) int { return min(16, roomy(2, vms)) }}, // a /16, or more for a tenant that needs it
			{"fitted", func(vms int) int { return roomy(16, vms) }},
		} {
			for _, shareBits := range fleet.shareBits {
				b.Run(fmt.Sprintf("hosts=%d/cidr=%s/shares=%d", fleet.hosts, cidrs.name, 1<<shareBits), func(b *testing.B) {
					t := newTown(fleet.hosts, shareBits, cidrs.prefix)
					b.ReportMetric(t.routes(), "fresh")
					rounds := fleet.hosts * 100 * 1800 / 4000
					t.fed = 0
					for range rounds {
						t.past = append(t.past, moment{t.now, t.Seq(), t.LastKey()})
						t.now = t.now.Add(30 * time.Minute / time.Duration(rounds))
						t.churn()
					}
					b.ReportMetric(t.routes(), "aged")
					b.ReportMetric(100*float64(t.fed)/float64(3*rounds), "%fed")
					b.ReportMetric(0, "ns/op")
				})
			}
		}
	}
}

// BenchmarkFullState works on 120,000 VMs with a million idempotency keys.
func BenchmarkFullState(b *testing.B) {
	t := newTown(4000, 12, func(int) int { return 16 })
	for t.Counts().Keys < keysAtLevel10 {
		t.churn()
	}
	b.Run("three changes", func(b *testing.B) {
		for b.Loop() {
			t.churn()
		}
		var heap runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&heap)
		b.ReportMetric(float64(heap.HeapAlloc)/(1<<20), "heap-MiB")
	})
	b.Run("take a snapshot", func(b *testing.B) {
		for b.Loop() {
			t.Snapshot()
		}
	})
	b.Run("make an image", func(b *testing.B) {
		for b.Loop() {
			t.Snapshot().Image()
		}
	})
	var data []byte
	b.Run("write it", func(b *testing.B) {
		for b.Loop() {
			data = written(t.Snapshot())
		}
		b.ReportMetric(float64(len(data))/(1<<20), "MiB")
	})
	b.Run("restore it", func(b *testing.B) {
		data = written(t.Snapshot())
		for b.Loop() {
			must(Restore(bytes.NewReader(data)))
		}
	})
}
