package firewall

import (
	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file looks packets up in the tables of policy.Compile.

// An ask is a policy.Packet, and the policy to look it up in.
type ask struct {
	policy          policy.Digest
	peer            packet.Addr6
	service         service
	peerSet         route.SetID
	direction       route.Direction
	addresses       policy.Table    // the peer's
	among           policy.Table    // Services for all rules, or FewPorts
	part            uint8           // which of the policy's parts, from 1; zero for its own rules
	ofPart, verdict Verdict         // what that part says, and what all have said so far
	tracking        policy.Tracking // no part of the ask, but the Question has no other room for what relabel finds
	_               [3]byte
}

// unknownSet is the set of a VM that a packet has yet to reach.
const unknownSet = 0xffff

// byRules returns what the port's rules say of the packet itself.
func (b builder) byRules(d route.Direction) bpf.Value { return b.bySomeRules(d, policy.Services) }

// ifToNamedPort runs then if a rule allows the packet by naming its destination port, which is then taken to be a server's.
func (b builder) ifToNamedPort(d route.Direction, then func()) {
	b.If(bpf.Not(b.isOpen()), func() { b.If(bpf.Ne(b.bySomeRules(d, policy.FewPorts), Denied), then) })
}

func (b builder) bySomeRules(d route.Direction, among policy.Table) bpf.Value {
	q := b.q
	b.askForPacket(among)
	if d == route.In {
		return b.askOwnPolicy(int(d), &q.peer, &q.Sender)
	}
	return b.askOwnPolicy(int(d), &q.peer, unknownSet)
}

// byOpenersRules returns what the port's rules say of the first packet of the flow, if the peer is in a set.
func (b builder) byOpenersRules(peerSet bpf.Value) bpf.Value {
	flow := &b.q.flow
	b.askForFirstPacket(&flow.Opener)
	return b.askOwnPolicy(&flow.Opener, &flow.Remote, peerSet)
}

// askForPacket puts in the ask the packet's own service.
func (b builder) askForPacket(among policy.Table) {
	bpf.Copy(b.Program, &b.q.ask.service, &b.q.service)
	b.Set(&b.q.ask.among, int(among))
}

// askForFirstPacket puts in the ask the service of the flow's packets that pass this port in a direction.
func (b builder) askForFirstPacket(opener bpf.Value) {
	flow, s := &b.q.flow, &b.q.ask.service
	b.Set(&b.q.ask.among, int(policy.Services))
	b.Set(s, 0)
	b.Set(&s.protocol, &flow.Protocol)
	b.If(bpf.Eq(&flow.Kind, byPorts), func() {
		b.Set(&s.hasPort, 1)
		b.Set(&s.port, &flow.Ports.Local)
		b.If(bpf.Eq(opener, int(route.Out)), func() { b.Set(&s.port, &flow.Ports.Remote) })
	})
}

// askOwnPolicy allows all at a port in no group. Its result is valid until the end of the Block.
func (b builder) askOwnPolicy(direction bpf.Value, peer *packet.Addr6, peerSet bpf.Value) bpf.Value {
	verdict := b.Let(Allowed)
	b.If(bpf.Not(b.isOpen()), func() {
		b.Set(&b.q.ask.policy, &b.q.policy)
		b.Set(verdict, b.askPolicy(direction, peer, peerSet))
	})
	return verdict
}

// peerAllows looks this VM up in the ask's policy, which is that of the other end. The condition is valid until the next ask.
func (b builder) peerAllows(d route.Direction) bpf.Cond {
	return bpf.Eq(b.askPolicy(int(d), &b.q.flow.Local, b.ownSet()), Allowed)
}

func (b builder) askPolicy(direction bpf.Value, peer *packet.Addr6, peerSet bpf.Value) bpf.Value {
	q := b.q
	b.Set(&q.ask.direction, direction)
	b.Set(&q.ask.peerSet, peerSet)
	b.Set(&q.ask.addresses, &q.flow.Family)
	bpf.Copy(b.Program, &q.ask.peer, peer)
	// The stack has no room for a function that would go through the parts.
	b.Set(&q.ask.verdict, Denied)
	b.Block(func(done func()) {
		for part := range 1 + policy.MaxParts {
			b.Set(&q.ask.part, part)
			b.Set(&q.ask.ofPart, b.lookUp.Call(b.Program, q))
			b.If(bpf.Eq(&q.ask.ofPart, noSuchPart), done)
			b.If(bpf.Ne(&q.ask.ofPart, Denied), func() { b.Set(&q.ask.verdict, &q.ask.ofPart) })
			b.If(bpf.Eq(&q.ask.verdict, Allowed), done)
		}
	})
	return &q.ask.verdict
}

// ifSet runs then if the kernel has one of the tenant's sets.
func (b builder) ifSet(id bpf.Value, then func(*Set)) {
	b.Block(func(func()) {
		key := bpf.Constant(b.Program, KeyOfSet(0, 0))
		b.Set(&key.Tenant, &b.q.Tenant)
		b.Set(&key.ID, bpf.Or(bpf.ShiftLeft(&b.q.Version, versionShift), id))
		set, found := b.maps.Sets.Find(b.Program, key)
		b.If(found, func() { then(set) })
	})
}

func (b builder) ruleKey(of *policy.Digest) *RuleKey {
	key := bpf.Constant(b.Program, KeyOfRule(policy.Digest{}, policy.Match{Bits: 128}))
	bpf.Copy(b.Program, &key.Policy, of)
	return key
}

// ifVMsAddress runs then for an address in one of the tenant's own networks.
func (b builder) ifVMsAddress(addr *packet.Addr6, then func()) {
	key := b.ruleKey(&b.q.policy)
	b.Set(&key.Table, int(policy.Networks))
	bpf.Copy(b.Program, &key.Data, addr)
	_, found := b.maps.Rules.Find(b.Program, key)
	b.If(found, then)
}

// noSuchPart is what lookUpRules returns past a policy's last part. It is no Verdict.
const noSuchPart = 0xff

// lookUpRules returns the verdict of one part of a policy on the question's ask.
func (b builder) lookUpRules() {
	ask := &b.q.ask
	key := b.ruleKey(&ask.policy)
	b.If(bpf.Ne(&ask.part, 0), func() {
		b.Set(&key.Table, int(policy.Parts))
		b.Set(&key.Data[0], &ask.part)
		entry, found := b.maps.Rules.Find(b.Program, key)
		b.If(bpf.Not(found), func() { b.Return(noSuchPart) })
		bpf.CopyBytes(b.Program, &key.Policy, &entry[0])
		b.Set(&key.Table, int(policy.Services))
	})
	b.Set(&key.Direction, &ask.direction)
	b.Set((*[4]byte)(key.Data[:]), &ask.service)
	forService, found := b.maps.Rules.Find(b.Program, key)
	b.If(bpf.Not(found), func() { b.Return(Denied) })

	b.Set(&key.Table, &ask.among)
	among, found := b.maps.Rules.Find(b.Program, key)
	b.If(bpf.Not(found), func() { b.Return(Denied) })

	try := func(verdict int) {
		b.Block(func(func()) {
			forPeer, found := b.maps.Rules.Find(b.Program, key)
			var all bpf.Value = 0
			for i := range forPeer {
				all = bpf.Or(all, bpf.And(bpf.And(&forService[i], &among[i]), &forPeer[i]))
			}
			b.If(bpf.All(found, bpf.Ne(all, 0)), func() { b.Return(verdict) })
		})
	}
	tryGroup := func(id bpf.Value, verdict int) {
		b.Set((*bpf.Net16)(key.Data[:]), id)
		try(verdict)
	}

	b.Set(&key.Table, &ask.addresses)
	bpf.Copy(b.Program, &key.Data, &ask.peer)
	try(Allowed)
	b.If(bpf.Eq(&ask.peerSet, 0), func() { b.Return(Denied) })
	b.Set(&key.Table, int(policy.PeerGroups))
	b.If(bpf.Eq(&ask.peerSet, unknownSet), func() {
		tryGroup(policy.AnyGroup, Unsettled)
		b.Return(Denied)
	})
	tryGroup(&ask.peerSet, Allowed) // a set of one group has that group's id
	b.ifSet(&ask.peerSet, func(peer *Set) {
		for i := range peer.Groups {
			b.If(bpf.Eq(&peer.Groups[i], 0), func() { b.Return(Denied) })
			tryGroup(&peer.Groups[i], Allowed)
		}
	})
	b.Return(Denied)
}
