package speaker

import (
	"net/netip"
	"reflect"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAKernelsEchoSpeaksOnlyForAnAgentThatCannot(t *testing.T) {
	addr := netip.MustParseAddrPort("192.0.2.2:4790")
	hosts := []route.Host{{ID: 2, Seq: 1, Addr: addr}}
	echo, ready := []wire.Reached{wire.EchoOf(2)}, []wire.Reached{{Host: 2, Ready: true, Cursor: 1}}
	for name, c := range map[string]struct {
		from              netip.AddrPort
		neverUp, restored bool
		wasHeadless       bool
		pongs, want       []wire.Reached
	}{
		"the agent is away":          {from: addr, want: echo},
		"the agent is not ready":     {from: addr, pongs: []wire.Reached{{Host: 2}}, want: echo},
		"the agent is ready":         {from: addr, pongs: ready, want: ready},
		"another machine echoes":     {from: netip.MustParseAddrPort("192.0.2.3:4790")},
		"the host has never been up": {from: addr, neverUp: true},
		"it was headless, then down": {from: addr, neverUp: true, wasHeadless: true, want: echo}, // bug 1826
		"it has missed a restore":    {from: addr, restored: true},
	} {
		table := fib.New(1, 0)
		table.Apply(&wire.Update{To: 1, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
		if !c.neverUp {
			table.NoteReport(route.HostSet{0b100}, nil)
		}
		if c.wasHeadless {
			table.SetHeadless(route.HostSet{0b100})
			table.SetHeadless(nil)
		}
		if c.restored {
			table.SetHeadless(route.HostSet{0b100})
			table.Apply(&wire.Update{To: route.MaxSeq, Snapshot: true, Objects: route.ObjectsOf(nil, hosts)})
			table.NoteReport(nil, route.HostSet{0b100}) // by a report from before the restore
		}
		p := NewPinger(table, func() uint64 { return 7 }, nil)
		round := p.Begin(&wire.PingRequest{Hosts: []route.HostID{2}})
		p.TakeEcho(&round.Pings[0].Ping, c.from)
		for _, pong := range c.pongs {
			p.Take(&wire.Pong{Token: 7, Reached: pong})
		}
		var got []wire.Reached
		for {
			result, again := p.Result(round)
			if result != nil {
				got = append(got, result.Reached...)
			}
			if again == 0 {
				break
			}
		}
		if !reflect.DeepEqual(got, c.want) || p.echoes != nil {
			t.Errorf("if %s, the helper reports %+v, and still awaits %v", name, got, p.echoes)
		}
	}
}

// Bug 1672.
func TestAHelperVouchesForNoRouteThatItHasAsPending(t *testing.T) {
	table := fib.New(1, 0)
	update := wire.Update{To: 9, Snapshot: true}
	update.Routes.Add(route.Route{Key: 1 << 32, Seq: 5, Host: 2, State: route.Owed})
	table.Apply(&update)
	result := wire.PingResult{Reached: []wire.Reached{wire.EchoOf(2), wire.EchoOf(3), {Host: 4, Ready: true, Cursor: 1}}}
	NewPinger(table, nil, nil).Vouch(&result)
	want := []wire.Reached{{Host: 2, Ready: true, Given: 9, AsOf: 9, Unwired: wire.Spans{5, 6}}, {Host: 3, Ready: true, Given: 9, AsOf: 9}, {Host: 4, Ready: true, Cursor: 1}}
	if !reflect.DeepEqual(result.Reached, want) {
		t.Errorf("the helper reports %+v", result.Reached)
	}
}

// Bug 1705. A VM's arrival at the host that has its block is pending as a marker.
func TestAHelperVouchesForNoPendingMoveHome(t *testing.T) {
	table := fib.New(1, 0)
	update := wire.Update{To: 9, Snapshot: true}
	update.Routes.Add(route.Route{Key: 1 << 32, Seq: 5, Host: 2, State: route.Marker})
	table.Apply(&update)
	result := wire.PingResult{Reached: []wire.Reached{wire.EchoOf(2)}}
	NewPinger(table, nil, nil).Vouch(&result)
	if except := result.Reached[0].Unwired; !except.Has(5) {
		t.Errorf("the helper vouches for all but %v", except)
	}
}

// Bug 1460. Two VMs are moved to host 2, which has the second already.
func TestAHelperVouchesForAMoveToAVMsOwnHost(t *testing.T) {
	tenants := []route.Tenant{{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/24")}}
	table := fib.New(1, 0)
	a, _ := tenants[0].Key(netip.MustParseAddr("10.0.0.1"))
	b, _ := tenants[0].Key(netip.MustParseAddr("10.0.0.2"))
	placed := wire.Update{To: 4, Objects: route.ObjectsOf(tenants, nil)}
	placed.Routes.Add(route.Route{Key: a, Seq: 3, Host: 2}, route.Route{Key: b, Seq: 4, Host: 3})
	table.Apply(&placed)
	table.SetUp(route.HostSet{0b1110})
	moved := wire.Update{From: 4, To: 6}
	moved.Routes.Add(route.Route{Key: b, Seq: 5, Host: 2, State: route.Owed}, route.Route{Key: a, Seq: 6, Host: 2, State: route.Owed})
	table.Apply(&moved)
	result := wire.PingResult{Reached: []wire.Reached{wire.EchoOf(2)}}
	NewPinger(table, nil, nil).Vouch(&result)
	if echo := result.Reached[0]; echo.Given != 6 || !echo.Unwired.Has(5) || echo.Unwired.Has(6) {
		t.Errorf("the helper reports %+v", echo)
	}
}
