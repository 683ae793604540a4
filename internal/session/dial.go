// Package session connects Perch's nodes, always by mutual TLS. A node has one
// port; TLS negotiates which protocol, and which version of it, a connection speaks.
package session

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

const (
	// connectTimeout is below TCP's first retry, at 1 s: after a cut, a new
	// attempt gets through sooner than an old one that is backing off.
	connectTimeout   = 500 * time.Millisecond
	handshakeTimeout = 2 * time.Second
)

// Dialer opens connections in a node's name.
type Dialer struct {
	Credentials *pki.Credentials
	From        netip.Addr // the source address; the system picks if this is zero or unspecified
	Adviser     Adviser    // may be nil

	mismatches *mismatches // an Endpoint's
}

// Dial connects to a member, which must prove its role, its name, and its id if that is known.
func (d Dialer) Dial(ctx context.Context, to roster.Member, role pki.Role, protocol string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	if d.From.IsValid() && !d.From.IsUnspecified() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(d.From, 0))
	}
	tcp, err := dialer.DialContext(ctx, "tcp", to.Addr)
	if err != nil {
		return nil, err
	}
	config := tlsConfig(d.Credentials, []string{protocol, versionsProtocol}, func(peer pki.Identity, _ string) error {
		if peer.Role != role || peer.Name != to.Name || to.ID != 0 && peer.ID != to.ID {
			return fmt.Errorf("%s %s answered, with id %d", peer.Role, peer.Name, peer.ID)
		}
		return nil
	})
	if d.Adviser != nil {
		d.Adviser.Reached()
		if d.Adviser.Fed() {
			config.ServerName = standbyName
		}
	}
	conn := tls.Client(newSocket(tcp), config)
	if err = handshake(ctx, conn); err == nil && conn.ConnectionState().NegotiatedProtocol != protocol {
		err = d.askVersion(conn, protocol)
	}
	if err != nil {
		return nil, fmt.Errorf("%s with %s %s at %s: %w", protocol, role, to.Name, to.Addr, err)
	}
	return conn, nil
}

// Peer returns who is at the other end of a connection from this package.
func Peer(conn net.Conn) pki.Identity {
	id, _ := pki.IdentityOf(conn.(*tls.Conn).ConnectionState().PeerCertificates[0]) // checked in the handshake
	return id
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
			peer, err := creds.Verify(state.PeerCertificates)
			if err != nil {
				return err
			}
			return admit(peer, state.NegotiatedProtocol)
		},
	}
}

func handshake(ctx context.Context, conn *tls.Conn) error {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket := conn.NetConn().(*socket)
	socket.shaking = true
	err := conn.HandshakeContext(ctx)
	socket.endTurn()
	socket.shaking = false
	if err != nil {
		conn.NetConn().Close()
	}
	return err
}
