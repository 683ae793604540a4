package control

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/series"
)

func TestAdmissionCountsWritesThroughAServerWithAnotherClockButNoReplay(t *testing.T) {
	for _, skew := range []time.Duration{0, -5 * time.Second, -time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			gate := admission.New()
			m := replica.NewMachine(0, fleet.New(nil), gate, series.New(0), slog.New(slog.DiscardHandler))
			write := func(tenant string, age time.Duration) {
				op := intent.Op{Op: api.Op{Verb: api.Stop, Tenant: tenant, VM: "web"}}
				m.Apply(1, intent.Command{At: time.Now().Add(skew - age), Ops: []intent.Op{op}}.Encode())
			}
			for age := 10 * time.Minute; age > 10*time.Second; age -= 100 * time.Millisecond {
				write("replayed", age)
				time.Sleep(time.Millisecond)
			}
			for range 30 {
				write("new", 0)
				time.Sleep(100 * time.Millisecond)
			}
			if gate.Counts("replayed") || !gate.Counts("new") {
				t.Errorf("with the other server's clock %v ahead, replayed writes count: %v; new ones count: %v", skew, gate.Counts("replayed"), gate.Counts("new"))
			}
		})
	}
}
