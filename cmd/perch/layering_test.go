package main

import (
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/kestrel-mobile/perch/"

// layers orders the packages from the bottom up. A package may import from its
// own layer and those below. One that is not listed counts as part of its parent.
var layers = [][]string{
	{"api", "probe", "internal/input", "internal/transport/retransmit", "internal/transport/resolve"},
	{"internal/protocol/level", "internal/protocol/printable", "internal/protocol/route", "internal/protocol/roster", "internal/protocol/ticket", "internal/protocol/wire"},
	pure,
	{"internal/node/pki", "internal/node", "internal/transport/listen", "internal/node/settings", "internal/node/monitor", "internal/transport/session", "internal/transport/allowance", "internal/node/renew", "internal/store/disk", "internal/store/link", "internal/store", "internal/store/witness", "internal/host/dhcp", "internal/host/kernel", "internal/host/dataplane"},
	// The control server's parts. Only the API may use them all, and none may use the API.
	{"internal/control/admission", "internal/control/backup", "internal/control/callers", "internal/control/console", "internal/control/series", "internal/control/wake"},
	{"internal/control/replica"},
	{"internal/control/auth", "internal/control/fleet"},
	{"internal/control/expiry", "internal/control/health", "internal/control/inspect", "internal/control/writes"},
	{"internal/control/membership", "internal/control/rollback"},
	{"internal/control/httpapi"},
	{"internal/control", "internal/reflector", "internal/edge", "internal/host", "internal/libvirt", "harness/sim", "harness/explore"},
	outside,
	{"cmd", "cmd/perch-host", "internal/cli/enrol", "bench", "bench/linux", "deploy", "docs", "harness/thin", "harness/planted", "harness/scripttest", "harness/knownbug"},
}

// pure packages are rules that the daemons and the simulator drive alike.
var pure = []string{"internal/transport/redial", "internal/store/guard", "internal/protocol/lineage", "internal/protocol/policy", "internal/protocol/policy/ruletext", "internal/protocol/trunk", "internal/control/intent", "internal/reflector/rib", "internal/host/fib", "internal/host/mirror", "internal/protocol/liveness", "internal/host/speaker", "internal/host/tablecache", "internal/control/diagnosis", "internal/control/tally", "internal/control/publisher", "internal/reflector/relay"}

// outside packages see a cluster as its users do, so what they find is worth believing.
var outside = []string{"harness/lab", "harness/labcli", "harness/workload", "harness/bench", "harness/check", "internal/cli", "internal/gateway", "harness/traffic"}

// daemons are folders, and none imports from another.
var daemons = []string{"internal/control", "internal/reflector", "internal/edge", "internal/edge", "internal/host"}

// owners has, for each large library, the few packages that hide it from the rest.
var owners = map[string][]string{
	"github.com/hashicorp/raft":      {"internal/store", "internal/store/disk"},
	"github.com/danielgtaylor/huma":  {"internal/control/httpapi"},
	"github.com/digitalocean":        {"internal/libvirt"},
	"github.com/spf13":               {"cmd"},
	"github.com/cilium/ebpf":         {"internal/host/kernel", "harness/lab", "harness/traffic"},
	"github.com/google/nftables":     {"internal/host/kernel", "harness/lab"},
	"github.com/vishvananda/netlink": {"internal/host/kernel", "internal/libvirt", "internal/gateway", "harness/lab"},
}

func TestImportsPointDown(t *testing.T) {
	for pkg, imports := range list(t, "Imports", module+"...") {
		if layerOf(pkg) < 0 {
			t.Errorf("%s is in no layer; give it one in this file", pkg)
			continue
		}
		for _, imported := range imports {
			if why := objection(pkg, imported); why != "" {
				t.Errorf("%s imports %s, but %s", pkg, imported, why)
			}
		}
	}
}

// objection says why a package may not import another, or returns "" if it may.
func objection(pkg, imported string) string {
	ours, ok := strings.CutPrefix(imported, module)
	from, to := listedAs(pkg), listedAs(ours)
	setsNodesUp := pkg == "harness/lab" && slices.Contains([]string{"internal/node/pki", "internal/node", "internal/protocol/roster", "internal/protocol/route"}, to)
	switch {
	case !ok:
		if library, owners := ownersOf(imported); owners != nil && !slices.Contains(owners, from) {
			return fmt.Sprintf("only %v may know %s", owners, library)
		}
	case layerOf(ours) > layerOf(pkg):
		return "that is above it"
	case daemonOf(pkg) >= 0 && daemonOf(ours) >= 0 && daemonOf(pkg) != daemonOf(ours):
		return "daemons share only the wire"
	case slices.Contains(daemons, from) && from == to && !within(ours, pkg):
		return "only the daemon itself may put its parts together"
	case pkg == "harness/sim" && layerOf(ours) > layerOf(pure[0]):
		return "the simulator must drive only rules"
	case slices.Contains(outside, from) && !slices.Contains(outside, to) && layerOf(ours) > 0 && !setsNodesUp:
		return "it must know only the public interface"
	}
	return ""
}

// Each of thousands of hosts pays for whatever is linked into the agent.
func TestHostAgentIsSmall(t *testing.T) {
	for _, linked := range list(t, "Deps", module+"cmd/perch-host")["cmd/perch-host"] {
		if within(linked, "net/http", "github.com/hashicorp", "github.com/spf13", "github.com/danielgtaylor") {
			t.Errorf("perch-host links %s; see 'go list -deps ./cmd/perch-host'", linked)
		}
	}
}

func TestInstalledProgramsLinkNoHarness(t *testing.T) {
	for _, program := range []string{"cmd/perch", "cmd/perch-host"} {
		for _, linked := range list(t, "Deps", module+program)[program] {
			if within(linked, module+"harness") {
				t.Errorf("%s links %s, which belongs in perch-lab", program, linked)
			}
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

// listedAs returns the package itself if layers has it, and otherwise the nearest parent that it has.
func listedAs(pkg string) string {
	for pkg != "." && !slices.Contains(slices.Concat(layers...), pkg) {
		pkg = path.Dir(pkg)
	}
	return pkg
}

func layerOf(pkg string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, listedAs(pkg)) })
}

func daemonOf(pkg string) int {
	return slices.IndexFunc(daemons, func(daemon string) bool { return within(pkg, daemon) })
}

func within(pkg string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}
