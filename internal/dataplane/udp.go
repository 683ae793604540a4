package dataplane

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/listen"
	"github.com/kestrel-mobile/perch/internal/monitor"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/probe"
)

const (
	maxPacket = 2048
	// A probe's payload is its id, the address to report to, and a signature
	// of both, so that no stranger can aim reports at a victim.
	payloadSize = 8 + 16 + 2 + probe.TagSize
)

// UDP is the plane that looks each packet up in the table itself. Its paths allocate nothing.
type UDP struct {
	Config
	Malformed, Foreign atomic.Uint64 // datagrams dropped

	router          Router
	packets, probes *net.UDPConn
}

// ListenUDP starts to forward.
func ListenUDP(config Config, router Router) (*UDP, error) {
	packets, err := listen.UDP(config.Listen)
	if err != nil {
		return nil, err
	}
	probes, err := listen.UDP(config.Probe)
	if err != nil {
		packets.Close()
		return nil, err
	}
	u := &UDP{Config: config, router: router, packets: packets, probes: probes}
	go u.serve(probes, (*worker).originate)
	go u.serve(packets, (*worker).receive)
	return u, nil
}

// Follow has nothing to do, as there is no copy of the table to fall behind.
func (u *UDP) Follow() {}

// Unready implements Plane.
func (u *UDP) Unready() string { return "" }

// Dropped implements Plane.
func (u *UDP) Dropped() (malformed, foreign uint64) { return u.Malformed.Load(), u.Foreign.Load() }

// Metrics implements Plane.
func (u *UDP) Metrics(*monitor.Page) {}

// Close stops forwarding.
func (u *UDP) Close() error { return errors.Join(u.packets.Close(), u.probes.Close()) }

// A worker reads one socket, with buffers of its own.
type worker struct {
	*UDP
	signer  *probe.Signer
	in      [maxPacket]byte
	payload [payloadSize]byte
	out     [gpeSize + ipSize + udpSize + payloadSize]byte
}

func (u *UDP) serve(conn *net.UDPConn, handle func(*worker, []byte, netip.AddrPort)) {
	w := &worker{UDP: u, signer: probe.NewSigner(u.ProbeKey)}
	for {
		n, from, err := conn.ReadFromUDPAddrPort(w.in[:])
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			handle(w, w.in[:n], netip.AddrPortFrom(from.Addr().Unmap(), from.Port()))
		}
	}
}

// originate makes the packet that a probe request asks for.
func (w *worker) originate(datagram []byte, asker netip.AddrPort) {
	request, err := probe.ParseRequest(datagram, w.signer)
	if err != nil {
		w.Malformed.Add(1)
		return
	}
	tenant := route.TenantID(request.Tenant)
	d := w.router.Forward(tenant, request.Address)
	if d.Result == probe.Forwarded {
		ip := asker.Addr().As16()
		payload := append(binary.BigEndian.AppendUint64(w.payload[:0], request.ID), ip[:]...)
		payload = binary.BigEndian.AppendUint16(payload, asker.Port())
		payload = append(payload, w.signer.Tag(payload)...)
		w.packets.WriteToUDPAddrPort(appendPacket(w.out[:0], tenant, request.Address, payload), d.Addr)
	}
	w.report(asker, request.ID, 0, tenant, d)
}

// receive delivers, relays or drops a packet from another host.
func (w *worker) receive(datagram []byte, from netip.AddrPort) {
	p := packet(datagram)
	if !p.valid() {
		w.Malformed.Add(1)
		return
	}
	hop := p.hop()
	d, member := w.router.Receive(p.tenant(), p.dst(), from, hop > 1)
	if !member {
		w.Foreign.Add(1)
		return
	}
	if d.Result == probe.Forwarded {
		p.setTTL(p.ttl() - 1)
		w.packets.WriteToUDPAddrPort(p, d.Addr)
	}
	if payload := p.probe(); len(payload) == payloadSize && w.signer.Signed(payload) {
		asker := netip.AddrPortFrom(netip.AddrFrom16([16]byte(payload[8:])).Unmap(), binary.BigEndian.Uint16(payload[24:]))
		w.report(asker, binary.BigEndian.Uint64(payload), hop, p.tenant(), d)
	}
}

func (w *worker) report(to netip.AddrPort, id uint64, hop uint8, tenant route.TenantID, d fib.Decision) {
	if d.Result == probe.Delivered {
		tenant = d.Tenant
	}
	r := probe.Report{ID: id, Hop: hop, Result: d.Result, Host: uint32(w.Self), Next: uint32(d.Next), Tenant: uint32(tenant), Seq: uint64(d.Seq)}
	w.probes.WriteToUDPAddrPort(r.Append(w.out[:0]), to)
}
