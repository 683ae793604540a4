package labtest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/kestrel-mobile/perch/internal/lab"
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
	cannotRun(t, "this test needs %s on the PATH: sudo apt-get install %s", program, debianPackage)
	return ""
}

// NeedLinux is Need for the rights and the kernel that the Linux data plane takes.
func NeedLinux(t testing.TB) {
	t.Helper()
	if err := lab.CheckLinux(); err != nil {
		cannotRun(t, "%v", err)
	}
}

func cannotRun(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatalf(format, args...)
	}
	t.Skipf(format, args...)
}
