package dataplane

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// When a VM moves, its old host sends its flows to the new one, or the replies to its connections would be denied there.
// They travel as pings do, signed and in the tunnel, and each datagram is acknowledged. custody.go says when.

const (
	// window bounds the datagrams that are on their way to one host, for all VMs. Between busy hosts, each round trip takes milliseconds.
	window = 256
	// A datagram is sent again after resendAfter, and then ever less often.
	resendAfter = 100 * time.Millisecond

	importers     = 8
	waitingAtMost = 1024 // datagrams that wait for an importer; any more are dropped
)

// handoverAddr is the inner destination of those datagrams.
var handoverAddr = netip.AddrFrom4([4]byte{169, 254, 0, 3})

// handoverHead begins each datagram. Flows follow, unless it is an acknowledgement, and then the signature.
// The first flow is the record of their owner, and the last datagram has only that. The previous release sends no such record, and ignores one.
type handoverHead struct {
	Format flowFormat
	Serial uint64 // random
	Tenant route.TenantID
	Addr   [4]byte
	Port   route.Port
}

// A parcel is a datagram of flows that has come.
type parcel struct {
	from       netip.AddrPort
	head       handoverHead
	owner      firewall.Owner
	namesOwner bool
	flows      []firewall.Flow
}

func (p parcel) isLast() bool { return p.namesOwner && len(p.flows) == 0 }

// handovers sends flows to other hosts, and receives theirs.
type handovers struct {
	config Config
	// outbox is sent by one goroutine. Many would queue for the socket's lock, and on a busy host each then waits for a processor in turn.
	outbox chan outgoing

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	windows sync.Map // from a host's address to a channel, which has an item for each datagram on its way there
	unacked sync.Map // from a serial to a channel, which its acknowledgement closes

	waiting chan unopened
	queued  sync.Map // the serials of those, so that a repeat adds no work
}

type outgoing struct {
	to       netip.Addr
	datagram packet
}

type unopened struct {
	from  netip.AddrPort
	head  handoverHead
	flows []byte
}

// newHandovers has take called, by several goroutines, for each parcel. One that is taken is acknowledged.
func newHandovers(config Config, send func(netip.Addr, []byte) error, take func(parcel) (taken bool)) *handovers {
	h := &handovers{config: config, outbox: make(chan outgoing, waitingAtMost), waiting: make(chan unopened, waitingAtMost)}
	h.ctx, h.stop = context.WithCancel(context.Background())
	h.running.Go(func() { h.sendAll(send) })
	for range importers {
		h.running.Go(func() { h.importAll(take) })
	}
	return h
}

func (h *handovers) close() {
	h.stop()
	h.running.Wait()
}

func (h *handovers) send(to netip.Addr, datagram packet) {
	select {
	case h.outbox <- outgoing{to, datagram}:
	case <-h.ctx.Done():
	}
}

func (h *handovers) sendAll(send func(netip.Addr, []byte) error) {
	for {
		select {
		case o := <-h.outbox:
			_ = send(o.to, o.datagram) // flows are sent again until they are acknowledged
		case <-h.ctx.Done():
			return
		}
	}
}

func sleep(ctx context.Context, d time.Duration) (slept bool) {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

var errNotTaken = errors.New("that host does not take them")

// handOver returns once a host has all of a VM's flows. It gives up only if that host has left one datagram unanswered for acceptFor.
func (h *handovers) handOver(ctx context.Context, to netip.Addr, format flowFormat, owner firewall.Owner, flows []firewall.Flow) error {
	head := handoverHead{Format: format, Tenant: owner.Tenant, Addr: owner.Addr, Port: owner.Port}
	nextBody := func() (body []byte) {
		body, flows = format.encode(owner, flows)
		return body
	}
	// The first goes alone, so that a host which does not want this VM's flows holds up no other's.
	if len(flows) > 0 {
		if err := h.deliver(ctx, to, head, nextBody()); err != nil {
			return err
		}
	}
	stored, _ := h.windows.LoadOrStore(to, make(chan struct{}, window))
	onTheirWay := stored.(chan struct{})
	sending, rest := errgroup.WithContext(ctx)
	for len(flows) > 0 {
		body := nextBody()
		select {
		case onTheirWay <- struct{}{}:
		case <-rest.Done():
			return errors.Join(sending.Wait(), ctx.Err())
		}
		sending.Go(func() error {
			defer func() { <-onTheirWay }()
			return h.deliver(rest, to, head, body)
		})
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	return h.deliver(ctx, to, head, nextBody())
}

// deliver sends one datagram until it is acknowledged.
func (h *handovers) deliver(ctx context.Context, to netip.Addr, head handoverHead, body []byte) error {
	head.Serial = rand.Uint64()
	acked := make(chan struct{})
	h.unacked.Store(head.Serial, acked)
	defer h.unacked.Delete(head.Serial)
	datagram := h.encode(head, body)
	for began := time.Now(); time.Since(began) < acceptFor; {
		h.send(to, datagram)
		waited := time.Since(began)
		select {
		case <-acked:
			return nil
		case <-time.After(max(resendAfter, min(waited, time.Second), waited/16)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errNotTaken
}

func (h *handovers) encode(head handoverHead, body []byte) packet {
	payload, _ := binary.Append(nil, binary.BigEndian, head) // it has a fixed size, so that cannot fail
	payload = append(slices.Grow(payload, len(body)+probe.TagSize), body...)
	return appendPacket(nil, pingTenant, handoverAddr, append(payload, probe.NewSigner(h.config.ProbeKey).Tag(payload)...))
}

// receive takes flows or an acknowledgement, and reports whether the datagram was well formed.
// It never waits, as its caller also reads pings and probes.
func (h *handovers) receive(p packet, from netip.AddrPort, signer *probe.Signer) (wellFormed bool) {
	var head handoverHead
	payload := p.probe()
	n, err := binary.Decode(payload, binary.BigEndian, &head)
	if err != nil || len(payload) < n+probe.TagSize || head.Format != plainFlows && head.Format != packedFlows || !signer.Signed(payload) {
		return false
	}
	flows := payload[n : len(payload)-probe.TagSize]
	if len(flows) == 0 {
		if acked, waits := h.unacked.LoadAndDelete(head.Serial); waits {
			close(acked.(chan struct{}))
		}
		return true
	}
	if _, isRepeat := h.queued.LoadOrStore(head.Serial, nil); !isRepeat {
		select {
		case h.waiting <- unopened{from, head, flows}:
		default:
			h.queued.Delete(head.Serial)
		}
	}
	return true
}

func (h *handovers) importAll(take func(parcel) bool) {
	for {
		select {
		case u := <-h.waiting:
			if take(u.open()) {
				h.send(u.from.Addr(), h.encode(u.head, nil))
			}
			h.queued.Delete(u.head.Serial)
		case <-h.ctx.Done():
			return
		}
	}
}

func (u unopened) open() parcel {
	p := parcel{from: u.from, head: u.head, flows: u.head.Format.decode(u.flows)}
	if len(p.flows) > 0 {
		p.owner, p.namesOwner = p.flows[0].Owner(u.head.Port)
	}
	if p.namesOwner {
		p.flows = p.flows[1:]
	}
	return p
}
