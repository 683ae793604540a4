package intent

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func drain(host int) api.Op   { return api.Op{Verb: api.Drain, Host: fmt.Sprint("host-", host)} }
func undrain(host int) api.Op { return api.Op{Verb: api.Undrain, Host: fmt.Sprint("host-", host)} }

func TestADrainedHostKeepsItsVMsAndGetsNoMore(t *testing.T) {
	s := twoTenants()
	rejoin := putHost(1)
	rejoin.ID = 3000
	for i, step := range []struct {
		op              api.Op
		code            string
		drained, isIdle bool // host-1, afterwards
	}{
		{start(1, 1), "", false, false},
		{start(2, 1), "", false, false},
		{start(3, 2), "", false, false},
		{drain(9), api.CodeNoHost, false, false},
		{drain(1), "", true, false},
		{start(4, 1), api.CodeHostDrained, true, false},
		{move(3, 1), api.CodeHostDrained, true, false},
		{move(1, 2), "", true, false},
		{stop(2), "", true, true},
		{putHost(1), "", true, true},
		{undrain(1), "", false, false},
		{move(3, 1), "", false, false},
		{drain(1), "", true, false},
		{move(3, 2), "", true, true},
		{api.Op{Verb: api.DeleteHost, Host: "host-1"}, "", false, false},
		{rejoin, "", false, false},
	} {
		if err := viaLog(s, Command{At: epoch, Ops: []Op{{Op: step.op}}}).Results[0].Err(); api.CodeOf(err) != step.code {
			t.Errorf("step %d got %v", i, err)
		}
		for name, s := range map[string]*State{"live": s, "snapshot": restored(s), "backup": fromBackup(written(s.Snapshot().WithoutPast()), 1)} {
			if h, _ := s.Host("host-1"); h.Drained != step.drained || s.DrainedAndEmpty().Has(1) != step.isIdle {
				t.Errorf("after step %d, %s: drained is %v, and drained and empty %v", i, name, h.Drained, s.DrainedAndEmpty().Has(1))
			}
		}
	}
}

func TestADrainIsInTheHistoryOnceHoweverOftenItIsSent(t *testing.T) {
	s := twoTenants()
	before := s.Seq()
	first := do(s, keyed("once", drain(2)))
	do(s, drain(2))
	do(s, undrain(2))
	s = restored(s)
	if again := viaLog(s, Command{Ops: []Op{{Op: keyed("once", drain(2))}}}).Results[0]; !first.Host.Drained || !reflect.DeepEqual(again, first) {
		t.Errorf("the drain got %+v, and its repeat %+v", first.Host, again.Host)
	}
	var got []string
	records, _, _ := s.Records(theServer, "", before, 10)
	for _, r := range records {
		got = append(got, string(r.Verb)+" "+r.Host)
	}
	if want := []string{"drain host-2", "undrain host-2"}; !slices.Equal(got, want) {
		t.Errorf("the history has %q", got)
	}
	if seen, _, _ := s.Records(s.keyring.Find(HashOf("blue")), "", before, 10); len(seen) > 0 {
		t.Errorf("a tenant sees %+v", seen)
	}
}

func TestPagesOfAHostsVMs(t *testing.T) {
	s := twoTenants()
	for _, op := range []api.Op{startWith("red", 1, "", ""), start(3, 1), start(2, 2), start(1, 1)} {
		do(s, op)
	}
	list, _ := s.VMsOn("host-1")
	do(s, stop(1))
	first := list.Page("", 2)
	var got []string
	for _, v := range slices.Concat(first.Items, list.Page(first.Next, 2).Items) {
		got = append(got, v.Tenant+"/"+v.Name)
	}
	if want := []string{"blue/vm-1", "blue/vm-3", "red/vm-1"}; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}
