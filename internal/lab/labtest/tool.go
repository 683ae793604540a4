package labtest

import (
	"os"
	"os/exec"
	"testing"
)

// Tool returns the path of a program that a test needs, which Debian has in
// that package. Without it the test is skipped and says what to install, but
// never in CI, where .ci/run has installed it.
func Tool(t testing.TB, program, debianPackage string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err == nil {
		return path
	}
	missing := t.Skipf
	if os.Getenv("CI") != "" {
		missing = t.Fatalf
	}
	missing("this test needs %s: run 'sudo apt-get install --no-install-recommends %s'", program, debianPackage)
	return ""
}
