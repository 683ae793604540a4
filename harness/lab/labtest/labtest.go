// Package labtest helps tests run labs.
package labtest

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
)

// Programs are named one by one. For a pattern, go needs the go.mod of every module,
// and a test in a network of its own can fetch none.
var Programs = []string{"github.com/kestrel-mobile/perch/cmd/perch", "github.com/kestrel-mobile/perch/cmd/perch-host", "github.com/kestrel-mobile/perch/cmd/perch-lab"}

// Bin builds the programs, and returns the directory that holds them.
func Bin(t testing.TB) string {
	t.Helper()
	return build(t, "CGO_ENABLED=0", "-race=false")
}

// RaceBin is Bin, but if the test has the race detector, so do the programs.
// That makes them several times slower, so it is for small labs.
func RaceBin(t testing.TB) string {
	t.Helper()
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return build(t, "CGO_ENABLED=1", "-race")
	}
	return Bin(t)
}

// builds has the directories that tests were given, by build flag. Tests that run
// side by side share one build: dozens of linkers at once would starve the clusters
// that are already running. Each directory goes when its test ends.
var builds = struct {
	sync.Mutex
	dirs map[string][]string
}{dirs: map[string][]string{}}

func build(t testing.TB, env, flag string) string {
	t.Helper()
	dir := t.TempDir()
	builds.Lock()
	defer builds.Unlock()
	earlier := builds.dirs[flag]
	builds.dirs[flag] = append(earlier, dir)
	for _, from := range earlier {
		err := linkPrograms(from, dir)
		if err == nil {
			return dir
		}
	}
	cmd := exec.Command("go", append([]string{"build", flag, "-buildvcs=false", "-o", dir}, Programs...)...)
	cmd.Env = append(os.Environ(), env)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building the programs: %v\n%s", err, output)
	}
	return dir
}

// linkPrograms makes hard links, which outlive the directory that they came from.
func linkPrograms(from, to string) error {
	for _, program := range []string{"perch", "perch-host", "perch-lab"} {
		err := os.Link(filepath.Join(from, program), filepath.Join(to, program))
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}
