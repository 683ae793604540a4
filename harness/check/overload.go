package check

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/harness/check/record"
	"github.com/kestrel-mobile/perch/harness/workload"
)

const (
	// The flood's writers double each second, from the first number to the
	// second. A small machine stops at writersPerCore, or at enoughWriters if
	// that is more, once some are turned away.
	fewestWriters, mostWriters    = 1 << 10, 1 << 15
	writersPerCore, enoughWriters = 1 << 10, 1 << 13
	floodHeld                     = 5 * time.Second // after that
	// floodTenants is enough that no limit on one tenant hides the cluster's own.
	floodTenants = 128
	// mostGrowth is how much memory a flood may add to one server. It is far
	// above what a server's queues and a million idempotency keys need.
	mostGrowth = 1 << 30
)

func overload(s *stage) {
	var tenants []workload.Step
	for i := range floodTenants {
		tenants = append(tenants, workload.Step{Op: workload.Tenant, Tenant: fmt.Sprintf("%sflood-%d", s.prefix, i), CIDR: theirCIDR})
	}
	_ = s.replayer.Setup(s.ctx, tenants) // fails only with s.ctx
	own := s.caller.forFlood()
	defer own.http.CloseIdleConnections()
	s.wait(2)
	before := s.largestServer()
	s.note(record.Flood)
	var (
		writers    sync.WaitGroup
		turnedAway atomic.Int64
		n          int
	)
	enough := func() bool {
		return n >= max(enoughWriters, writersPerCore*runtime.GOMAXPROCS(0)) && turnedAway.Load() > 0
	}
	flooding, stop := context.WithCancel(s.ctx)
	for ; n < mostWriters && !enough() && s.ctx.Err() == nil; s.wait(1) {
		for goal := max(fewestWriters, 2*n); n < goal; n++ {
			start := record.Request{Verb: record.Start, Tenant: tenants[n%floodTenants].Tenant, VM: fmt.Sprintf("vm-%d", n)}
			server := n % s.fleet.Controls
			writers.Go(func() { s.floodWith(flooding, own, start, server, &turnedAway) })
		}
	}
	s.sleep(floodHeld)
	after := s.largestServer()
	stop()
	writers.Wait()
	s.note(record.Calm)

	s.say("%d writers were turned away %d times; the largest server went from %d to %d MiB", n, turnedAway.Load(), before>>20, after>>20)
	s.expect(turnedAway.Load() > 0, "%d writers at once got no 429", n)
	if after-before > mostGrowth {
		s.problem("under a flood of writes a server grew from %d to %d MiB", before>>20, after>>20)
	}
	s.wait(6)
}

// floodWith starts one VM and moves it as fast as a server lets it, with no regard for Retry-After.
func (s *stage) floodWith(flooding context.Context, own *caller, next record.Request, server int, turnedAway *atomic.Int64) {
	for flooding.Err() == nil {
		if next.Key == "" {
			next.Key, next.Host = rand.Text()[:12], s.aim.anyHost()
		}
		switch a := own.try(s.ctx, server, next); {
		case a.Succeeded():
			next.Verb, next.IfMatch, next.Key = record.Move, a.Got.Seq, ""
		case a.Status == http.StatusConflict:
			next.Key = ""
			sleep(flooding, 100*time.Millisecond)
		default:
			if a.Status == http.StatusTooManyRequests {
				turnedAway.Add(1)
			}
			sleep(flooding, 100*time.Millisecond)
		}
	}
}

// note records a fault that is no act of the lab's.
func (s *stage) note(op workload.Op, nodes ...string) {
	s.faults.Lock()
	defer s.faults.Unlock()
	s.applied(record.Fault{Begin: record.Now(), Op: op, Nodes: nodes})
}

// largestServer returns the private memory of the control server or reflector that has most.
func (s *stage) largestServer() (most int64) {
	for _, node := range append(s.lab.Controls(), s.lab.Reflectors()...) {
		bytes, _ := s.lab.PrivateMemory(node) // 0 on another machine
		most = max(most, bytes)
	}
	return most
}
