package callers

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/listen"
)

// turnLimit is as long as a client has for its whole handshake.
const turnLimit = 5 * time.Second

// A pacedSocket lies under TLS. Its handshake has its address's turn from the hello until the
// socket is next used, so a caller that stalls holds nobody up.
type pacedSocket struct {
	net.Conn
	turn atomic.Pointer[func()]
	// open ends with Close, so that a connection that was displaced leaves the line.
	open   context.Context
	closed context.CancelFunc
}

func newPacedSocket(socket net.Conn) *pacedSocket {
	s := &pacedSocket{Conn: socket}
	s.open, s.closed = context.WithCancel(context.Background())
	return s
}

// inTurns returns a config whose handshakes wait for their turns. Their sockets must be pacedSockets.
func inTurns(config *tls.Config, turns *listen.Turns) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		s := hello.Conn.(*pacedSocket)
		ctx, cancel := context.WithTimeout(s.open, turnLimit)
		defer cancel()
		done, err := turns.Take(ctx, listen.Source(s.RemoteAddr().String()))
		if err != nil {
			return nil, err
		}
		s.turn.Store(&done)
		return nil, nil
	}
	return config
}

func (s *pacedSocket) endTurn() {
	if done := s.turn.Swap(nil); done != nil {
		(*done)()
	}
}

func (s *pacedSocket) Read(p []byte) (int, error)  { s.endTurn(); return s.Conn.Read(p) }
func (s *pacedSocket) Write(p []byte) (int, error) { s.endTurn(); return s.Conn.Write(p) }
func (s *pacedSocket) Close() error                { s.closed(); s.endTurn(); return s.Conn.Close() }
