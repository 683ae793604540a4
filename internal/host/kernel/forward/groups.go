package forward

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has packets judged by security groups, and carries their senders' sets through the tunnel.
//
// A set travels in the 16 reserved bits of the VXLAN-GPE header's first word. The tunnel's device neither writes nor accepts
// those, so the nftables filter moves the set between them and the packet's priority. The firewall.Verdict of the
// sender's port travels in the outer TTL. That needs no filter, so a sender that has lost its filter cannot let more out.
//
// From filterSent or readSender on, the priority holds the sender's set, then firewall.MayBeReply, and from this bit on that verdict.
const verdictShift = 16

// inHeader masks the bits of the priority that travel in the header.
const inHeader = 1<<verdictShift - 1

// outerTTLs are those with which packets leave. A path may take up to mostHops from each.
// A host of the previous release knows only the first, and sends any other packet with its default, such as 64, 128 or 255.
var outerTTLs = []struct{ verdict, ttl int }{{firewall.Unsettled, 30}, {firewall.ReplyToAnyone, 96}, {firewall.ByRule, 160}, {firewall.FromOpener, 192}, {firewall.Reply, 224}}

const (
	usualTTL = 64 // for firewall.Allowed
	mostHops = 31
)

// The priority of a packet that enters the tunnel with a set has the set's high byte, with the top bit set,
// in its first byte and its last. The two between have the low byte. So it reads the same in either byte order.
// For firewall.MayBeReply, one of the two top bits is clear.
const (
	HighByteMask = 0xff0000ff
	LowByteMask  = 0x00ffff00
	hasSet       = 0x80000080
	highUnit     = HighByteMask / 0xff
	lowUnit      = LowByteMask / 0xff
)

// PriorityOf returns that priority.
func PriorityOf(set route.SetID) uint32 {
	return (hasSet | uint32(set>>8)*highUnit | uint32(set&0xff)*lowUnit) ^ uint32(set&firewall.MayBeReply)>>8
}

// judge drops a frame that a port's groups do not allow. It returns the verdict, which is valid until the end of the Block.
func (b builder) judge(port *Port, source address, d route.Direction, denied Reason) bpf.Value {
	b.counters = &port.Counters
	verdict := b.Let(firewall.Allowed)
	b.Block(func(func()) {
		q := bpf.Var[firewall.Question](b.Program)
		b.Set(&q.Port, &port.Name)
		b.Set(&q.Tenant, &port.VM.Tenant)
		bpf.Copy(b.Program, &q.Addr, &port.VM.Addr)
		b.Set(&q.Groups, &port.Groups)
		b.Set(&q.Version, &port.Version)
		b.Set(&q.Direction, int(d))
		if d == route.In {
			b.Set(&q.Sender, b.label())
			b.Set(&q.SendersVerdict, b.sendersVerdict())
		} else {
			b.Set(&q.Sender, bpf.And(&q.Groups, int(route.MaxSet)))
		}
		bpf.Copy(b.Program, q.Source(), source.vm)
		b.firewall.Relabel.Call(b.Program, q)
		if d == route.Out {
			b.Set(&b.skb.Priority, &q.Sender)
			b.Set(&q.Sender, 0)
		}
		b.Block(func(unreadable func()) {
			b.If(bpf.Eq(b.firewall.Read.Call(b.Program, q), 0), func() {
				b.dropIf(bpf.Any(bpf.Ne(&q.Groups, 0), bpf.Eq(&q.SendersVerdict, firewall.Unsettled)), Malformed)
				unreadable()
			})
			b.Set(verdict, b.firewall.Judge[d].Call(b.Program, q))
			b.dropIf(bpf.Eq(verdict, firewall.Denied), denied)
		})
		if d == route.Out {
			// A VM that has just joined its first group may still send the empty set's label. With that, Unsettled would mean a lost filter.
			b.If(bpf.All(bpf.Eq(b.label(), 0), bpf.Eq(verdict, firewall.Unsettled)), func() { b.Set(verdict, firewall.ByRule) })
		}
	})
	return verdict
}

// filterSent applies a port's groups to what its VM sends.
func (b builder) filterSent(port *Port, source address) {
	b.Block(func(func()) { b.addVerdict(b.judge(port, source, route.Out, DeniedOut)) })
}

// filterReceived applies a port's groups to a frame that is about to reach its VM.
func (b builder) filterReceived(port *Port, source address) {
	b.Block(func(func()) { b.judge(port, source, route.In, DeniedIn) })
}

func (b builder) label() bpf.Value { return bpf.And(&b.skb.Priority, int(route.MaxSet)) }

func (b builder) sendersVerdict() bpf.Value { return bpf.ShiftRight(&b.skb.Priority, verdictShift) }

func (b builder) addVerdict(verdict bpf.Value) {
	b.Set(&b.skb.Priority, bpf.Or(&b.skb.Priority, bpf.ShiftLeft(verdict, verdictShift)))
}

// GPEFlags begin the header of every packet of the tunnel.
const GPEFlags = 0x0c

// readSender is for a packet from the tunnel. If that had a set, the filter has put the header's first word in the priority.
func (b builder) readSender(outer *tunnelKey) {
	b.If(bpf.Ne(&b.skb.Priority, 0), func() {
		word := bpf.Var[bpf.Net32](b.Program)
		bpf.CopyBytes(b.Program, word, &b.skb.Priority)
		b.Set(&b.skb.Priority, 0)
		b.If(bpf.Eq(&word[0], GPEFlags), func() { b.Set(&b.skb.Priority, bpf.And(bpf.ShiftRight(word, 8), inHeader)) })
	})
	b.Block(func(done func()) {
		for _, sent := range outerTTLs {
			b.If(bpf.Not(bpf.Any(bpf.Above(&outer.TTL, sent.ttl), bpf.Below(&outer.TTL, max(sent.ttl-mostHops, 0)))), func() {
				b.addVerdict(sent.verdict)
				done()
			})
		}
		b.addVerdict(firewall.Allowed)
	})
}

// writeSender undoes readSender.
func (b builder) writeSender(outer *tunnelKey) {
	set := bpf.And(&b.skb.Priority, inHeader)
	b.Set(&outer.TTL, usualTTL)
	for _, sent := range outerTTLs {
		b.If(bpf.Eq(b.sendersVerdict(), sent.verdict), func() { b.Set(&outer.TTL, sent.ttl) })
	}
	b.Block(func(done func()) {
		b.If(bpf.Ne(set, 0), func() {
			high, low := bpf.Or(bpf.ShiftRight(set, 8), hasSet&0xff), bpf.And(set, 0xff)
			cleared := bpf.ShiftRight(bpf.And(set, int(firewall.MayBeReply)), 8)
			b.Set(&b.skb.Priority, bpf.Xor(bpf.Or(bpf.Mul(high, highUnit), bpf.Mul(low, lowUnit)), cleared))
			done()
		})
		b.Set(&b.skb.Priority, TrustedPriority)
	})
}
