package relay

import (
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A host that is ready sends a barrier only to learn that it is not being cut off: see speaker.askIfOverdue.
// If no leader answers, the reflector shows that by itself, once it has heard most control servers or most hosts since.

// vouchMargin lets what was already in the sockets be read first, as after a short freeze.
const vouchMargin = 2 * beat

// vouched is the answer. No floor is higher, so it makes no host ready.
var vouched = wire.Encode(&wire.Confirmed{Seq: route.MaxSeq})

// awaitVouch notes a host's barrier, unless an earlier one still waits.
func (r *Relay) awaitVouch(h *hostSession) {
	if h.ready && h.greeted && h.vouchFrom == 0 {
		h.vouchFrom = r.now + r.lag + vouchMargin
		r.upward.vouchWanted = true
	}
}

// beatVouches answers nobody in a halt, as hosts then forward as they last did.
func (r *Relay) beatVouches() {
	if !r.upward.vouchWanted || r.history.halted() {
		return
	}
	r.upward.vouchWanted = false
	contact := r.contact()
	for h := range r.eachHost {
		switch {
		case h.vouchFrom == 0:
		case h.vouchFrom <= max(contact.Controls, contact.Hosts):
			h.vouchFrom = 0
			h.link.Queue(vouched)
		default:
			r.upward.vouchWanted = true
		}
	}
}
