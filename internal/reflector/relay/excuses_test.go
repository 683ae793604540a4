package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// owe gives host 2 a VM, which it takes and does not announce.
func (s *stage) owe() {
	s.move(11, 0, 2)
	s.hosts[1].say(&wire.Announce{Through: 11})
}

func TestOnlyItsOwnHostCanExcuseARoute(t *testing.T) {
	s := newStage()
	s.owe()
	s.hosts[2].say(&wire.Ports{Unwired: []route.Seq{11}})
	s.pass(5 * time.Second)
	s.hosts[2].say(&wire.Refresh{Excused: true, Pending: []route.Placement{{Key: key, Seq: 11, Host: 2}}})
	if s.relay.rib.Excused(11) {
		t.Fatal("host 3 has excused a route of host 2")
	}
	s.hosts[1].say(&wire.Ports{Unwired: []route.Seq{11}})
	if s.pass(20 * time.Second); !s.relay.rib.Excused(11) || !s.relay.verdicts.Up.Has(2) {
		t.Error("host 2 should be excused, and up")
	}
}

func TestAHostCannotWakeTheFleetByChangingItsMind(t *testing.T) {
	s := newStage()
	s.owe()
	for i := range 100 {
		s.hosts[1].say(&wire.Ports{Unwired: []route.Seq{11}[:i%2]})
		s.pass(20 * time.Millisecond)
	}
	if changes := s.relay.excuses.version(); changes != 1 {
		t.Errorf("the excuses changed %d times", changes)
	}
}

// The puppets never say which excuses they have.
func TestAHostThatKeepsAnEndedExcuseIsNotCalledSettled(t *testing.T) {
	s := newStage()
	s.owe()
	s.hosts[1].say(&wire.Ports{Unwired: []route.Seq{11}})
	s.pass(time.Second)
	s.hosts[1].say(claim(11, 2))
	s.pass(excuseLinger + time.Second)

	var listed wire.SeqSet
	var settled route.Seq
	for _, m := range s.control.got {
		if report, ok := m.(*wire.Report); ok {
			if report.Excuses != nil {
				listed.Apply(report.Excuses)
			}
			if i := slices.IndexFunc(report.Hosts, func(h wire.HostReport) bool { return h.Host == 1 }); i >= 0 {
				settled = report.Hosts[i].Settled
			}
			if settled >= 11 && !listed[11] {
				t.Fatalf("after %+v, host 1 seems to have the route", report)
			}
		}
	}
	if listed[11] {
		t.Error("hosts that never confirm have kept the route listed")
	}
}
