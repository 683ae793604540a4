package host

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// saveHostVMs keeps node.HostVMs current, on a host that runs 'perch libvirt'. The agent does not wait for it as it ends, since the disk may hang.
func (a *agent) saveHostVMs(ctx context.Context) {
	var saved route.Seq
	warned := false
	for ticks := time.Tick(liveness.Keepalive); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if _, err := os.Stat(filepath.Join(a.Node.Path, node.LibvirtDir)); err != nil {
			continue
		}
		list, changed := a.hostVMsAfter(saved)
		if !changed {
			continue
		}
		if err := list.Save(a.Node.Path); err == nil {
			saved = list.Through
		} else if !warned {
			warned = true
			a.Logger.Warn("cannot save the list of this host's VMs, so 'perch libvirt' will miss changes of their groups: see to the node directory", "error", err)
		}
	}
}

func (a *agent) hostVMsAfter(seq route.Seq) (list node.HostVMs, changed bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.speaker.Ready() || a.table.Assigned() <= seq {
		return list, false
	}
	list = node.HostVMs{Through: a.table.Assigned(), Seqs: map[string]route.Seq{}}
	for _, vm := range a.table.VMs() {
		port, _ := a.table.Port(vm.Key)
		list.Seqs[a.table.PortMask.Flip(port).Name()] = vm.Seq
	}
	return list, true
}
