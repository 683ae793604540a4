package planted

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/check"
	"github.com/kestrel-mobile/perch/harness/check/judge"
)

// -hunt is off by default. It shows that the checks can fail. It is off as it builds the programs once for each
// bug, which took 267 s on 4 cores. Turn it on, with 'make planted', after a change to the judge or the simulator.
// See journal/planted-bugs.md.
var hunt = flag.Bool("hunt", false, "build with each bug and look for it, which takes minutes")

// TestBugs checks that each bug can still be planted and, with -hunt, that it is found.
func TestBugs(t *testing.T) {
	root, _ := filepath.Abs("../..")
	for _, bug := range slices.Concat(Bugs, kernelBugs) {
		t.Run(bug.Name, func(t *testing.T) {
			t.Parallel()
			overlay, err := bug.Plant(root, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			if *hunt && bug.Simulated {
				t.Run("sim", func(t *testing.T) { simulate(t, root, overlay) })
			}
			if *hunt && bug.Traffic != "" {
				t.Run("traffic", func(t *testing.T) { sendTraffic(t, root, overlay, bug.Traffic) })
			}
			if bug.Scenario == "" {
				return
			}
			if _, err := check.Find(bug.Scenario); err != nil {
				t.Fatal(err)
			}
			if *hunt {
				t.Run("check", func(t *testing.T) { runCheck(t, root, overlay, bug) })
			}
		})
	}
}

func simulate(t *testing.T, root, overlay string) {
	out, _ := exec.Command("go", "-C", root, "test", overlay, "./harness/sim", "-run", "Seeds", "-seeds", "3000", "-failfast", "-failures", "1").CombinedOutput()
	found := regexp.MustCompile(`seed \d+, at .{0,120}`).Find(out)
	if found == nil {
		t.Fatalf("the simulator did not find it:\n%s", out)
	}
	t.Logf("the simulator: %s", found)
}

// sendTraffic runs a test that builds the programs itself, and so takes the overlay from the environment.
func sendTraffic(t *testing.T, root, overlay, test string) {
	run := exec.Command("go", "-C", root, "test", "-count=1", "./harness/traffic", "-run", "^"+test+"$")
	run.Env = append(os.Environ(), "GOFLAGS="+overlay)
	out, _ := run.CombinedOutput()
	found := regexp.MustCompile(`--- FAIL: ` + test + `.*\n\s+(.{0,160})`).FindSubmatch(out)
	if found == nil {
		t.Fatalf("%s did not find it:\n%s", test, out)
	}
	t.Logf("%s", found[1])
}

// runCheck builds the programs with a bug, and has them check themselves. To
// fail is not enough: they must name the promise that the bug breaks.
func runCheck(t *testing.T, root, overlay string, bug Bug) {
	bin := t.TempDir()
	build := exec.Command("go", "-C", root, "build", overlay, "-buildvcs=false", "-o", bin, "./cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: bring the bug up to date\n%s", err, out)
	}

	var progress strings.Builder
	run := exec.Command(filepath.Join(bin, "perch"), "check", "--scenario", bug.Scenario,
		"--hosts", "40", "--rate", "100", "--dir", t.TempDir(), "--json")
	run.Stderr = &progress
	out, err := run.Output()
	var report check.Report
	if json.Unmarshal(out, &report) != nil {
		t.Fatalf("perch check gave no verdict: %v\n%s", err, &progress)
	}

	i := slices.IndexFunc(report.Promises, func(p judge.Promise) bool { return p.Name == bug.Promise && p.Violations > 0 })
	if status := run.ProcessState.ExitCode(); status != 2 || i < 0 {
		report.Print(t.Output())
		t.Fatalf("perch check exited with %d; want 2, with %q broken", status, bug.Promise)
	}
	t.Logf("%s\n%s", report.Headline(), report.Promises[i].Stories[0])
}
