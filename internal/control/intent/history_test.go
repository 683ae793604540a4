package intent

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestRecordsKeepTheNamesOfWhatIsGone(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	for _, op := range []api.Op{
		start(1, 1), {Verb: api.Move, Tenant: "blue", VM: "vm-1", Host: "host-2"}, {Verb: api.Stop, Tenant: "blue", VM: "vm-1"},
		{Verb: api.DeleteTenant, Tenant: "blue"}, {Verb: api.DeleteHost, Host: "host-2"},
	} {
		viaLog(s, Command{At: epoch.Add(time.Second), By: HashOf("first"), Seed: true, Ops: []Op{{Op: op}}})
	}
	want := []string{
		"3 0s by=  put_tenant blue/ invalid IP >",
		"4 1s by=admin  start blue/vm-1 10.0.0.1 >host-1",
		"5 1s by=admin  move blue/vm-1 10.0.0.1 host-1>host-2",
		"6 1s by=admin  stop blue/vm-1 10.0.0.1 host-2>",
		"7 1s by=admin  delete_tenant blue/ invalid IP >",
		"8 1s by=admin  release blue/ 10.0.0.1 >",
		"9 1s by=admin  delete_host / invalid IP >host-2",
	}
	for _, s := range []*State{s, must(Restore(bytes.NewReader(written(s.Snapshot()))))} {
		records, _, _ := s.Records(theServer, "", 2, 100)
		var got []string
		for _, r := range records {
			got = append(got, fmt.Sprintf("%d %v by=%s  %s %s/%s %s %s>%s", r.Seq, r.At.Sub(epoch), r.By, r.Verb, r.Tenant, r.VM, r.Address, r.From, r.Host))
		}
		if !slices.Equal(got, want) {
			t.Errorf("got %q\nwant %q", got, want)
		}
	}
}

func TestAHistorySaysHowFarBackItIsWhole(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	expect := func(limit, records int, after route.Seq) {
		t.Helper()
		past, _ := s.Past("blue")
		if h, _ := past.Of(theServer, netip.MustParseAddr("10.0.0.1"), limit); len(h.Records) != records || h.After != uint64(after) {
			t.Errorf("got %+v, want %d records after %d", h, records, after)
		}
	}
	move := api.Op{Verb: api.Move, Tenant: "blue", VM: "vm-1", Host: "host-2"}
	do(s, start(1, 1))
	do(s, move)
	expect(2, 2, 0)
	expect(1, 1, 4)

	do(s, start(2, 2))
	move.VM = "vm-2"
	for range route.HistoryLimit - 2 {
		do(s, move)
	}
	expect(2, 1, 4)

	cursor := s.Seq()
	s.BeginEpoch(1)
	expect(2, 0, s.Seq())
	if _, _, problem := s.Records(theServer, "", cursor, 1); problem == nil || problem.Code != api.CodeGone {
		t.Errorf("a cursor from before a restore got %v", problem)
	}
}
