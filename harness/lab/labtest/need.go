package labtest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab"
)

// Need returns the path of a program that a test cannot do without, and that
// Debian has in a package. If it is missing, the test cannot run.
func Need(t testing.TB, program, debianPackage string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		CannotRun(t, fmt.Errorf("%s is not on the PATH; run 'sudo apt-get install %s'", program, debianPackage))
	}
	return path
}

// NeedLinux is Need for the rights and the kernel that the Linux data plane takes.
func NeedLinux(t testing.TB) {
	t.Helper()
	if err := lab.CheckLinux(); err != nil {
		CannotRun(t, err)
	}
}

// CannotRun ends a test that this machine lacks something for; why should say
// what to do. Where CI is set, as by .ci/run, the test fails. Elsewhere it is
// skipped, and since go test hides that, why is also added as a line to the
// file that SKIPPED_TESTS names, which make prints at the end.
func CannotRun(t testing.TB, why error) {
	t.Helper()
	if os.Getenv("CI") != "" {
		t.Fatal(why)
	}
	if path := os.Getenv("SKIPPED_TESTS"); path != "" {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		if _, err := fmt.Fprintln(file, strings.ReplaceAll(why.Error(), "\n", "; ")); err != nil {
			t.Fatal(err)
		}
	}
	t.Skip(why)
}

// Previous is Need for the previous release's programs. It returns the directory where 'make previous' leaves them.
func Previous(t testing.TB) string {
	t.Helper()
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	dir, err := lab.PreviousBin(filepath.Join(filepath.Dir(string(module)), "bin"))
	if err != nil {
		CannotRun(t, err)
	}
	return dir
}
