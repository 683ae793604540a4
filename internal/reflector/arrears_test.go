package reflector

import (
	"testing"
	"time"
)

func TestTicksWaitForTheHostsMessagesButNotForAFlood(t *testing.T) {
	const queued = 4 * hostBatch
	var a arrears
	a.note(queued, 0, time.Millisecond)
	if !a.holdUp(queued, longestArrears/2) {
		t.Error("a tick goes before messages that waited through the last")
	}
	if a.holdUp(queued, time.Millisecond+longestArrears) {
		t.Error("a flood holds ticks up for good")
	}
	if a.holdUp(0, longestArrears/2) {
		t.Error("a tick waits with nothing queued, and nothing would wake the loop for it")
	}
	if a.left = 0; a.holdUp(queued, longestArrears/2) {
		t.Error("a tick waits for messages that came after the last")
	}
	if a.note(queued, 0, time.Second); !a.holdUp(queued, time.Second+2*longestArrears) {
		t.Error("messages get less time than a slow tick took")
	}
}
