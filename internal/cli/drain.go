package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/kestrel-mobile/perch/api"
)

// A Drain is a host after a drain or an undrain.
type Drain struct {
	api.Registration
	VMs []api.VM `json:"vms,omitzero"` // that are left on it; nil after an undrain, or if they could not be listed

	readFailed error
	undone     bool
}

// SetDrained sends a drain or an undrain. It then reads the host, since a repeat gets its first answer whatever has been done since.
func (c *Cluster) SetDrained(ctx context.Context, op api.Op) (Drain, error) {
	result, err := c.Do(ctx, op)
	if err != nil {
		return Drain{}, err
	}
	d := Drain{Registration: *result.Host}
	vms, err := c.HostVMs(ctx, d.Name) // first, as it also brings the server up to date
	var now api.Host
	if err == nil {
		now, err = c.Host(ctx, d.Name)
	}
	if err != nil {
		d.readFailed = err
		return d, nil
	}
	d = Drain{Registration: now.Registration, undone: now.Drained != d.Drained}
	if d.Drained {
		d.VMs = vms
	}
	return d, nil
}

// Problem says if the host is not known to be as the command asked.
func (d Drain) Problem() string {
	switch {
	case d.undone:
		return "the change was saved, but has been undone since; run the command again with a new key"
	case d.readFailed != nil:
		return fmt.Sprintf("the change is saved, but the host and its VMs could not be read (%v); run the command again", d.readFailed)
	}
	return ""
}

// PrintDrain words a drain or an undrain.
func PrintDrain(w io.Writer, d Drain) {
	switch {
	case !d.Drained:
		fmt.Fprintf(w, "%s is open to VMs again\n", d.Name)
	case d.readFailed != nil:
		fmt.Fprintf(w, "%s is drained\n", d.Name)
	case len(d.VMs) == 0:
		fmt.Fprintf(w, "%s is drained and empty, so it can be switched off\n", d.Name)
	default:
		fmt.Fprintf(w, "%s is drained, with %s left to move or stop\n", d.Name, Count(len(d.VMs), "VM"))
		PrintVMs(w, d.VMs)
	}
}
