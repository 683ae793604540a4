package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/workload"
)

const floodTenant = "flood"

// flood measures the load alone, and then while one more tenant moves its VMs
// as fast as it can: from many clients, each of which sends its next request
// when the last is answered, and ignores Retry-After.
func flood(clients, batch int) runner {
	return func(ctx context.Context, b *Bench, p plan, load workload.Load) (*Result, error) {
		hosts := make([]*lab.Node, clients*batch)
		for i := range hosts {
			hosts[i] = b.hosts[i%len(b.hosts)]
		}
		vms, err := b.plant(ctx, floodTenant, hosts)
		if err != nil {
			return nil, err
		}
		calm, err := b.runLoad(ctx, plan{name: p.name + " (calm)"}, load)
		if err != nil || calm.Failed() {
			return calm, err
		}
		p.beside = func(ctx context.Context, r *round) (Figures, error) { return r.flood(ctx, vms, batch) }
		result, err := b.runLoad(ctx, p, load)
		if err != nil {
			return nil, err
		}
		result.Figures["calm_p99_ms"] = calm.LastHost.P99
		result.Figures["p99_ratio"] = round3(result.LastHost.P99 / max(calm.LastHost.P99, 0.001))
		return result, b.uproot(ctx, floodTenant, vms)
	}
}

func (r *round) flood(ctx context.Context, vms []string, batch int) (Figures, error) {
	client, err := r.lab.Client() // with connections of its own, as another tenant would have
	if err != nil {
		return nil, err
	}
	defer client.Close()
	var sent, saved atomic.Int64
	var clients sync.WaitGroup
	for mine := range slices.Chunk(vms, batch) {
		server := client.On(rand.IntN(r.fleet.Controls))
		clients.Go(func() {
			for ctx.Err() == nil && time.Since(r.began) < r.length {
				saved.Add(r.moveAll(ctx, server, mine))
				sent.Add(int64(len(mine)))
			}
		})
	}
	clients.Wait()
	perSecond := func(n int64) float64 { return float64(int(float64(n) / r.length.Seconds())) }
	return Figures{"flood_sent_per_s": perSecond(sent.Load()), "flood_saved_per_s": perSecond(saved.Load())}, nil
}

// moveAll sends one request that moves the VMs, and returns how many moves were
// saved. Those go to the ledger untimed: they are checked, but not measured.
func (r *round) moveAll(ctx context.Context, server *api.Client, vms []string) (saved int64) {
	due := time.Now()
	ops := make([]api.Op, len(vms))
	for i, vm := range vms {
		host := r.hosts[rand.IntN(len(r.hosts))].Name
		ops[i] = api.Op{Verb: api.Move, Tenant: floodTenant, VM: vm, Host: host, Key: vm + due.Format("-150405.000000000")}
	}
	results, err := send(ctx, server, ops)
	for errors.Is(err, api.ErrUnknown) && ctx.Err() == nil { // the ledger needs to know
		results, err = send(ctx, r.client, ops)
	}
	for i, result := range results {
		if result.VM != nil {
			step := workload.Step{Op: workload.Move, Tenant: floodTenant, VM: ops[i].VM, Host: ops[i].Host}
			r.journal.add(workload.Write{Step: step, Setup: true, Due: due, Sent: due, Answered: time.Now(), Result: result})
			saved++
		}
	}
	return saved
}

func send(ctx context.Context, client *api.Client, ops []api.Op) ([]api.Result, error) {
	if len(ops) > 1 {
		return client.Batch(ctx, ops)
	}
	result, err := client.Do(ctx, ops[0])
	return []api.Result{result}, err
}
