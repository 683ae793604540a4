package speaker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// seqs returns so many seqs from 2 on, as the words of a step.
func seqs(count int) string {
	var words strings.Builder
	for i := range count {
		fmt.Fprint(&words, " ", i+2)
	}
	return words.String()
}

func TestHowManyPendingRoutesAreAskedFor(t *testing.T) {
	// Routes that one reflector excuses are listed to the other, however many they are.
	for _, c := range []struct {
		pending     int
		steps, want string
	}{
		{fewOwed, "tick", "2: refresh 64 routes excused"},
		{fewOwed + 1, "tick", ""}, // the feed may yet bring them
		{fewOwed + 1, "tick; tick", "2: refresh 65 routes excused"},
		{fewOwed + 1, "keepalive 1 9999 0 9999; tick; tick", ""},
		{fewOwed + 1, "keepalive 2 0 0 0; tick; tick", ""}, // the other feeds nobody yet
		{maxRefresh, "tick; tick", "2: refresh 3072 routes excused"},
		{maxRefresh + 1, "tick; tick", "2: refresh 3072 routes excused"},
	} {
		checkAsking(t, c.pending, fmt.Sprintf("excuse 1 1 %s; keepalive 2 %d 0 %[2]d; %s", seqs(c.pending), c.pending+1, c.steps), c.want)
	}
}

func TestAHostWithManyPendingRoutesAsksForTheSummary(t *testing.T) {
	const both = "1: refresh by summary, 2: refresh by summary"
	checkAsking(t, fewOwed, "tick", "1: refresh 64 routes, 2: refresh 64 routes")
	checkAsking(t, fewOwed+1, "tick", "")
	checkAsking(t, fewOwed+1, "tick; tick", both)
	checkAsking(t, fewOwed+1, "keepalive 1 9999 0 9999; tick; tick", "")
	checkAsking(t, fewOwed+1, "keepalive 2 0 0 0; tick; tick", "1: refresh by summary")
	checkAsking(t, maxRefresh+1, "tick; tick", both)
	checkAsking(t, fewOwed, "disconnect 1", "2: refresh 64 routes")
	checkAsking(t, fewOwed+1, "disconnect 1", "2: refresh by summary")
}

func checkAsking(t *testing.T, pending int, steps, want string) {
	t.Helper()
	s := newScript()
	s.do(fmt.Sprintf("boot; update 1 1 %d %s; %s", pending+1, seqs(pending), steps))
	asked := slices.DeleteFunc(s.sent, func(m string) bool { return !strings.Contains(m, "refresh") })
	if got := strings.Join(asked, ", "); got != want {
		t.Errorf("%d pending, %s: got %q, want %q", pending, steps, got, want)
	}
}

func TestASummaryCountsOnceTheCursorHasComeAsFar(t *testing.T) {
	s := newScript()
	s.do("boot; update 1 1 4 2 3 4")
	if err := s.Receive(2, &wire.Summary{Cursor: 5, Owed: []route.Seq{4}}, s.now); err != nil {
		t.Fatal(err)
	}
	early := s.table.Progress().Settled // a change that this host lacks may have replaced a route that was never announced
	s.do("update 1 4 5")
	if settled := s.table.Progress().Settled; early != 1 || settled != 3 {
		t.Errorf("the host had settled %d, and at the summary's cursor %d", early, settled)
	}
}

func TestProgressDoesNotPassAVMThatThereIsNoRoomToName(t *testing.T) {
	for unwired, want := range map[int]string{wire.MostUnwired: "9000/9000", wire.MostUnwired + 1: "8193/9000"} {
		s := newScript()
		got := s.do(fmt.Sprintf("kernel; boot; greet 1 9000 %s; update 1 1 9000; checkpoint; applied %[1]s; disconnect 2; tick", seqs(unwired)))
		if got != "1: progress "+want || !s.Unwired(2) {
			t.Errorf("with %d VMs that have no port: %s", unwired, got)
		}
	}
}

func TestAHostDoesWithItsFeedAloneOnlyWhileThatServesIt(t *testing.T) {
	for steps, want := range map[string]bool{
		"boot; wait 999":            true,
		"boot; wait 1000":           false,
		"boot; report 1 uninformed": false,
		"connect 1; greet 1 1; keepalive 1 1 0 1; report 1": false, // no leader has confirmed a seq
		"boot; disconnect 2; report 1 partial; idle 4999":   true,
		"boot; disconnect 2; report 1 partial; idle 5000":   false, // another reflector may know who has died
	} {
		s := newScript()
		s.do(steps)
		if s.Fed(s.now) != want {
			t.Errorf("%s: fed is %v", steps, !want)
		}
	}
}

// Both reflectors are ahead of the host, and the feed falls silent before it has sent the changes (bug 753).
func TestASilentFeedIsLeftIfTheHostIsBehind(t *testing.T) {
	for steps, want := range map[string]string{
		"keepalive 1 9 9 9; wait 999; keepalive 2 9 9 9":                "1",
		"keepalive 1 9 9 9; wait 1000; keepalive 2 9 9 9":               "2",
		"update 1 1 9; keepalive 1 9 9 9; wait 1000; keepalive 2 9 9 9": "1",
		"keepalive 1 9 9 9; keepalive 2 9 9 9; wait 1000; tick":         "1",
	} {
		s := newScript()
		if s.do("boot; " + steps); s.Feed() != want {
			t.Errorf("%s: the feed is %s", steps, s.Feed())
		}
	}
}
