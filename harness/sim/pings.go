package sim

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// ping serves a reflector's request, as package host does.
func (h *host) ping(reflector wire.Link, signer uint32, request *wire.PingRequest) {
	round := h.pinger.Begin(request)
	h.askedBy = signer
	for _, ping := range round.Pings {
		target := h.hosts[ping.To-1]
		if h.liar {
			h.pinger.Take(&wire.Pong{Token: ping.Token, Reached: wire.Reached{Host: ping.To, Ready: true}})
			continue
		}
		for _, m := range ping.Assigns {
			h.datagram(target, func() {
				if target.speaker.Lacks(&m, h.address()) { // signatures are only pretended
					target.speaker.Give(&m, signer)
					target.noteGiven()
					target.checkHost(target, &m)
					target.program()
				}
			})
		}
		for _, m := range ping.Groups {
			h.datagram(target, func() {
				if target.speaker.OfferGroups(&m, h.address()) {
					target.speaker.TakeGroups(&m, signer)
					target.program()
				}
			})
		}
		h.datagram(target, func() { target.pong(&ping.Ping, h) })
	}
	h.reportPongsAfter(liveness.PingWait, reflector, round)
}

func (h *host) pong(ping *wire.Ping, helper *host) {
	pong := h.speaker.Pong(ping)
	if pong.Ready {
		h.noteAnnouncedUpTo(max(pong.Cursor, pong.Given), pong.Unwired)
	}
	h.datagram(helper, func() {
		for _, m := range helper.pinger.Take(pong) {
			helper.datagram(h, func() { h.hear(m, helper) })
		}
	})
}

// hear takes a helper's answer to a pong. Certificates are only pretended.
func (h *host) hear(m wire.Message, from *host) {
	switch m := m.(type) {
	case *wire.Ping:
		h.pong(m, from)
	case *wire.Introduction:
		h.speaker.Meet(m, from.address(), h.now)
	case *wire.Credential:
		h.speaker.MeetStranger(from.id, from.address(), h.now)
	case *wire.SignedHost:
		h.speaker.MeetSigned(m.Host, from.askedBy, from.address(), h.now)
	case *wire.HostsUp:
		h.speaker.HearUp(m, from.address())
	case *wire.HostedPrefixes:
		h.speaker.HearHosted(m, from.address(), h.now)
		h.program()
	}
}

func (h *host) noteGiven() {
	if h.given == nil {
		h.given = map[route.Key]route.Seq{}
	}
	for _, vm := range h.table.GivenVMs() {
		h.given[vm.Key] = vm.Seq
	}
	h.memory = max(h.memory, h.table.Highest())
}

// noteAnnouncedUpTo lets the checks see what the cursor in a pong announces.
func (h *host) noteAnnouncedUpTo(cursor route.Seq, unwired wire.Spans) {
	vms := h.table.VMs()
	for _, vm := range h.table.GivenVMs() {
		vms = append(vms, vm.Placement)
	}
	for _, p := range vms {
		if p.Seq <= cursor && !unwired.Has(p.Seq) && !h.truth.announced[p] {
			h.truth.announced[p] = true
			h.checkAnnounced(p)
		}
	}
}

func (h *host) reportPongsAfter(wait time.Duration, reflector wire.Link, round *speaker.PingRound) {
	h.later(wait, func() {
		result, again := h.pinger.Result(round)
		if result != nil {
			reflector.Queue(wire.Encode(result))
		}
		if again > 0 {
			h.reportPongsAfter(again, reflector, round)
		}
	})
}

// datagram has another host do something when a packet arrives, unless that is lost.
func (h *host) datagram(to *host, arrived func()) {
	if to.running && !h.blocked(h.node, to.node) {
		to.later(h.delay()+h.datagramDelay, arrived)
	}
}
