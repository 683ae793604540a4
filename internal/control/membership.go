package control

import (
	"log/slog"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A registrar decides which nodes belong to the cluster, and signs their certificates.
type registrar struct {
	machine *machine
	store   requestLog
	fleet   *fleet
	auth    *authenticator
	writer  *pathWriter
	node    *node.Dir
	dialer  session.Dialer
	logger  *slog.Logger

	joinTurn chan struct{} // a lock, which is held while a control server or a reflector joins
}

// newRegistrar returns a Registrar that signs with the authority in the server's node directory.
func newRegistrar(local *localReplica, hosts *fleet, tokens *authenticator, writer *pathWriter, self *node.Dir, dialer session.Dialer, logger *slog.Logger) *registrar {
	return &registrar{
		machine: local.machine, store: local.store, fleet: hosts, auth: tokens, writer: writer, node: self, dialer: dialer, logger: logger,
		joinTurn: make(chan struct{}, 1),
	}
}
