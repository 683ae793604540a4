package kernel

import (
	"errors"
	"strings"
)

// Remove takes all that is ours out of the kernel, and so cuts off every VM on
// this host. A running agent would put it back. The ports are left, and without
// the filter nothing keeps their VMs from the host: stop those first.
func Remove() error {
	k, err := connectAlone()
	if err != nil {
		return err
	}
	defer k.Close()
	// The filter goes last, so that until then no packet gets further than it did before.
	for _, step := range []func() error{k.removeTunnel, k.detach, k.removeRules} {
		if err := step(); err != nil {
			return err
		}
	}
	for _, t := range k.ruleset() {
		k.filter.erase(t.Table)
	}
	if err := k.filter.commit(); err != nil || !k.filter.guarded() {
		return err
	}
	return ErrGuarded
}

// detach takes the program, the detours and the pins away.
func (k *Kernel) detach() error {
	ports, err := k.listPorts()
	if err != nil {
		return err
	}
	devices, err := k.routing.devices()
	for _, d := range devices {
		if d.isTunnel() {
			err = errors.Join(err, detachFrom(d, 0))
		} else if d.kind == "macvlan" && strings.HasPrefix(d.name, detourPrefix) {
			err = errors.Join(err, k.routing.do(d.remove()))
		}
	}
	for _, d := range ports {
		err = errors.Join(err, detachFrom(d, 0))
	}
	return errors.Join(err, k.removePins())
}
