package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/kestrel-mobile/perch/api"
)

// A Change is a saved start, move, park or stop, or a change of a VM's groups.
type Change struct {
	api.Change
	Timing

	verb      api.Verb
	hostState string // of the VM's host, if the wait ran out and that is not up
}

// Changes were saved together. In JSON, one alone is an object and more are an array.
type Changes []Change

// MarshalJSON implements json.Marshaler.
func (cs Changes) MarshalJSON() ([]byte, error) {
	if len(cs) == 1 {
		return json.Marshal(cs[0])
	}
	return json.Marshal([]Change(cs))
}

// SplitVM parses TENANT/VM.
func SplitVM(text string) (tenant, vm string, err error) {
	tenant, vm, _ = strings.Cut(text, "/")
	if tenant == "" || vm == "" {
		return "", "", fmt.Errorf("write %q as TENANT/VM, such as blue/web", text)
	}
	return tenant, vm, nil
}

// Change starts, moves, parks or stops some VMs: all, or none. With wait, it returns
// once every host that is up has the changes, or the server has tired of waiting.
func (c *Cluster) Change(ctx context.Context, ops []api.Op, wait bool) (Changes, error) {
	results, timing, err := c.save(ctx, ops, wait)
	if len(ops) > 1 && api.Refused(err) {
		return nil, fmt.Errorf("none of the VMs was changed: %w", err)
	} else if err != nil {
		return nil, err
	}
	changes := make(Changes, len(ops))
	for i, r := range results {
		changes[i] = Change{Change: *r.VM, Timing: timing, verb: ops[i].Verb}
		if r.VM.NotConverged && changes[i].places() {
			if host, err := c.Host(ctx, r.VM.Host); err == nil && host.State != api.Up {
				changes[i].hostState = host.State
			}
		}
	}
	return changes, nil
}

func (c Change) places() bool { return c.verb == api.Start || c.verb == api.Move }

// Problem says if the wait was in vain.
func (cs Changes) Problem() string {
	for _, c := range cs {
		if why := c.unreached(); why != "" && c.superseded == "" {
			return "the change is saved, but " + why
		}
	}
	return cs[0].Timing.Problem()
}

// unreached says why a wait ran out, if the cause is known to lie with the VM or its host.
func (c Change) unreached() string {
	switch {
	case c.hostState != "":
		return fmt.Sprintf("%s is %s, so the VM may not be reached. Check that perch-host runs there and reaches the reflectors, or move the VM", c.Host, c.hostState)
	case c.HostFault == api.HostsCutApart && c.places():
		return fmt.Sprintf("%s exchanges no packets with some other hosts, whose VMs cannot reach this one. See 'perch status'", c.Host)
	case c.HostFault != "" && c.places():
		return fmt.Sprintf("%s exchanges no packets with other hosts (%s), so the VM cannot be reached. See 'perch status', or move the VM", c.Host, c.HostFault)
	case c.NoCarrier:
		return fmt.Sprintf("port %s on %s has lost its carrier, so the VM cannot be reached. Check that the VM runs there", c.Port, c.Host)
	case c.PortMissing:
		return fmt.Sprintf("port %s has not appeared on %s, so the VM cannot be reached yet. "+
			"Whatever runs the VM must create it and set it up. If 'ip link show %[1]s' has it there, see the log of perch-host", c.Port, c.Host)
	}
	return ""
}

// PrintChanges words each change.
func PrintChanges(w io.Writer, cs Changes) {
	for _, c := range cs {
		what := describeVerb(c.verb, c.Host)
		if c.verb == api.SetGroups {
			what = describeGroups(c.Groups, c.Untracked)
		}
		fmt.Fprintf(w, "%s/%s (%s) %s, seq %d\n", c.Tenant, c.Name, ofBothFamilies(c.Address, c.Address6), what, c.Seq)
	}
	cs[0].Timing.print(w)
}

func describeVerb(verb api.Verb, host string) string {
	switch {
	case verb == api.Start:
		return "started on " + host
	case verb == api.Move:
		return "moved to " + host
	case verb == api.Park:
		return "parked"
	case host == "":
		return "stopped while parked"
	}
	return "stopped on " + host
}
