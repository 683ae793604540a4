package relay

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay/upstream"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// A peerSession is with another reflector.
type peerSession struct {
	conn
	id          uint32
	cursor      route.Seq     // that it last offered its hosts
	fed         route.HostSet // the hosts that it then fed
	stranded    stranded      // and could not reach
	behindSince time.Duration // zero while it keeps up
	alertAt     time.Duration // when its hosts may next be told that it does not
}

// reflection is what a relay keeps for its peers, and from them.
type reflection struct {
	beats   uint64
	detours upstream.Detours
	held    map[route.Seq]route.Placement // the announcements that came before their intent

	// toldFed is the subscribers as of the last Heard. It counts only if every peer has had that one.
	toldFed    route.HostSet
	allToldFed bool
}

func newReflection(boot uint64) reflection {
	return reflection{detours: upstream.NewDetours(boot), held: map[route.Seq]route.Placement{}}
}

// AddPeer begins a session with the reflector that has proved this id.
func (r *Relay) AddPeer(id uint32, link wire.Link, now time.Duration) Session {
	r.advance(now)
	if i := slices.IndexFunc(r.peers, func(p *peerSession) bool { return p.id == id }); i >= 0 {
		r.abort(r.peers[i], errReplaced)
	}
	p := &peerSession{conn: conn{link: link, heard: r.now}, id: id}
	r.peers = append(r.peers, p)
	r.summaries.sendAt = r.now
	r.reflection.allToldFed = false
	link.Queue(r.rosterFrame)
	r.keepIfListed(p, id, r.Roster.Reflectors)
	r.refuseIfTooOld(p)
	return p
}

func (p *peerSession) end(r *Relay) {
	r.peers = slices.DeleteFunc(r.peers, func(other *peerSession) bool { return other == p })
	r.peerWatch.end(p)
}

func (p *peerSession) receive(r *Relay, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Roster:
		return r.receiveRoster(m.Roster)
	case *wire.Keepalive:
		return nil
	case *wire.Heard:
		if len(m.Path) == 1 {
			p.takeOwnHeard(m)
		}
	}
	return r.takeReflected(m)
}

// takeOwnHeard notes what a peer says of its feed.
func (p *peerSession) takeOwnHeard(m *wire.Heard) {
	p.cursor = m.Cursor
	p.stranded = stranded{m.Stranded, m.StrandedAt}
	if !m.SameFed {
		p.fed = m.Fed
	}
}

// takeDetour takes a peer's message that came through a control server. If the
// message is wrong that is the peer's fault, so the server's session goes on.
func (r *Relay) takeDetour(m *wire.Detour) {
	if !r.Roster.Reflectors.HasID(m.Peer) {
		return
	}
	isNews := r.reflection.detours.Accept(m, r.wall)
	if !isNews {
		return
	}
	r.Counters.Detoured++
	inner, err := new(wire.Decoder).Decode(m.Frame)
	if err == nil {
		err = r.takeReflected(inner)
	}
	if err != nil {
		r.Logger.Warn("dropped a peer's message that broke the protocol", "peer", m.Peer, "error", err)
	}
}

// takeReflected takes a message that has a path, whichever way it came.
func (r *Relay) takeReflected(m wire.Message) error {
	switch m := m.(type) {
	case *wire.Announce:
		if !m.Path.Has(r.ID) { // RFC 4456 section 8: it has been here before
			r.reflect(m.Path, slices.DeleteFunc(m.Routes, func(p route.Placement) bool { return !r.acceptOrHold(p) }))
			r.publish()
		}
	case *wire.Heard:
		if !m.Path.Has(r.ID) && r.judge.HearPeer(m, r.changedAfter(m.Intent), r.now) {
			m.Fed, m.Stranded = nil, nil // only direct peers use them
			r.flood(m, &m.Path)
		}
	case *wire.Summary:
		r.takeSummary(m)
	default:
		return fmt.Errorf("a reflector may not send %T", m)
	}
	return nil
}

// reflect passes on announcements that were news here. Unlike RFC 4456, it also
// passes on those from other reflectors, so that one cut link loses nothing.
func (r *Relay) reflect(path wire.Path, news []route.Placement) {
	if len(news) > 0 {
		m := &wire.Announce{Path: path, Routes: news}
		r.Counters.Reflected += uint64(len(news) * r.flood(m, &m.Path))
	}
}

// flood adds this reflector to a message's path, sends it to the peers that are
// not on it, and returns how many those were.
func (r *Relay) flood(m wire.Message, path *wire.Path) (sent int) {
	*path = path.Via(r.ID)
	frame := wire.Encode(m)
	for _, p := range r.peers {
		if !path.Has(p.id) {
			p.link.Queue(frame)
			sent++
		}
	}
	for _, detour := range r.reflection.detours.Wrap(frame, *path, r.wall) {
		r.toControls(detour)
		sent++
	}
	return sent
}

// acceptOrHold takes a reflected announcement, and reports whether it was news.
func (r *Relay) acceptOrHold(p route.Placement) bool {
	if r.rib != nil && p.Seq <= r.rib.Intent() {
		return r.accept(p) == rib.Accepted
	}
	held := r.reflection.held
	if _, repeat := held[p.Seq]; repeat {
		return false
	}
	if len(held) < route.HistoryLimit { // beyond that, the summaries will have to do
		held[p.Seq] = p
	}
	return true
}

// takeHeld takes the announcement for a change, if it came before the intent did.
func (r *Relay) takeHeld(seq route.Seq) {
	if p, ok := r.reflection.held[seq]; ok && seq <= r.rib.Intent() {
		delete(r.reflection.held, seq)
		r.accept(p)
	}
}

func (r *Relay) beatPeers() {
	f := &r.reflection
	for _, peer := range r.Roster.Reflectors {
		heardLately := func(p *peerSession) bool { return p.id == peer.ID && r.now-p.heard < upstream.DetourAfter }
		if peer.ID != r.ID && !slices.ContainsFunc(r.peers, heardLately) {
			r.toControls(f.detours.Request(peer.ID, r.wall))
		}
	}
	r.sendHeard()
	r.sendSummary()
}

// sendHeard tells the peers which hosts this reflector hears, and which it feeds.
func (r *Relay) sendHeard() {
	f := &r.reflection
	f.beats++
	stranded := r.paths.stranded(r.now)
	m := &wire.Heard{
		Boot: r.Seed, Count: f.beats, Cursor: r.offered(), Intent: r.intent(),
		Hosts: r.judge.Heard(r.readUntil), Stranded: stranded.hosts, StrandedAt: stranded.from,
	}
	m.SameFed = f.allToldFed && f.toldFed.Equal(r.paths.subscribers)
	if !m.SameFed {
		f.toldFed = slices.Clone(r.paths.subscribers)
		f.allToldFed = true
		m.Fed = f.toldFed
	}
	r.flood(m, &m.Path)
}
