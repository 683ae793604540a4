package firewall

import (
	"fmt"
	"math"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A datagram that leaves Unsettled begins a flow, and its port never learns whether it has arrived. If it has not, the peer may
// open that flow itself, and an untracked one cannot say so. This file tells the peer's first datagram from a late answer.

// rulesOut is the policy.DatagramsOut under which all of an unanswered flow's datagrams have left, or zero.
// It and began have the place of Flow.lastAck, which only connections use.
func (f *Flow) rulesOut() *bpf.Net32 { return (*bpf.Net32)(f.Policy[len(f.stamp()):]) }

// began has the low bits of the tick of an unanswered flow's first datagram. It is moved up before it can wrap.
func (f *Flow) began() *bpf.Net16 { return (*bpf.Net16)(f.Verdicts[:]) }

func (b builder) flowsAge() bpf.Value {
	return bpf.And(bpf.Add(&b.q.now, bpf.Mul(b.q.flow.began(), -1)), math.MaxUint16)
}

func (b builder) isUnanswered() bpf.Cond {
	flow := &b.q.flow
	return bpf.All(bpf.Eq(&flow.Opener, int(route.Out)), bpf.Not(has(&flow.Seen, answered)), bpf.Not(b.isConnection()))
}

// ifRulesOut runs then with the port's policy.DatagramsOut, if it has one.
func (b builder) ifRulesOut(then func(digest bpf.Value)) {
	b.If(bpf.Not(b.isOpen()), func() {
		key := b.ruleKey(&b.q.policy)
		b.Set(&key.Table, int(policy.DatagramsOut))
		entry, found := b.maps.Rules.Find(b.Program, key)
		b.If(found, func() { then(&entry[0]) })
	})
}

// beginUnanswered is for the first datagram of a flow that the port opens.
func (b builder) beginUnanswered() {
	b.Set(b.q.flow.began(), &b.q.now)
	b.Set(b.q.flow.rulesOut(), 0)
	b.ifRulesOut(func(digest bpf.Value) { b.Set(b.q.flow.rulesOut(), digest) })
}

// updateUnanswered keeps rulesOut and began true, at each later packet of such a flow.
func (b builder) updateUnanswered() {
	flow := &b.q.flow
	b.If(bpf.Above(b.flowsAge(), shortLife), func() { b.Set(flow.began(), bpf.Add(&b.q.now, -shortLife)) })
	b.Block(func(holds func()) {
		b.If(bpf.Any(bpf.Eq(flow.stamp(), b.policyStamp()), bpf.Eq(flow.rulesOut(), 0)), holds)
		b.ifRulesOut(func(digest bpf.Value) { b.If(bpf.Eq(flow.rulesOut(), digest), holds) })
		b.Set(flow.rulesOut(), 0)
		b.add(&b.q.facts, flowChanged)
	})
}

// yieldIfDenied gives an unanswered flow to the sender of a packet that comes in, if none of the port's own datagrams can have arrived.
func (b builder) yieldIfDenied() {
	q, flow := b.q, &b.q.flow
	b.Block(func(stays func()) {
		b.If(bpf.Eq(flow.rulesOut(), 0), stays)
		b.Block(func(func()) { b.If(bpf.Eq(b.byOpenersRules(&flow.Peer), Allowed), stays) })
		b.Block(func(func()) {
			key := b.flowKey()
			b.Set(&key.Slot, bpf.Add(&q.Sender, firstDepartureSlot))
			departure, found := b.maps.Flows.Find(b.Program, key)
			b.If(bpf.All(found, bpf.Not(bpf.Below(bpf.Add(b.flowsAge(), &departure.Expires), bpf.Add(&q.now, shortLife)))), stays) // the flow is the older
		})
		b.If(bpf.Eq(b.byRules(route.In), Allowed), func() { b.begin(route.In) })
	})
}

// ifSentInVain runs then for a datagram in a flow that the port has opened, if the peer has been heard and no rule would let it do so now.
func (b builder) ifSentInVain(then func()) {
	flow := &b.q.flow
	isHeard := bpf.Any(bpf.Ne(&flow.Peer, 0), has(&flow.Seen, answered))
	b.If(bpf.All(isHeard, bpf.Not(b.isConnection())), func() { b.If(bpf.Ne(b.byOpenersRules(&flow.Peer), Allowed), then) })
}

// ifMayOpenToPeer runs then if a rule lets the packet out to the set in which the flow's peer was last heard.
func (b builder) ifMayOpenToPeer(then func()) {
	b.Set(&b.q.ask.policy, &b.q.policy)
	b.askForPacket(policy.Services)
	b.If(bpf.Eq(b.askPolicy(int(route.Out), &b.q.peer, &b.q.flow.Peer), Allowed), then)
}

// firstDepartureSlot is added to the id of a set to give the slot of a port's record of NoteDeparture.
const firstDepartureSlot = 2*FlowsPerPort + 1

// NoteDeparture tells a port that a VM has just entered a set, and so left a group to which the port may send.
// For as long as the port's present flows would last with no packet, no sender in that set can take one over.
func (t *FlowTable) NoteDeparture(port route.Port, entered route.SetID) error {
	record := Flow{Tuple: Tuple{Kind: departureRecord}, Expires: ticks() + shortLife}
	if err := t.flows.Put(new(keyOfFlow(port, firstDepartureSlot+uint32(entered))), &record); err != nil {
		return fmt.Errorf("%v: %w", t.flows, err)
	}
	return nil
}
