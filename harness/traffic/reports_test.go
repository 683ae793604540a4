package traffic

import (
	"errors"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// This file compares what the commands tell an operator with what real packets do.

// says runs a perch command, which must exit with a status and print a match for each pattern.
func (w *world) says(status int, command string, patterns ...string) string {
	w.Helper()
	args := append(strings.Fields(command), "--lab", w.lab.Dir())
	cmd := exec.CommandContext(w.Context(), filepath.Join(bin, "perch"), args...)
	output, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); !exited {
		w.must(err)
	}
	if got := cmd.ProcessState.ExitCode(); got != status {
		w.Errorf("perch %s exits with %d, not %d:\n%s", command, got, status, output)
	}
	for _, pattern := range patterns {
		if !regexp.MustCompile("(?m)" + pattern).Match(output) {
			w.Errorf("perch %s does not say %q:\n%s", command, pattern, output)
		}
	}
	return string(output)
}

func TestAWaitNamesTheMissingPort(t *testing.T) {
	w := newWorld(t, 2)
	w.must(w.lab.HoldPort(t.Context(), "blue/late"))
	output := w.says(2, "vm start blue/late host-2 --wait", `port perch-\w+ has not appeared on host-2`)
	if strings.Contains(output, "lag") {
		t.Errorf("no host lags:\n%s", output)
	}
}

func TestStandInsAmongRealHostsAreAProblem(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 3, LinuxHosts: 2})
	w.start("blue/real", "host-1")
	w.says(0, "status", `\AHEALTHY.* 1 stand-in`, `^note +host-3 is a stand-in`)
	w.converge(op(api.Start, "blue/unreal", "host-3"))
	w.says(2, "status", `\ADEGRADED`, `^problem +host-3 is a stand-in`)
	w.says(0, "trace blue real --from host-2", `\AREACHABLE`)
	w.says(2, "trace blue real --from host-3", `\AUNREACHABLE`, `^problem +host-3 is a stand-in`)
	w.says(2, "trace blue unreal --from host-1", `\AUNREACHABLE`, `^problem +host-3 is a stand-in`)
}
