package enrol_test

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Bug 1259. A socket, like another user's pipe, cannot be opened again as /dev/stdin.
func TestARestoreReadsAnyStandardInput(t *testing.T) {
	s := newSite(t)
	s.found("")
	s.join("reflector-1", 11, "")
	s.run("perch status --wait 1m")
	s.run("perch backup backup")
	ends := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	ours, theirs := os.NewFile(uintptr(ends[0]), "ours"), os.NewFile(uintptr(ends[1]), "theirs")
	defer theirs.Close()
	must(ours.WriteString(s.read("backup")))
	ours.Close()
	cmd := s.command("perch restore - --check")
	cmd.Stdin = theirs
	if said, err := cmd.CombinedOutput(); err != nil || !strings.Contains(string(said), "It is sound") {
		t.Errorf("%v: %s", err, said)
	}
}
