package intent

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

func TestSearch(t *testing.T) {
	s := cluster(13, "192.168.0.0/16")
	for _, tenant := range []string{"green", "red"} {
		do(s, api.Op{Verb: api.PutTenant, Tenant: tenant, CIDR: "10.9.0.0/16"})
	}
	for _, vm := range [][4]string{
		{"green", "old-web", putHost(1).Host, "10.9.0.12"},
		{"green", "web", putHost(12).Host, "10.9.0.1"},
		{"red", "web", putHost(2).Host, "10.9.0.1"},
	} {
		if r := do(s, api.Op{Verb: api.Start, Tenant: vm[0], VM: vm[1], Host: vm[2], Address: vm[3]}); r.Problem != nil {
			t.Fatal(r.Problem)
		}
	}
	h := func(id int) string { return putHost(id).Host }
	do(s, api.Op{Verb: api.DeleteHost, Host: h(13)})
	for query, want := range map[string]string{
		"web":           "green/web red/web green/old-web",
		"RED/web":       "red/web",
		"re":            "green red",
		"red":           "red red/web",
		"10.9.0.1":      "green/web red/web green/old-web",
		"red 10.9.0.1":  "red/web",
		"10.9.":         "green red green/old-web green/web red/web",
		h(1):            strings.Join([]string{h(1), h(10), h(11), h(12), "green/old-web"}, " "),
		"web nowhere":   "",
		"10.9.0.1.2.3.": "",
	} {
		found := s.Snapshot().Search(query)
		var got []string
		for _, tenant := range found.Tenants.Items {
			got = append(got, tenant.Name)
		}
		for _, host := range found.Hosts.Items {
			got = append(got, host.Name)
		}
		for _, vm := range found.VMs.Items {
			got = append(got, vm.Tenant+"/"+vm.Name)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q found %q, want %q", query, got, want)
		}
	}
}

func TestSearchIsBoundedAndKeepsTheExactMatch(t *testing.T) {
	s, op := cluster(1, "10.0.0.0/16"), start(0, 1)
	for i := range 100 {
		op.VM = fmt.Sprint("a", i, "-z")
		do(s, op)
	}
	op.VM = "z"
	do(s, op)
	if vms := s.Snapshot().Search("z").VMs; vms.Total != 101 || len(vms.Items) != api.MaxMatches || vms.Items[0].Name != "z" {
		t.Errorf("found %+v", vms)
	}
}

// Writes wait for "snapshot" alone.
func BenchmarkSearch(b *testing.B) {
	town := newTown(4000, 12, func(int) int { return 12 })
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			town.Snapshot()
		}
	})
	for _, query := range []string{"77", "10.0.3.", "nothing"} {
		b.Run(query, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				town.Snapshot().Search(query)
			}
		})
	}
}
