package fleet

import (
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// SignPodsWith has the pods that the reflectors are sent signed by an authority.
func (f *Fleet) SignPodsWith(authority *pki.Authority) {
	f.Update(func(p *publisher.Publisher) {
		p.SignPod = func(pod roster.Pod) roster.Pod { return node.SignPod(authority, pod) }
	})
}

// PodOf returns the signed statement of the pod that lists a host, or the zero one.
func (f *Fleet) PodOf(host route.HostID) roster.Pod {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.publisher.PodOf(host)
}

// EdgeReports returns what each reflector that is heard now says of its edges, by its name.
func (f *Fleet) EdgeReports() map[string]*wire.EdgeReport {
	f.lockCurrent()
	defer f.mu.Unlock()
	return f.publisher.EdgeReports()
}
