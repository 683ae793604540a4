package host

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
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

func mustOpenFloor(t *testing.T, dir string, owner []byte) floorFile {
	t.Helper()
	floor, err := openFloor(dir, owner)
	if err != nil {
		t.Fatal(err)
	}
	return floor
}

func TestAFloorHasTheWholeHistory(t *testing.T) {
	dir, owner := t.TempDir(), []byte("host-one")
	floor := mustOpenFloor(t, dir, owner)
	var history route.Lineage
	for n := range uint64(keptBranches + 2) {
		history.Checkpoint = route.Checkpoint{Seq: route.Seq(n + 1), Edits: 2, Branch: 3, Term: 4, LastHost: 5, Sum: 7, Proof: 6, Anchor: route.Anchor{Sum: 8, Proof: 9}}
		history.Branches = append(history.Branches, route.Branch{ID: n, Term: 7, Span: 8, After: 9})
		floor.setHistory(history)
		clear(floor.slot(floor[inUseAt] ^ 1)[:16]) // the agent is killed as it writes the next

		got := mustOpenFloor(t, dir, owner).history()
		if latest := history.Branches[max(0, len(history.Branches)-keptBranches):]; got.Checkpoint != history.Checkpoint || !slices.Equal(got.Branches, latest) {
			t.Fatalf("it recalls %+v, and not %+v", got, history)
		}
	}
}

func TestTwoHostsWithOneRunDirectoryRecallNothingOfEachOther(t *testing.T) {
	dir := t.TempDir()
	first := mustOpenFloor(t, dir, []byte("host-one"))
	mustOpenFloor(t, dir, []byte("host-two")).raise(5)
	first.raise(9)
	if seq := mustOpenFloor(t, dir, []byte("host-two")).seq(); seq != 5 {
		t.Errorf("the second host recalls seq %d, which is not its own", seq)
	}
}

func TestAFloorThatAnotherUserCouldSwapIsNotBelieved(t *testing.T) {
	dir, link, owner := t.TempDir(), filepath.Join(t.TempDir(), "run"), []byte("host-one")
	mustOpenFloor(t, dir, owner).raise(9)
	if err := os.Symlink(dir, link); err != nil {
		t.Fatal(err)
	}
	if floor, err := openFloor(link, owner); err == nil || floor.seq() != 0 {
		t.Errorf("a link gives %d, and %v", floor.seq(), err)
	}
	mustOpenFloor(t, dir, owner).raise(9)
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	if floor, err := openFloor(dir, owner); err == nil || floor.seq() != 0 {
		t.Errorf("a directory in which anybody may write gives %d, and %v", floor.seq(), err)
	}
}

func TestAFloorOnADiskIsNotBelievedAfterABoot(t *testing.T) {
	authority, err := pki.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue(pki.Identity{Role: pki.Host, Name: "host-1", ID: 1}, "192.0.2.1")
	if err != nil {
		t.Fatal(err)
	}
	dir, self := t.TempDir(), &node.Dir{Credentials: credentials}
	mustOpenFloor(t, dir, ownerOf(self, "one boot")).raise(9)
	if seq := mustOpenFloor(t, dir, ownerOf(self, "the next")).seq(); seq != 0 {
		t.Errorf("after a boot it recalls seq %d", seq)
	}
}
