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
	b.ifSet(0, func(empty *Set) {
		b.If(bpf.Eq(&empty.Policy, 0), func() { b.Return(0) })
		key := b.ruleKey(&empty.Policy)
		b.Set(&key.Table, int(policy.Labels))
		b.Set(&key.Direction, &q.Direction)
		b.Set((*bpf.Net32)(key.Data[:]), &q.Sender)
		b.If(bpf.Eq(&q.Direction, int(route.Out)), func() { bpf.Copy(b.Program, (*bpf.Net32)(key.Data[:]), &q.Addr) })
		bpf.Copy(b.Program, (*bpf.Net32)(key.Data[4:]), q.Source())
		with, found := b.maps.Rules.Find(b.Program, key)
		b.If(bpf.All(found, bpf.Ne(&with[0], int(policy.KeepLabel))), func() {
			b.Set(&q.Sender, &with[0])
			// In this version the sender is in no group, so nothing is left to settle.
			b.If(bpf.All(bpf.Eq(&q.Sender, 0), bpf.Eq(&q.SendersVerdict, Unsettled)), func() { b.Set(&q.SendersVerdict, ByRule) })
		})
	})
	b.Return(0)
}

// checkBaseline leaves a packet that a rule lets out for its receiver's host to settle, if its label has a route.Baseline that does not allow it.
func (b builder) checkBaseline(verdict bpf.Value) {
	q := b.q
	b.If(bpf.All(bpf.Ne(&b.SKB.Priority, 0), bpf.In(verdict, ByRule, FromOpener)), func() { // the priority has the label
		b.ifSet(bpf.Or(&b.SKB.Priority, int(policy.BaselineSet)), func(baseline *Set) {
			b.Set(&q.ask.policy, &baseline.Policy)
			bpf.Copy(b.Program, &q.ask.service, &q.service)
			b.Set(&q.ask.among, int(policy.Services))
			b.If(bpf.Ne(b.askPolicy(int(route.Out), &q.peer, 0), Allowed), func() { b.Set(verdict, Unsettled) })
		})
	})
}

// Source is for Functions.Relabel: the IPv4 address of the VM that has the packet's source, or else one that no VM has. It shares the working memory.
func (q *Question) Source() *bpf.Net32 { return (*bpf.Net32)(q.ask.peer[:]) }
