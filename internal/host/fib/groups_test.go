package fib

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestPackedGroupsAreAsAnObjectSet(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	table := New(1, 0)
	var twin route.ObjectSet
	for range 3000 {
		id := route.SetID(1 + r.IntN(3*setsPerPage))
		set := route.GroupSet{Tenant: route.TenantID(1 + r.IntN(2)), ID: id, Kind: route.KindGroup + route.Kind(id%2), Body: strings.Repeat("x", r.IntN(2)*r.IntN(400))}
		before, had := table.groups.clone(), table.groups.objects()
		table.putObject(set.Object())
		twin.Put(set.Object())
		want := slices.SortedFunc(slices.Values(twin.Sorted()), func(a, b route.Object) int { return cmp.Compare(a.ID, b.ID) })
		if !slices.Equal(table.groups.objects(), want) || table.Progress().Digest != twin.Digest() {
			t.Fatalf("they differ after %+v", set)
		}
		if !slices.Equal(before.objects(), had) {
			t.Fatalf("a clone was changed by %+v", set)
		}
	}
}
