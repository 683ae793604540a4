// Package session connects Perch's nodes, always by mutual TLS. A node has one
// port; TLS negotiates which protocol, and which version of it, a connection speaks.
package session

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/redial"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
	"github.com/kestrel-mobile/perch/internal/transport/retransmit"
)

// Dialer opens connections in a node's name.
type Dialer struct {
	Credentials *pki.Credentials
	From        netip.Addr // the source address; the system picks if this is zero, unspecified, or of the other family
	Adviser     Adviser    // may be nil
	Redials     Redials    // may be nil
	// Fallback is for a host that has a pod, and dials a reflector itself. A reflector takes only so many of those.
	Fallback bool
	Gate     Gate // may be nil
	// Once is for a caller that will not dial again soon, and so could not take the connection of a slow attempt. It waits for that.
	Once bool

	mismatches *mismatches // an Endpoint's
	tickets    *ticketSlot // nil unless it keeps dialling one member
}

// Knock reports whether a member's port takes the connections of hosts that fall back. It costs the member no handshake.
func (d Dialer) Knock(ctx context.Context, to roster.Member) bool {
	d.Fallback = true
	tcp, err := d.connect(ctx, to, "")
	if err == nil {
		tcp.Close()
	}
	return err == nil
}

func (d Dialer) connect(ctx context.Context, to roster.Member, protocol string) (net.Conn, error) {
	dialer := net.Dialer{}
	setTimeout := retransmit.Sooner
	if protocol == wire.HostProtocol {
		dialer.KeepAliveConfig = quickKeepalive
		setTimeout = retransmit.AsUsual
	}
	try := connectOrClaim
	if d.Once {
		try = connectOnce
	}
	tcp, err := try(ctx, destination{d.From, to.Addr, protocol, d.Fallback}, func(ctx context.Context, timeout time.Duration, sent func()) (net.Conn, error) {
		dialer.Timeout = timeout
		dialer.Control = func(network, address string, raw syscall.RawConn) error {
			sent()
			if d.Fallback {
				markAsFallback(raw)
			}
			return setTimeout(network, address, raw)
		}
		return resolve.Dial(ctx, dialer, d.From, to.Addr)
	})
	if err == nil && d.Fallback {
		raw, _ := tcp.(*net.TCPConn).SyscallConn() // fails only for a nil connection
		setTrafficClass(raw, 0)
	}
	return tcp, err
}

// Dial connects to a member, which must prove its role, its name, and its id if that is known.
func (d Dialer) Dial(ctx context.Context, to roster.Member, role pki.Role, protocol string) (net.Conn, error) {
	return d.dial(ctx, to, role, protocol, func() {})
}

// dial is Dial, and calls connectEnded once TCP has failed, or has connected and the Adviser knows.
func (d Dialer) dial(ctx context.Context, to roster.Member, role pki.Role, protocol string, connectEnded func()) (net.Conn, error) {
	tcp, err := d.connect(ctx, to, protocol)
	first := err == nil && d.Adviser != nil && d.Adviser.Reached()
	connectEnded()
	if err != nil {
		return nil, err
	}
	config := tlsConfig(d.Credentials, append(wire.Versions(protocol), versionsProtocol), func(peer pki.Identity, _ string) error {
		if peer.Role != role || peer.Name != to.Name || to.ID != 0 && peer.ID != to.ID {
			return fmt.Errorf("%s %s answered, with id %d", peer.Role, peer.Name, peer.ID)
		}
		return nil
	})
	limit := redial.HandshakeTimeout
	if protocol == wire.HostProtocol {
		limit += redial.TurnLimit
		limitUnacknowledged(tcp)
	}
	if d.tickets != nil {
		config.SessionTicketsDisabled = false
		config.ClientSessionCache = d.tickets
	}
	socket := newSocket(tcp)
	if d.Adviser != nil {
		standby := d.Adviser.HasFeed()
		if standby {
			config.ServerName = standbyName
		} else if first {
			config.ServerName = firstName
			socket.toldInLine = d.Adviser.InLine
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		watcher := time.AfterFunc(redial.LongInLine, func() { d.leaveWrongLine(ctx, standby, cancel) })
		defer watcher.Stop()
	}
	if d.Fallback && role == pki.Reflector {
		config.ServerName += fallbackSuffix
	}
	conn := tls.Client(socket, config)
	err = handshake(ctx, conn, limit)
	if err == nil && !slices.Contains(wire.Versions(protocol), conn.ConnectionState().NegotiatedProtocol) {
		err = d.askVersion(conn, protocol)
	}
	if err != nil {
		if first && outcomeOf(err) == redial.Ended {
			d.Adviser.Dropped()
		}
		return nil, fmt.Errorf("%s with %s %s at %s: %w", protocol, role, to.Name, to.Addr, err)
	}
	return conn, nil
}

// Peer returns who is at the other end of a connection from this package.
func Peer(conn net.Conn) pki.Identity {
	id, _ := pki.IdentityOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]) // checked in the handshake
	return id
}

// PeerCertificate returns the certificate by which Peer knows the other end.
func PeerCertificate(conn net.Conn) *x509.Certificate {
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0]
}

func tlsConfig(creds *pki.Credentials, protocols []string, admit func(peer pki.Identity, protocol string) error) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519},
		Certificates:                []tls.Certificate{*creds.Certificate()},
		NextProtos:                  protocols,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// A node is known by its identity and not by a DNS name, so both ends
		// replace the standard check with the one below.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := identify(creds, state)
			if err != nil {
				return err
			}
			return admit(peer, state.NegotiatedProtocol)
		},
	}
}

// identify returns who is at the other end of a handshake.
func identify(creds *pki.Credentials, state tls.ConnectionState) (pki.Identity, error) {
	if state.DidResume && len(state.PeerCertificates) > 0 {
		// The certificate was verified when the ticket was made, and TLS has checked that it has not expired.
		return pki.IdentityOf(state.PeerCertificates[0])
	}
	return creds.Verify(state.PeerCertificates)
}

func handshake(ctx context.Context, conn *tls.Conn, limit time.Duration) error {
	socket := conn.NetConn().(*socket)
	socket.SetDeadline(time.Now().Add(limit))
	socket.shaking = true
	err := conn.HandshakeContext(ctx)
	socket.endTurn()
	socket.shaking = false
	socket.SetDeadline(time.Time{})
	if err != nil {
		conn.NetConn().Close()
	}
	return err
}

// A host waits in a reflector's line for as long as the reflector's kernel answers. To give
// up on one that is slow or frozen would only add work. These settings notice a cut in 2 s.
var quickKeepalive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}

func limitUnacknowledged(tcp net.Conn) {
	raw, _ := tcp.(*net.TCPConn).SyscallConn() // fails only for a nil connection
	_ = raw.Control(func(fd uintptr) {         // without the option, the handshake still has its deadline
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(redial.HandshakeTimeout.Milliseconds()))
	})
}

// leaveWrongLine cancels a handshake once its hello no longer says truly whether it is for a standby.
// A host that has found a feed meanwhile makes way for others, and one that has lost it goes first.
func (d Dialer) leaveWrongLine(ctx context.Context, standby bool, cancel context.CancelFunc) {
	for {
		changed := d.Adviser.Changed()
		if d.Adviser.HasFeed() != standby {
			cancel()
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
