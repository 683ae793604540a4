package host

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/dataplane"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// tellLibvirt keeps the files of node.LibvirtDir current, on a host that runs 'perch libvirt'. The agent does not wait for it as it ends, since the disk may hang.
func (a *agent) tellLibvirt(ctx context.Context) {
	var listed route.Seq
	var attached map[string]node.Attachment
	warned := false
	isSaved := func(err error) bool {
		if err != nil && !warned {
			warned = true
			a.Logger.Warn("cannot save this host's VMs for 'perch libvirt', which will miss changes of their groups: see to the node directory", "error", err)
		}
		return err == nil
	}
	for ticks := time.Tick(liveness.Keepalive); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if _, err := os.Stat(filepath.Join(a.Node.Path, node.LibvirtDir)); err != nil {
			continue
		}
		if list, changed := a.hostVMsAfter(listed); changed && isSaved(list.Save(a.Node.Path)) {
			listed = list.Through
		}
		if plane, ok := a.plane.(dataplane.Checked); ok {
			ports := plane.Attachments()
			if (attached == nil || !maps.Equal(ports, attached)) && isSaved(node.Attachments{Boot: node.BootID(), Ports: ports}.Save(a.Node.Path)) {
				attached = ports
			}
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
