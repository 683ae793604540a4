// Package membership enrols nodes, renews their certificates, and removes control servers and reflectors.
package membership

import (
	"log/slog"

	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A Registrar decides which nodes belong to the cluster, and signs their certificates.
type Registrar struct {
	machine *replica.Machine
	log     replica.CheckedLog
	fleet   *fleet.Fleet
	auth    *auth.Authenticator
	writer  *writes.Writer
	node    *node.Dir
	dialer  session.Dialer
	logger  *slog.Logger

	joinTurn chan struct{} // a lock, which is held while a control server or a reflector joins
	joins    jobs[joinKey, enrolled]
	removals jobs[removalKey, struct{}]
}

// New returns a Registrar that signs with the authority in the server's node directory.
func New(local *replica.Replica, hosts *fleet.Fleet, tokens *auth.Authenticator, writer *writes.Writer, self *node.Dir, dialer session.Dialer, logger *slog.Logger) *Registrar {
	return &Registrar{
		machine: local.Machine, log: local.Log, fleet: hosts, auth: tokens, writer: writer, node: self, dialer: dialer, logger: logger,
		removals: jobs[removalKey, struct{}]{isFinal: true}, joinTurn: make(chan struct{}, 1),
	}
}
