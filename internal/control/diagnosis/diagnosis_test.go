package diagnosis

import (
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// The scripts of package cli bring most findings about on real labs. These are
// the cases that last too briefly for that.

func codes(findings []api.Finding) string {
	var all []string
	for _, f := range findings {
		all = append(all, f.Code)
	}
	return strings.Join(all, " ")
}

func TestHealth(t *testing.T) {
	hang := func(c *Cluster, i int) { // bug 441
		c.Controls[i].State, c.Controls[i].Waiting = api.Waiting, "its disk hangs: a write in /data has taken over 2s"
	}
	adrift := func(c *Cluster, n int) {
		for c.Status.Leader = ""; n > 0; n-- {
			c.Controls[n-1].State = api.Adrift
		}
	}
	for name, test := range map[string]struct {
		change                   func(*Cluster)
		verdict, problems, notes string
	}{
		"nothing is wrong":         {func(*Cluster) {}, api.Healthy, "", ""},
		"an election":              {func(c *Cluster) { adrift(c, 3) }, api.Failing, "no_leader", ""},
		"only this one is adrift":  {func(c *Cluster) { adrift(c, 1) }, api.Degraded, "control_adrift", ""},
		"a join never started":     {func(c *Cluster) { c.Joining = []string{"c4"} }, api.Degraded, "member_joining", ""},
		"one restart from waiting": {func(c *Cluster) { c.Status.RestartWaitsFor = []string{"r3"} }, api.Degraded, "restart_would_wait", ""},
		"reflectors apart":         {func(c *Cluster) { c.Reflectors[0].Peers = 0 }, api.Degraded, "link_down", ""},
		"a host just left":         {func(c *Cluster) { c.Hosts[0].State = api.Unknown }, api.Degraded, "host_unheard", ""},
		"a host is headless":       {func(c *Cluster) { c.Hosts[0].State = api.Headless }, api.Degraded, "host_headless", ""},
		"a server and two reflectors": {func(c *Cluster) {
			c.Controls[2].State, c.Reflectors[1].State, c.Reflectors[2].State = api.Down, api.Down, api.Down
		}, api.Failing, "too_few_reflectors control_down reflector_down reflector_down", ""},
		"a server waits, and two reflectors are down": {func(c *Cluster) {
			c.Controls[2].State, c.Reflectors[1].State, c.Reflectors[2].State = api.Waiting, api.Down, api.Down
		}, api.Failing, "too_few_reflectors control_waiting reflector_down reflector_down", ""},
		"a disk hangs":                  {func(c *Cluster) { hang(c, 2) }, api.Degraded, "control_waiting", ""},
		"two disks hang":                {func(c *Cluster) { hang(c, 0); hang(c, 2) }, api.Failing, "no_majority control_waiting control_waiting", ""},
		"a disk hangs, and one is down": {func(c *Cluster) { hang(c, 0); c.Controls[2].State = api.Down }, api.Failing, "no_majority control_waiting control_down", ""},
		"a reflector cannot write":      {func(c *Cluster) { c.Status.TakeNoNotes = []string{"r3"} }, api.Degraded, "reflector_takes_no_notes", ""},
		"no reflector can write":        {func(c *Cluster) { c.Status.TakeNoNotes = []string{"r1", "r2", "r3"} }, api.Failing, "reflector_takes_no_notes", ""},
		"a server is down, and two reflectors cannot write": {func(c *Cluster) { c.Controls[2].State, c.Status.TakeNoNotes = api.Down, []string{"r1", "r2"} },
			api.Failing, "reflector_takes_no_notes control_down", ""},
		"two followers apart": {func(c *Cluster) { c.Controls[0].Unreached, c.Controls[2].Unreached = []string{"c3"}, []string{"c1"} },
			api.Degraded, "link_down link_down", ""},
		"a server that is down": {func(c *Cluster) { c.Controls[0].Unreached, c.Controls[2].State = []string{"c3"}, api.Down },
			api.Degraded, "control_down", ""},
		"no host reaches a reflector": {func(c *Cluster) { c.Hostless = []string{"r3"} }, api.Degraded, "link_down", ""},
		"most hosts": {func(c *Cluster) { c.Hosts[0].State, c.Hosts[1].State = api.Down, api.Behind },
			api.Failing, "fleet_failing host_down host_behind", ""},
		"half upgraded": {func(c *Cluster) {
			c.Level = 10
			c.Controls[0].HighestLevel, c.Hosts[0].Program.HighestLevel = 11, 10
		}, api.Healthy, "", "upgrade_unfinished"},
		"a host missed the upgrade": {func(c *Cluster) {
			c.Level = 11
			c.Hosts[0].State, c.Hosts[0].Program.HighestLevel = api.Down, 10
		}, api.Degraded, "release_too_old host_down", ""},
		"just after init": {func(c *Cluster) { c.Controls, c.Reflectors, c.Hosts = c.Controls[:1], nil, nil },
			api.Healthy, "", "no_reflector no_redundancy"},
	} {
		c := Cluster{Status: api.Status{Server: "c1", Leader: "c2"}}
		for _, n := range []string{"1", "2", "3"} {
			c.Controls = append(c.Controls, api.ControlHealth{Name: "c" + n, State: api.Current, Reflectors: []string{"r1", "r2", "r3"}})
			c.Reflectors = append(c.Reflectors, api.ReflectorHealth{Name: "r" + n, State: api.Current, Peers: 2})
			c.Hosts = append(c.Hosts, Host{Name: "h" + n, State: api.Current})
		}
		test.change(&c)
		if h := Health(c); h.Verdict != test.verdict || codes(h.Problems) != test.problems || codes(h.Notes) != test.notes {
			t.Errorf("%s: %s, with %+v and %+v", name, h.Verdict, h.Problems, h.Notes)
		}
	}
}

func TestTrace(t *testing.T) {
	old := api.Entry{Node: "h1", Kind: api.InBlock, Host: "h3", Cursor: 8}
	endsOn := func(result string) api.Probe {
		return api.Probe{Hops: []api.Hop{{Host: "h1", Result: result}}, Result: result}
	}
	for name, test := range map[string]struct {
		change                   func(*Path)
		verdict, problems, notes string
	}{
		"all agree":        {func(*Path) {}, api.Reachable, "", ""},
		"a fresh change":   {func(p *Path) { p.Source, p.Due = old, 8 }, api.Reachable, "", "on_its_way"},
		"an old change":    {func(p *Path) { p.Source = old }, api.Reachable, "behind", ""},
		"a move meanwhile": {func(p *Path) { p.Source, p.Changed = old, true }, api.Unknown, "changing", ""},
		"a stale server":   {func(p *Path) { p.Source.Seq, p.Source.Cursor = 11, 11 }, api.Reachable, "", "unconfirmed"},
		"a move home that a cut-off server missed": {func(p *Path) {
			p.Confirmed, p.Source, p.Probe = false, api.Entry{Node: "h1", Kind: api.InBlock, Host: "h3", Cursor: 11}, endsOn("delivered")
			p.Reflectors = []api.Entry{{Node: "r1", Kind: api.InBlock, Host: "h3", Cursor: 11}}
		}, api.Unknown, "unconfirmed", "unconfirmed unconfirmed unconfirmed"},
		"a stop that a cut-off server missed": {func(p *Path) {
			p.Confirmed, p.Source, p.Probe = false, api.Entry{Node: "h1", Kind: api.Marker, Seq: 11, Cursor: 11}, endsOn("no route")
		}, api.Unknown, "unconfirmed", "unconfirmed unconfirmed"},
		"a fault with no majority": {func(p *Path) { p.Confirmed, p.Source.HostDown, p.Probe = false, true, endsOn("no route") }, api.Unreachable, "believed_down", "unconfirmed"},
		"no port":                  {func(p *Path) { p.MissingPort, p.Source.Kind, p.Probe = "perch-1", api.Owed, endsOn("no route") }, api.Unreachable, "port_missing", ""},
		"a dead QEMU":              {func(p *Path) { p.Guest.LostCarrier = true }, api.Unreachable, "no_carrier", ""},
		"no QEMU yet":              {func(p *Path) { p.Guest.NoCarrier = true }, api.Reachable, "", "no_carrier"},
		"a wrong MAC":              {func(p *Path) { p.Guest.Drops = []wire.GuestDrops{{Mistake: wire.WrongMAC}} }, api.Unreachable, "guest_wrong_mac", ""},
		"a mended MAC":             {func(p *Path) { p.Guest.Drops = []wire.GuestDrops{{Mistake: wire.WrongMAC, SentSince: true}} }, api.Reachable, "", "guest_wrong_mac"},
		"a host is starting":       {func(p *Path) { p.Probe = endsOn("not ready") }, api.Unknown, "not_ready", ""},
		"a stand-in is starting":   {func(p *Path) { p.Source.StandIn, p.Probe = true, endsOn("not ready") }, api.Unreachable, "not_ready", "stand_ins"},
		"a wrong belief":           {func(p *Path) { p.Source.HostDown, p.Probe = true, endsOn("no route") }, api.Unreachable, "believed_down", ""},
		"the wrong host":           {func(p *Path) { p.Probe = endsOn("delivered") }, api.Unreachable, "not_delivered", ""},
		"no report":                {func(p *Path) { p.Probe = api.Probe{Result: api.Lost} }, api.Unknown, "probe_unanswered", ""},
	} {
		entry := api.Entry{Node: "h1", Kind: api.Exception, Host: "h2", Seq: 9, Cursor: 10}
		p := Path{Due: 10, Trace: api.Trace{VM: "web", From: "h1", Confirmed: true, Intent: entry, Source: entry}}
		p.Probe = api.Probe{Hops: []api.Hop{{Host: "h1", Next: "h2"}, {Host: "h2"}}, Result: "delivered"}
		test.change(&p)
		if got := Trace(p); got.Verdict != test.verdict || codes(got.Problems) != test.problems || codes(got.Notes) != test.notes {
			t.Errorf("%s: %s, with %+v and %+v", name, got.Verdict, got.Problems, got.Notes)
		}
	}
}

func TestList(t *testing.T) {
	for names, want := range map[string]string{
		"h-8 h-9 h-10 h-12 h-13": "h-8..h-10, h-12, h-13",
		"r1n08 r1n09 r1n10 web":  "r1n08..r1n10, web",
		"a b c d e f g h":        "a, b, c, d, e, f and 2 more",
	} {
		if got := list(strings.Fields(names)); got != want {
			t.Errorf("%s: got %q, want %q", names, got, want)
		}
	}
}
