package fleet

import (
	"context"
	"slices"

	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what hosts report of their VMs' ports. A start or a move has converged only once its port is wired.

// CountUnwired returns how many VMs placed up to a seq have no port, by the hosts' reports alone.
func (f *Fleet) CountUnwired(due route.Seq) int { return countDue(f.Unwired(), due) }

func countDue(byHost map[route.HostID][]route.Seq, due route.Seq) (n int) {
	for _, seqs := range byHost {
		older, _ := slices.BinarySearch(seqs, due+1)
		n += older
	}
	return n
}

// AwaitPorts is the second half of a wait, for changes whose seqs have converged. It waits until each
// placement's port is wired, its route is everywhere, and all hosts know its host to be up, and until no
// host takes packets from where the VMs have left. It returns false if ctx ends first.
func (f *Fleet) AwaitPorts(ctx context.Context, placed []route.Placement, left ...route.Placement) bool {
	return f.awaitReports(ctx, func() bool {
		for len(placed) > 0 && f.tally.Arrived(placed[0].Host, placed[0].Seq) && f.tally.KnownUp(placed[0].Host, placed[0].Seq) {
			placed = placed[1:]
		}
		for len(left) > 0 && f.tally.Departed(left[0].Host, left[0].Seq) {
			left = left[1:]
		}
		return len(placed) == 0 && len(left) == 0
	})
}

// NewlyAbsent is that of the tally.
func (f *Fleet) NewlyAbsent() map[route.HostID]route.Seq {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.tally.NewlyAbsent()
}

// AwaitUnlessDown waits until each host has its seq, or is down. So unlike Await, it
// waits for a headless one, to which others still send. It returns false if ctx ends first.
func (f *Fleet) AwaitUnlessDown(ctx context.Context, needed []route.Placement) bool {
	return len(needed) == 0 || f.awaitReports(ctx, func() bool {
		return !slices.ContainsFunc(needed, func(p route.Placement) bool {
			return f.tally.Furthest(p.Host) < p.Seq && f.tally.State(p.Host) != tally.Down
		})
	})
}

// awaitReports checks a condition, with mu held, after each change of the tally. It returns false if ctx ends first.
func (f *Fleet) awaitReports(ctx context.Context, holds func() bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.portWaiters++
	defer func() { f.portWaiters-- }()
	for {
		done := holds()
		if done || ctx.Err() != nil {
			return done
		}
		advanced := f.advanced.Wait()
		f.mu.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
}
