package session

import (
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node/pki"
)

// Hosts resume their TLS sessions with reflectors (RFC 8446 section 2.2), which spares both ends
// the certificates and signatures. A resumed session still gets fresh keys from its own key exchange.

// ticketPeriod is how long one key seals new tickets. The key before it still opens them.
// Together they cover the seven days that TLS allows a ticket.
const ticketPeriod = 7 * 24 * time.Hour

// issueTickets has a server's configuration give out tickets, and take them. Their keys come from the
// node's private key, so a reflector knows its tickets even after it has restarted with an empty disk.
func issueTickets(config *tls.Config, creds *pki.Credentials) {
	period := uint64(time.Now().Unix() / int64(ticketPeriod.Seconds()))
	config.SessionTicketsDisabled = false
	config.SetSessionTicketKeys([][32]byte{creds.TicketKey(period), creds.TicketKey(period - 1)})
}

// refuseResumedServers lets only hosts resume. A ticket proves less than a
// certificate, since whoever steals a reflector's key can forge that reflector's tickets.
func refuseResumedServers(config *tls.Config, creds *pki.Credentials) {
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if state.DidResume {
			peer, err := identify(creds, state)
			if err != nil || peer.Role != pki.Host {
				return errors.New("only a host may resume a session")
			}
		}
		return verify(state)
	}
}

// A ticketSlot holds the latest ticket from one member. It is a tls.ClientSessionCache.
type ticketSlot struct {
	ticket atomic.Pointer[tls.ClientSessionState]
}

func (s *ticketSlot) Get(string) (*tls.ClientSessionState, bool) {
	ticket := s.ticket.Load()
	return ticket, ticket != nil
}

func (s *ticketSlot) Put(_ string, ticket *tls.ClientSessionState) { s.ticket.Store(ticket) }
