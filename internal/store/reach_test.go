package store

import (
	"slices"
	"strings"
	"testing"
)

// Bug 412. In each case the two followers are a majority, in touch with each other and with every reflector.
func TestALeaderThatLacksConnectionsGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		dials     bool // it is the leader's own dials that fail, and not those to it
		restarted string
	}{
		"no follower can dial it":     {false, "followers"},
		"one follower cannot dial it": {false, "one follower"},
		"it cannot dial a follower":   {true, "one follower"},
		"it cannot dial a witness":    {true, "reflectors"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cl := newCluster(t, 3, 3)
			leader, followers := cl.roles()
			cl.bar(leader, c.dials)
			restarted := map[string][]string{"followers": followers, "one follower": followers[:1], "reflectors": cl.reflectors}[c.restarted]
			for _, name := range restarted {
				cl.restart(name, "kept")
				cl.until(name+" is back", func() bool { return name[0] == 'r' || cl.node(name).running() != nil })
			}
			for _, name := range followers {
				cl.write(name, "through-"+name)
			}
		})
	}
}

func TestOnlyABetterPlacedServerIsGivenTheLead(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 3, 1)
	c := cl.node("c1").convene(cl.node("c1").Roster())
	// Each server's reach, of which c1 leads. A "!" says that it may not lead, a "~" that its disk is slow, and a "-" that it is silent.
	for reach, want := range map[[3]string]string{
		{"c2 c3 r1", "c1 c3 r1", "c1 c2 r1"}:  "",
		{"c2 r1", "c1 r1", "-"}:               "",
		{"c2 c3 r1", "c1 c3 r1", "-"}:         "",
		{"c2 c3 r1", "c1 r1", "c1 r1"}:        "",
		{"c2 c3 !", "c1 c3 !", "c1 c2 !"}:     "",
		{"c2 c3 !", "c1 c3", "c1 c2 !"}:       "", // c2 was overridden
		{"c2 c3 r1", "c3 r1 !", "c1 c2 r1 !"}: "",
		{"c2 c3 !", "c1 c3 !", "c1 c2 r1"}:    "c3",
		{"c2 c3 r1", "c3 r1", "c1 c2 r1"}:     "c3",
		{"c2 r1", "c1 c3 r1", "-"}:            "c2",
		// Bug 460.
		{"c2 r1", "c1 c3 r1 ~", "c1 c2 r1"}:     "",
		{"c2 r1 ~", "c1 c3 r1 ~", "c1 c2 r1"}:   "c2",
		{"c2 c3 !", "c1 c3 r1 ~", "c1 c2 r1 ~"}: "c2",
		{"c2 c3 r1", "c3 r1 ~", "c2 r1 ~"}:      "c2",
	} {
		reaches := map[string]Reach{}
		for i, text := range reach {
			if members := strings.Fields(text); text != "-" {
				reaches[cl.controls[i]] = Reach{Members: members, MayLead: !slices.Contains(members, "!"), Slow: slices.Contains(members, "~")}
			}
		}
		if got := c.betterPlaced("c1", reaches); got != want {
			t.Errorf("with %q the heir is %q, want %q", reach, got, want)
		}
	}
}
