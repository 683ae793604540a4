package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Only the first path of an SCTP association has an INIT. Each further one begins with heartbeats from both ends (RFC 9260 §5.4),
// which do not say who opened the association. A port's rules do, if they allow only one end to, and have not changed since the path began.

// isNewPath holds if the port has no flow, or one that it has guessed under its present rules.
func (b builder) isNewPath() bpf.Cond {
	flow := &b.q.flow
	return bpf.Any(bpf.Not(b.is(hasFlow)), bpf.All(has(&flow.Seen, guessed), bpf.Eq(flow.stamp(), b.policyStamp())))
}

// ifOpensPath runs then for a heartbeat that a rule has let in, if no rule would let its answer out.
func (b builder) ifOpensPath(then func()) {
	b.If(bpf.All(b.is(testsPath), b.isNewPath()), func() {
		b.askForFirstPacket(int(route.Out))
		b.If(bpf.Ne(b.askOwnPolicy(int(route.Out), &b.q.peer, &b.q.Sender), Allowed), then)
	})
}

// ifConfirmsPath runs then for the answer to a heartbeat, if no rule lets it in, and its sender's host does not know better.
func (b builder) ifConfirmsPath(then func()) {
	b.If(bpf.All(b.is(confirmsPath), b.isNewPath(), bpf.Ne(&b.q.SendersVerdict, FromOpener)), func() {
		b.If(bpf.Ne(b.byRules(route.In), Allowed), then)
	})
}

// markKnownPath is for a packet that goes out. The Unsettled answer to a heartbeat has MayBeReply whichever end is known to have opened its flow.
func (b builder) markKnownPath(verdict bpf.Value) {
	b.If(bpf.All(bpf.Eq(verdict, Unsettled), b.is(confirmsPath), b.hasOpened()), b.setMayBeReply)
}

func (b builder) senderKnowsPath() bpf.Cond {
	return bpf.All(b.mayBeReply(), bpf.Not(b.isLabelled(policy.Untracked)))
}
