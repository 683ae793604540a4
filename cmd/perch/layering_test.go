package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/kestrel-mobile/perch/"

// layers orders the packages from the bottom up. A package may import from its
// own layer and those below. One that is not listed takes its parent's layer.
var layers = [][]string{
	{"api", "probe", "internal/retransmit", "internal/resolve"},
	{"internal/printable", "internal/route", "internal/roster", "internal/wire"},
	pure,
	{"internal/pki", "internal/node", "internal/listen", "internal/settings", "internal/monitor", "internal/session", "internal/renew", "internal/disk", "internal/link", "internal/store", "internal/witness", "internal/kernel", "internal/dataplane"},
	{"internal/backup", "internal/control", "internal/console", "internal/reflector", "internal/host", "internal/sim", "internal/explore"},
	outside,
	{"cmd", "internal/enrol", "bench", "deploy", "docs", "internal/planted", "internal/scripttest", "internal/knownbug"},
}

// pure packages are rules that the daemons and the simulator drive alike.
var pure = []string{"internal/guard", "internal/lineage", "internal/intent", "internal/rib", "internal/fib", "internal/mirror", "internal/liveness", "internal/speaker", "internal/diagnosis", "internal/tally", "internal/publisher", "internal/relay"}

// outside packages see a cluster as its users do, so what they find is worth believing.
var outside = []string{"internal/lab", "internal/workload", "internal/bench", "internal/check", "internal/cli", "internal/traffic"}

var daemons = []string{"internal/control", "internal/reflector", "internal/host"}

// owners has, for each large library, the few packages that hide it from the rest.
var owners = map[string][]string{
	"github.com/hashicorp/raft":      {"internal/store", "internal/disk"},
	"github.com/danielgtaylor/huma":  {"internal/control"},
	"github.com/spf13":               {"cmd/perch"},
	"github.com/google/nftables":     {"internal/kernel", "internal/lab"},
	"github.com/vishvananda/netlink": {"internal/kernel", "internal/lab", "bench/linux"},
}

func TestImportsPointDown(t *testing.T) {
	for pkg, imports := range list(t, "Imports", module+"...") {
		if layerOf(pkg) < 0 {
			t.Errorf("%s is in no layer; give it one in this file", pkg)
			continue
		}
		for _, imported := range imports {
			ours, ok := strings.CutPrefix(imported, module)
			switch {
			case !ok:
				if library, owners := ownersOf(imported); owners != nil && !within(pkg, owners...) {
					t.Errorf("%s imports %s, which only %v may know", pkg, library, owners)
				}
			case layerOf(ours) > layerOf(pkg):
				t.Errorf("%s imports %s, which is above it", pkg, ours)
			case within(ours, daemons...) && within(pkg, daemons...) && !within(ours, pkg):
				t.Errorf("%s imports %s, but daemons share only the wire", pkg, ours)
			case pkg == "internal/sim" && layerOf(ours) > layerOf(pure[0]):
				t.Errorf("the simulator must drive only rules, but imports %s", ours)
			case within(pkg, outside...) && !within(ours, outside...) && layerOf(ours) > 0 &&
				!(pkg == "internal/lab" && within(ours, "internal/pki", "internal/node", "internal/roster")): // a lab sets its nodes up
				t.Errorf("%s must know only the public interface, but imports %s", pkg, ours)
			}
		}
	}
}

// Each of thousands of hosts pays for whatever is linked into the agent.
func TestHostAgentIsSmall(t *testing.T) {
	for _, linked := range list(t, "Deps", module+"cmd/perch-host")["cmd/perch-host"] {
		if within(linked, "net/http", "github.com/hashicorp", "github.com/spf13", "github.com/danielgtaylor") {
			t.Errorf("perch-host links %s; see 'go list -deps ./cmd/perch-host'", linked)
		}
	}
}

// list returns a field of "go list" for each of our packages that match.
func list(t *testing.T, field, pattern string) map[string][]string {
	t.Helper()
	output, err := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .`+field+` " "}}`, pattern).CombinedOutput()
	if err != nil {
		t.Fatalf("go list: %v\n%s", err, output)
	}
	packages := make(map[string][]string)
	for line := range strings.Lines(string(output)) {
		if line, ours := strings.CutPrefix(line, module); ours {
			words := strings.Fields(line)
			packages[words[0]] = words[1:]
		}
	}
	return packages
}

func ownersOf(imported string) (library string, packages []string) {
	for library, packages := range owners {
		if within(imported, library) {
			return library, packages
		}
	}
	return "", nil
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return within(pkg, layer...) })
}

func within(pkg string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}
