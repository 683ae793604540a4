package bench

import (
	"context"
	"errors"

	"github.com/kestrel-mobile/perch/harness/workload"
)

// lossPercent is the share of packets that the loss experiment drops on every path.
const lossPercent = 0.1

// packetLoss measures the load alone, and then while packets are lost at random.
func packetLoss(ctx context.Context, b *Bench, p plan, load workload.Load) (*Result, error) {
	calm, err := b.runLoad(ctx, plan{name: p.name + " (calm)", batch: p.batch}, load)
	if err != nil || calm.Failed() {
		return calm, err
	}
	p.steps = []workload.Step{{Op: workload.Loss, Percent: lossPercent}}
	p.beside = func(ctx context.Context, r *round) (Figures, error) {
		workload.SleepUntil(ctx, r.began.Add(r.length))
		lost, err := b.lab.PacketsLost()
		if err == nil && lost == 0 {
			err = errors.New("no packet was lost, so nothing was measured; give a longer --duration")
		}
		return Figures{"packets_lost": float64(lost)}, err
	}
	result, err := b.runLoad(ctx, p, load)
	if err != nil {
		return nil, err
	}
	result.figure("calm_p99_ms", calm.LastHost.P99)
	result.figure("calm_reflector_cores", calm.ReflectorCores)
	result.figure("p99_ratio", round3(result.LastHost.P99/max(calm.LastHost.P99, 0.001)))
	return result, nil
}
