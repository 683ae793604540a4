package reflector

import "time"

// longestArrears is how long the timer may wait for hosts' messages, unless it
// took longer than that itself. So a flood cannot silence a reflector.
const longestArrears = 250 * time.Millisecond

// arrears has the loop read what its hosts have said before it speaks to them again.
// A late tick has every host to write to, and so makes the next one late. With only
// a batch of messages between two, a reflector that was short of processor time would
// do little but write, until it took its hosts for silent.
type arrears struct {
	left  int // of the messages that waited when the last tick ended
	until time.Duration
}

// note follows a tick.
func (a *arrears) note(queued int, began, ended time.Duration) {
	a.left, a.until = queued, ended+max(ended-began, longestArrears)
}

// holdUp reports whether a tick that is due must wait. It never does with nothing
// queued, so the loop is sure to come round again.
func (a *arrears) holdUp(queued int, now time.Duration) bool {
	return queued > 0 && a.left > 0 && now < a.until
}
