package relay

import (
	"bytes"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file tells each host which edges to use, and tells the control servers which edges are in use.

// pods is the newest list of pods, with what is worked out once for each of them.
type pods struct {
	list    roster.Pods
	derived []derivedPod // in the order of the list

	report   []byte // the last wire.EdgeReport that the control servers were sent
	reportAt time.Duration
}

type derivedPod struct {
	frame   []byte // a wire.Pod, which all its hosts share
	edges   uint64 // its EdgesDigest
	hasEdge bool   // for this reflector
}

// heldPod is what a host holds of its pod, or has been sent.
type heldPod struct {
	version uint64
	edges   uint64
	// hasEdge is true if the host's pod has an edge for this reflector. A direct session is then a fallback.
	hasEdge bool
}

// takePods takes a list of pods if it is newer, and tells the hosts whose edges have changed.
// The list is from a control server or this node's own disk, and the hosts check the signatures.
func (r *Relay) takePods(list roster.Pods) {
	if list.Version <= r.pods.list.Version {
		return
	}
	old := r.pods
	list = list.Succeeding(old.list)
	r.pods.list = list
	r.pods.derived = make([]derivedPod, len(list.Pods))
	if r.SavePods != nil {
		r.SavePods(list)
	}
	for i, pod := range list.Pods {
		if was, found := old.list.Index(pod.Name); found && old.list.Pods[was].Version == pod.Version {
			r.pods.derived[i] = old.derived[was]
			continue
		}
		_, hasEdge := pod.EdgeFor(r.name())
		r.pods.derived[i] = derivedPod{frame: wire.Encode(&wire.Pod{Pod: pod}), edges: pod.EdgesDigest(), hasEdge: hasEdge}
		for id := range pod.Hosts.All() {
			if int(id) >= len(r.hosts) {
				break
			}
			if h := r.host(id); h != nil {
				r.pods.tell(h, i)
			}
		}
	}
}

func (r *Relay) name() string {
	for _, m := range r.Roster.Reflectors {
		if m.ID == r.ID {
			return m.Name
		}
	}
	return ""
}

// sendPod is tell, for a session that has just been admitted.
func (h *hostSession) sendPod(r *Relay) {
	if i := r.pods.list.IndexOf(h.id); i >= 0 {
		r.pods.tell(h, i)
	}
}

// tell sends a host the statement that lists it, if that is newer than the host's and has other edges.
// So a pod's other hosts hear nothing when one joins it or leaves it.
func (p *pods) tell(h *hostSession, index int) {
	version, pod := p.list.Pods[index].Version, p.derived[index]
	h.pod.hasEdge = pod.hasEdge
	if version > h.pod.version && pod.edges != h.pod.edges {
		h.pod.version = version
		h.pod.edges = pod.edges
		h.link.Queue(pod.frame)
	}
}

// podOf returns a number that the hosts of one pod share, until the pods next change. It is zero for a host that is in none.
func (r *Relay) podOf(id route.HostID) int {
	i := r.pods.list.IndexOf(id)
	if i < 0 || r.pods.list.Pods[i].Name == "" {
		return 0
	}
	return i + 1
}

// beatPods sends the control servers a report on the edges, if it differs from the last.
func (r *Relay) beatPods() {
	if r.ExpectFallbacks != nil {
		r.ExpectFallbacks(r.edgelessHosts())
	}
	if r.pods.list.Version == 0 || r.now < r.pods.reportAt {
		return
	}
	r.pods.reportAt = r.now + liveness.Keepalive
	frame := wire.Encode(r.edgeReport())
	if bytes.Equal(frame, r.pods.report) {
		return
	}
	r.pods.report = frame
	for _, c := range r.controls {
		r.pods.sendReport(c)
	}
}

func (p *pods) sendReport(c *controlSession) {
	if p.report != nil {
		c.link.Queue(p.report)
	}
}

func (r *Relay) edgeReport() *wire.EdgeReport {
	carried := make(map[*Edge]uint32, len(r.paths.edges))
	var direct []route.HostID
	for h := range r.eachHost {
		if h.edge != nil {
			carried[h.edge]++
		} else if h.pod.hasEdge {
			direct = append(direct, h.id)
		}
	}
	report := &wire.EdgeReport{Direct: roster.IDsOf(direct...), Removed: r.pods.list.Removed}
	for _, e := range r.paths.edges {
		report.Edges = append(report.Edges, wire.EdgeState{ID: e.ID, Hosts: carried[e], Expires: e.Expires, Release: e.Release})
	}
	return report
}
