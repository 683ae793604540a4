// Package deploy_test holds the files of this directory to the programs that read them.
package deploy_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

// In a network of its own, Prometheus finds its port free.
func TestMain(m *testing.M) { labtest.Isolated(m) }

func TestTheRulesPassTheirOwnTests(t *testing.T) {
	promtool := labtest.Need(t, "promtool", "prometheus")
	run(t, "", promtool, "check", "rules", "--lint-fatal", "prometheus/alerts.yml")
	run(t, "", promtool, "test", "rules", "prometheus/alerts_test.yml")
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	analyze, bin := labtest.Need(t, "systemd-analyze", "systemd"), labtest.Bin(t)
	scripts, err := filepath.Abs("gateway")
	must(t, err)
	for _, role := range []string{"control", "reflector", "edge", "host", "filter", "gateway"} {
		name := "perch-" + role + ".service"
		unit := filepath.Join(t.TempDir(), name)
		write(t, unit, strings.NewReplacer("ExecStart=", "ExecStart="+bin+"/", "=+perch", "=+"+scripts+"/perch").Replace(read(t, "systemd/"+name)))
		if complaints := run(t, "", analyze, "verify", unit); strings.Contains(complaints, name) {
			t.Errorf("%s", complaints) // a mistyped setting is only a warning
		}
		report := run(t, "", analyze, "security", "--offline=true", "--threshold=20", unit) // of 100, for a service with no limits
		if strings.Contains(report, "Service has network configuration privileges") != (role == "host" || role == "filter" || role == "gateway") {
			t.Errorf("a host and a gateway need CAP_NET_ADMIN, and no other role does; %s has:\n%s", name, report)
		}
	}
}

// run returns what a program printed, if it succeeded.
func run(t *testing.T, input, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", cmd, err, output)
	}
	return string(output)
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	must(t, err)
	return string(text)
}

func write(t *testing.T, path, text string) {
	t.Helper()
	must(t, os.WriteFile(path, []byte(text), 0o600))
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Bug 1258. To disable perch-host also disables perch-filter, and the host would boot with libvirt and open ports.
func TestAHostKeepsItsFilterThroughTheGuidesDrain(t *testing.T) {
	systemctl, root := labtest.Need(t, "systemctl", "systemd"), t.TempDir()
	must(t, os.CopyFS(filepath.Join(root, "usr/lib/systemd/system"), os.DirFS("systemd")))
	run(t, "", systemctl, "--root", root, "enable", "perch-host")
	_, drain, _ := strings.Cut(read(t, "../docs/operations.md"), "\n## Drain a host\n")
	drain, _, _ = strings.Cut(drain, "\n## ")
	commands := regexp.MustCompile(`(?m)^systemctl (\w+) .*?(\S+)$`).FindAllStringSubmatch(drain, -1)
	if len(commands) == 0 {
		t.Fatal("the guide's drain has no systemctl")
	}
	for _, command := range commands {
		if verb := command[1]; verb != "start" && verb != "stop" { // those change nothing that outlasts a boot
			run(t, "", systemctl, "--root", root, verb, command[2])
		}
		if _, err := os.Lstat(filepath.Join(root, "etc/systemd/system/libvirtd.service.requires/perch-filter.service")); err != nil {
			t.Errorf("after %q libvirt no longer requires the filter", command[0])
		}
	}
}
