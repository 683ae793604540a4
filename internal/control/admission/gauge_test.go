package admission

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/route"
)

func TestWhatNoReflectorCouldSendFillsNoWindow(t *testing.T) {
	var g Gauge
	g.Read(100, []route.Seq{100, 100, 100})
	for _, step := range []struct {
		reflector bool
		seq, want route.Seq
	}{
		{false, 9000, 9000},
		{true, 9500, 9000}, // it is back, and has yet to hear the hosts
		{false, 200_000, 100 + mostUnsent},
	} {
		if !step.reflector {
			g.NoReflector(step.seq)
		}
		if got := g.Read(step.seq, nil); got != step.want {
			t.Errorf("at %d, %d counts as confirmed, want %d", step.seq, got, step.want)
		}
	}
}
