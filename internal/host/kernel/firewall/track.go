package firewall

import (
	"math"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	bpf "github.com/kestrel-mobile/perch/internal/host/kernel/bpfgen"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps a port's flows. It needs no agent: a flow that has ended is passed over, and its slot is taken again.

// The bits of Flow.Seen. Those of finished and acknowledged are shifted by a direction.
const (
	finished     = 1
	bothFinished = finished<<route.In | finished<<route.Out
	answered     = 4
	// reset is cleared by any later packet. If the connection has really ended, that packet draws another reset.
	reset = 8
	// guessed marks a connection whose first known segment was not its first. It has no replies until the peer's host confirms its opener.
	guessed = 32
	// acknowledged says that Flow.lastAck has a number for a direction.
	acknowledged = 64
	// unasked marks a flow of datagrams that its peer's port takes for one which an earlier VM at this address has opened.
	unasked = acknowledged
)

// track returns the verdict on a packet that can belong to a flow, and saves what has changed of that flow.
// The flow must have been looked for. Its verdict is valid until the end of the Block.
func (b builder) track(d route.Direction) bpf.Value {
	flow := &b.q.flow
	verdict := b.Let(Denied)
	b.If(bpf.Ne(flow.stamp(), b.policyStamp()), func() { b.Set(flow.stamp(), otherPolicy) })
	b.If(bpf.All(b.is(hasFlow), bpf.Ne(flow.ownSet(), b.ownSet()), bpf.Ne(flow.ownSet(), severalSets)), func() {
		b.Set(flow.ownSet(), severalSets)
		b.add(&b.q.facts, flowChanged)
	})
	b.If(bpf.All(b.is(hasFlow), b.isUnanswered()), b.updateUnanswered)
	b.Block(func(unrenewed func()) {
		b.Block(func(passes func()) {
			b.If(b.is(hasFlow), func() {
				if d == route.In {
					b.hearPeer()
				}
				b.If(b.isAgainstOpener(d), func() {
					b.Set(verdict, b.asReply(d))
					b.If(bpf.In(verdict, Reply, ReplyToAnyone), func() {
						b.note(answered)
						passes()
					})
				})
			})
			b.Block(func(func()) {
				byRules := b.Let(b.byRules(d))
				// It may pass as the request of a new flow, whose answers this one keeps out until it has ended.
				b.If(bpf.All(bpf.Eq(verdict, Unsettled), bpf.Eq(byRules, Unsettled), bpf.Not(b.isConnection())), func() { b.ifMayOpenToPeer(unrenewed) })
				b.If(bpf.All(bpf.Eq(verdict, Unsettled), bpf.Ne(byRules, Allowed)), passes)
				b.Set(verdict, byRules)
			})
			b.If(bpf.Eq(verdict, Denied), unrenewed)
			b.chooseOpener(d, unrenewed)
		})
		b.renew(d)
	})
	b.If(b.is(flowChanged), b.saveFlow)
	if d == route.Out {
		// A VM that forwards for others may see only one direction, and take a reply for the first datagram of a flow.
		isSure := bpf.All(bpf.Not(has(&flow.Seen, guessed)), bpf.Any(b.isConnection(), b.isOwnAddress()))
		b.If(bpf.All(bpf.Eq(verdict, Allowed), bpf.Eq(&flow.Opener, int(d)), isSure), func() { b.Set(verdict, FromOpener) })
	}
	return verdict
}

// policyStamp is the stamp of a flow that begins now, and otherPolicy that of one whose port has had another policy since.
// Neither is the start of the port's digest, or the previous release could take Flow.Verdicts for verdicts that it may believe.
func (b builder) policyStamp() bpf.Value { return bpf.Xor((*[4]byte)(b.q.policy[:]), math.MaxUint32) }

const otherPolicy = 1

// severalSets is the ownSet of a flow that has had packets while its port was in another set.
const severalSets = 0xffff

func (b builder) isConnection() bpf.Cond { return bpf.In(&b.q.flow.Protocol, policy.TCP, policy.SCTP) }

// isOwnAddress holds if the flow's local address is the VM's own, and not one of a prefix. Its IPv6 address ends in its IPv4 one.
func (b builder) isOwnAddress() bpf.Cond {
	return bpf.Not(bpf.Differ((*bpf.Net32)(b.q.flow.Local[12:]), &b.q.Addr))
}

// isAgainstOpener holds if the packet is a reply, should the rules still allow its flow.
func (b builder) isAgainstOpener(d route.Direction) bpf.Cond {
	return bpf.All(bpf.Ne(&b.q.flow.Opener, int(d)), bpf.Not(b.is(opens)), bpf.Not(has(&b.q.flow.Seen, guessed)))
}

// isAsItOpened holds if the port has opened the flow, and has had the same set and rules since.
func (b builder) isAsItOpened() bpf.Cond {
	flow := &b.q.flow
	return bpf.All(b.is(hasFlow), bpf.Eq(&flow.Opener, int(route.Out)), bpf.Eq(flow.ownSet(), b.ownSet()), bpf.Eq(flow.stamp(), b.policyStamp()))
}

// setSeen gives Flow.Seen a value. The flow is saved only if that is news.
func (b builder) setSeen(seen bpf.Value) {
	b.If(bpf.Ne(&b.q.flow.Seen, seen), func() {
		b.Set(&b.q.flow.Seen, seen)
		b.add(&b.q.facts, flowChanged)
	})
}

func (b builder) note(seen int) { b.setSeen(bpf.Or(&b.q.flow.Seen, seen)) }

// begin makes the packet the first of its flow.
func (b builder) begin(d route.Direction) {
	b.Set(&b.q.flow.Opener, int(d))
	b.Set(&b.q.flow.Seen, 0)
	b.Set(b.q.flow.ownSet(), b.ownSet())
	b.Set(b.q.flow.stamp(), b.policyStamp())
	if d == route.In {
		b.Set(&b.q.flow.Peer, &b.q.Sender)
	} else {
		b.If(bpf.Not(b.isConnection()), b.beginUnanswered)
	}
	b.add(&b.q.facts, flowChanged)
}

// hearPeer corrects a flow by what the sender's host says of a packet that comes in. That host may have seen a beginning that this one has missed.
func (b builder) hearPeer() {
	q, flow := b.q, &b.q.flow
	b.If(bpf.Ne(&flow.Peer, &q.Sender), func() {
		b.Set(&flow.Peer, &q.Sender)
		b.add(&q.facts, flowChanged)
	})
	confirm := func() { b.setSeen(bpf.And(&flow.Seen, ^guessed)) }
	b.If(bpf.Eq(&q.SendersVerdict, Reply), confirm)
	b.ifConfirmsPath(confirm)
	bothOpened := bpf.All(bpf.Eq(&q.SendersVerdict, FromOpener), bpf.Eq(&flow.Opener, int(route.Out)), bpf.Not(has(&flow.Seen, answered)))
	b.If(bpf.All(bothOpened, bpf.Not(b.isConnection())), func() {
		b.If(bpf.Eq(b.byRules(route.In), Allowed), func() { b.begin(route.In) })
		b.If(bpf.All(bpf.Eq(&flow.Opener, int(route.Out)), bpf.Not(b.is(fromServer))), b.denyWhileFlowsAreOnTheirWay)
	})
	b.If(bpf.All(bpf.In(&q.SendersVerdict, Allowed, ByRule), b.isUnanswered()), b.yieldIfDenied)
}

// denyWhileFlowsAreOnTheirWay is for a datagram that could pass only as a reply. Until the VM's
// flows have come from its last host, what looked like its first datagram may have been an answer.
func (b builder) denyWhileFlowsAreOnTheirWay() {
	b.ifOwner(func(owner *Flow) {
		b.If(bpf.All(bpf.Below(&b.q.now, owner.acceptsUntil()), bpf.Not(has(&owner.Seen, handedOver))), func() { b.Return(Denied) })
	})
}

// asReply returns Reply or ReplyToAnyone if the rules would still allow the first packet of the flow. It returns Unsettled if they
// would from some group: the peer may have joined that since its last packet, which only its own host can tell.
func (b builder) asReply(d route.Direction) bpf.Value {
	verdict := b.Let(Denied)
	b.Block(func(done func()) {
		try := func(peerSet bpf.Value, ifAllowed int) {
			b.If(bpf.Eq(b.byOpenersRules(peerSet), Allowed), func() {
				b.Set(verdict, ifAllowed)
				done()
			})
		}
		if d == route.Out {
			try(0, ReplyToAnyone)
		}
		try(&b.q.flow.Peer, Reply)
		if d == route.Out {
			b.Set(verdict, b.byOpenersRules(unknownSet))
		}
	})
	return verdict
}

// chooseOpener is for a packet that a rule allows. It runs unrenewed if the packet is neither to begin a flow nor to keep one alive.
func (b builder) chooseOpener(d route.Direction, unrenewed func()) {
	q, flow := b.q, &b.q.flow
	b.Block(func(chosen func()) {
		begin := func() {
			b.begin(d)
			chosen()
		}
		b.If(bpf.All(b.is(hasFlow), bpf.Not(has(&flow.Seen, guessed))), func() {
			b.If(bpf.All(b.is(opens), bpf.Any(bpf.Ne(&flow.Opener, int(d)), has(&flow.Seen, bothFinished|reset))), begin)
			// The flow's rule has gone. If this packet took the flow over, those of the opener would pass again, as replies.
			b.If(bpf.All(bpf.Ne(&flow.Opener, int(d)), bpf.Not(b.isConnection())), unrenewed)
			if d == route.Out {
				b.ifSentInVain(unrenewed)
			}
			chosen()
		})
		if d == route.In {
			b.If(bpf.Eq(&q.SendersVerdict, Reply), func() {
				b.If(bpf.Not(b.isConnection()), func() {
					b.ifHasAllFlows(func() {
						b.begin(d)
						b.note(unasked)
						chosen()
					})
				})
				unrenewed() // in a flow that this port has lost, and that only its VM may begin again
			})
		}
		b.If(bpf.Any(b.is(opens), bpf.Not(b.isConnection())), begin)

		// The segment is from the middle of a connection, which either end may have opened.
		if d == route.In {
			b.If(bpf.Eq(&q.SendersVerdict, FromOpener), begin)
			b.ifOpensPath(begin)
		}
		b.ifToNamedPort(d, begin)
		if d == route.In {
			unrenewed()
		}
		b.If(bpf.Not(b.is(hasFlow)), func() {
			b.begin(d)
			b.note(guessed)
		})
	})
}

// renew notes what closes a connection, and gives a flow its end if it has changed, or is due to get a later one.
func (b builder) renew(d route.Direction) {
	q, flow := b.q, &b.q.flow
	expires := b.Let(bpf.Add(&q.now, shortLife))
	b.If(b.isConnection(), func() {
		b.If(b.is(finishes), func() { b.note(finished << d) })
		b.If(b.is(resets), func() { b.noteReset(d) })
		b.If(bpf.Not(b.is(resets)), func() { b.setSeen(bpf.And(&flow.Seen, ^reset)) })
		b.If(b.is(acknowledges), func() { b.noteAcknowledgement(d) })
		closed := bpf.Any(bpf.Eq(bpf.And(&flow.Seen, bothFinished), bothFinished), has(&flow.Seen, reset))
		established := bpf.All(has(&flow.Seen, answered), bpf.Not(closed), bpf.Not(b.is(handshake)))
		b.If(established, func() { b.Set(expires, bpf.Add(&q.now, connectionLife)) })
	})
	b.If(bpf.Any(b.is(flowChanged), bpf.Above(expires, bpf.Add(&flow.Expires, refreshAfter))), func() {
		b.Set(&flow.Expires, expires)
		b.add(&q.facts, flowChanged)
	})
}

// found looks for the flow that has the question's tuple, and copies it there. The condition is valid until the next call.
func (b builder) found() bpf.Cond { return bpf.Ne(b.findFlow.Call(b.Program, b.q), 0) }

func (b builder) flowKey() *FlowKey {
	key := bpf.Constant(b.Program, keyOfFlow(0, 0))
	bpf.CopyBytes(b.Program, &key.Port, &b.q.Port)
	return key
}

// searchSlots is the body of found. It leaves in the question the slot that the flow has, or is to have.
// Hosts hand flows to each other with their hashes, so the hash and slotOf never change.
func (b builder) searchSlots() {
	const golden = -0x61c8864680b583eb // 2⁶⁴ divided by the golden ratio, as a signed number
	q := b.q
	hash := &q.hash
	b.Set(hash, &q.Port)
	for _, word := range append(bpf.Words(b.Program, &q.flow.Tuple), 0) {
		b.Set(hash, bpf.Mul(bpf.Xor(bpf.Xor(hash, bpf.ShiftRight(hash, 32)), word), golden))
	}
	b.Set(&q.flow.Hash, bpf.ShiftRight(hash, 32))

	key := b.flowKey()
	soonest := b.Let(1 << 32)
	for try := range slotsPerFlow {
		step := bpf.Or(bpf.ShiftRight(&q.flow.Hash, 16), 1)
		b.Set(&key.Slot, bpf.Add(bpf.And(bpf.Add(bpf.Mul(step, try), &q.flow.Hash), FlowsPerPort-1), 1))
		b.If(bpf.Not(b.isFlow()), func() { b.Set(&key.Slot, bpf.Add(&key.Slot, FlowsPerPort)) })
		b.Block(func(next func()) {
			there, taken := b.maps.Flows.Find(b.Program, key)
			offer := func(expires bpf.Value, saveFlags int) {
				b.If(bpf.Below(expires, soonest), func() {
					b.Set(soonest, expires)
					b.Set(&q.slot, &key.Slot)
					b.Set(&q.saveFlags, saveFlags)
				})
				next()
			}
			b.If(bpf.Not(taken), func() { offer(0, unix.BPF_NOEXIST) }) // the agent may be importing this very flow
			b.If(bpf.Below(&there.Expires, &q.now), func() { offer(0, unix.BPF_ANY) })
			b.If(bpf.Differ(&there.Tuple, &q.flow.Tuple), func() { offer(&there.Expires, unix.BPF_ANY) })
			bpf.Copy(b.Program, &q.flow, there)
			b.Set(&q.slot, &key.Slot)
			b.Set(&q.saveFlags, unix.BPF_ANY)
			b.Return(1)
		})
	}
	b.If(bpf.Ne(soonest, 0), b.noteLoss) // a live flow may be replaced
	b.Return(0)
}

// isFlow holds unless the question's tuple is that of another kind of record.
func (b builder) isFlow() bpf.Cond { return bpf.Below(&b.q.flow.Kind, fragments) }

// noteLoss clears Owner.HasAll, if what is lost is a flow.
func (b builder) noteLoss() {
	b.If(b.isFlow(), func() { b.ifOwner(func(owner *Flow) { b.Set(&owner.Seen, bpf.And(&owner.Seen, ^hasAll)) }) })
}

// ifOwner runs then with the record of the VM that the port's flows belong to, if the agent has written one.
func (b builder) ifOwner(then func(*Flow)) {
	b.Block(func(func()) {
		owner, found := b.maps.Flows.Find(b.Program, b.flowKey())
		b.If(found, func() { then(owner) })
	})
}

// slotOf is the slot that searchSlots looks at in one of its tries.
func slotOf(hash uint32, try int) uint32 { return (hash+uint32(try)*(hash>>16|1))%FlowsPerPort + 1 }

// saveFlow fails only for want of memory, or if a free slot has just been taken. The flow's replies are then denied, until its next packet tries again.
func (b builder) saveFlow() {
	b.Block(func(func()) {
		key := b.flowKey()
		b.Set(&key.Slot, &b.q.slot)
		result := b.Call(asm.FnMapUpdateElem, bpf.PointerTo(b.maps.Flows.Map), bpf.AddressOf(key), bpf.AddressOf(&b.q.flow), &b.q.saveFlags)
		b.If(bpf.All(bpf.Ne(result, 0), bpf.Not(b.is(hasFlow))), b.noteLoss)
	})
}
