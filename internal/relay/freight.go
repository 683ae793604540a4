package relay

import (
	"maps"
	"time"
)

const (
	// parcel is the most changes that a host is sent without waiting for room.
	parcel = 512
	// Of larger updates, as many bytes may be unconfirmed, over all hosts, as
	// were confirmed in the last freightHorizon: so long they hold up a keepalive.
	freightHorizon = 6 * beat
	leastFreight   = 8 << 20 // a third of a second at 200 Mbit/s
	// freightLife is how long a host that does not confirm may keep others waiting.
	freightLife = time.Second
)

// freight makes snapshots and backlogs take turns. All sessions leave by one
// network card, and TCP cannot share that out when thousands begin at once:
// keepalives then queue until the sessions end, and each new session asks for
// its backlog again. So large updates leave only as fast as hosts confirm them.
type freight struct {
	bytes    int                        // the sum of underWay
	landed   [freightHorizon / beat]int // bytes confirmed in each recent beat, this one first
	underWay map[*hostSession]shipment
	waiting  []*hostSession // first come, first served; each has inLine set
}

type shipment struct {
	sentAt
	bytes int
}

func (f *freight) limit() (bytes int) {
	for _, n := range f.landed {
		bytes += n
	}
	return max(bytes, leastFreight)
}

// hasRoom reports whether a host may be sent a large update now.
func (f *freight) hasRoom(h *hostSession) bool {
	_, busy := f.underWay[h]
	return !busy && f.bytes < f.limit()
}

// wait puts a host in line, unless it is its own last update that it waits for.
func (f *freight) wait(h *hostSession) {
	if _, busy := f.underWay[h]; !busy && !h.inLine {
		h.inLine, f.waiting = true, append(f.waiting, h)
	}
}

func (f *freight) ship(h *hostSession, s shipment) {
	if f.underWay == nil {
		f.underWay = map[*hostSession]shipment{}
	}
	f.underWay[h], f.bytes = s, f.bytes+s.bytes
}

// landFreight makes room once a host has confirmed what it was sent, or is gone.
func (r *Relay) landFreight(h *hostSession) {
	f := &r.freight
	if s, ok := f.underWay[h]; ok && (h.closed || h.progress.Cursor >= s.seq) {
		if delete(f.underWay, h); !h.closed {
			f.landed[0] += s.bytes
		}
		if f.bytes -= s.bytes; h.position != r.feed.end {
			r.startRound()
		}
		r.serveLine()
	}
}

// expireFreight is to be called every beat.
func (r *Relay) expireFreight() {
	f := &r.freight
	copy(f.landed[1:], f.landed[:])
	f.landed[0] = 0
	maps.DeleteFunc(f.underWay, func(_ *hostSession, s shipment) bool {
		expired := r.now-s.at > freightLife
		if expired {
			f.bytes -= s.bytes
		}
		return expired
	})
	r.serveLine()
}

// serveLine must follow whatever makes room, so that no newcomer jumps the line.
func (r *Relay) serveLine() {
	for f := &r.freight; len(f.waiting) > 0 && f.bytes < f.limit(); {
		h := f.waiting[0]
		if f.waiting, h.inLine = f.waiting[1:], false; !h.closed {
			r.update(h, true)
		}
	}
}
