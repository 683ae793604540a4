package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// relabel looks Question.Sender up in policy.Labels. For a packet that comes in, it turns a label into the set
// that the sender has in the port's version. For one that goes out, it turns the port's set into the label to send.
func (b builder) relabel() {
	q := b.q
	b.ifRelabelling(func(key *RuleKey) {
		b.Set(&key.Direction, &q.Direction)
		b.Set((*bpf.Net32)(key.Data[:]), &q.Sender)
		b.If(bpf.Eq(&q.Direction, int(route.Out)), func() { bpf.Copy(b.Program, (*bpf.Net32)(key.Data[:]), &q.Addr) })
		bpf.Copy(b.Program, (*bpf.Net32)(key.Data[4:]), q.Source())
	}, func(with, tracking bpf.Value) {
		b.Set(&q.Sender, with)
		b.Set(&q.ask.tracking, tracking)
		// In this version the sender is in no group, so nothing is left to settle.
		b.If(bpf.All(bpf.Eq(&q.Sender, 0), bpf.Eq(&q.SendersVerdict, Unsettled)), func() { b.Set(&q.SendersVerdict, ByRule) })
	})
	b.Return(0)
}

// ifRegrouped runs then with the set and the policy.Tracking of the VM at an address, if some host may lack a change of those.
func (b builder) ifRegrouped(vm *bpf.Net32, then func(set, tracking bpf.Value)) {
	b.ifRelabelling(func(key *RuleKey) {
		b.Set(&key.Direction, int(route.In))
		b.Set((*bpf.Net32)(key.Data[:]), int(policy.NoLabel))
		bpf.Copy(b.Program, (*bpf.Net32)(key.Data[4:]), vm)
	}, then)
}

// ifSendsAsTracked runs then if what the port sends from the flow's local address has the label of a tracked VM.
func (b builder) ifSendsAsTracked(then func()) {
	b.ifRelabelling(func(key *RuleKey) {
		b.Set(&key.Direction, int(route.Out))
		bpf.Copy(b.Program, (*bpf.Net32)(key.Data[:]), &b.q.Addr)
		b.If(b.isOwnAddress(), func() { bpf.Copy(b.Program, (*bpf.Net32)(key.Data[4:]), &b.q.Addr) })
	}, func(_, tracking bpf.Value) { b.If(bpf.Eq(tracking, int(policy.Tracked)), then) })
}

// ifRelabelling runs then if the port's version has a policy.Relabelling for the key that fill completes.
func (b builder) ifRelabelling(fill func(*RuleKey), then func(with, tracking bpf.Value)) {
	b.ifSet(0, func(empty *Set) {
		b.If(bpf.Ne(&empty.Policy, 0), func() {
			key := b.ruleKey(&empty.Policy)
			b.Set(&key.Table, int(policy.Labels))
			fill(key)
			entry, found := b.maps.Rules.Find(b.Program, key)
			b.If(bpf.All(found, bpf.Ne(&entry[0], int(policy.KeepLabel))), func() { then(&entry[0], &entry[1]) })
		})
	})
}

// checkBaseline leaves a packet that a rule lets out for its receiver's host to settle, if its label has a route.Baseline that does not allow it.
func (b builder) checkBaseline(verdict bpf.Value) {
	q := b.q
	b.If(bpf.All(bpf.Ne(&b.SKB.Priority, 0), bpf.In(verdict, ByRule, FromOpener)), func() { // the priority has the label
		b.ifSet(bpf.Or(&b.SKB.Priority, int(policy.BaselineSet)), func(baseline *Set) {
			b.Set(&q.ask.policy, &baseline.Policy)
			b.askForPacket(policy.Services)
			b.If(bpf.Ne(b.askPolicy(int(route.Out), &q.peer, 0), Allowed), func() { b.Set(verdict, Unsettled) })
		})
	})
}

// Source is for Functions.Relabel: the IPv4 address of the VM that has the packet's source, or else one that no VM has. It shares the working memory.
func (q *Question) Source() *bpf.Net32 { return (*bpf.Net32)(q.ask.peer[:]) }
