package forward

import (
	"math/bits"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has packets judged by security groups, and carries their senders' sets through the tunnel.
//
// A set travels in the 16 reserved bits of the VXLAN-GPE header's first word. The tunnel's device neither writes nor accepts
// those, so the nftables filter moves the set between them and the packet's priority. That a packet is
// firewall.Unsettled travels as a low TTL. It needs no filter, so a sender that has lost its filter cannot let more out.
//
// From filterSent or readSender on, the priority holds the sender's set, and this bit.
const isUnsettled = 1 << 16

// unsettledTTL is far below what any path leaves of the usual 64.
const unsettledTTL = 30

// The priority of a packet that enters the tunnel with a set has the set's high byte, with the top bit set,
// in its first byte and its last. The two between have the low byte. So it reads the same in either byte order.
const (
	HighByteMask = 0xff0000ff
	LowByteMask  = 0x00ffff00
	hasSet       = 0x80000080
	highUnit     = HighByteMask / 0xff
	lowUnit      = LowByteMask / 0xff
)

// PriorityOf returns that priority.
func PriorityOf(set route.SetID) uint32 {
	return hasSet | uint32(set>>8)*highUnit | uint32(set&0xff)*lowUnit
}

// judge drops a frame that a port's groups do not allow. It returns the verdict, which is valid until the next call.
func (b builder) judge(port *Port, d route.Direction, denied Reason) bpf.Value {
	b.counters = &port.Counters
	q := bpf.Var[firewall.Question](b.Program)
	b.Set(&q.Port, &port.Name)
	b.Set(&q.Tenant, &port.VM.Tenant)
	b.Set(&q.Groups, &port.Groups)
	b.Set(&q.Version, &port.Version)
	b.Set(&q.Direction, int(d))
	if d == route.In {
		b.Set(&q.Sender, &b.skb.Priority)
		b.Set(&q.FromUnsettled, bpf.ShiftRight(&b.skb.Priority, bits.TrailingZeros(isUnsettled)))
	}
	b.dropIf(bpf.Eq(b.firewall.Read.Call(b.Program, q), 0), Malformed)
	verdict := b.firewall.Judge[d].Call(b.Program, q)
	b.dropIf(bpf.Eq(verdict, firewall.Denied), denied)
	return verdict
}

// filterSent applies a port's groups to what its VM sends.
func (b builder) filterSent(port *Port) {
	b.Set(&b.skb.Priority, bpf.And(&port.Groups, int(route.MaxSet)))
	b.If(bpf.Ne(&port.Groups, 0), func() {
		b.If(bpf.Eq(b.judge(port, route.Out, DeniedOut), firewall.Unsettled), b.markUnsettled)
	})
}

// filterReceived applies a port's groups to a frame that is about to reach its VM.
func (b builder) filterReceived(port *Port) {
	b.If(bpf.Any(bpf.Ne(&port.Groups, 0), bpf.Above(&b.skb.Priority, isUnsettled-1)), func() { b.judge(port, route.In, DeniedIn) })
}

func (b builder) markUnsettled() { b.Set(&b.skb.Priority, bpf.Or(&b.skb.Priority, isUnsettled)) }

// readSender is for a packet from the tunnel. If that had a set, the filter has put the header's first word in the priority.
func (b builder) readSender(outer *tunnelKey) {
	const gpeFlags = 0x0c
	b.If(bpf.Ne(&b.skb.Priority, 0), func() {
		word := bpf.Var[bpf.Net32](b.Program)
		bpf.CopyBytes(b.Program, word, &b.skb.Priority)
		b.Set(&b.skb.Priority, 0)
		b.If(bpf.Eq(&word[0], gpeFlags), func() { b.Set(&b.skb.Priority, bpf.And(bpf.ShiftRight(word, 8), int(route.MaxSet))) })
	})
	b.If(bpf.Not(bpf.Above(&outer.TTL, unsettledTTL)), b.markUnsettled)
}

// writeSender undoes readSender.
func (b builder) writeSender(outer *tunnelKey) {
	set := bpf.And(&b.skb.Priority, int(route.MaxSet))
	b.If(bpf.Above(&b.skb.Priority, isUnsettled-1), func() { b.Set(&outer.TTL, unsettledTTL) })
	b.Block(func(done func()) {
		b.If(bpf.Ne(set, 0), func() {
			high, low := bpf.Or(bpf.ShiftRight(set, 8), hasSet&0xff), bpf.And(set, 0xff)
			b.Set(&b.skb.Priority, bpf.Or(bpf.Mul(high, highUnit), bpf.Mul(low, lowUnit)))
			done()
		})
		b.Set(&b.skb.Priority, TrustedPriority)
	})
}
