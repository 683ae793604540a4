package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what a sender's host says of a reply. The rule that it keeps with checkSender: a packet passes only if
// one host has judged both of its ends, by one version. That is the receiver's host, unless the sender's has and is believed.

// MayBeReply is a bit beside the sender's label, in a packet's priority and in the tunnel's header. It says that the sender's port has
// a flow which the receiver has opened, and leaves it to the receiver's host to judge that. The previous release ignores it.
const MayBeReply = route.MaxSet + 1

func (b builder) mayBeReply() bpf.Cond { return has(&b.SKB.Priority, int(MayBeReply)) }

func (b builder) setMayBeReply() { b.Set(&b.SKB.Priority, bpf.Or(&b.SKB.Priority, int(MayBeReply))) }

func (b builder) isLabelled(as policy.Tracking) bpf.Cond { return bpf.Eq(&b.q.ask.tracking, int(as)) }

// describeReply is for a packet that goes out. One that a rule lets out is a Reply too, as its receiver's host may lack that rule.
func (b builder) describeReply(verdict bpf.Value) {
	leaveToReceiver := func() {
		b.If(bpf.Not(b.isLabelled(policy.Untracked)), b.setMayBeReply)
		b.If(bpf.All(b.isLabelled(policy.Untracked), bpf.Eq(verdict, Reply)), func() { b.Set(verdict, ByRule) })
	}
	b.If(bpf.All(b.isUntracked(), b.isLabelled(policy.Tracked)), func() { // to some hosts, the port still has flows
		b.If(bpf.Eq(verdict, ByRule), leaveToReceiver)
		b.If(bpf.Eq(verdict, Unsettled), func() { b.ifMayAnswer(leaveToReceiver) })
	})
	b.If(bpf.All(b.is(hasFlow), bpf.Not(b.is(isError)), b.isAgainstOpener(route.Out)), func() {
		b.If(bpf.Eq(verdict, Unsettled), leaveToReceiver)
		b.If(bpf.Eq(verdict, ByRule), func() { b.Set(verdict, Reply) })
		b.If(bpf.In(verdict, Reply, ReplyToAnyone), func() { b.checkReceiver(verdict, leaveToReceiver) })
	})
}

// noteAsker is for a packet that has come in at an untracked port. While some host may take that port
// to be tracked, it keeps the sender's set, without which ifMayAnswer could not apply a rule in that names a group.
func (b builder) noteAsker() {
	q, flow := b.q, &b.q.flow
	b.ifSendsAsTracked(func() { b.add(&q.facts, flowChanged) })
	b.If(b.is(flowChanged), func() {
		b.Set(&flow.Kind, bpf.Or(&flow.Kind, askerRecord))
		b.findFlow.Call(b.Program, q)
		b.If(bpf.Any(bpf.Ne(&flow.Peer, &q.Sender), bpf.Below(&flow.Expires, bpf.Add(&q.now, shortLife-refreshAfter))), func() {
			b.Set(&flow.Peer, &q.Sender)
			b.Set(&flow.Expires, bpf.Add(&q.now, shortLife))
			b.saveFlow()
		})
	})
}

// ifMayAnswer runs then if an untracked port's present rules let the receiver's request in, or let the packet out in a flow that it knows.
// It has the receiver's set from noteAsker, or else from a flow of the time when it was tracked.
func (b builder) ifMayAnswer(then func()) {
	q, flow := b.q, &b.q.flow
	for range 2 {
		b.findFlow.Call(b.Program, q)
		b.Set(&flow.Kind, bpf.Xor(&flow.Kind, askerRecord))
	}
	b.ifRegrouped((*bpf.Net32)(flow.Remote[12:]), func(set, _ bpf.Value) { b.Set(&flow.Peer, set) })
	b.Set(&q.ask.policy, &q.policy)
	b.askForFirstPacket(int(route.In))
	b.If(bpf.Eq(b.askPolicy(int(route.In), &flow.Remote, &flow.Peer), Allowed), then)
	b.If(bpf.Ne(&flow.Expires, 0), func() {
		b.askForPacket(policy.Services)
		b.If(bpf.Eq(b.askPolicy(int(route.Out), &q.peer, &flow.Peer), Allowed), then)
	})
}

// checkReceiver looks a reply up in its receiver's rules, and runs refused unless they allow the packet or its flow.
// It changes the question's copy of the flow, which must have been saved.
func (b builder) checkReceiver(verdict bpf.Value, refused func()) {
	q := b.q
	b.If(b.isLabelled(policy.Untracked), func() { b.add(&q.facts, needsRuleIn) }) // a host that is behind would not know to ask for a rule out
	b.ifRegrouped((*bpf.Net32)(q.flow.Remote[12:]), func(set, tracking bpf.Value) {
		b.Set(&q.flow.Peer, set)
		b.If(bpf.Eq(tracking, int(policy.Untracked)), func() { b.add(&q.facts, needsRuleIn) })
	})
	b.Block(func(allowed func()) {
		b.If(bpf.Eq(&q.flow.Peer, 0), allowed)
		b.Set(&q.ask.policy, -1) // see Unfilled
		b.ifSet(&q.flow.Peer, func(peer *Set) { b.Set(&q.ask.policy, &peer.Policy) })
		b.askForPacket(policy.Services)
		b.If(b.peerAllows(route.In), allowed)
		b.Set(verdict, Reply)
		b.If(bpf.Eq(&q.ask.policy, -1), allowed)
		b.askForFirstPacket(int(route.In))
		b.If(bpf.Not(b.is(needsRuleIn)), func() { b.If(b.peerAllows(route.Out), allowed) })
		refused()
	})
}
