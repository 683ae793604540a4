// Package liveness decides which hosts are alive. It does not go through
// consensus: a dead host's routes must go even when no majority is left.
//
// Times are a reflector's running time, which stands still while it does.
package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// Keepalive is how often a host and a reflector hear from each other.
	Keepalive = 500 * time.Millisecond
	// Recent is how long being heard counts towards being sound. It ends well
	// before Hold, so a reflector that is cut off notices before it condemns.
	Recent = 3 * Keepalive
	// Silence ends a session. The next one is dialled afresh, which after a cut
	// is quicker than TCP's back-off.
	Silence = 4 * Keepalive
	// Hold is how long a host stays up after it was last heard.
	Hold = 6 * Keepalive
	// Patience is how long a host that had no sound reflector waits for the others to
	// return before it believes them down: the cut may have hit them all. A Crowd gets longer.
	Patience = 3 * Keepalive
	// catchingUp is how long an agent that has just started may take to get ready.
	catchingUp = 4 * Keepalive
	// hearsay is how long a peer's word stands. It outlasts Recent and a control
	// session, so that it too ends only once a reflector knows itself cut off.
	hearsay = Silence
	// listening is how long a reflector must have been sound before silence
	// means anything: a hold time, and time for hosts to dial it.
	listening = Hold + time.Second
)

// Reach is how much of the cluster a reflector has heard from recently.
type Reach struct{ Controls, OfControls, Hosts, OfHosts int }

// Sound reports whether the reflector is on the larger side of any cut.
func (r Reach) Sound() bool {
	return r.informed() || r.OfHosts > 0 && 2*r.Hosts > r.OfHosts
}

func (r Reach) informed() bool { return 2*r.Controls > r.OfControls }

// Judge forms one reflector's verdicts. Its zero value has heard nothing.
//
// Peers tell each other whom they hear themselves, never whom they were told
// of, so no rumour can keep a dead host alive by going round.
type Judge struct {
	Debts

	upUntil  []time.Duration // by host
	spared   route.HostSet   // those that Spare has given more time since they were last heard
	crowds   []*Crowd        // that are on their way back
	peers    map[uint32]testimony
	sound    bool
	began    time.Duration // when the reflector started, or thawed
	since    time.Duration // when it last began to listen
	judged   bool          // it has said who is down
	recalled bool          // a control server has told it who was
	awaited  route.HostSet // those that were up then, or have been since
}

type testimony struct {
	*wire.Heard
	at time.Duration
}

// Hear notes that a host is alive and doing its job.
func (j *Judge) Hear(h route.HostID, now time.Duration) {
	if missing := int(h) + 1 - len(j.upUntil); missing > 0 {
		j.upUntil = append(j.upUntil, make([]time.Duration, missing)...)
	}
	j.upUntil[h] = now + Hold
	j.spared.Remove(h)
}

// Spare notes that a host's agent has started again, and is catching up. Its
// kernel forwards meanwhile, so a host that is still up is given time for that.
// It is given it once: an agent that never gets ready goes down all the same.
func (j *Judge) Spare(h route.HostID, now time.Duration) {
	if int(h) < len(j.upUntil) && now < j.upUntil[h] && !j.spared.Has(h) {
		j.upUntil[h] = max(j.upUntil[h], now+catchingUp)
		j.spared.Add(h)
	}
}

// ExpectAll notes that the reflector has loaded the intent at a seq, which every
// host has yet to answer. One that still listens condemns nobody, so it need give
// them no time, and cannot bring back a host that is long overdue elsewhere.
func (j *Judge) ExpectAll(hosts []route.Host, seq route.Seq, now time.Duration) {
	for _, h := range hosts {
		j.Expect(h.ID, seq, now)
	}
	if !j.sound || now-j.since < listening {
		j.since = now
		for i := range j.recent {
			j.recent[i].due = now
		}
	}
}

// Drop forgets a host that has left the fleet, and what it owed.
func (j *Judge) Drop(h route.HostID) {
	if int(h) < len(j.upUntil) {
		j.upUntil[h] = 0
	}
	j.awaited.Remove(h)
	j.recent = slices.DeleteFunc(j.recent, func(d debt) bool { return d.host == h })
	delete(j.answered, h)
	delete(j.overdue, h)
}

// HearPeer notes whom another reflector hears, and reports whether that is news
// and not a copy that came by a second path.
func (j *Judge) HearPeer(m *wire.Heard, now time.Duration) bool {
	origin := m.Path[0]
	if last, ok := j.peers[origin]; ok && last.Boot == m.Boot && last.Count >= m.Count {
		return false
	}
	if j.peers == nil {
		j.peers = map[uint32]testimony{}
	}
	j.peers[origin] = testimony{m, now}
	return true
}

// PeerCloses reports whether the host of a hole has confirmed the stop to some
// peer. That stays true, so it does not matter how old the peer's word is.
func (j *Judge) PeerCloses(hole route.Placement) bool {
	for _, peer := range j.peers {
		if peer.Holes.Closes(hole, peer.Checked, peer.Hosts) {
			return true
		}
	}
	return false
}

// Unsure returns those of some hosts that have not carried out their assignments
// up to a seq, as far as this reflector or any peer can tell.
func (j *Judge) Unsure(hosts route.HostSet, seq route.Seq) (unsure route.HostSet) {
	for h := range hosts.All() {
		if j.Answered(h) < seq {
			unsure.Add(h)
		}
	}
	for _, peer := range j.peers {
		if peer.Checked < seq {
			continue
		}
		doubted := peer.Holes.Doubts(seq)
		for h := range unsure.All() {
			if peer.Hosts.Has(h) && !doubted.Has(h) {
				unsure.Remove(h)
			}
		}
	}
	return unsure
}

// Heard returns the hosts that this reflector hears itself.
func (j *Judge) Heard(now time.Duration) (heard route.HostSet) {
	for h := len(j.upUntil) - 1; h > 0; h-- {
		if now < j.upUntil[h] {
			heard.Add(route.HostID(h))
		}
	}
	for h := range j.Overdue(now) {
		heard.Remove(h)
	}
	return heard
}

// Verdicts returns the reflector's word on who is alive.
func (j *Judge) Verdicts(reach Reach, now time.Duration) *wire.Verdicts {
	if !j.sound {
		j.since = now
	}
	if j.sound = reach.Sound(); !j.sound {
		return &wire.Verdicts{}
	}
	v := &wire.Verdicts{Sound: true, Informed: reach.informed(), Up: j.Heard(now)}
	for _, peer := range j.peers {
		if now-peer.at >= hearsay {
			continue
		}
		// A peer that lacks a change cannot tell whether its host has carried it out.
		heard := slices.Clone(peer.Hosts)
		for h, owed := range j.Overdue(now) {
			if peer.Cursor < owed || peer.Holes.Unsure.Has(h) {
				heard.Remove(h)
			}
		}
		v.Up.AddAll(heard)
	}
	j.condemn(v, now)
	return v
}

// condemn adds to verdicts which of the hosts that are not up are down.
//
// A reflector need not listen in full for hosts that were down before it began
// to. A host that returns just then has 3 s to learn of them.
func (j *Judge) condemn(v *wire.Verdicts, now time.Duration) {
	// One that has just begun saw no crowd leave, so it waits for as long as one would.
	if j.judged && now-j.since >= Patience || j.recalled && now >= max(j.began, j.since-Keepalive)+crowdPatience {
		if v.Up.HasAll(j.awaited) {
			j.since = min(j.since, now-listening)
		} else if now-j.since < listening {
			for h := range j.awaited.All() {
				if !v.Up.Has(h) {
					v.Awaited.Add(h)
				}
			}
		}
	}
	if v.Complete = now-j.since >= listening; v.Complete {
		j.judged, j.awaited = true, j.awaited[:0]
	}
	j.awaited.AddAll(v.Up)
}

// Recall tells a reflector that has started or thawed whom a control server last
// knew to be up. That makes no host up, and any one server's word has it awaited.
func (j *Judge) Recall(up route.HostSet) {
	if !j.judged {
		j.recalled = true
		j.awaited.AddAll(up)
	}
}

// Forget drops all that was heard, and begins to listen anew. Debts stand.
func (j *Judge) Forget(now time.Duration) { *j = Judge{Debts: j.Debts, began: now} }
