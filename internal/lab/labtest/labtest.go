// Package labtest helps tests run labs.
package labtest

import (
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"testing"
)

// Bin builds perch and perch-host, and returns the directory that holds them.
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

func build(t testing.TB, env, flag string) string {
	t.Helper()
	dir := t.TempDir()
	cmd := exec.Command("go", "build", flag, "-buildvcs=false", "-o", dir, "github.com/kestrel-mobile/perch/cmd/...")
	cmd.Env = append(os.Environ(), env)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("building the programs: %v\n%s", err, output)
	}
	return dir
}
