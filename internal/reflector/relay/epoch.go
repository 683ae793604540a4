package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A host that is headless when an epoch begins may run VMs of the history that was given up, and must
// deliver to none of them. So its pongs count only if its VMs are just the intent's, or once its
// helpers have brought it its whole list in the new epoch, and it has let the others go.

// carried says that a host's VMs were just those of the intent at a seq.
type carried struct {
	census route.Census
	at     route.Seq
}

// A renewal is a host's whole list. It is signed once, so a helper cannot have that done again and again.
type renewal struct {
	changed  route.Seq // the last change to the list
	parts    []wire.SignedAssign
	plain    []wire.SignedAssign // the same parts with no Rules, which a host of the last release cannot read
	due      int                 // the first of those that go with the next pings
	sent     int                 // how often they have gone
	cursor   route.Seq           // the host's, in its own history
	hastened int                 // how often
}

// triesWithRules is how often a host that answers pings must have ignored a part before it is taken to have the last release.
const triesWithRules = 3

// next returns the parts that go with a ping. A host that missed the end of an upgrade may have the last release, and its
// pongs do not say. So the plain form follows, unless the host lacks some of the rules and may yet take the form that tells it so.
func (list *renewal) next() (parts []wire.SignedAssign) {
	for i := list.due; i < min(list.due+mostSignedAssigns, len(list.parts)); i++ {
		m := list.parts[i]
		parts = append(parts, m)
		if len(m.Rules) > 0 && (slices.Max(m.Rules) <= list.cursor || list.sent >= triesWithRules) {
			parts = append(parts, list.plain[i])
		}
	}
	list.sent++
	return parts
}

// dueRenewal returns what the next ping of a host brings of its whole list.
func (p *pings) dueRenewal(h route.HostID) []wire.SignedAssign {
	list, ok := p.renewals[h]
	if !ok {
		return nil
	}
	parts := list.next()
	p.renewals[h] = list
	return parts
}

// carryOver takes the pong of a host that has missed the beginning of the epoch, and reports whether it counts.
// It then leaves in Cursor how far the host runs its VMs, by the new seqs.
func (r *Relay) carryOver(pong *wire.Reached) bool {
	h := pong.Host
	if r.rib == nil || !r.history.Replaces(pong.Holds) || !r.rib.Registered(h) || !r.judge.Suspects(h) {
		return false
	}
	if pong.Renewed == r.history.Seq.Epoch() {
		if list, ok := r.pings.renewals[h]; ok {
			list.due = len(list.parts)
			r.pings.renewals[h] = list
		}
		pong.Cursor = givenUpTo(pong, r.intent())
		return true
	}
	at, matches := r.matchedAt(h, pong.Census)
	if matches && len(pong.Unwired) == 0 {
		if pong.Ready && !r.history.halted() && r.maySendLostLabels(h) {
			r.renew(h, pong.Cursor, pong.Given)
		}
		pong.Cursor = at
		return true
	}
	if pong.Ready && !r.history.halted() {
		r.renew(h, pong.Cursor, pong.Given)
	}
	pong.Cursor, pong.Unwired = 0, nil // by the old seqs, nobody can tell which VMs have no port
	return matches
}

// matchedAt returns a seq of this epoch at which a host's VMs were those of the intent, if one was seen.
func (r *Relay) matchedAt(h route.HostID, census route.Census) (route.Seq, bool) {
	if r.rib.Census(h) == census {
		r.pings.carried[h] = carried{census, r.rib.Intent()}
	}
	c := r.pings.carried[h]
	return c.at, c.census == census && c.at.Epoch() == r.history.Seq.Epoch()
}

// renew sees to it that the next pings of a host bring its whole list, from as far as it has been given that.
func (r *Relay) renew(h route.HostID, cursor, given route.Seq) {
	list := r.pings.renewals[h]
	if changed := r.rib.Changed(h); list.parts == nil || list.changed != changed {
		list = renewal{changed: changed, parts: r.wholeList(h)}
		for _, m := range list.parts {
			if len(m.Rules) > 0 {
				m.Rules = nil
				m = r.sign(m)
			}
			list.plain = append(list.plain, m)
		}
	}
	due := slices.IndexFunc(list.parts, func(m wire.SignedAssign) bool { return m.Through > given })
	if due < 0 {
		due = len(list.parts)
	}
	if due != list.due {
		list.due = due
		list.sent = 0
	}
	list.cursor = cursor
	if list.hastened < mostHastened+len(list.parts) {
		list.hastened++
		r.pings.scheduler.Hasten(h)
	}
	r.pings.renewals[h] = list
}

// wholeList has one part at least. The last goes up to the intent, so that it is news even with no VM.
func (r *Relay) wholeList(h route.HostID) (parts []wire.SignedAssign) {
	var after route.Seq
	for vms := r.rib.PlacedAfter(h, 0); ; {
		m := r.assignment(h, after, vms)
		after, vms = m.Through, vms[len(m.VMs):]
		if len(vms) == 0 {
			m.Through, m.Last = m.AsOf, true
			return append(parts, r.sign(m))
		}
		parts = append(parts, r.sign(m))
	}
}
