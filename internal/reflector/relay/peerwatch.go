package relay

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// peerKeepalive is how often reflectors tell each other that they run, while there are changes.
	peerKeepalive = 10 * time.Millisecond
	// peerSilence is how long a peer may then say nothing before it counts as stalled.
	peerSilence = 3 * peerKeepalive
	// Peers are watched for watchLength after a change, which is enough to feed it.
	// Keepalives go on for watchMargin more, since a peer may have had the change later.
	watchLength = 200 * time.Millisecond
	watchMargin = 100 * time.Millisecond
)

var peerKeepaliveFrame = wire.Encode(&wire.Keepalive{})

// peerWatch finds a peer that has stalled or died, within some tens of milliseconds,
// as BFD does (RFC 5880). It runs only while there are changes to feed. Its findings
// end no session and call no host down, so a wrong one costs only some extra updates.
type peerWatch struct {
	changedAt time.Duration // when the intent last changed; zero if it never has
	nextAt    time.Duration // of the next keepalive
	// since is the time from which this reflector has run the watch without a gap.
	// A peer's silence before that may be this reflector's own delay.
	since time.Duration
	// ended holds the peers whose sessions have ended, for as long as their hosts may not know.
	ended []*peerSession
}

// due returns when tick should next be called.
func (w *peerWatch) due() time.Duration {
	if w.changedAt == 0 || w.nextAt > w.changedAt+watchLength+watchMargin {
		return never
	}
	return w.nextAt
}

// tick sends the peers a keepalive.
func (w *peerWatch) tick(peers []*peerSession, now time.Duration) {
	if now-w.nextAt > peerKeepalive {
		w.since = now
	}
	w.nextAt = now + peerKeepalive
	for _, p := range peers {
		p.link.Queue(peerKeepaliveFrame)
	}
}

// end notes a peer whose session has ended.
func (w *peerWatch) end(p *peerSession) {
	w.ended = slices.DeleteFunc(w.ended, func(other *peerSession) bool { return other.id == p.id })
	w.ended = append(w.ended, p)
}

// classify returns the peers that have stalled, and those that run and can feed hosts.
// slack is added to peerSilence. A peer that has been silent for so long that
// its hosts have hung up on it is in neither list.
func (w *peerWatch) classify(peers []*peerSession, slack, now time.Duration) (stalled, running []*peerSession) {
	if now > w.changedAt+watchLength {
		return nil, nil
	}
	for _, p := range slices.Concat(peers, w.ended) {
		switch {
		case now-p.heard >= liveness.Silence+liveness.Keepalive:
		case now-max(p.heard, w.since) >= peerSilence+slack:
			stalled = append(stalled, p)
		case !p.closed && p.cursor != 0:
			running = append(running, p)
		}
	}
	return stalled, running
}
