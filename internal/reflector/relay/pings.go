package relay

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/progress"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// helperSilence is the silence after which a host is no longer asked to ping others.
const helperSilence = 2 * liveness.Keepalive

// pings connects the host sessions to rule 10 of package liveness: it has the hosts
// that the reflector hears ping those that it does not.
type pings struct {
	scheduler *liveness.PingScheduler
	helpers   []route.HostID                   // in order
	fleet     route.HostSet                    // all the hosts that there may be
	lacking   map[route.HostID]lacking         // only for hosts that are being pinged
	answered  route.HostSet                    // the same: those that have answered, if only by an echo or before they were ready
	pages     map[route.HostID]route.Seq       // the same: the From of their next pings, unless zero
	cursors   map[route.HostID]route.Seq       // the same: those of their last pongs
	vouchers  map[route.HostID]voucher         // the same: the last for each whose kernel echoes
	carried   map[route.HostID]carried         // the same: those that are of an earlier epoch, and count all the same
	renewals  map[route.HostID]renewal         // the same: those that are of an earlier epoch, and are brought their lists
	groups    map[route.HostID]*groupsTransfer // the same: those that are brought security groups

	encodedUntil time.Duration // no such transfer begins before this: see encodedPerSecond
}

// survey finds the helpers, the hosts that are catching up, and the fleet. The RIB may be nil.
func (p *pings) survey(steady route.HostSet, others iter.Seq[*hostSession], intent *rib.RIB, readUntil time.Duration) {
	helpers := slices.Clone(steady)
	p.scheduler.CatchingUp = 0
	var lastHosts []int
	for h := range others {
		live := readUntil-h.heard < helperSilence
		if live && h.progress.Ready {
			helpers.Add(h.id)
		}
		if live && !h.keepsUp {
			p.scheduler.CatchingUp++
		}
		if intent == nil {
			lastHosts = append(lastHosts, int(h.holds.LastHost))
		}
	}
	p.helpers = slices.AppendSeq(p.helpers[:0], helpers.All())
	if intent != nil {
		p.fleet = intent.Hosts()
		return
	}
	// Without the intent, the hosts must say how far the ids go, and one of them may lie.
	p.fleet = nil
	for id := progress.Median(lastHosts); id > 0; id-- {
		p.fleet.Add(route.HostID(id))
	}
}

// send sends the requests that are due, and returns how many pings they ask for.
func (p *pings) send(evidence *liveness.Reachability, sessions []*hostSession, complete func(*liveness.PingOrder), now time.Duration) (count uint64) {
	maps.DeleteFunc(p.lacking, func(h route.HostID, _ lacking) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.pages, func(h route.HostID, _ route.Seq) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.cursors, func(h route.HostID, _ route.Seq) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.vouchers, func(h route.HostID, _ voucher) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.carried, func(h route.HostID, _ carried) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.renewals, func(h route.HostID, _ renewal) bool { return !evidence.Suspects(h) })
	maps.DeleteFunc(p.groups, func(h route.HostID, _ *groupsTransfer) bool { return !evidence.Suspects(h) })
	for _, h := range slices.Collect(p.answered.All()) {
		if !evidence.Suspects(h) {
			p.answered.Remove(h)
		}
	}
	for _, order := range p.scheduler.Due(evidence, p.helpers, now) {
		for _, h := range order.Hosts {
			if due := p.dueRenewal(h); len(due) > 0 {
				order.Assigns = append(order.Assigns, due...)
			} else {
				order.Assigns = append(order.Assigns, p.lacking[h].assigns...)
			}
			if from := p.pages[h]; from != 0 {
				order.Pages = append(order.Pages, wire.Page{Host: h, From: from})
			}
		}
		complete(&order)
		sessions[order.Helper].send(&order.PingRequest)
		count += uint64(len(order.Hosts))
	}
	return count
}

// addStatements gives a helper the signed statements that the hosts which it is to ping may lack.
func (r *Relay) addStatements(order *liveness.PingOrder) {
	order.Sender = r.signHelper(*order)
	order.Pods = r.podsToBring(order.Hosts)
	order.Groups = r.groupsToBring(order.Hosts)
}

// podsToBring returns the pods of those hosts that answer pings. Such a host may reach no
// reflector and no control server, and yet the edges of a pod that it has been put in since.
func (r *Relay) podsToBring(hosts []route.HostID) (pods []roster.Pod) {
	for _, h := range hosts {
		if !r.pings.answered.Has(h) || slices.ContainsFunc(pods, func(p roster.Pod) bool { return p.Hosts.Has(h) }) {
			continue
		}
		if i := r.pods.list.IndexOf(h); i >= 0 && r.pods.derived[i].hasEdge {
			pods = append(pods, r.pods.list.Pods[i])
		}
	}
	return pods
}

// signHelper returns this reflector's word for a helper that is new to a host that it is to ping, or nothing.
func (r *Relay) signHelper(order liveness.PingOrder) []wire.SignedHost {
	if r.rib == nil || r.history.halted() {
		return nil
	}
	helper, registered := r.rib.Host(order.Helper)
	lacksHelper := func(h route.HostID) bool {
		cursor, answered := r.pings.cursors[h]
		return answered && cursor < helper.Seq
	}
	if !registered || !slices.ContainsFunc(order.Hosts, lacksHelper) {
		return nil
	}
	m := wire.SignedHost{Host: helper}
	if r.Sign != nil {
		m.Certificate, m.Signature = r.Sign(m.Statement())
	}
	return []wire.SignedHost{m}
}

// takePingResult takes a helper's result. A headless host cannot repeat its announcements
// to a reflector that has restarted or was away, so the cursor in its pongs stands for them.
func (h *hostSession) takePingResult(r *Relay, m *wire.PingResult) {
	for i := range m.Reached {
		pong := &m.Reached[i]
		if r.judge.Reachability.Suspects(pong.Host) {
			r.pings.answered.Add(pong.Host)
		}
		if pong.IsEcho() {
			// The helper vouches that the kernel is of its own epoch, which must be this reflector's.
			pong.Ready = !r.history.Replaces(route.Checkpoint{Seq: h.progress.Cursor})
			if r.pings.scheduler.HasAsked(h.id, m.ID, pong.Host) {
				r.takeVoucher(h, *pong)
			}
			continue
		}
		if pong.Ready && r.judge.Reachability.Suspects(pong.Host) {
			r.pings.cursors[pong.Host] = pong.Cursor
			r.pings.groups[pong.Host].takePong(pong, r.now)
		}
		if !r.carryOver(pong) {
			screenPong(pong, r.history.Lineage, r.intent())
		}
	}
	for _, reached := range r.pings.scheduler.Take(&r.judge.Reachability, h.id, m, r.now) {
		own := r.host(reached.Host)
		if r.rib == nil || own != nil && r.readUntil-own.heard < helperSilence {
			continue
		}
		if r.rib.Registered(reached.Host) && !r.history.halted() {
			r.noteLacking(reached.Host, reached.Cursor)
			r.noteLackingGroups(reached.Host, reached.Cursor)
		}
		r.takeAsAnnounced(reached)
	}
	r.publish()
}

// takeAsAnnounced confirms the VMs that a host runs by its pongs. If those had
// no room to tell of all that are owed, the next pings ask about the rest.
func (r *Relay) takeAsAnnounced(pong wire.Reached) {
	delete(r.pings.pages, pong.Host)
	rest := pong.Unwired.Rest()
	for _, vm := range r.rib.Unannounced(pong.Host, pong.Cursor) {
		if rest != 0 && vm.Seq >= rest {
			r.pings.pages[pong.Host] = vm.Seq
			r.pings.scheduler.Hasten(pong.Host)
			return
		}
		if pong.Unwired.Has(vm.Seq) {
			r.rib.ExpectLate(vm)
		} else {
			r.accept(vm)
		}
	}
}

// screenPong takes from a pong what does not hold in the reflector's history.
// A host that has another history would deliver to VMs that this one lacks.
// It leaves in Cursor how far the host runs its VMs, however it was given them.
func screenPong(pong *wire.Reached, history route.Lineage, intent route.Seq) {
	if history.Contains(pong.Holds) {
		pong.Cursor = min(pong.Cursor, pong.Holds.Seq)
		pong.Cursor = max(pong.Cursor, givenUpTo(pong, intent))
		return
	}
	pong.Cursor = 0
	mayBeAhead := pong.Holds.Step() > history.Step()
	pong.Ready = pong.Ready && mayBeAhead
}

// givenUpTo returns how far a host runs the VMs of an intent by SignedAssigns, or zero.
func givenUpTo(pong *wire.Reached, intent route.Seq) route.Seq {
	if pong.AsOf > intent { // the host may lack a VM that is still there by this intent
		return 0
	}
	return min(pong.Given, pong.AsOf)
}
