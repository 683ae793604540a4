package relay

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/liveness"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// A certificate is not enough for a host to be served: the intent must have it
// too, and that is what locks a removed host out. One that the intent lacks may
// only be a moment ahead of its registration, so it first waits in the lobby,
// where it learns nothing but the roster and counts for nothing.
//
// Without an intent the relay takes every host, as it then has no routes to give
// away, and a dead host must go even while no control server runs.

// lobbyLimit is how long a host may wait to be registered.
const lobbyLimit = 5 * time.Second

var errRemoved = errors.New("this host has been removed from the cluster: stop it, or join the machine afresh with 'perch invite host'")

// enter puts a session in the lobby, in the place of any other of the same host.
func (r *Relay) enter(h *hostSession) {
	if old := r.lobby[h.id]; old != nil {
		r.abort(old, errReplaced)
	}
	h.admitted, h.enteredAt, h.barrier = false, r.now, 0
	r.lobby[h.id] = h
}

// eachWaiting yields the sessions in the lobby, which may leave it meanwhile.
func (r *Relay) eachWaiting(yield func(*hostSession) bool) {
	for _, id := range slices.Sorted(maps.Keys(r.lobby)) {
		if h := r.lobby[id]; h != nil && !yield(h) {
			return
		}
	}
}

// admit begins to serve a host from the lobby, if it may be served.
func (r *Relay) admit(h *hostSession) {
	if h == nil || !h.open || r.rib != nil && !r.rib.Registered(h.id) {
		return
	}
	if old := r.host(h.id); old != nil {
		r.abort(old, errReplaced)
	}
	if missing := int(h.id) + 1 - len(r.hosts); missing > 0 {
		r.hosts = append(r.hosts, make([]*hostSession, missing)...)
	}
	delete(r.lobby, h.id)
	r.hosts[h.id], h.admitted, h.nudgeAt = h, true, r.now+liveness.Patience+beat
	h.sendVerdicts(r)
	if r.rib != nil {
		h.greet(r)
	}
}

// reviewHost acts on a change to a host's registration.
func (r *Relay) reviewHost(id route.HostID) {
	if r.rib.Registered(id) {
		r.admit(r.lobby[id])
		return
	}
	r.judge.Drop(id)
	if h := r.host(id); h != nil {
		r.Logger.Info("locked out a host that was removed", "host", id)
		r.abort(h, errRemoved)
	}
}

// reviewHosts acts on a new image. Before the first, no host was checked.
func (r *Relay) reviewHosts(first bool) {
	for h := range r.eachHost {
		switch {
		case r.rib.Registered(h.id):
			h.greet(r)
		case first:
			h.end(r)
			r.enter(h)
			fallthrough
		default:
			r.reviewHost(h.id)
		}
	}
	// The pace goes by the highest id, which must not be a stranger's.
	for len(r.hosts) > 0 && r.hosts[len(r.hosts)-1] == nil {
		r.hosts = r.hosts[:len(r.hosts)-1]
	}
	r.round.left = min(r.round.left, len(r.hosts))
	for h := range r.eachWaiting {
		r.admit(h)
	}
}

func (r *Relay) beatLobby() {
	for h := range r.eachWaiting {
		if r.now-h.enteredAt >= lobbyLimit {
			r.Counters.Strangers++
			r.abort(h, fmt.Errorf("no host with id %d is registered, as of seq %d. If 'perch host list' lacks it, it was removed, "+
				"or joined after the backup that was restored: join the machine afresh with 'perch invite host'", h.id, r.intent()))
		} else if h.open && r.now >= h.keepaliveAt {
			h.keepaliveAt = nextKeepalive(h.id, r.now)
			h.send(&wire.Keepalive{})
		}
	}
}
