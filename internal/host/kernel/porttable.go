package kernel

import (
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/cilium/ebpf"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
)

// A portTable reads and writes the map of ports. It is safe for concurrent use.
type portTable struct {
	maps *forward.Maps
	// mu keeps writes and listings apart: Linux's listing of a trie can skip entries while any other entry changes.
	mu sync.Mutex
}

// get returns the entry of a device, if it has one.
func (t *portTable) get(device int32) (p forward.Port, wired bool) {
	wired = t.maps.Ports.Lookup(forward.WholeKey(device), &p) == nil
	return p, wired
}

func (t *portTable) put(device int32, p *forward.Port) error {
	return t.write(device, p, ebpf.UpdateAny)
}

// replace is put for an entry that get has returned, and that a rename may have taken out since.
// Packets that have passed since then are not counted.
func (t *portTable) replace(device int32, p *forward.Port) error {
	return t.write(device, p, ebpf.UpdateExist)
}

func (t *portTable) write(device int32, p *forward.Port, flags ebpf.MapUpdateFlags) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := t.maps.Ports.Update(forward.WholeKey(device), p, flags); errors.Is(err, ebpf.ErrKeyNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%v: %w", t.maps.Ports, err)
	}
	return t.putPrevious(device, p)
}

// remove deletes the entry of a device, which was for vm.
func (t *portTable) remove(device int32, vm forward.VM) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	return errors.Join(remove(t.maps.Ports, forward.WholeKey(device)), t.removePrevious(device, vm))
}

// mostPortListings bounds how often all reads a map that keeps changing.
const mostPortListings = 8

// all returns every entry, by device. The kernel itself deletes a port that is renamed, so it lists them until two listings agree.
func (t *portTable) all() (ports map[int32]forward.Port, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for range mostPortListings {
		before := ports
		ports = make(map[int32]forward.Port, len(before))
		err = each(t.maps.Ports, func(key forward.Whole[int32], p forward.Port) { ports[key.Key] = p })
		if err == nil && before != nil && maps.EqualFunc(before, ports, func(a, b forward.Port) bool { return a.Name == b.Name }) {
			break
		}
	}
	return ports, err
}
