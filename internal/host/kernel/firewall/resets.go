package firewall

import (
	"math"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file tells a reset that ends a TCP connection from a stray one, which its receiver ignores in silence.

// A sequence is where the first three bytes of one of TCP's sequence numbers are kept. A Flow has no room for the last.
type sequence struct {
	high   *uint8
	middle *bpf.Net16
}

func (s sequence) value() bpf.Value {
	return bpf.ShiftLeft(bpf.Or(bpf.ShiftLeft(s.high, 16), s.middle), 8)
}

func (b builder) setSequence(s sequence, number bpf.Value) {
	b.Set(s.high, bpf.ShiftRight(number, 24))
	b.Set(s.middle, bpf.ShiftRight(number, 8))
}

// sequence is a reset's sequence number, or another segment's acknowledgement number.
func (q *Question) sequence() sequence { return sequence{&q.sequenceHigh, &q.sequenceMiddle} }

// lastAck is the last acknowledgement number in a direction. It has the place of bytes that only fragments use.
func (f *Flow) lastAck(d route.Direction) sequence {
	return sequence{&f.Verdicts[d], (*bpf.Net16)(f.Policy[len(f.stamp())+2*int(d):])}
}

// noteAcknowledgement keeps Flow.lastAck. Its middle changes with most segments, and is written in place, as to save a flow takes a lock of the whole host.
func (b builder) noteAcknowledgement(d route.Direction) {
	flow, ack := &b.q.flow, b.q.sequence()
	b.If(bpf.Ne(flow.lastAck(d).value(), ack.value()), func() {
		b.If(bpf.Ne(flow.lastAck(d).high, ack.high), func() { b.add(&b.q.facts, flowChanged) })
		b.setSequence(flow.lastAck(d), ack.value())
		key := b.flowKey()
		b.Set(&key.Slot, &b.q.slot)
		saved, found := b.maps.Flows.Find(b.Program, key)
		b.If(bpf.All(found, bpf.Not(bpf.Differ(&saved.Tuple, &flow.Tuple))), func() { b.Set(saved.lastAck(d).middle, ack.middle) })
	})
	b.note(acknowledged << d)
}

// resetWindow is how far a true reset is taken to be ahead of its receiver's last acknowledgement: by one jumbo segment, whose
// acknowledgement was delayed. More data than that is acknowledged, which draws another reset with just that number (RFC 9293 §3.10.7.1).
const resetWindow = 10 << 10

// noteReset passes over a reset that its receiver will ignore, as its sequence number is far from what that has last acknowledged.
// One that is near but wrong draws an acknowledgement (RFC 5961 §3.2), which undoes it.
func (b builder) noteReset(d route.Direction) {
	flow := &b.q.flow
	ahead := bpf.And(bpf.Add(b.q.sequence().value(), bpf.Mul(flow.lastAck(d.Reverse()).value(), -1)), math.MaxUint32)
	b.If(bpf.Any(bpf.Not(has(&flow.Seen, acknowledged<<d.Reverse())), bpf.Below(ahead, resetWindow)), func() { b.note(reset) })
}
