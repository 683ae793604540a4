package traffic

import (
	"os"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
)

// Bugs 23 and 623 remain on a host where perch-filter.service is not active. The test holds the guard's socket, as systemd would.
func TestStatusNamesAHostThatLacksTheGuard(t *testing.T) {
	w := newWorld(t, 2)
	names := func(hosts ...string) func() bool {
		return func() bool {
			health, err := w.client.Health(t.Context())
			return err == nil && health.Verdict == api.Healthy && slices.ContainsFunc(health.Notes, func(f api.Finding) bool {
				return f.Code == "host_lacks_guard" && slices.Equal(f.Nodes, hosts)
			})
		}
	}
	w.within(patience, "status named both hosts", names("host-1", "host-2"))
	var guard *os.File
	w.must(w.lab.Inside(t.Context(), "host-1", func() (err error) { guard, err = kernel.Guard(); return err }))
	w.within(patience, "status named only the other", names("host-2"))
	w.must(guard.Close())
	w.within(patience, "status named both again", names("host-1", "host-2"))
}
