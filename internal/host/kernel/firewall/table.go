package firewall

import (
	"errors"
	"fmt"
	"sync"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A FlowTable is the agent's access to the flows that the program keeps. It is safe for concurrent use.
type FlowTable struct {
	flows bpf.Map[FlowKey, Flow]

	// deleting is read-locked during a walk. If the key that a walk has reached were deleted, Linux would begin again from the first.
	deleting sync.RWMutex
	unused   map[route.Port]bool // those that had flows at the last Sweep, and no need of them
}

// NewFlowTable returns the table in some maps.
func NewFlowTable(maps Maps) *FlowTable { return &FlowTable{flows: maps.Flows} }

func ticks() uint32 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // which every Linux has
	return uint32(now.Nano() >> tickBits)
}

// walkPort visits the slots of one port, but for that of its Owner.
func (t *FlowTable) walkPort(port route.Port, visit func(FlowKey, Flow)) error {
	t.deleting.RLock()
	defer t.deleting.RUnlock()
	start := keyOfFlow(port, 0) // a walk can only begin at a key that is there
	if err := t.flows.Update(&start, &Flow{}, ebpf.UpdateNoExist); err != nil && !errors.Is(err, ebpf.ErrKeyExist) {
		return fmt.Errorf("%v: %w", t.flows, err)
	}
	return t.walk(&start, func(key FlowKey, flow Flow) bool {
		if key.port() == port {
			visit(key, flow)
		}
		return key.port() == port
	})
}

// Export returns a port's flows, for Import on another host. Each has in Expires the ticks that it has left.
func (t *FlowTable) Export(port route.Port) (flows []Flow, err error) {
	now := ticks()
	err = t.walkPort(port, func(key FlowKey, flow Flow) {
		if flow.Expires >= now && flow.Kind < fragments && flow.Seen&guessed == 0 {
			flow.Expires -= now
			for flow.Try < slotsPerFlow-1 && key != keyOfFlow(port, slotOf(flow.Hash, int(flow.Try))) {
				flow.Try++
			}
			flows = append(flows, flow)
		}
	})
	return flows, err
}

// Clear deletes a port's flows.
func (t *FlowTable) Clear(port route.Port) error {
	var keys []FlowKey
	if err := t.walkPort(port, func(key FlowKey, _ Flow) { keys = append(keys, key) }); err != nil {
		return err
	}
	t.deleting.Lock()
	defer t.deleting.Unlock()
	for _, key := range keys {
		if err := t.flows.Delete(&key); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
			return fmt.Errorf("%v: %w", t.flows, err)
		}
	}
	return nil
}

// Import gives a port the flows that it had on another host. They replace any that the
// program has picked up since, as it cannot tell which end had opened those.
func (t *FlowTable) Import(port route.Port, flows []Flow) error {
	now := ticks()
	for _, flow := range flows {
		if flow.Kind >= fragments { // the record of an Owner, which a host of the previous release has passed on
			continue
		}
		flow.Expires = now + min(flow.Expires, connectionLife)
		try := int(flow.Try % slotsPerFlow)
		flow.Try = 0
		if err := t.put(port, &flow, try); err != nil {
			return fmt.Errorf("%v: %w", t.flows, err)
		}
	}
	return nil
}

// put writes a flow to the slot that it had. If each took its first free slot, the last flows of a crowded port would find none.
// The program stops at the first slot with a tuple, so any that it has given this one before that slot is emptied.
func (t *FlowTable) put(port route.Port, flow *Flow, try int) error {
	written, err := t.putFrom(port, flow, try)
	for earlier := 0; earlier < written && err == nil; earlier++ {
		key := keyOfFlow(port, slotOf(flow.Hash, earlier))
		if t.at(&key).Tuple == flow.Tuple {
			err = t.flows.Put(&key, &Flow{})
		}
	}
	return err
}

// putFrom goes round a flow's slots, from one try on. It writes the flow to the first that is
// free or has its tuple, or else to the one whose flow ends first, and returns that slot's try.
func (t *FlowTable) putFrom(port route.Port, flow *Flow, first int) (chosen int, err error) {
	var soonest uint32
	for i := range slotsPerFlow {
		try := (first + i) % slotsPerFlow
		key := keyOfFlow(port, slotOf(flow.Hash, try))
		if err := t.insert(&key, flow); !errors.Is(err, unix.EEXIST) {
			return try, err
		}
		there := t.at(&key)
		if there.Tuple == flow.Tuple || there.Expires < ticks() {
			return try, t.flows.Put(&key, flow)
		}
		if i == 0 || there.Expires < soonest {
			chosen, soonest = try, there.Expires
		}
	}
	return chosen, t.flows.Put(new(keyOfFlow(port, slotOf(flow.Hash, chosen))), flow)
}

// Count returns how many flows each port has.
func (t *FlowTable) Count() (map[route.Port]int, error) {
	t.deleting.RLock()
	defer t.deleting.RUnlock()
	counts, now := map[route.Port]int{}, ticks()
	return counts, t.walk(nil, func(key FlowKey, flow Flow) bool {
		if flow.Expires >= now && flow.Kind < fragments {
			counts[key.port()]++
		}
		return true
	})
}

// Sweep frees the memory of flows that have ended, and of those that nobody had use for both at this call and at the last.
// It takes the wired ports, and whether each is tracked. The flows of any other are kept while they have an Owner. Only one goroutine may call it.
func (t *FlowTable) Sweep(tracked map[route.Port]bool) error {
	wasUnused, now := t.unused, ticks()
	t.unused = map[route.Port]bool{}
	isUnused := func(port route.Port) bool {
		isTracked, wired := tracked[port]
		if wired {
			return !isTracked
		}
		_, hasOwner := t.Owner(port)
		return !hasOwner
	}
	isDoomed := func(key FlowKey, flow Flow) bool {
		if flow.Kind == ownerRecord && key == keyOfFlow(key.port(), 0) {
			return false
		}
		return flow.Expires < now || flow.Kind < askerRecord && wasUnused[key.port()] && isUnused(key.port())
	}
	var doomed []FlowKey
	var last route.Port
	t.deleting.RLock()
	err := t.walk(nil, func(key FlowKey, flow Flow) bool {
		if key.port() != last {
			last = key.port()
			t.unused[last] = isUnused(last)
		}
		if isDoomed(key, flow) {
			doomed = append(doomed, key)
		}
		return true
	})
	t.deleting.RUnlock()
	for _, key := range doomed {
		var flow Flow
		t.deleting.Lock()
		if err == nil && t.flows.Lookup(&key, &flow) == nil && isDoomed(key, flow) { // the program may have taken the slot again
			err = t.flows.Delete(&key)
		}
		t.deleting.Unlock()
	}
	return err
}
