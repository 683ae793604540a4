// Package liveness decides which hosts are alive. It does not go through
// consensus: a dead host's routes must go even when no majority is left.
//
// A reflector's [Judge] asks four things, each in a file of its own:
//
//   - hearing.go: whom do I hear myself?
//   - debts.go: who of those has not let go of a VM, and so must get no traffic?
//   - peers.go: whom do the other reflectors hear?
//   - vigil.go: have I listened for long enough to call the rest down?
//
// Hosts and control servers each make one [Belief] of several judges' verdicts.
// docs/liveness.md says which promise each rule is there for.
//
// Times are a reflector's running time, which stands still while it does.
package liveness

import "time"

// The timers that more than one rule goes by. Two promises set them: a dead host
// is withdrawn in 10 s, and a change or a heal takes effect in 3 s.
const (
	// Keepalive is how often a host and a reflector hear from each other.
	Keepalive = 500 * time.Millisecond
	// Recent is how long being heard counts towards being sound. It ends well
	// before Hold, so a reflector that is cut off notices before it condemns.
	Recent = 3 * Keepalive
	// Silence ends a session. The next one is dialled afresh, which after a cut
	// is quicker than TCP's back-off.
	Silence = 4 * Keepalive
	// Hold is how long a host stays up after it was last heard.
	Hold = 6 * Keepalive
	// Patience is how long a host that had no sound reflector waits for the others to
	// return before it believes them down: the cut may have hit them all. A Crowd gets longer.
	Patience = 3 * Keepalive
)
