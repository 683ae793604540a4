package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// regroup gives a port its groups and the newest version of its tenant's sets, if it is wired.
func (k *Kernel) regroup(w mirror.Wiring, groups route.Groups) error {
	port, newest := k.wired[w.Port], k.policies.newest[w.Tenant]
	entry, wired := k.ports.get(port.device)
	if port.Wiring != w || !wired {
		return nil
	}
	if entry.Groups != groups || entry.Version != newest {
		entry.Groups = groups
		entry.Version = newest
		if err := k.ports.replace(port.device, &entry); err != nil {
			return err
		}
	}
	k.wired[w.Port] = wiredPortOf(port.device, entry)
	return nil
}

// closeUnenforced unwires the ports that would go on with old groups or old rules, now that some steps could not be done.
func (k *Kernel) closeUnenforced(undone []mirror.Step) (err error) {
	for _, s := range undone {
		switch s.Op {
		case mirror.Regroup:
			if port := k.wired[s.Wiring.Port]; port.Wiring == s.Wiring && k.isOutdated(port, s) {
				err = errors.Join(err, k.unwire(port))
			}
		case mirror.SetGroupSets, mirror.FillPolicies:
			for _, port := range k.wired {
				if port.Tenant == s.Tenant && k.isOutdated(port, s) {
					err = errors.Join(err, k.unwire(port))
				}
			}
		}
	}
	return err
}

// isOutdated reports whether a step would have changed a port's own groups or rules.
func (k *Kernel) isOutdated(port wiredPort, s mirror.Step) bool {
	has := k.policies.policyOf(port, port.version)
	switch s.Op {
	case mirror.Regroup:
		newest, known := k.policies.newest[port.Tenant]
		return port.groups != s.Groups || known && has != k.policies.policyOf(port, newest)
	case mirror.SetGroupSets:
		return has != (*s.GroupSets)[port.groups.Set()].Digest(s.Tenant)
	default: // FillPolicies has only some of the sets that change
		return port.groups != 0
	}
}

// IsUpgrading reports whether the program that Open found at work was that of the previous release.
func (k *Kernel) IsUpgrading() bool { return k.upgrading }

// Flows returns the table of the ports' flows, which any goroutine may use until Close.
func (k *Kernel) Flows() *firewall.FlowTable { return k.flows }

// SweepFlows frees the memory of flows that are no longer needed. One other goroutine may call it, until Close.
func (k *Kernel) SweepFlows() error {
	ports, err := k.ports.all()
	if err != nil {
		return err
	}
	tracked := map[route.Port]bool{}
	for _, p := range ports {
		tracked[p.Name] = !p.Groups.Untracked()
	}
	return k.flows.Sweep(tracked)
}

func showGroups(w io.Writer, inspection *Inspection) {
	groups := inspection.State.PortGroups
	for _, v := range slices.SortedFunc(maps.Keys(groups), func(a, b mirror.Wiring) int { return cmp.Compare(a.Port, b.Port) }) {
		flows := fmt.Sprint("flows ", inspection.Flows[v.Port])
		if groups[v].Untracked() {
			flows = "untracked"
		}
		fmt.Fprintf(w, "tenant %d groups of %s set %d %s\n", v.Tenant, v.Port.Name(), groups[v].Set(), flows)
	}
}
