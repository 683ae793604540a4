package node

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// LibvirtDir, in a host's directory, is where 'perch libvirt' keeps its files. While it exists, the agent keeps HostVMs and Attachments there.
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
func ReadHostVMs(nodeDir string, epoch route.Epoch) HostVMs {
	return readOrZero[HostVMs](hostVMsFile(nodeDir, epoch))
}

// Attachments says when guests attached to the host's ports, as far as the agent has seen that. libvirt does not tell
// when a domain started, and 'perch libvirt' needs to know if it was away then.
type Attachments struct {
	Boot  string                `json:"boot"`  // see BootID
	Ports map[string]Attachment `json:"ports"` // by name
}

// An Attachment is when a port's device appeared, or last gained its carrier.
type Attachment struct {
	Index      int32         `json:"index"`
	CarrierUps uint32        `json:"carrier_ups"`
	At         time.Duration `json:"at"` // see SinceBoot
}

func attachmentsFile(nodeDir string) string {
	return filepath.Join(nodeDir, LibvirtDir, "attachments.json")
}

// Save replaces the file.
func (a Attachments) Save(nodeDir string) error {
	text, _ := json.Marshal(a) // it has only strings and numbers
	return ReplaceFile(attachmentsFile(nodeDir), text)
}

// ReadAttachments returns none if the file cannot be read.
func ReadAttachments(nodeDir string) Attachments {
	return readOrZero[Attachments](attachmentsFile(nodeDir))
}

func readOrZero[T any](path string) T {
	var value, zero T
	if text, err := os.ReadFile(path); err != nil || json.Unmarshal(text, &value) != nil {
		return zero
	}
	return value
}

// BootID differs after each boot. It is empty if /proc is hidden.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id)
}

// SinceBoot is a clock that all processes of a machine share, and that nobody sets.
func SinceBoot() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every Linux that Perch runs on has this clock
	return time.Duration(now.Nano())
}
