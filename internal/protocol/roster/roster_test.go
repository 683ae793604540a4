package roster

import (
	"slices"
	"testing"
)

func TestEachReflectorIsPreferredByAnEqualPartOfTheFleet(t *testing.T) {
	members := Roster{Reflectors: make(Members, 4)}
	firstTwo := map[[2]int]int{}
	for id := range uint32(120) {
		var order []int
		for rank := range 4 {
			order = append(order, members.Preference(id, rank))
		}
		firstTwo[[2]int(order)]++
		if !slices.Equal(slices.Sorted(slices.Values(order)), []int{0, 1, 2, 3}) {
			t.Fatalf("host %d tries %v", id, order)
		}
	}
	for pair, hosts := range firstTwo {
		if hosts != 10 {
			t.Errorf("%d of 120 hosts try %v first, which is one of 12 pairs", hosts, pair)
		}
	}
}
