package wire

import (
	"bytes"
	"errors"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// samples has a message of every kind, with no field left zero.
func samples() []Message {
	helper := SignedHost{route.Host{ID: 7, Seq: 9, Addr: netip.MustParseAddrPort("192.0.2.7:4790"), Block: 3}, []byte{1}, []byte{2}}
	key := route.KeyOf(300, 70000)
	tenant := route.Tenant{ID: 300, Seq: 4, CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: 12}
	host := route.Host{ID: 4000, Seq: 5, Addr: netip.MustParseAddrPort("192.0.2.7:4790"), Block: 9}
	placed := []route.Placement{{Key: key, Seq: 6, Host: 4000}}
	mac := route.MAC{0xfe, 0x54, 0, 1, 2, 3}
	vms := []route.VM{{Placement: placed[0], Port: 3, MAC: mac, Started: 2}}
	changes := []route.Change{{Seq: 4, Object: new(tenant.Object())}, {Seq: 5, Object: new(host.Object())}, {Seq: 6, Key: key, From: 1, To: 2, Port: 3, MAC: mac, Started: 2, Effect: route.Remove}}
	excuses := &SeqChanges{1, true, []route.Seq{2, route.MaxSeq}, []route.Seq{3}}
	checkpoint := route.Checkpoint{Seq: 1, Branch: 1 << 63, Term: 5, LastHost: 3, Sum: 6, Proof: 4}
	vacant := []route.VacancyPage{{Number: route.MaxVacancyPage, Bits: [64]uint64{1, 63: 1 << 63}}}
	assign := SignedAssign{1, 2, 6, 7, []route.Tenant{tenant}, vms, nil, true, []byte{1}, []byte{2}}
	release := Release{"v1.2.3", level.L11}
	var routes Routes
	routes.Add(route.Route{Key: key, Seq: 2, State: route.Vacant})
	routes.Add(route.Route{Key: key, Seq: route.MaxSeq, Host: route.MaxHost, State: route.Owed})
	routes.Add(route.Route{Key: route.MaxKey, Seq: 1, State: route.Removed})
	return []Message{
		&Open{1, 2, 3, checkpoint, release, 5, 6},
		&Update{From: 1, To: 2, Snapshot: true, Confirm: true, Backup: true, Objects: route.ObjectsOf([]route.Tenant{tenant, {ID: 1}}, []route.Host{host, {ID: 1}}), Routes: routes, Vacant: vacant, Excuses: excuses, Advance: Advance{3, 4, 5}},
		&Notification{"why"},
		&Keepalive{Cursor: 1, Due: 3, Intent: 2, Current: true, Spin: true, Lag: 4, Overloaded: true},
		&Progress{Cursor: 1, Settled: 2, Routes: 3, Digest: 1 << 63, Ready: true, Excuses: 4, Believed: 5, Spin: true},
		&Assign{Through: 1, Greeting: true, Whole: true, Block: 2, VMs: []Assignment{{Key: key, Seq: 3, Action: Stop, Port: 2, MAC: mac, Started: 1}}},
		&Announce{Path: Path{1, 2}, Through: 3, Greeting: true, Block: 4, Routes: placed, Withdrawn: placed},
		&Subscribe{true, 1},
		&Refresh{true, true, placed, true},
		&Verdicts{true, true, true, true, route.HostSet{6}, route.HostSet{8}, route.HostSet{16}, true, 1, route.HostSet{24}, 2},
		&Barrier{1},
		&Confirmed{1, 2},
		&Heard{Path{1}, 2, 3, 4, route.HostSet{6}, route.HostSet{2}, 9, true, route.HostSet{4}, 8},
		&Summary{Path{1}, 2, []route.Seq{3, 4}, []route.Seq{4}, route.HostSet{6}},
		&Image{Seq: 6, Objects: route.ObjectsOf([]route.Tenant{tenant}, []route.Host{host}), Home: vms, Away: vms, Vacant: vacant, Unconfirmed: placed, History: changes},
		&Changes{changes},
		&Watch{1},
		&Report{[]HostReport{{Host: 1, Gone: true, Cursor: 2, Settled: 3, Routes: 4, Believed: 5}}, []HostPorts{{1, Ports{[]route.Seq{2}, SelfCheck{Fault: InputBlocked}, true}}}, excuses, []HostsOfRelease{{release, []route.HostID{1}}}},
		&Query{ID: 1, Host: 2, About: AboutTimeline, After: 3, Key: key, Due: 4, Soon: 5},
		&Answer{ID: 1, Reached: true, Clock: 2, Ready: true, Feed: "reflector-1", Edge: "edge-1", Cursor: 3, Blocks: 4, Exceptions: 5, Markers: 6, Owed: 7,
			Digest: 8, Malformed: 1, Foreign: 2, Up: route.HostSet{6}, Headless: route.HostSet{8}, VMs: placed, Tenants: []route.Tenant{tenant}, Hosts: []route.Host{host}, Routes: routes,
			Vacant: []route.VacancyPage{{Number: 1 << 12}}, First: 9, Events: []Event{{EventVM, 10, 11}},
			Entry:     &Entry{route.Route{Key: key, Seq: 1, Host: 2, State: route.Owed}, true, 3, host.Addr, true, true, []GuestDrops{{WrongMTU, 1, true, route.MAC{2}, [4]byte{3}, [16]byte{0xfd, 15: 1}, 1500}}},
			Condition: &Condition{true, 1, 2, 3, 4, 5, route.HostSet{2}, route.HostSet{4}, route.HostSet{6}, []HostExpiry{{1, 2}}, route.HostSet{8}, 6}},
		&Expiry{1},
		&Roster{roster.Roster{Version: 1, Controls: roster.Members{{Name: "c", ID: 2, Addr: "c:1", API: "c:2"}}, Reflectors: roster.Members{{Name: "r", ID: 3, Addr: "r:1", State: roster.Joining}},
			Signature: []byte{1, 2}, RemovedControls: roster.Members{{Name: "d"}}, RemovedReflectors: roster.Members{{Name: "s"}}}},
		&Ports{[]route.Seq{1, 300}, SelfCheck{Unanswered, []route.HostID{2}, []route.Seq{4, 5}, []route.Seq{5}, PairFaults{[]route.HostID{6}, []route.HostID{7}}}, true},
		&DetourRequest{1, Stamp{2, 3}},
		&Detour{1, Stamp{2, 3}, 4, Encode(&Summary{Path: Path{1}})},
		&Checkpoint{checkpoint, route.Branches{{ID: 2, Term: 4, Span: 1, After: 3}}, route.Sums{5, 6}},
		&Claim{checkpoint},
		&ClaimsSent{true, true},
		&Halt{1},
		&PingRequest{1, []route.HostID{2, 3}, []SignedAssign{assign}, []Page{{3, 4}}, []SignedHost{helper}, []roster.Pod{samplePod}, []SignedGroups{sampleGroups}},
		&PingResult{1, 2, []Reached{{3, true, 4, route.Checkpoint{Seq: 5}, 6, 7, Spans{8, 9}, 10, 11, 0}}},
		&Ping{1, 2, 3},
		&Pong{1, Reached{2, true, 3, route.Checkpoint{Seq: 4}, 5, 6, Spans{0, 7, 9}, 8, 9, 11}, 5, true, 10},
		&Introduction{[]route.Host{{ID: 7, Seq: 9, Addr: netip.MustParseAddrPort("192.0.2.7:4790")}}},
		&Credential{[]byte{1}, []byte{2}},
		&HostsUp{1024, route.HostSet{0b110}},
		&assign,
		&helper,
		&ClusterLevel{1, level.L11},
		&Absence{route.Absence{Number: 1, Hosts: route.HostSet{6}}},
		&Bundle{1, []byte{2}},
		&Begin{1},
		&Suspend{"no trunk"},
		&Pods{roster.Only(samplePod)},
		&Pod{samplePod},
		&EdgeReport{Edges: []EdgeState{{ID: 1, Hosts: 2, Expires: 3, Release: Release{"v2", level.L11}}}, Direct: roster.IDsOf(4, 9), Removed: roster.IDsOf(7)},
		&CacheCheck{route.Checkpoint{Seq: 1}, 2, 3},
		&CacheVerdict{true},
		&HostedPrefixes{7, 1, 1 << 62, []route.HostedPrefix{{Prefix: route.NewPrefix(1, netip.MustParsePrefix("100.64.0.0/16")).With([]route.Key{route.KeyOf(1, 2)}, nil), There: 1}}},
		&sampleGroups,
		&PodPart{3, true, []byte("part")},
	}
}

var samplePod = roster.Pod{
	Name: "east", Version: 7, Hosts: roster.IDsOf(1, 2, 3, 900), Signature: []byte{1},
	Edges: []roster.Edge{{Name: "edge-1", ID: 1, Addr: "192.0.2.7:7420", Reflector: "reflector-1"}},
}

func TestEveryKindSurvivesTheWire(t *testing.T) {
	var d Decoder
	for i, m := range samples() {
		got, err := d.Decode(Encode(m))
		if err != nil || !reflect.DeepEqual(got, m) || m.kind() != kind(i+1) {
			t.Errorf("sent %#v\n got %#v, %v", m, got, err)
		}
	}
	if m := d.blank(kind(len(samples()) + 1)); m != nil {
		t.Errorf("%T has no sample", m)
	}
}

func TestATruncatedMessageIsMalformed(t *testing.T) {
	for _, m := range samples() {
		whole := Encode(m)
		for size := HeaderSize; size < len(whole); size++ {
			frame := append([]byte{whole[0], 0, 0, 0, byte(size - HeaderSize)}, whole[HeaderSize:size]...)
			if _, err := new(Decoder).Decode(frame); !errors.Is(err, ErrMalformed) {
				t.Errorf("the first %d bytes of a %T: %v", size, m, err)
			}
		}
	}
}

func TestAnAnswerCannotSwellWithoutBound(t *testing.T) {
	frame := Encode(&Answer{Hosts: slices.Repeat([]route.Host{{ID: 1}}, int(route.MaxHost)+1)})
	if _, err := new(Decoder).Decode(frame); !errors.Is(err, ErrMalformed) {
		t.Errorf("more hosts than there can be: %v", err)
	}
}

func TestTextThatIsReadAlwaysPrints(t *testing.T) {
	m, err := new(Decoder).Decode(Encode(&Notification{Reason: "bye\x1b[2J\nforged"}))
	if err != nil || m.(*Notification).Reason != "bye?[2J?forged" {
		t.Errorf("got %q, %v", m, err)
	}
	probe := netip.AddrPortFrom(netip.MustParseAddr("fe80::1").WithZone("\x1b[2J"), 4791)
	if _, err := new(Decoder).Decode(Encode(&Answer{Entry: &Entry{Probe: probe}})); !errors.Is(err, ErrMalformed) {
		t.Errorf("an address with an escape code in its zone: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples() {
		frame := Encode(m)
		f.Add(frame[0], frame[HeaderSize:])
	}
	f.Fuzz(func(t *testing.T, kind byte, body []byte) {
		n := len(body)
		m, err := new(Decoder).Decode(append([]byte{kind, byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)}, body...))
		if err != nil {
			return
		}
		if again, err := new(Decoder).Decode(Encode(m)); err != nil || !reflect.DeepEqual(again, m) {
			t.Errorf("read %#v\n and then %#v, %v", m, again, err)
		}
	})
}

func TestRoutesAgreeWithASlice(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) route.Route {
			tenant := rapid.Uint32Range(1, uint32(route.MaxTenant)).Draw(t, "tenant")
			return route.Route{
				Key:   route.KeyOf(route.TenantID(tenant), rapid.Uint32Max(route.MaxOffset).Draw(t, "offset")),
				Seq:   route.Seq(rapid.Uint64Max(uint64(route.MaxSeq)).Draw(t, "seq")),
				Host:  route.HostID(rapid.Uint32Max(uint32(route.MaxHost)).Draw(t, "host")),
				State: route.State(rapid.Uint8Max(3).Draw(t, "state")),
			}
		}), rapid.IntRange(0, 100).Draw(t, "least"), 200).Draw(t, "routes")
		var sent Update
		for _, r := range want {
			sent.Routes.Add(r)
		}
		m, err := new(Decoder).Decode(Encode(&sent))
		if err != nil {
			t.Fatal(err)
		}
		if got := &m.(*Update).Routes; got.Len() != len(want) || !slices.Equal(slices.Collect(got.All()), want) {
			t.Fatalf("got %v", got)
		}
	})
}

func TestBadRowsAreMalformed(t *testing.T) {
	for name, routes := range map[string]Routes{
		"tenant zero":    {data: []byte{1, 0, 0, 0, 0, 1, 1, 1}, widths: narrowest},
		"half a row":     {data: []byte{1, 0, 0, 0, 1, 0}, widths: narrowest},
		"rows too small": {data: []byte{255}, widths: widths{1, 0, 0, 0}},
		"host too large": {data: bytes.Repeat([]byte{255}, 6), widths: widths{8, 12, 4, 24}},
	} {
		frame := Encode(&Update{Routes: routes})
		if _, err := new(Decoder).Decode(frame); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

var sampleGroups = SignedGroups{1, 2, 3, 4, 5, []byte("part"), []byte("certificate"), []byte("signature")}
