package firewall

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file has the system calls that a handover makes for each flow. The library reads in batches only from a
// map's start, and its reflection took a third of an import's time. The layouts are those of union bpf_attr with 64-bit pointers.

// slotsAtOnce is how many a walk reads in one system call.
const slotsAtOnce = 256

// walk visits the slots that follow a key, or with nil all, in order, for as long as visit returns true.
func (t *FlowTable) walk(after *FlowKey, visit func(FlowKey, Flow) bool) error {
	var keys [slotsAtOnce]FlowKey
	var flows [slotsAtOnce]Flow
	var last FlowKey
	for {
		attr := struct {
			after, last, keys *FlowKey
			flows             *Flow
			count, fd         uint32
		}{after, &last, &keys[0], &flows[0], slotsAtOnce, uint32(t.flows.FD())}
		_, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_MAP_LOOKUP_BATCH, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr))
		if errno != 0 && errno != unix.ENOENT {
			return fmt.Errorf("%v: %w", t.flows, errno)
		}
		for i := range attr.count {
			if !visit(keys[i], flows[i]) {
				return nil
			}
		}
		if errno == unix.ENOENT { // that was the last batch
			return nil
		}
		after = &last
	}
}

// at returns the flow in a slot. A free one counts as a flow that ended long ago.
func (t *FlowTable) at(key *FlowKey) (flow Flow) {
	_ = t.onSlot(unix.BPF_MAP_LOOKUP_ELEM, key, &flow, 0)
	return flow
}

// insert returns unix.EEXIST if the slot is taken.
func (t *FlowTable) insert(key *FlowKey, flow *Flow) error {
	return t.onSlot(unix.BPF_MAP_UPDATE_ELEM, key, flow, unix.BPF_NOEXIST)
}

func (t *FlowTable) onSlot(command uintptr, key *FlowKey, flow *Flow, flags uint64) error {
	attr := struct {
		fd, _ uint32
		key   *FlowKey
		flow  *Flow
		flags uint64
	}{fd: uint32(t.flows.FD()), key: key, flow: flow, flags: flags}
	if _, _, errno := unix.Syscall(unix.SYS_BPF, command, uintptr(unsafe.Pointer(&attr)), unsafe.Sizeof(attr)); errno != 0 {
		return errno
	}
	return nil
}
