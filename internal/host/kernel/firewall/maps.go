package firewall

import (
	"encoding/binary"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Maps are all tries, which have no size that one tenant could use up for another.
type Maps struct {
	Sets  bpf.Map[SetKey, Set]
	Rules bpf.Map[RuleKey, policy.Bitmap]
	Flows bpf.Map[FlowKey, Flow] // the only map that the program writes
}

// SetKey names a Set. Each tenant that has any group has an empty entry for id zero.
type SetKey struct {
	Bits   uint32
	Tenant route.TenantID
	ID     uint32 // the set's in the low half, and the Version in the high one
}

// A Version numbers one state of all of a tenant's sets. Each port names the one by which its packets are judged.
type Version uint16

const versionShift = 16

// In returns the key of the same set in another version.
func (k SetKey) In(v Version) SetKey {
	k.ID = uint32(v)<<versionShift | uint32(uint16(k.ID))
	return k
}

// Version returns the key's.
func (k SetKey) Version() Version { return Version(k.ID >> versionShift) }

// KeyOfSet returns the key of a set in version zero.
func KeyOfSet(tenant route.TenantID, id route.SetID) SetKey { return SetKey{64, tenant, uint32(id)} }

// A Set is a group or a combination. A policy is filled before anything names it, and never changes.
type Set struct {
	Policy policy.Digest
	Groups [route.MaxCombined]uint16 // of a combination; zeros follow
}

// Unfilled is the Policy of a set whose rules the kernel has yet to be given. Each of its bytes is the same, so it is -1 in either byte order.
var Unfilled = policy.Digest{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}

// RuleKey names an entry of one of a policy's tables.
type RuleKey struct {
	Bits      uint32
	Policy    policy.Digest
	Direction route.Direction
	Table     policy.Table
	_         [2]byte
	Data      [16]byte
}

const bitsBeforeData = 96

// KeyOfRule returns the key of a policy's entry.
func KeyOfRule(p policy.Digest, m policy.Match) RuleKey {
	return RuleKey{Bits: bitsBeforeData + uint32(m.Bits), Policy: p, Direction: m.Direction, Table: m.Table, Data: m.Data}
}

// FlowsPerPort is a port's budget: it has so many slots, and each holds one flow.
// As many again follow for the records of fragments and askers, which must replace no flow.
const FlowsPerPort = 1 << 16

// slotsPerFlow is how many of those a flow can be in. If all are taken, it replaces the flow that would end first.
const slotsPerFlow = 8

// FlowKey names one of a port's slots, which count from 1. Slot zero says whose flows they are: see Owner.
type FlowKey struct {
	Bits uint32
	Port [8]byte
	Slot bpf.Net32
}

const flowKeyBits = 96

func keyOfFlow(port route.Port, slot uint32) FlowKey {
	k := FlowKey{Bits: flowKeyBits}
	binary.NativeEndian.PutUint64(k.Port[:], uint64(port))
	binary.BigEndian.PutUint32(k.Slot[:], slot)
	return k
}

func (k FlowKey) port() route.Port { return route.Port(binary.NativeEndian.Uint64(k.Port[:])) }

// A Tuple tells one of a port's flows from the others. It is the same for the packets of both directions.
type Tuple struct {
	Local, Remote packet.Addr6
	Ports         struct{ Local, Remote bpf.Net16 }
	Protocol      uint8
	Kind          uint8
	Family        policy.Table // Addresses4 or Addresses6
	// Try is zero in the kernel. In a flow that has been exported, it says which of its slots the flow had: see slotOf.
	Try uint8
}

// The kinds of Tuple. The third and fourth have a direction added: that of the request, or of the fragments.
const (
	byAddresses     = 0
	byPorts         = 1
	echo            = 2  // a ping, whose identifier is in both ports
	fragments       = 4  // of one datagram, whose identification is in the two ports
	ownerRecord     = 8  // no flow: see Owner
	askerRecord     = 16 // no flow, and added to the kind of one: see noteAsker
	departureRecord = 32 // no flow: see NoteDeparture
)

// A Flow is one that a rule has allowed. It is replaced as a whole, so no processor sees half of a change.
// Only noteAcknowledgement writes in place, and only one word.
type Flow struct {
	Tuple
	Hash    uint32 // chooses its slots
	Expires uint32 // in ticks of the monotonic clock
	Peer    route.SetID
	Opener  route.Direction // of its first packet; those of the other direction are replies
	Seen    uint8           // see finished

	Verdicts  [2]Verdict    // for fragments: that on the first, by direction, which holds while the port's Policy stays the same, or for fragmentGrace
	HeaderEnd uint16        // for fragments: a later one that began before this offset could overwrite what rules have seen
	Policy    policy.Digest // for fragments: the port's when the first came
}

// ownSet is the set that the port was in when the flow began. It has the place of a field that only fragments use.
func (f *Flow) ownSet() *uint16 { return &f.HeaderEnd }

// stamp stands for the policy that the port had when the flow began: see policyStamp. Only fragments need all of Policy.
func (f *Flow) stamp() *[4]byte { return (*[4]byte)(f.Policy[:]) }

// A tick is about a second: the monotonic clock's nanoseconds, without so many bits.
const tickBits = 30

// How many ticks a flow lasts after its last packet.
const (
	fragmentLife   = 30e9 >> tickBits
	shortLife      = 180e9>>tickBits + 1 + refreshAfter
	connectionLife = 5*24*3600e9>>tickBits + 1 + refreshAfter

	// fragmentGrace is in how many ticks, counting its own, the verdict on a first fragment outlasts a change of rules.
	fragmentGrace = 2

	// refreshAfter spares a busy flow a write for each packet.
	refreshAfter = 8
)
