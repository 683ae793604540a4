package policy

import (
	"encoding/binary"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file makes the entries of the table Labels, from route.Label and route.Alias.
// Going in, its data are a packet's label and its source. Going out, they are the address of the port's VM and the packet's source.

// A Relabelling replaces the label of the packets that it matches.
type Relabelling struct {
	Match
	With     route.SetID
	Tracking Tracking
}

// Tracking says whether a sender's port has flows in the state that a label is read as. A label itself does not say that.
type Tracking uint8

const (
	AsSendersPort Tracking = iota
	Tracked
	Untracked
)

// As returns the entry with another Tracking.
func (r Relabelling) As(tracking Tracking) Relabelling {
	r.Tracking = tracking
	return r
}

// KeepLabel, in place of a set, leaves a packet's label as it is.
const KeepLabel = route.MaxSet + 1

// NoLabel, in place of a label, has ReadAs tell the set of a VM that has sent nothing.
const NoLabel = route.MaxSet + 1

func relabelling(d route.Direction, data []byte, with route.SetID) Relabelling {
	m := Match{Direction: d, Table: Labels, Bits: 8 * len(data)}
	copy(m.Data[:], data)
	return Relabelling{Match: m, With: with}
}

// ReadAs has a label stand for a set in the packets that come from a VM's address, or with the zero Addr from any.
func ReadAs(label route.SetID, source netip.Addr, set route.SetID) Relabelling {
	return relabelling(route.In, append(binary.BigEndian.AppendUint32(nil, uint32(label)), source.AsSlice()...), set)
}

// SendAs gives a label to the packets that a VM sends from a source, or with the zero Addr from any other.
func SendAs(vm, source netip.Addr, label route.SetID) Relabelling {
	return relabelling(route.Out, append(vm.AsSlice(), source.AsSlice()...), label)
}

// ReadsEmptySet reports whether the entry is one of ReadAs for the label zero.
func (r Relabelling) ReadsEmptySet() bool {
	return r.Direction == route.In && binary.BigEndian.Uint32(r.Data[:]) == 0
}

// Reads returns the label of an entry of ReadAs for a VM's own address. It reports false for any other entry, and for NoLabel.
func (r Relabelling) Reads() (label route.SetID, ok bool) {
	const labelAndAddress = 64
	label = route.SetID(binary.BigEndian.Uint32(r.Data[:]))
	return label, r.Direction == route.In && r.Bits == labelAndAddress && label != NoLabel
}

// BaselineSet is added to a label to give the id under which a kernel has its route.Baseline, among the tenant's sets.
const BaselineSet = route.MaxSet + 1
