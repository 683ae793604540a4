package tally

import (
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// State is what a server knows of a host now. Its values are the API's words.
type State string

// A host is Unknown unless a sound reflector that the server hears now says otherwise.
const (
	Up       State = "up"
	Headless State = "headless"
	Down     State = "down"
	Unknown  State = "unknown"
)

// current sums up the verdicts of the live sessions. Unlike a liveness.Belief, it remembers nothing.
type current struct {
	up, headless, unreachable route.HostSet

	anyUp    bool
	sound    bool // some verdicts count
	majority bool // one of them is from a reflector that reaches a control majority
	complete bool // one is complete, so a host that none lists is not up
	decisive bool // one is both of those
	pinged   bool // one is complete and waits for no pings, so a host that none lists is down
}

func sumUpVerdicts(all []*wire.Verdicts) (c current) {
	for _, v := range all {
		if !liveness.Counts(v, all) {
			continue
		}
		c.up.AddAll(v.Up)
		c.headless.AddAll(v.Headless)
		c.unreachable.AddAll(v.Unreachable)
		c.sound = true
		c.majority = c.majority || v.Informed
		c.complete = c.complete || v.Complete
		c.decisive = c.decisive || v.Informed && v.Complete
		c.pinged = c.pinged || v.Complete && !v.Pinging
	}
	c.anyUp = c.up.Len() > 0
	return c
}

// State returns what is known of a host now. Every answer that calls a host up, headless or down comes from here.
func (t *Tally[R]) State(h route.HostID) State {
	switch c := &t.current; {
	case c.up.Has(h), c.sound && t.upAtPeer.Has(h):
		return Up
	// A reflector that has yet to listen for long enough also pings the hosts that are only waiting for their handshakes.
	case c.headless.Has(h) && (c.complete || t.belief.Down(h)), c.complete && t.belief.IsHeadless(h):
		return Headless
	case !c.anyUp: // nobody can ping the host, so it may have lost only its reflectors
		return Unknown
	case c.pinged, c.complete && c.unreachable.Has(h):
		return Down
	default:
		return Unknown
	}
}

// Headless returns the hosts whose State is that, or nil if there are none.
func (t *Tally[R]) Headless() (hosts route.HostSet) {
	candidates := t.belief.Headless()
	candidates.AddAll(t.current.headless)
	for h := range candidates.All() {
		if t.State(h) == Headless {
			hosts.Add(h)
		}
	}
	return hosts
}

// KnownDown returns the absent or unreachable hosts whose State is Down, or nil if there are none.
func (t *Tally[R]) KnownDown() (hosts route.HostSet) {
	for _, candidates := range []route.HostSet{t.absence.Hosts, t.current.unreachable} {
		for h := range candidates.All() {
			if t.State(h) == Down {
				hosts.Add(h)
			}
		}
	}
	return hosts
}

// Blind reports whether sound reflectors say that no host is up. Then none can ping another,
// and hosts that have died look the same as those that have only lost the reflectors.
func (t *Tally[R]) Blind() bool { return t.current.sound && !t.current.anyUp }
