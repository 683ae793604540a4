package fib

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/scripttest"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

var (
	blue = route.Tenant{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/24"), ShareBits: 4}
	red  = route.Tenant{ID: 2, Seq: 1, CIDR: blue.CIDR, ShareBits: 4}

	theAddress = netip.MustParseAddr("10.0.0.17") // in host 2's block
	theKey, _  = blue.Key(theAddress)
)

// base is the snapshot of a fleet of five, before any VM.
func base() *wire.Update {
	u := &wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{blue, red}, nil)}
	for id := range uint8(5) {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, id + 1}), 4790)
		u.Objects = append(u.Objects, route.Host{ID: route.HostID(id + 1), Seq: 1, Addr: addr, Block: route.Share(id + 1)}.Object())
	}
	return u
}

func newTable() *Table {
	t := New(1, 0)
	t.Apply(base())
	t.SetUp(route.HostSet{0b111110})
	return t
}

// TestRaces plays each file in testdata on host 1, for an address in host 2's
// block. A line is a step, an arrow, and what then becomes of a packet:
//
//	update FROM TO [STATE SEQ HOST]    snapshot TO [STATE SEQ HOST]
//	run SEQ    leave SEQ    stop SEQ   up HOST...
//	from HOST    relayed-by HOST       other-tenant
//	join SEQ HOST BLOCK                remove-host SEQ HOST
func TestRaces(t *testing.T) {
	scripttest.Run(t, func(t *testing.T) func(string) string {
		table, copied := newTable(), &mirror{}
		return func(step string) string {
			d := play(t, table, strings.Fields(step))
			copied.check(t, table, step)
			if d.Next != 0 {
				return fmt.Sprintf("to %d @%d", d.Next, d.Seq)
			}
			return fmt.Sprintf("%v @%d", d.Result, d.Seq)
		}
	})
}

func play(t *testing.T, table *Table, words []string) Decision {
	var n []route.Seq
	var state route.State
	for _, word := range words[1:] {
		if x, err := strconv.Atoi(word); err == nil {
			n = append(n, route.Seq(x))
		} else {
			state = route.State(slices.Index([]string{"announced", "owed", "marker", "removed"}, word))
		}
	}
	apply := func(u *wire.Update, rest []route.Seq) {
		if len(rest) > 0 {
			u.Routes.Add(route.Route{Key: theKey, Seq: rest[0], Host: route.HostID(rest[1]), State: state})
		}
		if err := table.Apply(u); err != nil {
			t.Fatal(err)
		}
	}
	switch words[0] {
	case "update":
		apply(&wire.Update{From: n[0], To: n[1]}, n[2:])
	case "snapshot":
		u := base()
		u.To = n[0]
		apply(u, n[1:])
	case "run", "leave", "stop":
		action := wire.Action(slices.Index([]string{"run", "leave", "stop"}, words[0]))
		table.Assign(&wire.Assign{Through: n[0], VMs: []wire.Assignment{{Key: theKey, Seq: n[0], Action: action}}})
	case "join", "remove-host":
		h := route.Host{ID: route.HostID(n[1]), Seq: n[0]}
		if words[0] == "join" {
			h.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(h.ID)}), 4790)
			h.Block = route.Share(n[2])
		}
		apply(&wire.Update{From: h.Seq - 1, To: h.Seq, Objects: route.ObjectsOf(nil, []route.Host{h})}, nil)
	case "up":
		var up route.HostSet
		for _, h := range n {
			up.Add(route.HostID(h))
		}
		table.SetUp(up)
	case "from", "relayed-by":
		return table.Receive(blue.ID, theAddress, route.HostID(n[0]), words[0] != "from")
	case "other-tenant":
		return table.Forward(red.ID, theAddress)
	default:
		t.Fatalf("no such step: %s", words[0])
	}
	return table.Forward(blue.ID, theAddress)
}

func TestAGapIsRefused(t *testing.T) {
	if table := newTable(); table.Apply(&wire.Update{From: 2, To: 3}) == nil || table.Cursor() != 1 {
		t.Error("the table skipped a change")
	}
}

func TestUpdatesAndPacketsAllocateNothing(t *testing.T) {
	table := newTable()
	var frames [][]byte
	for seq := range route.Seq(101) {
		u := &wire.Update{From: seq + 1, To: seq + 2}
		u.Routes.Add(route.Route{Key: theKey, Seq: seq + 2, Host: 3})
		frames = append(frames, wire.Encode(u))
	}
	var d wire.Decoder
	allocations := testing.AllocsPerRun(100, func() {
		m, _ := d.Decode(frames[0])
		frames = frames[1:]
		table.Apply(m.(*wire.Update))
		table.Forward(blue.ID, theAddress)
		table.HostAt(netip.AddrPortFrom(theAddress, 1))
	})
	if allocations > 0 || table.Cursor() != 102 {
		t.Errorf("%v allocations an update, up to cursor %d", allocations, table.Cursor())
	}
}
