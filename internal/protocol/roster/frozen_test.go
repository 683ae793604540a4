package roster

import (
	"testing"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, nodes find the signature of a stored or an older node's roster wrong.
func TestSignedBytesAreFrozen(t *testing.T) {
	members := Roster{
		Version:           7,
		Controls:          Members{{Name: "control-1", ID: 1, Addr: "192.0.2.1:7401", API: "192.0.2.1:7400"}, {Name: "control-3", ID: 3, Addr: "192.0.2.3:7401", State: Joining}},
		Reflectors:        Members{{Name: "reflector-2", ID: 2, Addr: "192.0.2.5:7410", State: Leaving}},
		RemovedControls:   Members{{Name: "control-2", ID: 2}},
		RemovedReflectors: Members{{Name: "reflector-1", ID: 1}},
		Signature:         []byte{1},
	}
	for _, c := range []struct{ what, got, want string }{
		{"the statement", string(members.Statement()), `{"version":7,"controls":[{"name":"control-1","id":1,"address":"192.0.2.1:7401","api":"192.0.2.1:7400"},{"name":"control-3","id":3,"address":"192.0.2.3:7401","state":"joining"}],"reflectors":[{"name":"reflector-2","id":2,"address":"192.0.2.5:7410","state":"leaving"}],"removed_controls":[{"name":"control-2","id":2,"address":""}],"removed_reflectors":[{"name":"reflector-1","id":1,"address":""}]}`},
		{"an empty roster's statement", string(Roster{}.Statement()), `{"version":0,"controls":[],"reflectors":[]}`},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s, and was %s", c.what, c.got, c.want)
		}
	}
}
