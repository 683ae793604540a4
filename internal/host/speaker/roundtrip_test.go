package speaker

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// passUnread lets time go by, in which every reflector sends a keepalive, but only direct ones have read what the host has sent.
func (h *podded) passUnread(d time.Duration, m wire.Keepalive) {
	for end := h.now + d; h.now < end; {
		h.Tick(h.now)
		h.now += 100 * time.Millisecond
		for i, session := range h.sessions {
			m.Spin = session.roundTrip.spin == (session.edge == Direct)
			h.tell(uint32(i+1), &m)
		}
	}
}

// Bug 782.
func TestAHostLeavesEdgesThatSpeakButAreSlow(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.passUnread(longestEcho, wire.Keepalive{})
	h.expect("11! 12! 13!")

	h.connect(2, Direct)
	for range 5 { // each echo comes in the end
		h.pass(100*time.Millisecond, 1, 2, 3)
		if h.Feed() != "2" || h.EdgeWait(2, h.now) <= 0 {
			t.Fatalf("the feed is from %q, and the edge may be dialled in %v", h.Feed(), h.EdgeWait(2, h.now))
		}
		h.passUnread(longestEcho, wire.Keepalive{})
		h.expect("11 direct 13")
	}

	h.pass(holdDown+time.Second, 1, 2, 3)
	h.expect("11 - 13")
}

// Bug 782. The edges pass on nothing of the host's after its first tick, but for the opening of one new session.
func TestAHostThatNoReflectorHearsFallsBackWithinTheHoldTime(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "782", Failure: "has not fallen back"}, func() error {
		h := newPodded(t, podOf("east", 1, 11, 12, 13))
		for began := h.now; h.now < began+liveness.Hold; h.now += 50 * time.Millisecond {
			unheard := h.now - began
			if unheard%liveness.Keepalive == 0 {
				h.Tick(h.now)
			}
			if unheard == 2100*time.Millisecond {
				h.Disconnect(3, h.now)
				h.connect(3, 13)
			}
			for id := uint32(1); id <= 3; id++ {
				h.tell(id, &wire.Keepalive{Spin: id == 1 && unheard > time.Second}) // one echo is just in time
				if h.DirectWait(id, h.now) <= 0 {
					return nil
				}
			}
		}
		return errors.New("the host has not fallen back")
	})
}

// Bug 840.
func TestAHostDoesNotBlameItsEdgesForAReflectorsLag(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.passUnread(3*time.Second, wire.Keepalive{Lag: 3 * time.Second})
	h.expect("11 12 13")

	h.tell(2, &wire.Keepalive{Overloaded: true})
	h.pass(liveness.Silence)
	h.expect("-! - -!")
	h.pass(liveness.Hold - liveness.Silence)
	h.expect("-! -! -!")
}

// trickle lets time go by, in which only parts of frames come from some reflectors, and keepalives from others.
func (h *podded) trickle(d time.Duration, from []uint32, heard ...uint32) {
	for end := h.now + d; h.now < end; {
		for _, reflector := range from {
			h.Arriving(reflector, time.Minute, h.now)
		}
		h.pass(100*time.Millisecond, heard...)
	}
}

// trickleFrom lets 100 ms go by, in which a frame trickles in if the feed is from one of the narrow reflectors.
// The others send keepalives, and a session that the host ends is opened again.
func (h *podded) trickleFrom(narrow ...uint32) {
	heard := []uint32{1, 2, 3}
	if feed := uint32(h.feed.from + 1); slices.Contains(narrow, feed) {
		h.Arriving(feed, time.Minute, h.now)
		heard = slices.Delete(heard, int(feed-1), int(feed))
		if !h.HasSession(feed) {
			h.connect(feed, 10+feed)
		}
	}
	h.pass(100*time.Millisecond, heard...)
}

// Bug 1263.
func TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	h.trickle(800*time.Millisecond, []uint32{1}, 2, 3)
	h.trickle(200*time.Millisecond, []uint32{1, 2, 3})
	h.expect("11 12 13")
	h.trickle(100*time.Millisecond, []uint32{1, 2, 3})
	h.expect("11! 12! 13!")

	h.connect(2, Direct)
	if h.Feed() != "2" {
		t.Fatalf("the feed is from %q", h.Feed())
	}
	h.trickle(time.Minute, []uint32{2}, 1, 3) // the host's own link is the narrow one
	h.expect("11 direct 13")
	if h.EdgeWait(2, h.now) <= 0 {
		t.Error("the host would go back to its edge with half a frame")
	}
	h.pass(holdDown, 1, 2, 3)
	h.expect("11 - 13")
}

func TestOneNarrowEdgeMakesNoHostFallBack(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for range 30 {
		h.trickleFrom(1)
		h.expect("11 12 13")
	}
	if h.Feed() == "1" {
		t.Error("the host has stayed with the narrow edge")
	}
}

func TestAHostFindsItsOneFastEdgeWithNoDirectSession(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for backlog := range route.Seq(2) {
		for range 16 {
			h.trickleFrom(1, 2)
		}
		if h.Feed() != "3" {
			t.Fatalf("1.6 s into backlog %d, the feed is from %q", backlog, h.Feed())
		}
		h.tell(3, &wire.Update{From: backlog, To: backlog + 1})
		h.tell(1, &wire.Keepalive{Cursor: backlog + 1})
		h.tell(2, &wire.Keepalive{Cursor: backlog + 1})
		h.pass(holdDown, 1, 2, 3)
		if h.Feed() != "1" {
			t.Fatalf("having caught up, the host is fed by %q", h.Feed())
		}
	}
}

// The narrow link may be the host's own. It must then carry only one copy of the frame at a time, and the last to its end.
func TestALateFrameIsAskedOfOneEdgeAtATimeAndOfEachOnce(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	feeds := []*pathLink{h.links[1]}
	for step := range 100 {
		h.trickleFrom(1, 2, 3)
		last := feeds[len(feeds)-1]
		if feed := h.links[uint32(h.feed.from+1)]; feed != last {
			if last.ended == nil {
				t.Fatal("two edges send the frame")
			}
			feeds = append(feeds, feed)
		}
		if step >= 11 && step < 15 { // the second edge has had its trial, and a direct dial has its own
			h.expect("11 12! 13")
		} else if step >= 17 {
			h.expect("11 12 13!")
		}
	}
	if len(feeds) != 3 {
		t.Errorf("the frame was begun %d times", len(feeds))
	}
	h.connect(3, Direct)
	if h.Feed() != "3" {
		t.Errorf("with a direct session, the feed is from %q", h.Feed())
	}
}

// The host may have been slow to connect, so it cannot spend the rest of its 3 s on a second edge that is only less narrow.
func TestASecondEdgePutsFallingBackOffByOneTrial(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for range 10 {
		h.trickleFrom(1)
	}
	for range 2 {
		h.expect("11 12 13")
		h.Arriving(2, 1500*time.Millisecond, h.now)
		h.pass(100*time.Millisecond, 1, 3)
	}
	h.expect("11 12! 13")
}

func TestAHostWaitsForAFrameThatWillComeInTime(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for end := h.now + 2800*time.Millisecond; h.now < end; {
		h.Arriving(1, end-h.now, h.now)
		h.pass(100*time.Millisecond, 2, 3)
		h.expect("11 12 13")
	}
}
