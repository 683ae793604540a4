package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-mobile/perch/api"
)

// A Drain is a host as a drain or an undrain left it.
type Drain struct {
	api.Registration
	VMs []api.VM `json:"vms,omitzero"` // that are left on it; nil after an undrain, or if they could not be listed

	listFailed error
}

// SetDrained sends a drain or an undrain. After a drain it lists the host's VMs.
func (c *Cluster) SetDrained(ctx context.Context, op api.Op) (Drain, error) {
	result, err := c.Do(ctx, op)
	if err != nil {
		return Drain{}, err
	}
	d := Drain{Registration: *result.Host}
	if d.Drained {
		d.VMs, d.listFailed = c.HostVMs(ctx, d.Name)
	}
	return d, nil
}

// Problem says if the host's VMs are not known.
func (d Drain) Problem() string {
	if d.listFailed == nil {
		return ""
	}
	return fmt.Sprintf("the drain is saved, but the host's VMs could not be listed (%v); run the command again", d.listFailed)
}

// PrintDrain words a drain or an undrain.
func PrintDrain(w io.Writer, d Drain) {
	switch {
	case !d.Drained:
		fmt.Fprintf(w, "%s is open to VMs again\n", d.Name)
	case d.listFailed != nil:
		fmt.Fprintf(w, "%s is drained\n", d.Name)
	case len(d.VMs) == 0:
		fmt.Fprintf(w, "%s is drained and empty, so it can be switched off\n", d.Name)
	default:
		fmt.Fprintf(w, "%s is drained, with %s left to move or stop\n", d.Name, Count(len(d.VMs), "VM"))
		PrintVMs(w, d.VMs)
	}
}
