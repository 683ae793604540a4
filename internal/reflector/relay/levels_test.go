package relay

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

type oldLink struct{ *puppet }

func (oldLink) Level() level.Level { return level.L11 }

func (s *stage) connectOld(id route.HostID) *puppet {
	p := &puppet{stage: s}
	p.session = s.relay.AddHost(id, oldLink{p}, s.now)
	p.say(&wire.Open{})
	return p
}

// reportedReleases returns those in the reports since the last call.
func (s *stage) reportedReleases() (releases []wire.HostsOfRelease) {
	for _, m := range s.control.got {
		if report, ok := m.(*wire.Report); ok {
			releases = append(releases, report.Releases...)
		}
	}
	s.control.got = nil
	return releases
}

func TestARaiseEndsOnlyTheSessionsOfOldNodes(t *testing.T) {
	s := newStage()
	early, peer := s.connectOld(4), &puppet{stage: s}
	peer.session = s.relay.AddPeer(2, oldLink{peer}, s.now)
	if early.aborted != nil || peer.aborted != nil {
		t.Fatalf("at level 11: %v, %v", early.aborted, peer.aborted)
	}
	s.control.say(&wire.ClusterLevel{Level: level.L12})
	s.control.say(&wire.ClusterLevel{Level: level.L11}) // from a server that is behind
	if late := s.connectOld(5); early.aborted == nil || peer.aborted == nil || late.aborted == nil {
		t.Errorf("at level 12: %v, %v, %v", early.aborted, peer.aborted, late.aborted)
	}
	for i, h := range append(s.hosts, s.connect(6)) {
		if h.aborted != nil || !slices.ContainsFunc(h.got, isA[*wire.ClusterLevel]) {
			t.Errorf("current host %d was not told the level, or lost its session: %v", i, h.aborted)
		}
	}

	s.control.say(&wire.ClusterLevel{Epoch: 1, Level: level.L11})
	if back := s.connectOld(5); back.aborted != nil {
		t.Errorf("after the restore of an old backup: %v", back.aborted)
	}
}

func TestAHostsReleaseIsReportedOnceASession(t *testing.T) {
	s := newStage()
	s.control.say(&wire.ClusterLevel{Level: level.L12})
	s.connectOld(4)
	s.move(11, 0, 2)
	s.pass(time.Second)
	want := []wire.HostsOfRelease{{Release: wire.OwnRelease(""), Hosts: []route.HostID{1, 2, 3}}, {Release: wire.PreviousRelease, Hosts: []route.HostID{4}}}
	if got := s.reportedReleases(); !reflect.DeepEqual(got, want) {
		t.Errorf("reported %v, want %v", got, want)
	}
}
