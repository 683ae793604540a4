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

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// When a VM moves, its old host sends its flows to the new one, or the replies to its connections would be denied there.
// They travel as pings do, signed and in the tunnel, and each datagram is acknowledged. custody.go says when.

const (
	flowsPerDatagram = 15 // with their owner, about 1,250 bytes on the wire
	// window bounds the datagrams that are on their way to one host, for all VMs.
	window = 64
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
	Format [4]byte
	Serial uint64 // random
	Tenant route.TenantID
	Addr   [4]byte
	Port   route.Port
}

// handoverFormat must change with the layout of firewall.Flow.
var handoverFormat = [4]byte{'f', 'l', 'o', 1}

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
	send   func(host netip.Addr, packet []byte) error

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	windows sync.Map // from a host's address to a channel, which has an item for each datagram on its way there
	unacked sync.Map // from a serial to a channel, which its acknowledgement closes

	waiting chan unopened
	queued  sync.Map // the serials of those, so that a repeat adds no work
}

type unopened struct {
	from  netip.AddrPort
	head  handoverHead
	flows []byte
}

// newHandovers has take called, by several goroutines, for each parcel. One that is taken is acknowledged.
func newHandovers(config Config, send func(netip.Addr, []byte) error, take func(parcel) (taken bool)) *handovers {
	h := &handovers{config: config, send: send, waiting: make(chan unopened, waitingAtMost)}
	h.ctx, h.stop = context.WithCancel(context.Background())
	for range importers {
		h.running.Go(func() { h.importAll(take) })
	}
	return h
}

func (h *handovers) close() {
	h.stop()
	h.running.Wait()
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
func (h *handovers) handOver(ctx context.Context, to netip.Addr, owner firewall.Owner, flows []firewall.Flow) error {
	// The first goes alone, so that a host which does not want this VM's flows holds up no other's.
	first := min(len(flows), flowsPerDatagram)
	if first > 0 {
		if err := h.deliver(ctx, to, owner, flows[:first]); err != nil {
			return err
		}
	}
	stored, _ := h.windows.LoadOrStore(to, make(chan struct{}, window))
	onTheirWay := stored.(chan struct{})
	sending, rest := errgroup.WithContext(ctx)
	for some := range slices.Chunk(flows[first:], flowsPerDatagram) {
		select {
		case onTheirWay <- struct{}{}:
		case <-rest.Done():
			return errors.Join(sending.Wait(), ctx.Err())
		}
		sending.Go(func() error {
			defer func() { <-onTheirWay }()
			return h.deliver(rest, to, owner, some)
		})
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	return h.deliver(ctx, to, owner, nil)
}

// deliver sends one datagram until it is acknowledged.
func (h *handovers) deliver(ctx context.Context, to netip.Addr, owner firewall.Owner, flows []firewall.Flow) error {
	head := handoverHead{handoverFormat, rand.Uint64(), owner.Tenant, owner.Addr, owner.Port}
	acked := make(chan struct{})
	h.unacked.Store(head.Serial, acked)
	defer h.unacked.Delete(head.Serial)
	datagram := h.encode(head, append([]firewall.Flow{owner.Record()}, flows...))
	for began := time.Now(); time.Since(began) < acceptFor; {
		_ = h.send(to, datagram) // like one that is lost, it is sent again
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

func (h *handovers) encode(head handoverHead, flows []firewall.Flow) packet {
	payload, _ := binary.Append(nil, binary.BigEndian, head) // it has a fixed size, so that cannot fail
	payload = slices.Grow(payload, len(flows)*firewall.FlowSize+probe.TagSize)
	for i := range flows {
		payload = flows[i].AppendTo(payload)
	}
	return appendPacket(nil, pingTenant, handoverAddr, append(payload, probe.NewSigner(h.config.ProbeKey).Tag(payload)...))
}

// receive takes flows or an acknowledgement, and reports whether the datagram was well formed.
// It never waits, as its caller also reads pings and probes.
func (h *handovers) receive(p packet, from netip.AddrPort, signer *probe.Signer) (wellFormed bool) {
	var head handoverHead
	payload := p.probe()
	n, err := binary.Decode(payload, binary.BigEndian, &head)
	if err != nil || len(payload) < n+probe.TagSize || head.Format != handoverFormat || !signer.Signed(payload) {
		return false
	}
	flows := payload[n : len(payload)-probe.TagSize]
	if len(flows) < firewall.FlowSize {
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
				_ = h.send(u.from.Addr(), h.encode(u.head, nil)) // if that fails, the flows come again
			}
			h.queued.Delete(u.head.Serial)
		case <-h.ctx.Done():
			return
		}
	}
}

func (u unopened) open() parcel {
	p := parcel{from: u.from, head: u.head, flows: make([]firewall.Flow, len(u.flows)/firewall.FlowSize)}
	for i := range p.flows {
		p.flows[i] = firewall.DecodeFlow((*[firewall.FlowSize]byte)(u.flows[i*firewall.FlowSize:]))
	}
	p.owner, p.namesOwner = p.flows[0].Owner(u.head.Port)
	if p.namesOwner {
		p.flows = p.flows[1:]
	}
	return p
}

func isOfFleet(agent Agent, host netip.AddrPort) (is bool) {
	agent.Locked(func(table *fib.Table, _ *speaker.Speaker, _ time.Duration) { _, is = table.HostAt(host) })
	return is
}
