// Package firewall is the part of the eBPF program that enforces security groups, and the maps that it uses.
//
// A packet passes a port if a rule allows it, or if it is a reply in a flow whose first packet the rules would still allow.
// So a rule that is taken away ends its connections. Sequence numbers and SCTP's tags are the guests' to check.
//
// Ports in no group keep flows too, so that it is known who opened each when they join one.
//
// A host does not know the groups of the VMs on other hosts, but every packet carries a label for its sender's, and the Verdict of
// its sender's host. So what depends on the receiver's groups is finished by the receiver's host: see checkSender.
package firewall

import (
	"github.com/cilium/ebpf/asm"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/host/kernel/packet"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Verdict is what becomes of a packet. That of the sender's port travels with the packet, and says why it has passed.
type Verdict = uint8

const (
	Denied        = iota
	Allowed       // for a reason that is not told, as by a host of the previous release
	Unsettled     // if its receiver is in the right group
	ByRule        // a rule lets it out
	FromOpener    // likewise, and its sender is known to have opened its flow
	Reply         // in a flow that its receiver has opened
	ReplyToAnyone // likewise, by a rule that names no group, to a VM that would take the packet with no flow
)

// A Question is about one frame at one port. The caller fills in the fields that are exported.
type Question struct {
	Port           route.Port
	Tenant         route.TenantID
	Addr           bpf.Net32    // the VM's own
	Groups         route.Groups // the port's
	Sender         route.SetID  // see relabel
	SendersVerdict Verdict      // only for a packet that comes in
	Direction      route.Direction
	facts          uint16

	// What read finds, besides most facts.
	service        service
	fragmentID     uint32
	peer           packet.Addr6
	fragmentOffset uint16    // of a later fragment; for the first, see Flow.HeaderEnd
	sequenceMiddle bpf.Net16 // see sequence
	sequenceHigh   uint8

	saveFlags uint8 // working memory, for the write to the slot

	Version Version // the port's; the caller fills it in

	// The rest is working memory, which is here as the stack has no room for each function's own.
	policy policy.Digest
	flow   Flow // read sets its Tuple
	slot   uint32
	now    uint32
	ask    ask
	hash   uint64
}

// service is the data of a match in policy.Services.
type service struct {
	protocol, hasPort uint8
	port              bpf.Net16
}

// The bits of Question.facts.
const (
	opens         = 1 << iota // it can only begin a flow, and is never a reply
	handshake                 // of TCP or SCTP
	finishes                  // its sender has no more to say
	resets                    // it ends the connection
	acknowledges              // a TCP segment that is no reset
	testsPath                 // SCTP's HEARTBEAT, with which each further path of an association begins
	confirmsPath              // its HEARTBEAT ACK
	isError                   // an ICMP error, and the Tuple is that of the packet which it quotes
	noFlow                    // any other ICMP but a ping
	firstFragment             // of several
	laterFragment
	hasFlow     // Question.flow is a copy of one that was found
	flowChanged // and has yet to be saved
	needsRuleIn // see checkReceiver
	fromServer  // see noteIfFromServer
)

// Functions are what a program calls to have a frame judged: first Relabel, then Read, which returns
// zero if its headers are cut short or could hide something, and then Judge, which returns a Verdict.
type Functions struct {
	Relabel bpf.Function[Question]
	Read    bpf.Function[Question]
	Judge   [2]bpf.Function[Question] // by direction
}

// A builder writes one of the functions.
type builder struct {
	packet.Buffer
	*shared
	q *Question
}

type shared struct {
	maps             Maps
	lookUp, findFlow bpf.Function[Question]
}

// New generates the functions.
func New(maps Maps) Functions {
	s := &shared{maps: maps}
	function := func(name string, body func(builder)) bpf.Function[Question] {
		return bpf.NewFunction(name, func(p *bpf.Program, q *Question) {
			body(builder{packet.Buffer{Program: p, SKB: bpf.Context[packet.SKB](p)}, s, q})
		})
	}
	s.lookUp = function("perch_rules", builder.lookUpRules)
	s.findFlow = function("perch_find_flow", builder.searchSlots)
	return Functions{function("perch_relabel", builder.relabel), function("perch_read", builder.read), [2]bpf.Function[Question]{
		route.In:  function("perch_judge_in", func(b builder) { b.judge(route.In) }),
		route.Out: function("perch_judge_out", func(b builder) { b.judge(route.Out) }),
	}}
}

func has(bits bpf.Value, any int) bpf.Cond { return bpf.Ne(bpf.And(bits, any), 0) }

func (b builder) is(facts int) bpf.Cond { return has(&b.q.facts, facts) }

func (b builder) add(bits *uint16, more int) { b.Set(bits, bpf.Or(bits, more)) }

func (b builder) isOpen() bpf.Cond { return bpf.Eq(&b.q.Groups, 0) }

func (b builder) isUntracked() bpf.Cond { return has(&b.q.Groups, int(route.GroupsOf(0, true))) }

// judge returns the verdict on a packet. A later fragment has no ports, and gets the verdict of its datagram's first.
func (b builder) judge(d route.Direction) {
	q := b.q
	b.Block(func(known func()) {
		b.If(b.isOpen(), known)
		takePolicy := func(own *Set) {
			bpf.Copy(b.Program, &q.policy, &own.Policy)
			known()
		}
		b.ifSet(b.ownSet(), takePolicy)
		b.ifSet(0, func(*Set) { b.Return(Denied) })
		// The whole version has gone. When a host goes back, the agent of 87a1b11d keeps only version zero, and may get to this port seconds later.
		b.Set(&q.Version, 0)
		b.ifSet(b.ownSet(), takePolicy)
		b.Return(Denied)
	})
	b.Set(&q.now, bpf.ShiftRight(b.Call(asm.FnKtimeGetCoarseNs), tickBits))

	canBeDenied := bpf.Any(bpf.Not(b.isOpen()), bpf.Ne(&q.Sender, 0))
	b.If(bpf.All(b.is(laterFragment), canBeDenied), func() {
		b.nameFragments(d)
		b.If(bpf.All(b.found(), bpf.Not(bpf.Below(&q.fragmentOffset, &q.flow.HeaderEnd))), func() {
			isUnderWay := bpf.Above(&q.flow.Expires, bpf.Add(&q.now, fragmentLife-fragmentGrace))
			b.If(bpf.Any(isUnderWay, bpf.Eq(&q.flow.Policy, &q.policy)), func() { b.Return(&q.flow.Verdicts[d]) })
		})
	})
	isTracked := bpf.Not(bpf.Any(b.is(laterFragment|noFlow), b.isUntracked()))
	b.If(bpf.All(isTracked, b.found()), func() { b.add(&q.facts, hasFlow) })
	if d == route.In {
		b.checkSender()
	}
	verdict := b.Let(Denied)
	b.Block(func(judged func()) {
		b.If(bpf.All(isTracked, bpf.Not(b.is(isError))), func() {
			b.Set(verdict, b.track(d))
			judged()
		})
		b.If(b.is(hasFlow), func() { b.allowIfRelated(d) })
		b.Set(verdict, b.byRules(d))
	})
	b.If(bpf.Eq(verdict, Allowed), func() { b.Set(verdict, ByRule) })
	if d == route.Out {
		b.checkBaseline(verdict)
		b.describeReply(verdict)
		b.markKnownPath(verdict)
	} else {
		b.If(bpf.All(b.isUntracked(), bpf.Ne(verdict, Denied), bpf.Not(b.is(isError|laterFragment|noFlow))), b.noteAsker)
	}
	b.If(bpf.All(b.is(firstFragment), canBeDenied, bpf.Ne(verdict, Denied)), func() {
		b.nameFragments(d)
		b.findFlow.Call(b.Program, q)
		b.Set(&q.flow.Verdicts[d], verdict)
		b.Set(&q.flow.Policy, &q.policy)
		b.Set(&q.flow.HeaderEnd, &q.fragmentOffset)
		b.Set(&q.flow.Expires, bpf.Add(&q.now, fragmentLife))
		b.saveFlow()
	})
	b.Return(verdict)
}

func (b builder) ownSet() bpf.Value { return bpf.And(&b.q.Groups, int(route.MaxSet)) }

// nameFragments turns the packet's tuple into that of its datagram.
func (b builder) nameFragments(d route.Direction) {
	t := &b.q.flow.Tuple
	b.Set(&t.Kind, fragments+int(d))
	b.Set(&t.Ports.Local, &b.q.fragmentID)
	b.Set(&t.Ports.Remote, bpf.ShiftRight(&b.q.fragmentID, 16))
	b.If(bpf.Eq(&t.Family, int(policy.Addresses6)), func() { b.Set(&t.Protocol, 0) }) // RFC 8200 §4.5: only the first fragment's counts
}

// allowIfRelated allows an ICMP error about a flow that the rules still allow. One about a flow
// with another VM of the tenant must come from that VM, as there is no router between the two.
func (b builder) allowIfRelated(d route.Direction) {
	flow := &b.q.flow
	b.Block(func(unrelated func()) {
		if d == route.In {
			fromThirdParty := bpf.Differ(&b.q.peer, &flow.Remote)
			b.If(fromThirdParty, func() { b.ifVMsAddress(&flow.Remote, unrelated) })
			// Until a reply comes, the flow's packets are taken to go by way of the VM that has passed the error on.
			b.If(bpf.Any(bpf.Not(fromThirdParty), bpf.Eq(&flow.Peer, 0)), func() { b.Set(&flow.Peer, &b.q.Sender) })
		}
		b.If(bpf.Eq(b.byOpenersRules(&flow.Peer), Allowed), func() { b.Return(Allowed) })
	})
}
