package host

import (
	"context"
	"maps"
	"net"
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
	inherited := inheritedAttachments(a.Node.Path)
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
			ports := maps.Clone(inherited)
			maps.Copy(ports, plane.Attachments())
			if (attached == nil || !maps.Equal(ports, attached)) && isSaved(node.Attachments{Boot: node.BootID(), Ports: ports}.Save(a.Node.Path)) {
				attached = ports
			}
		}
	}
}

// inheritedAttachments returns those that earlier agents have timed since the machine booted, if their devices are still there.
func inheritedAttachments(nodeDir string) map[string]node.Attachment {
	kept := map[string]node.Attachment{}
	saved := node.ReadAttachments(nodeDir)
	if len(saved.Ports) == 0 || saved.Boot != node.BootID() {
		return kept
	}
	devices, _ := net.Interfaces() // an attachment that is left out counts as one that nobody has timed
	for _, d := range devices {
		if a, ok := saved.Ports[d.Name]; ok && int(a.Index) == d.Index {
			kept[d.Name] = a
		}
	}
	return kept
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
