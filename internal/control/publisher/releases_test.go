package publisher

import (
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

type raisedHistory struct{ history }

func (raisedHistory) Level() level.Level { return level.L12 }

type oldLink struct{ *reflector }

func (oldLink) Level() level.Level { return level.L11 }

func openOld(p *Publisher, id uint32, cursor route.Seq) *reflector {
	r := new(reflector)
	r.Session = p.Add(name(id), id, oldLink{r}, 0)
	p.Receive(r.Session, &wire.Open{Cursor: cursor}, 0)
	return r
}

func TestAChangeOfANewLevelReachesOnlyReflectorsThatKnowTheLevel(t *testing.T) {
	p := at(5)
	current, old := open(p, 1, 5), openOld(p, 2, 5)
	p.Publish(raisedHistory{history{0, 6}}, members(1, 1, 2, 3))
	late := openOld(p, 3, 5)
	current.expect(t, "roster 1, *wire.ClusterLevel, changes 6-6")
	for _, r := range []*reflector{old, late} {
		r.expect(t, "roster 1")
		if release := p.ReflectorRelease(r.ID); r.aborted == nil || release != (NodeRelease{Release: wire.PreviousRelease}) {
			t.Errorf("%s runs %+v, and its session ended with %v", r.Name, release, r.aborted)
		}
	}
}

func TestTheOlderOfTwoSessionsGivesAHostsRelease(t *testing.T) {
	p := at(5)
	first, second := open(p, 1, 5), open(p, 2, 5)
	current := wire.OwnRelease("v2")
	p.Receive(first.Session, &wire.Report{Releases: []wire.HostsOfRelease{{Release: wire.PreviousRelease, Hosts: []route.HostID{1}}}}, 0)
	p.Receive(second.Session, &wire.Report{Releases: []wire.HostsOfRelease{{Release: current, Hosts: []route.HostID{1}}}}, 0)
	if got := p.HostRelease(1); got != (NodeRelease{wire.PreviousRelease, true}) {
		t.Errorf("with both sessions: %+v", got)
	}
	p.Receive(first.Session, &wire.Report{Hosts: []wire.HostReport{{Host: 1, Gone: true}}}, 0)
	if got := p.HostRelease(1); got != (NodeRelease{current, true}) {
		t.Errorf("once the old one has ended: %+v", got)
	}
	p.Remove(second.Session)
	if got := p.HostRelease(1); got != (NodeRelease{current, false}) {
		t.Errorf("with no session: %+v", got)
	}
}
