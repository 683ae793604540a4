package control

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
)

// renew signs again a certificate that a reflector brought: its own or a host's.
func (s *server) renew(ctx context.Context, old *x509.Certificate) (*x509.Certificate, error) {
	id, err := s.cfg.Node.Verify([]*x509.Certificate{old})
	if err != nil {
		return nil, err
	}
	// A server that is behind may not know of a removal. Any host can ask at any
	// time, so this takes the barrier that strangers share.
	if s.resolveDoubt(ctx) != nil {
		return nil, errors.New("no majority of the control servers answers")
	}
	if !s.belongs(id) {
		return nil, errors.New(intent.NodeRemoved(id.Name).Detail)
	}
	return s.cfg.Node.Authority.Renew(old)
}

func (s *server) belongs(id pki.Identity) (ok bool) {
	if id.Role == pki.Host {
		s.machine.read(func(state *intent.State) { ok = uint32(state.HostID(id.Name)) == id.ID })
		return ok
	}
	members, _ := s.cfg.Node.Roster()
	m, ok := members.Find(id.Name)
	return ok && m.ID == id.ID
}

// renewOwn needs no majority, for without a certificate there would never be one.
// A server that was removed has the authority's key anyway: it is refused by name.
func (s *server) renewOwn(_ context.Context, old *x509.Certificate) (*x509.Certificate, error) {
	return s.cfg.Node.Authority.Renew(old)
}

// freshen renews the server's certificate before it shows it to anyone, if that
// is due or if it would outlast those that the server now signs.
func (s *server) freshen(ctx context.Context) error {
	self := s.cfg.Node
	due := !time.Now().Before(self.RenewAt())
	if !due && time.Until(self.Certificate().Leaf.NotAfter) <= self.Authority.Life {
		return nil
	}
	if err := renew.Now(ctx, self, s.renewOwn, s.cfg.Logger); err != nil && !due { // it is good, and only seems too long to a clock behind its signer's
		s.cfg.Logger.Warn("keeping a certificate that outlasts those that this server signs: check the machine's clock", "err", err)
	} else if err != nil {
		return fmt.Errorf("cannot renew this server's certificate (%w): check the machine's clock", err)
	}
	return nil
}
