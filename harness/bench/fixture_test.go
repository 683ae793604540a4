package bench

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// The tests' fleet has three hosts and one tenant, whose /24 is cut into four
// shares. So host-1's block is 10.0.0.0/26, and 10.0.0.200 is in nobody's.
var (
	testFleet  = workload.Fleet{Hosts: 3, Controls: 3, Reflectors: 2}
	testTenant = api.Tenant{Name: "t", ID: 7, CIDR: netip.MustParsePrefix("10.0.0.0/24")}
	atHome1    = netip.MustParseAddr("10.0.0.5")
	epoch      = time.Now().Truncate(time.Second)
)

func ms(n int) time.Time { return epoch.Add(time.Duration(n) * time.Millisecond) }

func testLedger() *ledger {
	var hosts []api.Host
	for id := 1; id <= testFleet.Hosts; id++ {
		hosts = append(hosts, api.Host{Registration: api.Registration{Name: workload.HostName(id), ID: uint32(id), Share: id}})
	}
	l := newLedger(2, hosts, new(problems))
	l.tenants["t"] = testTenant
	return l
}

// saved is a write of VM "a" that was due at 100 ms times its seq, and saved 5 ms later.
func saved(op workload.Op, host int, seq uint64, fed bool) *workload.Write {
	vm := api.VM{Tenant: "t", Name: "a", Address: atHome1, Host: workload.HostName(host), Seq: seq}
	w := &workload.Write{
		Step: workload.Step{Op: op, Tenant: "t", VM: "a", Host: vm.Host},
		Due:  ms(100 * int(seq)), Sent: ms(100 * int(seq)), Answered: ms(100*int(seq) + 5),
		Result: api.Result{Status: 200, VM: &api.Change{VM: vm, Fed: fed}},
	}
	if op == workload.Stop {
		w.Host = ""
	}
	return w
}

// story starts a VM at home on host-1, and moves it to host-2 and then host-3.
func story() []*workload.Write {
	return []*workload.Write{saved(workload.Start, 1, 1, false), saved(workload.Move, 2, 2, true), saved(workload.Move, 3, 3, true)}
}

func faultAtMs(when int, op workload.Op, nodes ...string) workload.Fault {
	return workload.Fault{Step: workload.Step{Op: op, Nodes: nodes}, Began: ms(when), Done: ms(when)}
}

func scheduleOf(faults ...workload.Fault) *schedule {
	s := newSchedule(testFleet)
	for _, f := range faults {
		s.add(f)
	}
	return s
}

// wantProblem checks that some problem has this text, or that there is none if it is empty.
func wantProblem(t *testing.T, p *problems, text string) {
	t.Helper()
	_, stories := p.drain()
	if all := strings.Join(stories, "\n"); !strings.Contains(all, text) || text == "" && all != "" {
		t.Errorf("problems: %q, want %q", stories, text)
	}
}
