package renew

import (
	"context"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Protocol is one question and its answer. The question is a certificate in DER,
// and the answer is two fields, of which one is empty: the new certificate, and
// the reason why there is none. Each field has its length before it, in two bytes.
const Protocol = "perch-renew/1"

const (
	exchangeLimit = 5 * time.Second
	maxField      = 4 << 10
	// mostForAReflector bounds the connections that its key can hold, even after its removal.
	// The hosts that it asks for spread their renewals over minutes, and ask again.
	mostForAReflector = 32
)

// Upstream returns a signer that asks those whom the node speaks to: reflectors
// if it is a host, and control servers if it is a reflector. It tries them in a
// random order, so one that answers with rubbish cannot do so every time.
func Upstream(dir *node.Dir, dialer session.Dialer) Signer {
	return func(ctx context.Context, old *x509.Certificate) (*x509.Certificate, error) {
		all, _ := dir.Roster()
		role, members := pki.Control, all.Controls
		if dir.Role == pki.Host {
			role, members = pki.Reflector, all.Reflectors
		}
		failures := fmt.Errorf("no %s had it signed", role)
		for _, i := range rand.Perm(len(members)) {
			cert, err := ask(ctx, dialer, members[i], role, old)
			if err == nil {
				return cert, nil
			}
			failures = fmt.Errorf("%w; %s: %w", failures, members[i].Name, err)
		}
		return nil, failures
	}
}

func ask(ctx context.Context, dialer session.Dialer, whom roster.Member, role pki.Role, old *x509.Certificate) (*x509.Certificate, error) {
	conn, err := dialer.Dial(ctx, whom, role, Protocol)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.SetDeadline(time.Now().Add(exchangeLimit))
	if err := write(conn, old.Raw); err != nil {
		return nil, err
	}
	der, err := read(conn)
	if err != nil {
		return nil, err
	} else if len(der) > 0 {
		return x509.ParseCertificate(der)
	}
	reason, err := read(conn)
	return nil, errors.Join(err, errors.New(string(reason)))
}

// Serve answers the nodes of a role until ctx ends. A host gets one
// answer at a time, which bounds the work that it can pass on to control servers.
func Serve(ctx context.Context, endpoint *session.Endpoint, role pki.Role, sign Signer) {
	serve(ctx, endpoint.Listener(Protocol, role), sign)
}

func serve(ctx context.Context, listener net.Listener, sign Signer) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var answers sync.WaitGroup
	defer answers.Wait()
	var mu sync.Mutex
	asking := map[uint32]int{}
	count := func(peer uint32, more int) int {
		mu.Lock()
		defer mu.Unlock()
		if asking[peer] += more; asking[peer] == 0 {
			delete(asking, peer)
		}
		return asking[peer]
	}
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		answers.Go(func() {
			defer conn.Close()
			peer, most := session.Peer(conn), 1
			if peer.Role == pki.Reflector {
				most = mostForAReflector
			}
			defer count(peer.ID, -1)
			if count(peer.ID, 1) <= most {
				answer(ctx, conn, sign)
			}
		})
	}
}

// answer reports no failure: the node that asked does.
func answer(ctx context.Context, conn net.Conn, sign Signer) {
	ctx, cancel := context.WithTimeout(ctx, exchangeLimit)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.SetDeadline(time.Now()) })()
	der, err := read(conn)
	if err != nil {
		return
	}
	cert, err := x509.ParseCertificate(der)
	if err == nil {
		cert, err = sign(ctx, cert)
	}
	if err != nil {
		_ = write(conn, nil, fmt.Appendf(nil, "%.500s", err))
		return
	}
	_ = write(conn, cert.Raw, nil)
}

func write(w io.Writer, fields ...[]byte) error {
	var message []byte
	for _, field := range fields {
		message = append(binary.BigEndian.AppendUint16(message, uint16(len(field))), field...)
	}
	_, err := w.Write(message)
	return err
}

func read(r io.Reader) ([]byte, error) {
	var length [2]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint16(length[:])
	if size > maxField {
		return nil, fmt.Errorf("a field of %d bytes is no certificate", size)
	}
	field := make([]byte, size)
	_, err := io.ReadFull(r, field)
	return field, err
}
