package control

import (
	"context"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
)

// pace keeps telling admission how far the fleet has come.
func (s *server) pace(ctx context.Context) {
	var g gauge
	every(ctx, admissionTick, func() {
		seq := s.machine.seq()
		if s.admission.tick(seq, g.read(seq, s.fleet.cursors())) {
			s.fleet.watch(seq)
		}
	})
}

// A gauge turns the hosts' cursors into the one seq that the fleet has confirmed.
type gauge struct {
	confirmed route.Seq
	usual     float64 // how many hosts have been heard lately
}

// usualFade, applied at each tick, halves gauge.usual in about 35 s.
const usualFade = 0.999

func (g *gauge) read(seq route.Seq, cursors []route.Seq) route.Seq {
	n := len(cursors)
	g.usual = max(g.usual*usualFade, float64(n))
	switch {
	case g.usual < 1:
		g.confirmed = seq // nobody is waiting for these changes
	case float64(2*n) < g.usual:
		// Most hosts have dropped out, perhaps because of the load. To go by
		// those that are left would let in more of it.
	default:
		// Leave out the slowest tenth, so that a few hosts hold nobody back.
		slices.Sort(cursors)
		g.confirmed = cursors[min((n+9)/10, n/2)]
	}
	return g.confirmed
}
