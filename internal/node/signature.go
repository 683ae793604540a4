package node

import (
	"errors"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

const rosterPurpose pki.Purpose = "roster"

// ErrUnsigned says that a roster does not come from the control servers.
var ErrUnsigned = errors.New("the roster is not signed by this cluster's control servers: " +
	"if a reflector sent it, take its key to be stolen and run 'perch member remove' for it")

// SignRoster returns the roster with its signature. Every node believes a signed
// roster, so sign only one that is committed, or that begins a cluster or a restore.
func SignRoster(authority *pki.Authority, r roster.Roster) roster.Roster {
	r.Signature = authority.SignStatement(rosterPurpose, r.Statement())
	return r
}

// VerifyRoster returns ErrUnsigned unless the node's own cluster signed the roster.
func VerifyRoster(self *pki.Credentials, r roster.Roster) error {
	if self.VerifyStatement(rosterPurpose, r.Statement(), r.Signature) != nil {
		return ErrUnsigned
	}
	return nil
}
