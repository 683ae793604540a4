package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// A Change is a saved start, move or stop, and how long it took from the
// moment that it was sent.
type Change struct {
	api.Change
	SavedMS     float64 `json:"saved_ms"`
	ConvergedMS float64 `json:"converged_ms,omitempty"` // only if that was waited for, and came

	verb       api.Verb
	waited     bool
	waitFailed error  // why no server said whether the change has converged
	hostState  string // of the VM's host, if the wait ran out and that is not up
}

// SplitVM parses TENANT/VM.
func SplitVM(text string) (tenant, vm string, err error) {
	tenant, vm, _ = strings.Cut(text, "/")
	if tenant == "" || vm == "" {
		return "", "", fmt.Errorf("write %q as TENANT/VM, such as blue/web", text)
	}
	return tenant, vm, nil
}

// Change sends a start, a move or a stop. With wait, it returns once every host
// that is up has it, or the server has tired of waiting.
func (c *Cluster) Change(ctx context.Context, op api.Op, wait bool) (Change, error) {
	if wait {
		_, _ = c.Status(ctx) // keeps the TLS handshake out of the times; a failure will show again
	}
	op.Key = cmp.Or(op.Key, rand.Text())
	began := time.Now()
	result, err := c.Do(ctx, op)
	if err != nil {
		return Change{}, err
	}
	change := Change{Change: *result.VM, SavedMS: msSince(began), verb: op.Verb, waited: wait}
	if wait {
		// One request has one answer, and we want two times. A repeat under the same
		// key changes nothing, but it does wait. Its failure cannot unsave the change.
		again, err := c.Converged().Do(ctx, op)
		switch {
		case err != nil:
			change.waitFailed = err
		case again.Status == http.StatusAccepted:
			change.PortMissing = again.VM.PortMissing
			change.NoCarrier = again.VM.NoCarrier
			change.HostFault = again.VM.HostFault
			if host, err := c.Host(ctx, change.Host); err == nil && host.State != api.Up && op.Verb != api.Stop {
				change.hostState = host.State
			}
		default:
			change.ConvergedMS = msSince(began)
		}
	}
	return change, nil
}

// Problem says if the wait was in vain.
func (c Change) Problem() string {
	switch {
	case !c.waited || c.ConvergedMS != 0:
		return ""
	case c.waitFailed != nil:
		return fmt.Sprintf("the change is saved, but the wait for it failed (%v); see 'perch status'", c.waitFailed)
	case c.hostState != "":
		return fmt.Sprintf("the change is saved, but %s is %s, so the VM may not be reached. Check that perch-host runs there and reaches the reflectors, or move the VM", c.Host, c.hostState)
	case c.HostFault != "" && c.verb != api.Stop:
		return fmt.Sprintf("the change is saved, but %s exchanges no packets with other hosts (%s), so the VM cannot be reached. See 'perch status', or move the VM", c.Host, c.HostFault)
	case c.NoCarrier:
		return fmt.Sprintf("the change is saved, but port %s on %s has lost its carrier, so the VM cannot be reached. Check that the VM runs there", c.Port, c.Host)
	case c.PortMissing:
		return fmt.Sprintf("the change is saved, but port %s has not appeared on %s, so the VM cannot be reached yet. "+
			"Whatever runs the VM must create it and set it up. If 'ip link show %[1]s' has it there, see the log of perch-host", c.Port, c.Host)
	}
	return "the change is saved, but not every host has confirmed it; see 'perch host list' for those that lag"
}

// PrintChange words a change.
func PrintChange(w io.Writer, c Change) {
	did := map[api.Verb]string{api.Start: "started on", api.Move: "moved to", api.Stop: "stopped on"}[c.verb]
	fmt.Fprintf(w, "%s/%s (%s) %s %s, seq %d\n", c.Tenant, c.Name, c.Address, did, c.Host, c.Seq)
	if c.waited {
		fmt.Fprintf(w, "saved after %.1f ms", c.SavedMS)
		if c.ConvergedMS != 0 {
			fmt.Fprintf(w, ", converged after %.1f ms", c.ConvergedMS)
		}
		fmt.Fprintln(w)
	}
}

func msSince(t time.Time) float64 { return float64(time.Since(t).Microseconds()) / 1000 }
