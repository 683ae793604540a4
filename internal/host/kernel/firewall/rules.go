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
	policy    policy.Digest
	peer      packet.Addr6
	service   service
	peerSet   route.SetID
	direction route.Direction
	addresses policy.Table // the peer's; zero to leave out the rules that name no group
}

// unknownSet is the set of a VM that a packet has yet to reach.
const unknownSet = 0xffff

// byRules returns what the port's rules say of the packet itself.
func (b builder) byRules(d route.Direction) bpf.Value {
	q := b.q
	bpf.Copy(b.Program, &q.ask.service, &q.service)
	if d == route.In {
		return b.askOwnPolicy(int(d), &q.peer, &q.Sender)
	}
	return b.askOwnPolicy(int(d), &q.peer, unknownSet)
}

// byOpenersRules returns what the port's rules say of the first packet of the flow. That is never Unsettled.
func (b builder) byOpenersRules() bpf.Value {
	flow, s := &b.q.flow, &b.q.ask.service
	b.Set(s, 0)
	b.Set(&s.protocol, &flow.Protocol)
	b.If(bpf.Eq(&flow.Kind, byPorts), func() {
		b.Set(&s.hasPort, 1)
		b.Set(&s.port, &flow.Ports.Local)
		b.If(bpf.Eq(&flow.Opener, int(route.Out)), func() { b.Set(&s.port, &flow.Ports.Remote) })
	})
	return b.askOwnPolicy(&flow.Opener, &flow.Remote, &flow.Peer)
}

func (b builder) askOwnPolicy(direction bpf.Value, peer *packet.Addr6, peerSet bpf.Value) bpf.Value {
	q := b.q
	b.Set(&q.ask.policy, &q.policy)
	b.Set(&q.ask.direction, direction)
	b.Set(&q.ask.peerSet, peerSet)
	b.Set(&q.ask.addresses, &q.flow.Family)
	bpf.Copy(b.Program, &q.ask.peer, peer)
	return b.lookUp.Call(b.Program, q)
}

// settle denies a packet unless a rule of its sender's lets it out to one of the port's groups.
func (b builder) settle() {
	q := b.q
	b.ifSet(&q.Sender, func(sender *Set) { b.Set(&q.ask.policy, &sender.Policy) }) // or else it stays zero, which has no rules
	bpf.Copy(b.Program, &q.ask.service, &q.service)
	b.Set(&q.ask.direction, int(route.Out))
	b.Set(&q.ask.peerSet, b.ownSet())
	b.If(bpf.Ne(b.lookUp.Call(b.Program, q), Allowed), func() { b.Return(Denied) })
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

// lookUpRules returns the verdict on the question's ask.
func (b builder) lookUpRules() {
	ask := &b.q.ask
	key := b.ruleKey(&ask.policy)
	b.Set(&key.Direction, &ask.direction)
	b.Set((*[4]byte)(key.Data[:]), &ask.service)
	forService, found := b.maps.Rules.Find(b.Program, key)
	b.If(bpf.Not(found), func() { b.Return(Denied) })

	try := func(verdict int) {
		b.Block(func(func()) {
			forPeer, found := b.maps.Rules.Find(b.Program, key)
			var both bpf.Value = 0
			for i := range forPeer {
				both = bpf.Or(both, bpf.And(&forService[i], &forPeer[i]))
			}
			b.If(bpf.All(found, bpf.Ne(both, 0)), func() { b.Return(verdict) })
		})
	}
	tryGroup := func(id bpf.Value, verdict int) {
		b.Set((*bpf.Net16)(key.Data[:]), id)
		try(verdict)
	}

	b.If(bpf.Ne(&ask.addresses, 0), func() {
		b.Set(&key.Table, &ask.addresses)
		bpf.Copy(b.Program, &key.Data, &ask.peer)
		try(Allowed)
	})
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
