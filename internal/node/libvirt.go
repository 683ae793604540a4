package node

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// LibvirtDir, in a host's directory, is where 'perch libvirt' keeps its files. While it exists, the agent keeps HostVMs there.
const LibvirtDir = "libvirt"

// HostVMs lists the VMs that an agent has been given. It tells 'perch libvirt' that one of them has changed, with no
// call of the API. Each epoch has its own file, so after a restore the last list of the lost history can still be read.
type HostVMs struct {
	Through route.Seq            `json:"through"` // the list has every change up to this one
	Seqs    map[string]route.Seq `json:"seqs"`    // each VM's last change, by its port's name
}

func hostVMsFile(nodeDir string, epoch route.Epoch) string {
	return filepath.Join(nodeDir, LibvirtDir, fmt.Sprintf("vms-%d.json", epoch))
}

// Save replaces the list of its epoch.
func (l HostVMs) Save(nodeDir string) error {
	text, _ := json.Marshal(l) // it has only strings and numbers
	return ReplaceFile(hostVMsFile(nodeDir, l.Through.Epoch()), text)
}

// ReadHostVMs returns an epoch's last list. If that cannot be read, it returns one that is through no change.
func ReadHostVMs(nodeDir string, epoch route.Epoch) (l HostVMs) {
	if text, err := os.ReadFile(hostVMsFile(nodeDir, epoch)); err != nil || json.Unmarshal(text, &l) != nil {
		return HostVMs{}
	}
	return l
}
