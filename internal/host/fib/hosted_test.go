package fib

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// pingHost has a helper answer one pong of a host, and returns how many datagrams that took.
func pingHost(t *testing.T, helper, host *Table, token uint64) int {
	t.Helper()
	helper.Tick()
	host.Tick()
	parts := helper.TellHosted(&wire.Pong{Token: token, Reached: wire.Reached{Host: host.self, Cursor: host.Cursor()}, Hosted: host.HostedDigest(host.self)})
	for _, part := range parts {
		frame := wire.Encode(part)
		m, err := new(wire.Decoder).Decode(frame)
		if err != nil || len(frame) > 1100 {
			t.Fatalf("a part of %d bytes: %v", len(frame), err)
		}
		host.HearHosted(m.(*wire.HostedPrefixes))
	}
	return len(parts)
}

// twoTablesWith returns two equal tables of the host that runs some VMs.
func twoTablesWith(vms ...route.Key) (tables [2]*Table) {
	for i := range tables {
		tables[i] = newTable()
		for _, k := range vms {
			assignNext(tables[i], wire.Run, k, 0)
			feed(tables[i], nil)
		}
	}
	return tables
}

// Bug 781.
func TestAHeadlessHostGivesPacketsToTheVMsThatSendersChoose(t *testing.T) {
	a, b, standby, gateway, far := at(1, 1), at(1, 2), at(1, 3), at(1, 4), at(2, 1)
	tables := twoTablesWith(a, b, standby, gateway)
	for _, table := range tables {
		setPrefix(table, "0.0.0.0/0", []route.Key{gateway})
		setPrefix(table, "100.64.0.0/16", []route.Key{a, b}, standby)
	}
	helper, headless := tables[0], tables[1]
	after := func(what string, want map[route.Key]int) {
		t.Helper()
		pingHost(t, helper, headless, 0)
		wantSlots(t, what, received(headless, false), want)
		wantSlots(t, what+", for its own packets", sent(headless), map[route.Key]int{a: 24, b: 24})
		if pingHost(t, helper, headless, 0) != 0 || headless.MaySend(gateway, subscriber) {
			t.Errorf("%s, it is told again, or hearsay lets a VM send", what)
		}
	}
	if pingHost(t, helper, headless, 0) != 0 {
		t.Error("it is told what it knows")
	}
	feed(helper, nil, route.Route{Key: a, State: route.Marker})
	after("with one parked", map[route.Key]int{b: 48})
	setPrefix(helper, "100.64.0.0/16", []route.Key{far}, standby)
	after("with the other taken out", map[route.Key]int{standby: 48})
	deletePrefix(helper, "100.64.0.0/16")
	after("with the prefix deleted", map[route.Key]int{gateway: 48})
	setPrefix(helper, "100.64.0.0/24", []route.Key{b, gateway})
	after("with a new prefix", map[route.Key]int{b: 24, gateway: 24})

	headless.ForgetHosted()
	wantSlots(t, "by its own table", received(headless, false), map[route.Key]int{a: 24, b: 24})
}

func TestAHeadlessHostHearsThatALongerPrefixElsewhereIsDeleted(t *testing.T) {
	gateway, far := at(1, 1), at(2, 1)
	tables := twoTablesWith(gateway)
	for _, table := range tables {
		setPrefix(table, "0.0.0.0/0", []route.Key{gateway})
		setPrefix(table, "100.64.0.0/16", []route.Key{far})
	}
	helper, headless := tables[0], tables[1]
	setPrefix(helper, "100.65.0.0/16", []route.Key{far})
	pingHost(t, helper, headless, 0)
	wantSlots(t, "before the deletion", received(headless, false), map[route.Key]int{far: 48})
	older := helper.TellHosted(&wire.Pong{Reached: wire.Reached{Host: headless.self}})[0].(*wire.HostedPrefixes)
	deletePrefix(helper, "100.64.0.0/16")
	pingHost(t, helper, headless, 0)
	wantSlots(t, "after it", received(headless, false), map[route.Key]int{gateway: 48})

	headless.HearHosted(older)
	wantSlots(t, "after a lagging helper's word", received(headless, false), map[route.Key]int{gateway: 48})
	for range wordTicks {
		headless.Tick()
	}
	headless.HearHosted(older)
	wantSlots(t, "once the later word may have been a lie", received(headless, false), map[route.Key]int{far: 48})
}

func deletePrefix(t *Table, cidr string) {
	deletion := prefixObject(blue.ID, cidr, nil, nil)
	deletion.Body = ""
	feed(t, &deletion)
}

func TestAHeadlessHostHearsOfThousandsOfPrefixesInParts(t *testing.T) {
	const prefixes = 3000
	a, b := at(1, 1), at(1, 2)
	tables := twoTablesWith(a, b)
	helper, headless := tables[0], tables[1]
	for i := range prefixes {
		for _, table := range tables {
			setPrefix(table, fmt.Sprintf("100.%d.%d.0/24", 64+i/256, i%256), []route.Key{a, b})
		}
	}
	feed(helper, nil, route.Route{Key: a, Host: 3})
	if parts := pingHost(t, helper, headless, 1); parts != mostParts || headless.hosted.heard.byID.Len() != prefixes {
		t.Fatalf("after %d parts it has %d prefixes", parts, headless.hosted.heard.byID.Len())
	}
	wantSlots(t, "before the first part", received(headless, false), map[route.Key]int{a: 24, b: 24})
	pingHost(t, helper, headless, mostParts)
	wantSlots(t, "with all parts", received(headless, false), map[route.Key]int{b: 48})
	if pingHost(t, helper, headless, 0) != 0 {
		t.Error("it is told again")
	}

	// Bug 1155. The part with a new prefix comes at once, wherever it is. The others must not have a kernel's prefixes compared.
	setPrefix(helper, "100.99.0.0/24", []route.Key{b})
	again := helper.TellHosted(&wire.Pong{Reached: wire.Reached{Host: headless.self, Cursor: headless.Cursor()}})
	headless.TakeChanges()
	for _, part := range again[1:] {
		headless.HearHosted(part.(*wire.HostedPrefixes))
	}
	if c := headless.TakeChanges(); c.Prefixes || len(c.PrefixesOf) > 0 {
		t.Errorf("parts that it had are changes: %+v", c)
	}
	headless.HearHosted(again[0].(*wire.HostedPrefixes))
	if c := headless.TakeChanges(); c.Prefixes || !c.PrefixesOf[blue.ID] || pingHost(t, helper, headless, 0) != 0 {
		t.Errorf("after the first part, the changes are %+v", c)
	}
}

// Bug 1154.
func TestAHostThatMissedARestoreHearsOfTheBackupsPrefixes(t *testing.T) {
	a, b := at(1, 1), at(1, 2)
	tables := twoTablesWith(a, b)
	helper, headless := tables[0], tables[1]
	setPrefix(helper, "100.64.0.0/16", []route.Key{a})
	setPrefix(headless, "100.64.0.0/16", []route.Key{b})
	restored, _ := route.Epoch(1).RestoredStart()
	helper.Apply(&wire.Update{From: helper.Cursor(), To: restored})
	helper.SetUp(nil)
	if pingHost(t, helper, headless, 0) != 0 {
		t.Error("it is told while it may run VMs of the lost history")
	}
	var headlessHosts route.HostSet
	headlessHosts.Add(headless.self)
	helper.SetHeadless(headlessHosts)
	pingHost(t, helper, headless, 0)
	wantSlots(t, "once it is headless", received(headless, false), map[route.Key]int{a: 48})
}
