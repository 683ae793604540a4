package host

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-mobile/perch/internal/route"
)

func TestAFloorOutlastsItsAgentAndIsNoOtherHosts(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "run")
	expect := func(owner string, want route.Seq) floorFile {
		t.Helper()
		floor, err := openFloor(dir, []byte(owner))
		if err != nil || floor.seq() != want {
			t.Fatalf("the floor of %s is %d, not %d: %v", owner, floor.seq(), want, err)
		}
		return floor
	}
	first := expect("host-one", 0)
	first.raise(9)
	first.raise(7)
	expect("host-one", 9)
	expect("host-two", 0).raise(5)

	// An agent that cannot use the file leaves none for the next to believe.
	if err := os.Link(filepath.Join(dir, "floor"), filepath.Join(dir, "other")); err != nil {
		t.Fatal(err)
	}
	floor, err := openFloor(dir, []byte("host-two"))
	if err == nil || floor.seq() != 0 {
		t.Fatalf("a file with two names gives %d, and %v", floor.seq(), err)
	}
	floor.raise(6)
	expect("host-two", 0)
}
