package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// MayBeReply is a bit beside the sender's label, in a packet's priority and in the tunnel's header. An Unsettled packet
// has it if its sender's port has a flow that its receiver has opened. The previous release ignores it.
const MayBeReply = route.MaxSet + 1

// markIfAgainstOpener gives MayBeReply to a packet that goes out.
func (b builder) markIfAgainstOpener(verdict bpf.Value) {
	label := &b.SKB.Priority
	b.If(bpf.All(bpf.Eq(verdict, Unsettled), bpf.Ne(label, 0), b.is(hasFlow), b.isAgainstOpener(route.Out)), func() {
		b.Set(label, bpf.Or(label, int(MayBeReply)))
	})
}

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
		isAsItOpened := bpf.All(b.is(hasFlow), bpf.Eq(&q.flow.Opener, int(route.Out)), bpf.Eq(q.flow.ownSet(), b.ownSet()), bpf.Eq(q.flow.stamp(), b.policyStamp()))
		b.If(bpf.All(bpf.Eq(&q.SendersVerdict, Reply), isAsItOpened), passes)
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
			b.If(isUnsettled, func() { b.Return(Denied) })
			passes()
		})
		allows := func(d route.Direction) bpf.Cond {
			return bpf.Eq(b.askPolicy(int(d), &q.flow.Local, b.ownSet()), Allowed)
		}

		bpf.Copy(b.Program, &q.ask.service, &q.service)
		b.Set(&q.ask.among, int(policy.Services))
		b.If(allows(route.Out), func() {
			b.If(isUnsettled, func() { b.Set(&q.SendersVerdict, FromOpener) })
			passes()
		})

		// A packet that has left by a rule which this host lacks may be a reply all the same.
		b.If(b.is(opens|isError|laterFragment), func() { b.Return(Denied) })
		b.If(bpf.All(isUnsettled, bpf.Not(has(&b.SKB.Priority, int(MayBeReply)))), func() { b.Return(Denied) })
		hasOpened := bpf.All(b.is(hasFlow), bpf.Eq(&q.flow.Opener, int(route.Out)), bpf.Not(has(&q.flow.Seen, guessed)))
		b.If(bpf.Not(hasOpened), func() {
			b.If(bpf.Ne(&q.SendersVerdict, Reply), func() { b.Return(Denied) })
			b.denyIfNeverAsked()
		})
		isVouchedFor := bpf.Any(bpf.Eq(&q.SendersVerdict, Reply), has(&q.flow.Seen, answered), b.isConnection())
		b.If(bpf.Not(isVouchedFor), b.denyWhileFlowsAreOnTheirWay)
		b.If(bpf.All(bpf.Eq(told, ReplyToAnyone), bpf.Any(b.isOpen(), b.isUntracked())), passes) // the sender's host has judged both ends
		b.askForFirstPacket(int(route.Out))
		b.If(bpf.Not(allows(route.In)), func() { b.Return(Denied) })
		b.Set(&q.SendersVerdict, Reply)
	})
}

// denyIfNeverAsked denies a reply if it is certain that the VM has sent nothing in its flow.
// That is never so for the address of a prefix, whose flows go from one member to another.
func (b builder) denyIfNeverAsked() {
	flow := &b.q.flow
	hasSent := bpf.All(b.is(hasFlow), has(&flow.Seen, answered|guessed))
	b.If(bpf.All(bpf.Not(hasSent), b.isOwnAddress(), bpf.Not(b.isUntracked())), func() {
		b.ifOwner(func(owner *Flow) { b.If(has(&owner.Seen, hasAll), func() { b.Return(Denied) }) })
	})
}
