package relay

import "github.com/kestrel-mobile/perch/internal/protocol/liveness"

// edgeLostAfter is how long a host goes unheard through its edge before it is expected to fall back. It does so a little later.
const edgeLostAfter = liveness.Keepalive * 3 / 2

// edgelessHosts returns how many hosts are in pods, and are not heard through their edges: those
// have failed, or the hosts are cut from them. It follows triageHosts.
func (r *Relay) edgelessHosts() int {
	inPods := 0
	for _, pod := range r.pods.list.Pods {
		if len(pod.Edges) > 0 {
			inPods += pod.Hosts.Len()
		}
	}
	return max(inPods-r.triage.carried, 0)
}
