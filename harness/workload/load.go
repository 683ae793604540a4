package workload

import "time"

const (
	burstFactor = 3 // one second in every ten has this many times the rate
	burstSecond = 4 // which one: early enough for a short run to have it

	// The busy few are twice as many as the changes in a second, and get half
	// of those. So each changes about every four seconds, whatever the rate.
	busyPerRate = 2
	// One in this many moves of a busy VM is followed at once by another.
	doubleMoveOdds = 4
)

// A Load says how fast and for how long VMs change.
type Load struct {
	Rate     int // changes a second, outside the bursts
	Duration time.Duration
	Steady   bool // no bursts
}

// Load returns the timed steps of an uneven load. Changes arrive at random, a
// third each of starts, moves and stops. Half are of VMs picked uniformly, and
// half of a busy few, which also move twice in a row.
func (g *Generator) Load(l Load) []Step {
	if l.Rate <= 0 {
		return nil
	}
	g.chooseBusy(l.Rate * busyPerRate)

	// Dealing from a shuffled deck keeps the shares exact, so the fleet's size cannot drift.
	type card struct {
		op   Op
		busy bool
	}
	deck := []card{{Start, false}, {Move, false}, {Stop, false}, {Start, true}, {Move, true}, {Stop, true}}

	var steps []Step
	var again *placement // the VM whose second move is next
	for at := g.next(l, 0); at < l.Duration; at = g.next(l, at) {
		if len(steps)%len(deck) == 0 {
			g.rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		c := deck[len(steps)%len(deck)]
		pool, i := g.pick(c.busy)
		var s Step
		switch {
		case c.op == Start && c.busy:
			s = g.start(&g.busy)
		case c.op == Start || pool == nil:
			s = g.start(&g.quiet)
		case c.op == Stop:
			s = stop(take(pool, i))
		case c.busy && again != nil && !again.stopped:
			s, again = g.move(again), nil
		default:
			s = g.move((*pool)[i])
			if c.busy && g.rng.IntN(doubleMoveOdds) == 0 {
				again = (*pool)[i]
			}
		}
		s.At = at.Truncate(time.Microsecond)
		steps = append(steps, s)
	}
	return steps
}

// next is when the change after the one at this time is due.
func (g *Generator) next(l Load, at time.Duration) time.Duration {
	rate := float64(l.Rate)
	if !l.Steady && at/time.Second%10 == burstSecond {
		rate *= burstFactor
	}
	return at + time.Duration(g.rng.ExpFloat64()/rate*float64(time.Second))
}

// chooseBusy makes n VMs the busy few, or a quarter of all if that is fewer.
func (g *Generator) chooseBusy(n int) {
	g.quiet, g.busy = append(g.quiet, g.busy...), nil
	for range min(n, len(g.quiet)/4) {
		g.busy = append(g.busy, take(&g.quiet, g.rng.IntN(len(g.quiet))))
	}
}

// pick finds one of the busy few, or any VM. The pool is nil if none runs.
func (g *Generator) pick(busy bool) (pool *[]*placement, index int) {
	n := len(g.busy)
	if !busy || n == 0 {
		n += len(g.quiet)
	}
	if n == 0 {
		return nil, 0
	}
	i := g.rng.IntN(n)
	if i < len(g.busy) {
		return &g.busy, i
	}
	return &g.quiet, i - len(g.busy)
}

// take removes a VM from a pool, whose order it does not keep.
func take(pool *[]*placement, i int) *placement {
	vms := *pool
	vm, last := vms[i], len(vms)-1
	vms[i], *pool = vms[last], vms[:last]
	return vm
}
