package kernel

import (
	"errors"
	"fmt"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// Release 87a1b11d keeps its ports in hash tables. This file takes a running host over from it, and lets the host go back, with no packet lost.
//
// It never writes to a table that a program of that release reads, as that could send a packet into another tenant.
// It copies those once, and Setup replaces that release's program on every wired port before anything changes.
// The tables that are kept for going back are new ones.

// copyFromPrevious fills new maps with the ports of that release.
func (t *portTable) copyFromPrevious(from forward.Previous) (failed error) {
	ports := each(from.Ports, func(device int32, p forward.PreviousPort) {
		failed = errors.Join(failed, t.maps.Ports.Put(forward.WholeKey(device), p.Port()))
	})
	locals := each(from.Locals, func(vm forward.VM, device int32) {
		failed = errors.Join(failed, t.maps.Locals.Put(forward.KeyOfLocal(vm), device))
	})
	return errors.Join(ports, locals, failed)
}

// fillPrevious gives the new tables for going back the ports that are wired already.
func (t *portTable) fillPrevious() error {
	ports, err := t.all()
	for device, p := range ports {
		err = errors.Join(err, t.putPrevious(device, &p))
	}
	return err
}

func (t *portTable) putPrevious(device int32, p *forward.Port) error {
	previous := t.maps.Previous
	if err := errors.Join(previous.Ports.Put(device, p.Previous()), previous.Locals.Put(p.VM, device)); err != nil {
		return fmt.Errorf("%v: %w", previous.Ports, err)
	}
	return nil
}

func (t *portTable) removePrevious(device int32, vm forward.VM) error {
	previous := t.maps.Previous
	var err error
	var local int32
	if previous.Locals.Lookup(vm, &local) == nil && local == device {
		err = remove(previous.Locals, vm)
	}
	return errors.Join(err, remove(previous.Ports, device))
}
