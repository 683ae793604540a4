// Package labtest helps tests run labs.
package labtest

import (
	"os"
	"os/exec"
	"testing"
)

// Bin builds perch and perch-host, and returns the directory that holds them.
func Bin(t testing.TB) string {
	t.Helper()
	dir := t.TempDir()
	build := exec.Command("go", "build", "-buildvcs=false", "-o", dir, "github.com/kestrel-mobile/perch/cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("building the binaries: %v\n%s", err, output)
	}
	return dir
}
