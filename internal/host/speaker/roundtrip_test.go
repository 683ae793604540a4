package speaker

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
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

func TestAHostLeavesEdgesOnWhichALargeFrameTricklesIn(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	knownbug.Expect(t, knownbug.Bug{ID: "1263", Failure: "still waits"}, func() error {
		for end := h.now + 3*time.Second; h.now < end; {
			h.Tick(h.now)
			h.now += 100 * time.Millisecond
			for reflector := range uint32(3) {
				h.Arriving(reflector+1, h.now)
			}
			if min(h.DirectWait(1, h.now), h.DirectWait(2, h.now), h.DirectWait(3, h.now)) <= 0 {
				return nil
			}
		}
		return errors.New("after 3 s the host still waits for its edges")
	})
}
