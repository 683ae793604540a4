package session

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// redialPause is the mean time between attempts. It never grows: a host has 3 s
// to catch up after a cut, however long the cut was.
const redialPause = 400 * time.Millisecond

// Maintain keeps a session with a member until ctx ends. It calls serve for each
// connection, which returns why that ended.
func (d Dialer) Maintain(ctx context.Context, to roster.Member, role pki.Role, protocol string, log *slog.Logger, serve func(*Conn) error) {
	reported := false // an outage is logged once, not at each attempt
	for {
		tls, err := d.Dial(ctx, to, role, protocol)
		if err == nil {
			if reported {
				log.Info("session is back", "with", to.Name)
			}
			conn := NewConn(tls)
			stop := context.AfterFunc(ctx, conn.Close)
			err, reported = serve(conn), false
			stop()
			conn.Close()
		}
		if ctx.Err() == nil && !reported {
			log.Warn("no session; still trying", "with", to.Name, "error", err)
			reported = true
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialPause/4 + rand.N(redialPause*3/2)):
		}
	}
}
