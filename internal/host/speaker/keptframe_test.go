package speaker

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// A speed returns how many bytes a second a path carries, at a time since the host subscribed, while so many copies are coming.
type speed func(edge uint32, at time.Duration, copies int) float64

const megabit = 1e6 / 8

// catchUp returns how long the host takes to get a frame of 2.4 MB, which each subscription brings anew.
// The host dials as soon as its rules allow.
func (h *podded) catchUp(of speed, reachesReflectors bool) time.Duration {
	const size, step = 2.4e6, 100 * time.Millisecond
	began := h.now
	received := map[*pathLink]float64{}
	spent := map[*pathLink]time.Duration{}
	for h.now-began < time.Minute {
		var sending, idle []uint32
		for id := uint32(1); id <= 3; id++ {
			if reachesReflectors && h.DirectWait(id, h.now) <= 0 {
				h.FallingBack(h.now)
				h.connect(id, Direct)
			} else if !h.HasSession(id) && h.EdgeWait(id, h.now) <= 0 {
				h.connect(id, 10+id)
			}
		}
		for id := uint32(1); id <= 3; id++ {
			if h.links[id].subscriptions > 1 {
				h.t.Fatalf("reflector %d was asked for two copies on one session", id)
			}
			if h.HasSession(id) && h.links[id].subscriptions > 0 {
				sending = append(sending, id)
			} else {
				idle = append(idle, id)
			}
		}
		for _, id := range sending {
			link := h.links[id]
			if link.ended != nil {
				continue
			}
			left := time.Duration(float64(spent[link]) * (size - received[link]) / max(received[link], 1))
			received[link] += of(h.sessions[id-1].edge, h.now-began, len(sending)) * step.Seconds()
			if received[link] >= size {
				return h.now + step - began
			}
			if spent[link]%trial == 0 {
				h.Arriving(id, left, h.now)
			}
			spent[link] += step
		}
		h.pass(step, idle...)
	}
	return time.Minute
}

// Bug 1263. The host's own link is slow for 1.3 s, and one copy takes 2.5 s.
func TestAHostWhoseLinkIsBrieflySlowKeepsItsFrame(t *testing.T) {
	for _, reachesReflectors := range []bool{false, true} {
		h := newPodded(t, podOf("east", 1, 11, 12, 13))
		first := h.links[1]
		took := h.catchUp(func(_ uint32, at time.Duration, copies int) float64 {
			if at < 1300*time.Millisecond {
				return 5 * megabit / float64(copies)
			}
			return 11 * megabit / float64(copies)
		}, reachesReflectors)
		if first.ended != nil || took > catchUpTime {
			t.Errorf("reflectors in reach: %v: the host took %v, and its first session ended with %v", reachesReflectors, took, first.ended)
		}
	}
}

func TestAKeptFrameGivesWayToAFasterPath(t *testing.T) {
	for _, fast := range []uint32{12, 13, Direct} {
		h := newPodded(t, podOf("east", 1, 11, 12, 13))
		first := h.links[1]
		took := h.catchUp(func(edge uint32, _ time.Duration, _ int) float64 {
			if edge == fast {
				return 40 * megabit
			}
			return 4 * megabit
		}, fast == Direct)
		if first.ended == nil || took > 2200*time.Millisecond {
			t.Errorf("path %d is fast: the host took %v, and its first session ended with %v", fast, took, first.ended)
		}
	}
}

func TestAKeptFrameEndsIfTheNewFeedGivesNoForecast(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	for range 16 {
		h.Arriving(1, 4*time.Second, h.now)
		h.pass(100*time.Millisecond, 2, 3)
	}
	h.expect("- 12 13")
}

// A host that is back from a cut has one session at first, and so no other edge to try.
func TestAHostWithOneSessionKeepsItsFrameAsItFallsBack(t *testing.T) {
	h := newPodded(t, podOf("east", 1, 11, 12, 13))
	first := h.links[1]
	h.Disconnect(2, h.now)
	h.Disconnect(3, h.now)
	for range 12 {
		h.Arriving(1, 3*time.Second, h.now)
		h.pass(100 * time.Millisecond)
	}
	if h.DirectWait(1, h.now) <= 0 {
		h.connect(1, Direct)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "1263", Failure: errOtherPath.Error()}, func() error { return first.ended })
}
