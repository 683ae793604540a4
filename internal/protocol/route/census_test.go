package route

import "testing"

// Bug 1156.
func TestACensusChangesWithAVMsGroups(t *testing.T) {
	seen := map[Census]bool{}
	for _, groups := range []Groups{0, GroupsOf(1, false), GroupsOf(1, true), GroupsOf(2, false)} {
		var c Census
		c.Add(KeyOf(1, 1), 9, groups)
		if seen[c] {
			t.Errorf("a VM in the groups %d counts as in others", groups)
		}
		seen[c] = true
	}
}
