package bench

import (
	"reflect"
	"testing"

	"github.com/kestrel-mobile/perch/harness/workload"
)

func TestWhoIsConnected(t *testing.T) {
	cut := func(when int, node string, from ...string) workload.Fault {
		f := faultAtMs(when, workload.Cut, node)
		f.From = from
		return f
	}
	for name, c := range map[string]struct {
		faults []workload.Fault
		out    map[int]int // at this time, this many hosts
	}{
		"one reflector is enough": {
			[]workload.Fault{faultAtMs(0, workload.Kill, "reflector-1", "control-1")}, map[int]int{1: 0}},
		"no majority": {
			[]workload.Fault{faultAtMs(10, workload.Pause, "control-1", "control-2"), faultAtMs(20, workload.Resume, "control-2")},
			map[int]int{9: 0, 10: 3, 3019: 3, 3020: 0}},
		"a host that starts gets ten seconds": {
			[]workload.Fault{faultAtMs(10, workload.Restart, "host-2")}, map[int]int{9: 0, 10_009: 1, 10_010: 0}},
		"cuts add up": {
			[]workload.Fault{cut(10, "reflector-1", "host-1"), cut(20, "host-1", "reflector-2"), faultAtMs(30, workload.Heal)},
			map[int]int{19: 0, 20: 1, 3029: 1, 3030: 0}},
		"its only reflector has no peer": {
			[]workload.Fault{cut(10, "host-1", "reflector-1"), cut(20, "reflector-2", "reflector-1")}, map[int]int{19: 0, 20: 1}},
		"its only reflector is cut off": {
			[]workload.Fault{cut(10, "host-1", "reflector-1"), cut(20, "reflector-2")}, map[int]int{19: 0, 20: 1}},
	} {
		s := scheduleOf(c.faults...)
		for when, want := range c.out {
			if got := s.out(at(ms(when)), at(ms(when))); got != want {
				t.Errorf("%s: %d hosts are out at %d ms, want %d", name, got, when, want)
			}
		}
	}
}

func TestRepairsUndoWhatIsInForce(t *testing.T) {
	got := scheduleOf(faultAtMs(1, workload.Pause, "host-1", "host-2"), faultAtMs(2, workload.Kill, "host-2", "control-1"),
		faultAtMs(3, workload.Restart, "control-1"), faultAtMs(4, workload.Cut, "host-3")).repairs()
	want := []workload.Step{{Op: workload.Heal}, fault(0, workload.Resume, "host-1"), fault(0, workload.Restart, "host-2")}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}
