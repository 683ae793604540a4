package liveness

import (
	"maps"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

// hearsay is how long a peer's word stands. It outlasts Recent and a control
// session, so that it too ends only once a reflector knows itself cut off.
const hearsay = Silence

// A testimony is a peer's latest word. Peers tell each other whom they hear themselves,
// never whom they were told of, so no rumour can keep a dead host alive by going round.
type testimony struct {
	*wire.Heard
	at time.Duration
}

func (t testimony) stands(now time.Duration) bool { return now-t.at < hearsay }

// HearPeer notes whom another reflector hears, and reports whether that is news
// and not a copy that came by a second path.
func (j *Judge) HearPeer(m *wire.Heard, now time.Duration) bool {
	origin := m.Path[0]
	last, known := j.peers[origin]
	if known && last.Boot == m.Boot && last.Count >= m.Count {
		return false
	}
	if known && last.Boot != m.Boot {
		j.former = append(slices.DeleteFunc(j.former, func(t testimony) bool { return !t.stands(now) }), last)
	}
	if j.peers == nil {
		j.peers = map[uint32]testimony{}
	}
	j.peers[origin] = testimony{m, now}
	return true
}

// addHearsay adds the hosts that peers hear.
func (j *Judge) addHearsay(up *route.HostSet, now time.Duration) {
	for _, peer := range slices.AppendSeq(slices.Clone(j.former), maps.Values(j.peers)) {
		if !peer.stands(now) {
			continue
		}
		// A peer that lacks a change cannot tell whether its host has carried it out.
		heard := slices.Clone(peer.Hosts)
		for h, owed := range j.Overdue(now) {
			if peer.Cursor < owed || peer.Holes.Unsure.Has(h) {
				heard.Remove(h)
			}
		}
		up.AddAll(heard)
	}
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
