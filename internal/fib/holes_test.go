package fib

import (
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

func TestOneWordOpensAHoleAndOneClosesItForGood(t *testing.T) {
	a, b := route.Placement{Key: route.KeyOf(1, 1), Seq: 5, Host: 2}, route.Placement{Key: route.KeyOf(1, 2), Seq: 8, Host: 3}
	type list = []route.Placement
	table := New(1, 0)
	for _, step := range []struct {
		who     string
		says    list
		checked route.Seq
		want    list
	}{
		{"the first to name one", list{a}, 6, list{a}},
		{"one that has just started", nil, 0, list{a}},
		{"one that is further", list{a, b}, 9, list{a, b}},
		{"one that has heard the first host, and not of the second stop", nil, 7, list{b}},
		{"one that has not heard that host", list{a, b}, 12, list{b}},
		{"one that has heard both", nil, 8, nil},
	} {
		table.TakeHoles(wire.Holes{Addresses: step.says}, step.checked, nil)
		if got := table.holes; !slices.Equal(got.open, step.want) || len(got.hosts) != len(step.want) {
			t.Fatalf("after %s, the holes are %+v", step.who, got)
		}
	}
}

func TestAReflectorClosesAHoleFromBeforeItsHistoryOnlyIfItHearsTheHost(t *testing.T) {
	table, short := New(1, 0), wire.Holes{After: 7}
	table.TakeHoles(short, 9, nil)
	table.TakeHoles(wire.Holes{Addresses: []route.Placement{{Key: route.KeyOf(1, 1), Seq: 5, Host: 2}}}, 9, nil)
	if table.TakeHoles(short, 9, nil); len(table.holes.open) != 1 {
		t.Fatal("one that cannot know has closed the hole")
	}
	if table.TakeHoles(short, 9, route.HostSet{1 << 2}); len(table.holes.open) != 0 {
		t.Fatal("the hole outlasts its host's return")
	}
}

// A blind table's checked stands still, and so cannot tell it that a list is stale.
func TestAStaleListOpensNoHoleAgainInABlindTable(t *testing.T) {
	table := New(1, 0)
	stale := wire.Holes{After: 3, Addresses: []route.Placement{{Key: route.KeyOf(1, 1), Seq: 5, Host: 2}}}
	table.TakeHoles(stale, 9, nil)
	table.TakeHoles(wire.Holes{After: 3}, 9, nil)
	if table.TakeHoles(stale, 9, nil); !table.Blind() || len(table.holes.open) != 0 {
		t.Fatalf("the holes are %+v", table.holes)
	}
	table.Unblind()
	if table.TakeHoles(stale, 9, nil); len(table.holes.open)+len(table.holes.closed) != 0 {
		t.Fatalf("once it sees, the holes are %+v", table.holes)
	}
}
