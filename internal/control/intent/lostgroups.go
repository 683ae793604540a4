package intent

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A cover decides whether a lost port's rules allow all that some others do. The groups that were lost
// too have been made again with other ids, so it looks for a different lost group for each new one.
type cover struct {
	certain []route.Rule   // those that name no lost group
	ofLost  [][]route.Rule // for each lost group, those that name it, with Group zero
	// mayBe has, for each new group, the indexes of ofLost that cover all the added rules which name it.
	mayBe map[route.SetID][]int
}

func newCover(lost lostRules) *cover {
	c := &cover{ofLost: make([][]route.Rule, len(lost.lostGroups)), mayBe: map[route.SetID][]int{}}
	for r := range (route.PortRules{Body: lost.body}).Group().Rules() {
		if i, isLost := slices.BinarySearch(lost.lostGroups, r.Group); isLost {
			r.Group = 0
			c.ofLost[i] = append(c.ofLost[i], r)
		} else {
			c.certain = append(c.certain, r)
		}
	}
	return c
}

// add reports whether one more rule can be covered.
func (c *cover) add(r route.Rule, namesNewGroup bool) bool {
	if policy.AnyCovers(c.certain, r) {
		return true
	} else if !namesNewGroup {
		return false
	}
	group := r.Group
	r.Group = 0
	candidates, seen := c.mayBe[group]
	if !seen {
		for i := range c.ofLost {
			candidates = append(candidates, i)
		}
	}
	c.mayBe[group] = slices.DeleteFunc(candidates, func(i int) bool { return !policy.AnyCovers(c.ofLost[i], r) })
	return len(c.mayBe[group]) > 0
}

// isOneToOne reports whether each new group can have a lost one to itself. That is a bipartite matching, found by augmenting paths.
func (c *cover) isOneToOne() bool {
	owners, tried := make([]route.SetID, len(c.ofLost)), make([]bool, len(c.ofLost))
	var match func(group route.SetID) bool
	match = func(group route.SetID) bool {
		for _, i := range c.mayBe[group] {
			if owners[i] == 0 {
				owners[i] = group
				return true
			}
		}
		for _, i := range c.mayBe[group] {
			if tried[i] {
				continue
			}
			tried[i] = true
			if match(owners[i]) {
				owners[i] = group
				return true
			}
		}
		return false
	}
	for _, group := range slices.Sorted(maps.Keys(c.mayBe)) {
		clear(tried)
		if !match(group) {
			return false
		}
	}
	return true
}
