package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// DescribeRelease returns a release in the API's form.
func DescribeRelease(r wire.Release) api.Program {
	return api.Program{Version: r.Version, HighestLevel: int(r.Highest)}
}

// ReflectorRelease returns the release that a reflector last reported.
func (f *Fleet) ReflectorRelease(id uint32) publisher.NodeRelease {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.publisher.ReflectorRelease(id)
}

// HostRelease returns the release that a host last reported, and whether the host is known to be away. That is not known
// while the reflectors have only just started, or hear no host at all: an upgrade must not shut out a whole fleet then.
func (f *Fleet) HostRelease(id route.HostID) (release publisher.NodeRelease, away bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	last := f.publisher.HostRelease(id)
	state := f.tally.State(id)
	return last, !last.Connected && (state == tally.Down || state == tally.Headless)
}

// HostsByRelease counts the hosts that have a session.
func (f *Fleet) HostsByRelease() map[wire.Release]int {
	f.mu.Lock()
	defer f.mu.Unlock()
	counts := map[wire.Release]int{}
	for _, id := range f.tally.Registered() {
		if release := f.publisher.HostRelease(id); release.Connected {
			counts[release.Release]++
		}
	}
	return counts
}

func (f *Fleet) WriteMetrics(p *monitor.Page) {
	counts := f.HostsByRelease()
	p.Family("perch_hosts_by_release", "gauge", "Hosts that have a session with a reflector, by the release that they run.")
	for _, r := range slices.SortedFunc(maps.Keys(counts), func(a, b wire.Release) int { return cmp.Compare(a.Version, b.Version) }) {
		p.Sample(fmt.Sprintf(`perch_hosts_by_release{version=%q,highest_level="%d"}`, r.Version, r.Highest), float64(counts[r]))
	}
	sent := f.counters()
	p.Counter("perch_intent_changes_sent_total", "Changes sent to reflectors.", float64(sent.Changes))
	p.Counter("perch_intent_images_sent_total", "Whole intents sent to reflectors.", float64(sent.Images))
}
