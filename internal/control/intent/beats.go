package intent

import (
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The log has a clock of its own, which no restart sets back and no wrong date sets forward.
// The leader adds a beat once it has seen the last one for BeatEvery, by its monotonic clock.
// So the log's clock can be slow, but never fast. It stands still while there is nothing to age.
const (
	BeatEvery = 30 * time.Second
	keptBeats = 256 // over two hours
)

// Progress is how far the intent has come: its last change, and its last idempotency key.
type Progress struct {
	Seq route.Seq
	Key uint64
}

// Progress returns how far the intent has come by now.
func (s *State) Progress() Progress { return Progress{s.Seq(), s.lastKey} }

// Beats returns how many beats the log has had.
func (s *State) Beats() uint64 { return s.beatCount }

// BeatDue reports whether a leader should propose a beat, if it saw that LastKey at least BeatEvery ago.
func (s *State) BeatDue(seen uint64) bool {
	if len(s.receipts.scopes) == 0 && s.markers.Len() == 0 {
		return false
	}
	return seen != 0 && (len(s.beats) == 0 || seen >= s.beats[len(s.beats)-1].Key)
}

// beat takes a key's number for itself, so that a leader can say that it has seen this beat.
func (s *State) beat(seen uint64) {
	if !s.BeatDue(seen) {
		return
	}
	s.lastKey++
	s.beatCount++
	kept := s.beats[max(0, len(s.beats)+1-keptBeats):]
	s.beats = append(slices.Clone(kept), s.Progress()) // a snapshot may still be reading the old ones
}

// ReachedAgo returns what the beats show the intent to have reached at least that long ago.
func (s *State) ReachedAgo(age time.Duration) Progress {
	later := max(0, int((age+BeatEvery-1)/BeatEvery))
	if later >= len(s.beats) {
		return Progress{}
	}
	return s.beats[len(s.beats)-1-later]
}

// forget ends the idempotency keys up to a number.
func (s *State) forget(through uint64) {
	if through != 0 {
		s.receipts.forgetThrough(through)
		s.forgotAt = s.beatCount
	}
}

// tooLate refuses a command if keys have ended after its Command.LastBeat. One of them may have been its own.
func (s *State) tooLate(cmd Command) *api.Problem {
	if cmd.LastBeat == 0 || s.forgotAt <= cmd.LastBeat {
		return nil
	}
	return Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"the server has been out of touch, and cannot tell how old the request is: send it again")
}
