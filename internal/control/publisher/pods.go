package publisher

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file signs the pods, sends them to the reflectors, and keeps what those report of their edges.

// signedPods is the list that the reflectors are sent.
type signedPods struct {
	roster.Pods
	frame []byte
	// renewed is set once the list has been renewed since the last Tick. While thousands of hosts
	// join pods, the reflectors then get a few lists a second, and not one for each host.
	renewed bool
}

// renewPods signs the pods that have changed, if a new list is due.
func (p *Publisher) renewPods() {
	if p.pods.renewed {
		return
	}
	latest := p.history.Pods()
	if latest.Version == p.pods.Version {
		return
	}
	latest = latest.WithDirect()
	for i, pod := range latest.Pods {
		if old, found := p.pods.Index(pod.Name); found && p.pods.Pods.Pods[old].Version == pod.Version {
			latest.Pods[i] = p.pods.Pods.Pods[old]
		} else if p.SignPod != nil {
			latest.Pods[i] = p.SignPod(pod)
		}
	}
	p.pods = signedPods{Pods: latest, frame: wire.Encode(&wire.Pods{Pods: latest}), renewed: true}
}

// PodOf returns the statement that lists a host, as the reflectors are sent it, or the zero one.
func (p *Publisher) PodOf(host route.HostID) roster.Pod { return p.pods.Of(host) }

func (p *Publisher) sendPods(s *Session) {
	if s.pods != p.pods.Version && s.hasRoom() {
		s.pods = p.pods.Version
		s.link.Queue(p.pods.frame)
	}
}

// EdgeReports returns the latest report of each reflector that has a session, by its name.
// The caller must not change them.
func (p *Publisher) EdgeReports() map[string]*wire.EdgeReport {
	reports := map[string]*wire.EdgeReport{}
	for _, s := range slices.Backward(p.sessions) {
		if s.edges != nil && reports[s.Name] == nil {
			reports[s.Name] = s.edges
		}
	}
	return reports
}
