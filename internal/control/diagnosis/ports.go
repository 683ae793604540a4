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
	each, hosts := listPorts(missing)
	if len(missing) > 1 {
		what = fmt.Sprintf("the ports of %d VMs have not appeared, so they cannot be reached: %s", len(missing), each)
	}
	r.problem("port_missing", what, first.advice(), hosts...)
}

// noCarrier makes one finding of the ports that are wired, and have nothing at the other end.
// It is a problem if their guests have died, and a note if they have yet to boot.
func noCarrier(find func(code, what, advice string, nodes ...string), ports []MissingPort) {
	if len(ports) == 0 {
		return
	}
	first := ports[0]
	what := fmt.Sprintf("port %s on %s has no carrier, so %s cannot be reached", first.Port, first.Host, first.vm())
	each, hosts := listPorts(ports)
	if len(ports) > 1 {
		what = fmt.Sprintf("the ports of %d VMs have no carrier, so they cannot be reached: %s", len(ports), each)
	}
	advice := fmt.Sprintf("No program has the tap open, or the other end of the veth is down. Check that the VM runs on %s. If it is not meant to, stop it in Perch too.", first.Host)
	find("no_carrier", what, advice, hosts...)
}

func listPorts(ports []MissingPort) (text string, hosts []string) {
	var each []string
	for _, p := range ports {
		each = append(each, fmt.Sprintf("%s (%s on %s)", p.vm(), p.Port, p.Host))
		hosts = append(hosts, p.Host)
	}
	slices.Sort(hosts)
	return list(each), slices.Compact(hosts)
}
