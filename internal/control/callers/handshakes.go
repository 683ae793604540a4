package callers

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

// turnLimit is as long as a client has for its whole handshake.
const turnLimit = 5 * time.Second

// A pacedSocket lies under TLS. Its handshake has its address's turn from the hello until the
// socket is next used, so a caller that stalls holds nobody up.
type pacedSocket struct {
	net.Conn
	turns *listen.Turns
	turn  atomic.Pointer[func()]
	// everyStep is set during a handshake that computes after a later message than its first hello, as in
	// TLS 1.2 or after a HelloRetryRequest. Such a one takes a turn again after each use of the socket.
	everyStep atomic.Bool
	shaken    atomic.Bool // the handshake is over
	// open ends with Close, so that a connection that was displaced leaves the line.
	open   context.Context
	closed context.CancelFunc
}

func newPacedSocket(socket net.Conn, turns *listen.Turns) *pacedSocket {
	s := &pacedSocket{Conn: socket, turns: turns}
	s.open, s.closed = context.WithCancel(context.Background())
	return s
}

// inTurns returns a config whose handshakes wait for their turns. Their sockets must be pacedSockets.
func inTurns(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := hello.Conn.(*pacedSocket)
		s.everyStep.Store(!slices.Contains(hello.SupportedVersions, tls.VersionTLS13))
		return nil, s.takeTurn()
	}
	return config
}

// handshake must come before any other use of the connection that lies on the socket.
func (s *pacedSocket) handshake(conn *tls.Conn) error {
	if s.shaken.Load() {
		return nil
	}
	err := conn.Handshake()
	s.everyStep.Store(false)
	s.shaken.Store(true)
	s.endTurn()
	return err
}

func (s *pacedSocket) takeTurn() error {
	ctx, cancel := context.WithTimeout(s.open, turnLimit)
	defer cancel()
	done, err := s.turns.Take(ctx, listen.Source(s.RemoteAddr().String()))
	if err == nil {
		s.turn.Store(&done)
	}
	return err
}

func (s *pacedSocket) endTurn() {
	if done := s.turn.Swap(nil); done != nil {
		(*done)()
	}
}

// use does a read or a write, during which the handshake has no turn.
func (s *pacedSocket) use(do func([]byte) (int, error), p []byte) (int, error) {
	s.endTurn()
	n, err := do(p)
	if err == nil && s.everyStep.Load() {
		if err := s.takeTurn(); err != nil {
			return 0, err // or TLS would go on with what was read
		}
	}
	return n, err
}

func (s *pacedSocket) Read(p []byte) (int, error) { return s.use(s.Conn.Read, p) }

func (s *pacedSocket) Write(p []byte) (int, error) {
	if !s.shaken.Load() && listen.AsksForAnotherHello(p) {
		s.everyStep.Store(true)
	}
	return s.use(s.Conn.Write, p)
}

func (s *pacedSocket) Close() error { s.closed(); s.endTurn(); return s.Conn.Close() }
