package diagnosis

import (
	"fmt"
	"slices"
)

// A MissingPort is a VM whose host has taken it, and has no port to wire.
// Tenant and VM are empty if the caller may not be told them.
type MissingPort struct{ Tenant, VM, Port, Host string }

func (p MissingPort) vm() string {
	if p.VM == "" {
		return "a VM"
	}
	return p.Tenant + "/" + p.VM
}

func (p MissingPort) advice() string {
	return fmt.Sprintf("Whatever runs the VM must create it and set it up: see 'ip link show %s' on %s. If it is there, the log of perch-host says why it is not wired.", p.Port, p.Host)
}

// missingPorts makes one finding of them all, and names the first few.
func (r *report) missingPorts(missing []MissingPort) {
	if len(missing) == 0 {
		return
	}
	first := missing[0]
	what := fmt.Sprintf("port %s has not appeared on %s, so %s cannot be reached", first.Port, first.Host, first.vm())
	var each, hosts []string
	for _, p := range missing {
		each, hosts = append(each, fmt.Sprintf("%s (%s on %s)", p.vm(), p.Port, p.Host)), append(hosts, p.Host)
	}
	if len(missing) > 1 {
		what = fmt.Sprintf("the ports of %d VMs have not appeared, so they cannot be reached: %s", len(missing), list(each))
	}
	slices.Sort(hosts)
	r.problem("port_missing", what, first.advice(), slices.Compact(hosts)...)
}
