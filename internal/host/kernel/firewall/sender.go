package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// checkSender denies a packet that comes in unless its sender's rules let it out to this VM, or it is a reply in a flow that they let this VM open.
// The sender's host has checked that, but could not know this VM's groups, nor whether it is still the VM that had opened the flow.
// A packet that passes gets the verdict that the sender's host would have given it, had it known what this one does.
func (b builder) checkSender() {
	q := b.q
	isUnsettled := bpf.Eq(&q.SendersVerdict, Unsettled)
	b.Block(func(passes func()) {
		told := b.Let(&q.SendersVerdict)
		b.If(bpf.Eq(told, ReplyToAnyone), func() { b.Set(&q.SendersVerdict, Reply) })
		b.If(bpf.Eq(&q.SendersVerdict, Allowed), passes)
		b.If(bpf.All(bpf.Eq(&q.Version, 0), bpf.Not(isUnsettled)), passes) // the previous release left only the rules out to groups
		// This host may be headless, and lack the rule that has let its VM in. So it believes a reply unless the port has changed since it opened the flow.
		b.If(bpf.All(bpf.Eq(&q.SendersVerdict, Reply), bpf.Not(b.mayBeReply()), b.isAsItOpened()), func() {
			b.Block(func(doubted func()) { // the sender's host has taken this port to be tracked, which it may not be in that host's version
				b.ifRegrouped(&q.Addr, func(_, tracking bpf.Value) { b.If(bpf.Ne(tracking, int(policy.AsSendersPort)), doubted) })
				passes()
			})
		})
		b.If(bpf.Eq(&q.Sender, 0), func() {
			// The sender's host has lost its filter. In a tenant with no groups, only a very long path can make a packet look unsettled.
			b.If(isUnsettled, func() { b.ifSet(0, func(*Set) { b.Return(Denied) }) })
			passes()
		})
		b.Block(func(known func()) {
			b.ifSet(&q.Sender, func(sender *Set) {
				b.Set(&q.ask.policy, &sender.Policy)
				b.If(bpf.Ne(&q.ask.policy, -1), known) // see Unfilled
			})
			b.If(bpf.Any(isUnsettled, bpf.All(bpf.Eq(told, Reply), b.mayBeReply())), func() { b.Return(Denied) })
			passes()
		})
		b.askForPacket(policy.Services)
		b.If(b.peerAllows(route.Out), func() {
			b.If(isUnsettled, b.settleByRule)
			passes()
		})

		b.If(b.is(isError), func() {
			b.denyUnrelatedError()
			passes()
		})
		b.If(b.is(opens|laterFragment), func() { b.Return(Denied) })
		b.If(bpf.Not(bpf.Any(bpf.Eq(&q.SendersVerdict, Reply), b.mayBeReply(), b.isLabelled(policy.Tracked))), func() { b.Return(Denied) })
		b.If(bpf.Not(b.hasOpened()), func() {
			b.If(bpf.Ne(&q.SendersVerdict, Reply), func() { b.Return(Denied) })
			b.denyIfNeverAsked()
		})
		isVouchedFor := bpf.Any(bpf.Eq(&q.SendersVerdict, Reply), has(&q.flow.Seen, answered), b.isConnection())
		b.If(bpf.Not(isVouchedFor), b.denyWhileFlowsAreOnTheirWay)
		b.If(bpf.All(bpf.Eq(told, ReplyToAnyone), bpf.Any(b.isOpen(), b.isUntracked())), passes) // the sender's host has judged both ends
		b.If(b.isLabelled(policy.Untracked), func() { b.Return(Denied) })
		b.askForFirstPacket(int(route.Out))
		b.If(bpf.Not(b.peerAllows(route.In)), func() { b.Return(Denied) })
		b.Set(&q.SendersVerdict, Reply)
	})
}

// denyUnrelatedError is for an ICMP error that has left by a rule which this version lacks. If its sender is tracked in this version,
// it needs none: it must be about a flow between the two VMs, which the sender's rules allow.
func (b builder) denyUnrelatedError() {
	q, flow := b.q, &b.q.flow
	isTracked := bpf.Any(
		bpf.All(b.mayBeReply(), bpf.Not(b.isLabelled(policy.Untracked))),
		bpf.All(b.isLabelled(policy.Tracked), bpf.Eq(&q.SendersVerdict, ByRule)))
	b.If(bpf.Not(bpf.All(isTracked, b.is(hasFlow))), func() { b.Return(Denied) })
	b.If(bpf.Any(has(&flow.Seen, guessed), bpf.Differ(&q.peer, &flow.Remote)), func() { b.Return(Denied) })
	b.askForFirstPacket(&flow.Opener)
	atSender := bpf.Xor(&flow.Opener, 1)
	b.If(bpf.Ne(b.askPolicy(atSender, &flow.Local, b.ownSet()), Allowed), func() { b.Return(Denied) })
}

func (b builder) hasOpened() bpf.Cond {
	flow := &b.q.flow
	return bpf.All(b.is(hasFlow), bpf.Eq(&flow.Opener, int(route.Out)), bpf.Not(has(&flow.Seen, guessed)))
}

// settleByRule is for an Unsettled packet that a rule lets out. Only for a heartbeat's answer is there room to say whether
// the sender's port knows that it has opened the flow. For any other packet it is taken to know.
func (b builder) settleByRule() {
	b.Set(&b.q.SendersVerdict, FromOpener)
	b.If(bpf.All(b.is(confirmsPath), bpf.Not(b.senderKnowsPath())), func() { b.Set(&b.q.SendersVerdict, ByRule) })
	b.If(bpf.All(b.is(hasFlow), b.isUnanswered()), b.noteIfFromServer)
}

// noteIfFromServer takes a datagram for an answer if its sender's rules in name its source port, and its rules out do not name the other.
func (b builder) noteIfFromServer() {
	q := b.q
	b.Block(func(unknown func()) {
		b.If(bpf.Eq(&q.flow.Ports.Local, &q.flow.Ports.Remote), unknown)
		b.askForPacket(policy.FewPorts)
		b.If(b.peerAllows(route.Out), unknown)
		b.askForFirstPacket(int(route.Out))
		b.Set(&q.ask.among, int(policy.FewPorts))
		b.If(b.peerAllows(route.In), func() { b.add(&q.facts, fromServer) })
	})
}

// denyIfNeverAsked denies a reply if it is certain that the VM has asked for nothing in its flow.
func (b builder) denyIfNeverAsked() {
	flow := &b.q.flow
	isUnasked := bpf.All(bpf.Not(b.isConnection()), has(&flow.Seen, unasked))
	mayHaveAsked := bpf.All(b.is(hasFlow), has(&flow.Seen, answered|guessed), bpf.Not(isUnasked))
	b.If(bpf.Not(mayHaveAsked), func() { b.ifHasAllFlows(func() { b.Return(Denied) }) })
}

// ifHasAllFlows runs then if the port has every flow of the local address. That is never so for the address of a prefix, whose flows go from one member to another.
func (b builder) ifHasAllFlows(then func()) {
	b.If(bpf.All(b.isOwnAddress(), bpf.Not(b.isUntracked())), func() {
		b.ifOwner(func(owner *Flow) { b.If(has(&owner.Seen, hasAll), then) })
	})
}
