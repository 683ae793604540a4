package firewall

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cilium/ebpf"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A VM is one that flows can belong to. Its port's name is not enough, as a later start can name the same port, in any tenant.
type VM struct {
	Port    route.Port
	Tenant  route.TenantID
	Addr    [4]byte
	Started route.Seq // see route.VM.Started
}

// An Owner says whose a port's flows are. It is kept in the port's slot zero, so it outlasts the agent.
// There it has the form of a Flow that has ended, which an agent of the previous release passes over.
type Owner struct {
	VM
	Epoch route.Epoch // the last in which the VM was known to be here
	// HasAll says that the port has every flow of the VM's since its start. So it can tell that a reply is meant for an earlier VM at its address.
	HasAll bool
	// HandedOver says that the VM's last host has sent all its flows, and was not itself waiting for any.
	HandedOver bool
	// acceptsUntil is the tick at which flows from other hosts are no longer taken.
	acceptsUntil uint32
}

// These bits of Flow.Seen are fields of an Owner.
const (
	hasAll = 1 << iota // the program clears it when it has to replace a flow
	handedOver
)

func (f *Flow) acceptsUntil() *uint32 { return &f.Hash }

// Accepts reports whether the VM has only just come from another host, which may still be sending its flows.
func (o Owner) Accepts() bool { return ticks() < o.acceptsUntil }

// AwaitsNone reports whether the port has all the flows that it will get from other hosts.
func (o Owner) AwaitsNone() bool { return o.HandedOver || !o.Accepts() }

// AcceptFor makes Accepts hold for so long from now.
func (o *Owner) AcceptFor(d time.Duration) { o.acceptsUntil = ticks() + uint32(d>>tickBits) + 1 }

// Record returns the form in which an Owner is kept, and sent to other hosts.
func (o Owner) Record() Flow {
	f := Flow{Tuple: Tuple{Kind: ownerRecord}}
	*f.acceptsUntil() = o.acceptsUntil
	copy(f.Local[:], o.Addr[:])
	binary.BigEndian.PutUint32(f.Remote[:], uint32(o.Tenant))
	binary.BigEndian.PutUint32(f.Remote[4:], uint32(o.Epoch))
	binary.BigEndian.PutUint64(f.Policy[:], uint64(o.Started))
	if o.HasAll {
		f.Seen |= hasAll
	}
	if o.HandedOver {
		f.Seen |= handedOver
	}
	return f
}

// Owner undoes Owner.Record. It returns zero and false for any other flow.
func (f Flow) Owner(port route.Port) (Owner, bool) {
	if f.Kind != ownerRecord {
		return Owner{}, false
	}
	vm := VM{port, route.TenantID(binary.BigEndian.Uint32(f.Remote[:])), [4]byte(f.Local[:]), route.Seq(binary.BigEndian.Uint64(f.Policy[:]))}
	return Owner{vm, route.Epoch(binary.BigEndian.Uint32(f.Remote[4:])), f.Seen&hasAll != 0, f.Seen&handedOver != 0, *f.acceptsUntil()}, true
}

// Owner returns that of a port's flows, if they have one.
func (t *FlowTable) Owner(port route.Port) (Owner, bool) {
	var record Flow
	_ = t.flows.Lookup(new(keyOfFlow(port, 0)), &record) // if that fails, it is no record
	return record.Owner(port)
}

// SetOwner leaves the port's flows as they are.
func (t *FlowTable) SetOwner(o Owner) error {
	if err := t.flows.Put(new(keyOfFlow(o.Port, 0)), new(o.Record())); err != nil {
		return fmt.Errorf("%v: %w", t.flows, err)
	}
	return nil
}

// Disown leaves the flows of a port that is not wired to Sweep.
func (t *FlowTable) Disown(port route.Port) error {
	t.deleting.Lock()
	defer t.deleting.Unlock()
	if err := t.flows.Delete(new(keyOfFlow(port, 0))); err != nil && !errors.Is(err, ebpf.ErrKeyNotExist) {
		return fmt.Errorf("%v: %w", t.flows, err)
	}
	return nil
}

// Owners returns all, with the number of flows that each has.
func (t *FlowTable) Owners() (map[VM]int, error) {
	t.deleting.RLock()
	defer t.deleting.RUnlock()
	owners, now := map[VM]int{}, ticks()
	var last VM // a port's slots follow each other
	return owners, t.walk(nil, func(key FlowKey, flow Flow) bool {
		if owner, is := flow.Owner(key.port()); is && key == keyOfFlow(owner.Port, 0) {
			last = owner.VM
			owners[last] = 0
		} else if key.port() == last.Port && flow.Expires >= now {
			owners[last]++
		}
		return true
	})
}
