package fleet

import (
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// HostProgress returns how far the hosts are known to have come.
func (f *Fleet) HostProgress() intent.HostProgress {
	f.lockCurrent()
	defer f.mu.Unlock()
	p := intent.HostProgress{Converged: f.tally.Converged(), Absent: map[route.HostID]route.Seq{}}
	for _, h := range f.tally.Registered() {
		if f.tally.Absent(h) {
			p.Absent[h] = f.tally.Furthest(h)
		}
	}
	return p
}
