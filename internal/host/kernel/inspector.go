package kernel

import (
	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// The inspector is a second program, at the tunnel's egress; see forward.LoadInspector.
// Without it, ports in security groups drop the packets whose checksums are left to the host, and no packet is fragmented.

// lacksInspector reports whether the tunnel exists, and this agent's inspector is not its first program at egress.
func (k *Kernel) lacksInspector(tunnel int32) bool {
	defer k.yield()()
	attached, err := programsAt(ebpf.AttachTCXEgress, tunnel)
	return err == nil && (len(attached) == 0 || attached[0].ID != k.inspector)
}

// ensureInspector attaches a new inspector ahead of any earlier one, and then takes that away. So neither needs a pin.
func (k *Kernel) ensureInspector(tunnel device) error {
	if !k.lacksInspector(tunnel.index) {
		return nil
	}
	inspector, err := forward.LoadInspector()
	if err != nil {
		return err
	}
	defer inspector.Close()
	if k.inspector, err = idOf(inspector); err != nil {
		return err
	}
	defer k.yield()()
	if err := attachTo(ebpf.AttachTCXEgress, tunnel, inspector, link.Head()); err != nil {
		return err
	}
	return detachAt(ebpf.AttachTCXEgress, tunnel, 1)
}
