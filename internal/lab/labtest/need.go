package labtest

import (
	"os"
	"os/exec"
	"testing"
)

// Need returns the path of a program that a test cannot do without, and that
// Debian has in a package. If it is missing, the test is skipped with what to
// install; but where CI is set, as by .ci/run, it fails.
func Need(t testing.TB, program, debianPackage string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err == nil {
		return path
	}
	stop := t.Skipf
	if os.Getenv("CI") != "" {
		stop = t.Fatalf
	}
	stop("this test needs %s on the PATH: sudo apt-get install %s", program, debianPackage)
	return ""
}
