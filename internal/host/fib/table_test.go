package fib

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// after returns a table that has played some steps of TestRaces, which semicolons separate.
func after(t *testing.T, steps string) *Table { return then(t, newTable(), steps) }

func then(t *testing.T, table *Table, steps string) *Table {
	for step := range strings.SplitSeq(steps, ";") {
		play(t, table, strings.Fields(step))
	}
	return table
}

// A mirror copies a table as the kernel's follower does: only where TakeChanges points.
type mirror struct {
	neighbours []Neighbour
	exception  route.Route
	hidden     bool
	local      bool
}

// check fails unless the copy does with a packet what the table does.
func (m *mirror) check(t *testing.T, table *Table, where string) {
	changes := table.TakeChanges()
	_, local := maps.Collect(table.Ports())[theKey]
	_, mentioned := maps.Collect(table.Mentions())[theKey]
	if changes.All || changes.Hosts {
		m.neighbours = table.Neighbours()
	}
	if changes.All || changes.Hosts || slices.Contains(changes.Keys, theKey) || local != m.local {
		m.exception, m.hidden = table.Exception(blue, theKey)
	}
	m.local = local

	next := m.exception.Host
	if !m.hidden {
		next = route.HostID(max(0, slices.IndexFunc(m.neighbours, func(n Neighbour) bool { return n.Block == blue.Share(theKey) })))
	}
	if m.exception.State != route.Announced || int(next) >= len(m.neighbours) || !m.neighbours[next].Up {
		next = 0
	}
	d := table.Forward(blue.ID, theAddress)
	if next != d.Next || next != 0 && m.neighbours[next].Addr != d.Addr.Addr() || local != (d.Result == probe.Delivered) || m.hidden && !local && !mentioned {
		t.Fatalf("%s: the table says %+v, and its copy %+v", where, d, m)
	}
}

func TestProgressAndDescriptionCountWhatTheTableHolds(t *testing.T) {
	for steps, want := range map[string]string{
		"update 1 4":                                    "settled 4, 5 routes: 0 exceptions, 0 owed, 0 markers",
		"update 1 4 announced 3 3":                      "settled 4, 6 routes: 1 exceptions, 0 owed, 0 markers",
		"update 1 4 owed 3 3":                           "settled 2, 6 routes: 1 exceptions, 1 owed, 0 markers",
		"update 1 4 owed 3 3; up 1 2":                   "settled 4, 6 routes: 1 exceptions, 1 owed, 0 markers",
		"update 1 4 owed 3 3; snapshot 5":               "settled 5, 5 routes: 0 exceptions, 0 owed, 0 markers",
		"update 1 4 marker 3 0":                         "settled 4, 6 routes: 0 exceptions, 0 owed, 1 markers",
		"update 1 4 marker 3 2":                         "settled 2, 6 routes: 0 exceptions, 0 owed, 1 markers",
		"update 0 0 announced 3 3":                      "settled 1, 5 routes: 0 exceptions, 0 owed, 0 markers",
		"update 0 0 removed 3 2; update 1 3 marker 3 2": "settled 3, 5 routes: 0 exceptions, 0 owed, 0 markers",
		"remove-host 2 5; join 3 6 0":                   "settled 3, 4 routes: 0 exceptions, 0 owed, 0 markers",
	} {
		table := after(t, steps)
		p, a := table.Progress(), table.Describe(true)
		got := fmt.Sprintf("settled %d, %d routes: %d exceptions, %d owed, %d markers", p.Settled, p.Routes, a.Exceptions, a.Owed, a.Markers)
		if got != want || int(a.Blocks)+a.Routes.Len() != int(p.Routes) || len(a.Hosts) != table.FleetSize() {
			t.Errorf("%s: %s, of %d hosts; %+v", steps, got, table.FleetSize(), a)
		}
		if awaited := len(slices.Collect(table.Awaited())); (awaited == 0) != (p.Settled == p.Cursor) {
			t.Errorf("%s: %d routes are awaited", steps, awaited)
		}
		digest := p.Digest + a.Tenants[0].Digest() + a.Tenants[1].Digest()
		for _, h := range a.Hosts {
			digest += h.Digest()
		}
		if digest != a.Digest {
			t.Errorf("%s: the digests differ", steps)
		}
	}
}

func TestEntryHasTheNewestRoute(t *testing.T) {
	for steps, want := range map[string]wire.Entry{
		"up 1":                  {Route: route.Route{Key: theKey, Host: 2}, Down: true},
		"update 1 2 marker 2 0": {Route: route.Route{Key: theKey, Seq: 2, State: route.Marker}},
		"run 2":                 {Route: route.Route{Key: theKey, Seq: 2, Host: 1}, Local: 2},
		"update 1 2 owed 2 3; update 0 0 announced 3 4": {Route: route.Route{Key: theKey, Seq: 3, Host: 4}},
	} {
		if got := *after(t, steps).Entry(theKey); !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v", steps, got)
		}
	}
	if got := after(t, "update 1 2 owed 2 3").Entry(theKey).Route; got.State != route.Owed {
		t.Errorf("a pending route is shown as %+v", got)
	}
}

func TestTheTimelineHasEachEventOnce(t *testing.T) {
	names := map[wire.EventKind]string{wire.EventCursor: "cursor", wire.EventOwed: "owed", wire.EventRoute: "route", wire.EventVM: "vm"}
	for steps, want := range map[string]string{
		"update 1 2 announced 2 3; update 1 2":                                      "cursor 2;",
		"update 1 2 owed 2 3; snapshot 2 owed 2 3; update 0 0 announced 2 3":        "owed 2;cursor 2;route 2;",
		"update 1 2 owed 2 3; snapshot 2 announced 2 3":                             "owed 2;cursor 2;route 2;",
		"update 1 2 marker 2 2; snapshot 3":                                         "owed 2;cursor 2;route 2;cursor 3;",
		"update 1 2 owed 2 3; snapshot 3 announced 3 3":                             "owed 2;cursor 2;cursor 3;",
		"update 0 0 announced 2 3; update 0 0 announced 2 3; update 1 3 marker 3 0": "route 2;cursor 3;",
		"run 2; run 2; leave 3":                                                     "route 2;vm 2;",
	} {
		table, got := newTable(), ""
		table.Timeline = func(kind wire.EventKind, seq route.Seq) { got += fmt.Sprintf("%s %d;", names[kind], seq) }
		then(t, table, steps)
		if got != want {
			t.Errorf("%s: got %s", steps, got)
		}
	}
}

func TestOnlyHostsOfTheFleetAreKnownByAddress(t *testing.T) {
	table := newTable()
	at := func(last byte) route.HostID {
		h, _ := table.HostAt(netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, last}), 4790))
		return h
	}
	if at(3) != 3 || at(6) != 0 {
		t.Errorf("hosts %d and %d, want 3 and none", at(3), at(6))
	}
	then(t, table, "remove-host 2 3; join 3 6 3")
	if at(3) != 0 || at(6) != 6 {
		t.Errorf("after a replacement: hosts %d and %d, want none and 6", at(3), at(6))
	}
}

func TestADeletedTenantLeavesNothingPending(t *testing.T) {
	table := after(t, "update 1 2 marker 2 2")
	table.Apply(&wire.Update{From: 2, To: 3, Objects: route.ObjectsOf([]route.Tenant{{ID: blue.ID, Seq: 3}}, nil)})
	table.Apply(&wire.Update{To: 1, Objects: route.ObjectsOf([]route.Tenant{blue}, nil)}) // from a reflector that lags
	if _, known := table.Tenant(blue.ID); known || table.Progress().Settled != 3 {
		t.Errorf("the tenant is known: %v; %+v", known, table.Progress())
	}
}

func TestASnapshotReplacesTenantsAndHosts(t *testing.T) {
	table, u := newTable(), base()
	u.To = 3
	u.Objects = []route.Object{u.Objects[0], u.Objects[2]} // the first tenant and the first host
	table.Apply(u)
	if _, known := table.Tenant(red.ID); known || table.FleetSize() != 1 {
		t.Errorf("the deleted tenant is known: %v; there are %d hosts", known, table.FleetSize())
	}
}

func TestAWholeListReplacesTheVMs(t *testing.T) {
	table := after(t, "run 2")
	other := wire.Assignment{Key: theKey + 1, Seq: 1, Port: 7}
	table.Assign(&wire.Assign{Through: 3, Whole: true, VMs: []wire.Assignment{other}})
	table.Assign(&wire.Assign{Through: 3, Whole: true}) // no newer, so it is ignored
	port, _ := table.Port(other.Key)
	if len(table.VMs()) != 1 || table.Runs(theKey, 2) || !table.Runs(other.Key, 1) || table.Runs(other.Key, 2) || port != 7 || table.Assigned() != 3 {
		t.Errorf("the host runs %v, with port %d", table.VMs(), port)
	}
}

func TestChangesThatNobodyTakesAreBounded(t *testing.T) {
	for count, all := range map[int]bool{mostChanges: false, mostChanges + 9: true} {
		table, u := newTable(), &wire.Update{From: 1, To: 2}
		table.TakeChanges()
		for i := range count {
			u.Routes.Add(route.Route{Key: theKey + route.Key(i), Seq: 2, Host: 3})
		}
		table.Apply(u)
		if c := table.TakeChanges(); c.All != all || len(c.Keys) > mostChanges+1 || table.TakeChanges().All {
			t.Errorf("%d changes: all is %v, with %d keys", count, c.All, len(c.Keys))
		}
	}
}

func TestChangesPointToAllThatMayDiffer(t *testing.T) {
	for _, c := range []struct{ before, steps, want string }{
		{"update 1 2", "update 2 3", "all=false hosts=false address=false"},
		{"update 1 2", "snapshot 3", "all=true hosts=true address=false"},
		{"update 1 2 owed 2 3", "up 1 2", "all=false hosts=true address=true"},
		{"stop 2", "update 1 2", "all=false hosts=false address=true"}, // the cursor passes a route that was ahead
	} {
		table := after(t, c.before)
		table.TakeChanges()
		changes := then(t, table, c.steps).TakeChanges()
		if got := fmt.Sprintf("all=%v hosts=%v address=%v", changes.All, changes.Hosts, slices.Contains(changes.Keys, theKey)); got != c.want {
			t.Errorf("%s; %s: %s", c.before, c.steps, got)
		}
	}
}
