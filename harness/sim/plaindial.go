package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
)

// dialPlainly keeps a host's session with a reflector by none of the rules that spare a busy one: the host dials
// as a server does, whether or not it has a feed, and every handshake is computed, in the order of arrival.
func (h *host) dialPlainly(r *reflector) {
	h.maintain(r.node,
		func(e *end) handler { return h.serve(r.id, speaker.Direct, e) },
		func(e *end) handler { return r.serveDirect(r.relay.AddHost(h.id, e, h.now)) })
}

// setHandshakeCost holds for both ways of dialling.
func (r *reflector) setHandshakeCost(cost time.Duration) {
	r.handshakes.cost = cost
	if r.plainDials {
		r.plainHandshakes.cost = cost
	}
}
