package store

import (
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, the marks that witnesses hold no longer count.
func TestARostersFingerprintIsFrozen(t *testing.T) {
	members := roster.Roster{
		Version:           7,
		Controls:          roster.Members{{Name: "control-1", ID: 1, Addr: "192.0.2.1:7401", API: "192.0.2.1:7400"}, {Name: "control-3", ID: 3, Addr: "192.0.2.3:7401", State: roster.Joining}},
		Reflectors:        roster.Members{{Name: "reflector-2", ID: 2, Addr: "192.0.2.5:7410", State: roster.Leaving}},
		RemovedControls:   roster.Members{{Name: "control-2", ID: 2}},
		RemovedReflectors: roster.Members{{Name: "reflector-1", ID: 1}},
		Signature:         []byte{1},
	}
	const want = `5834631298134680899`
	if got := fmt.Sprint(fingerprint(members)); got != want {
		t.Errorf("the fingerprint is %s, and was %s", got, want)
	}
}
