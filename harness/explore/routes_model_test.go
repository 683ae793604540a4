package explore

import (
	"hash/maphash"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// This file is the model of sessions: what relay and speaker do with a RIB and a table,
// with every timer replaced by a choice. Any node may be slow for as long as it likes,
// which is all that a freeze does to routes, so a freeze does not count as a fault.

// routes is a world, and its bounds.
type routes struct {
	reflectors int
	// real lists the hosts that have a real table. Each of the others is a stand-in
	// that confirms its changes at any time, or never.
	real      []route.HostID
	addresses int
	vmOn      route.HostID // where a VM with the first address runs at the start, or zero
	changes   uint8        // starts, moves and stops; releases and the leader's confirmations are free
	faults    uint8
	removal   bool // the tenant may be deleted; or host 1 removed, after which host 4 may join
	without   sessionRule

	firstSeq route.Seq // the seq before the first change; set by start
	*parts
}

type routesState struct {
	cluster
	reflectors [2]reflector
}

type cluster struct {
	intent    id
	confirmed seqSet // the changes that their hosts have ever confirmed
	hosts     [mostHosts]host
	changes   uint16 // that are left
	faults    uint16
}

type seqSet uint32

func (s seqSet) has(seq route.Seq) bool { return s>>seq&1 != 0 }

type host struct {
	table id // zero for a stand-in
	// floor is the cursor that it must reach before it forwards. It is zero once it has.
	floor uint16

	// The rest outlives a restart.
	settled uint16               // the most that a leader may have heard
	knows   [mostAddresses]uint8 // the highest seq that it has confirmed, or that its cursor has passed
	reached [mostAddresses]uint8 // the newest version of each address that it has forwarded by
}

type reflector struct {
	rib      id
	summary  id // a peer's, which is delayed
	sessions [mostHosts]session
}

type session struct {
	position id     // zero unless it carries the feed
	backup   id     // the position of a backup feed; zero if it carries none
	delayed  [2]id  // messages on their way to the host, oldest first
	unread   seqSet // confirmations on their way to the reflector
	assigned id     // the seq through which it has been sent its assignments; zero if there is no session
}

func (s *routesState) host(h route.HostID) *host { return &s.hosts[h-1] }

func (s *routesState) session(r int, h route.HostID) *session { return &s.reflectors[r].sessions[h-1] }

func (s *routesState) hasFeed(h route.HostID) bool {
	return s.session(0, h).position != 0 || s.session(1, h).position != 0
}

func (m *routes) hash(s *routesState) uint64 {
	return chain(maphash.Comparable(seed, s.cluster), maphash.Comparable(seed, s.reflectors[0])+maphash.Comparable(seed, s.reflectors[1]))
}

// start returns a cluster at rest.
func (m *routes) start() routesState {
	var s routesState
	s.intent = m.intents.after(0, command{verb: found})
	if m.vmOn != 0 {
		s.intent = m.intents.after(s.intent, command{verb: api.Start, host: m.vmOn})
	}
	for r := range m.reflectors {
		s.reflectors[r].rib = m.ribs.after(0, input{message, m.intents.at(s.intent).images[0]})
	}
	for i, h := range m.real {
		m.boot(&s, h)
		if h != nextHome {
			r := i % m.reflectors
			m.connect(&s, r, h)
			m.subscribe(&s, r, h)
		}
	}
	for before := (routesState{}); s != before; {
		before = s
		m.next(&before, func(did step, to *routesState) {
			if did.certain && s == before {
				s = *to
			}
		})
	}
	m.firstSeq = m.intents.at(s.intent).seq
	s.changes = uint16(m.changes)
	s.faults = uint16(m.faults)
	return s
}

// A turn tries every step from one state.
type turn struct {
	*routes
	from    *routesState
	history *intentView
	to      routesState // the state that the step being tried leads to
	visit   func(step, *routesState)
}

func (m *routes) next(s *routesState, visit func(step, *routesState)) {
	t := &turn{routes: m, from: s, history: m.intents.at(s.intent), to: *s, visit: visit}
	for r := range m.reflectors {
		t.commits(r)
		t.reflectorSteps(r)
		t.confirmations(r)
		for _, h := range m.real {
			t.sessionSteps(r, h)
		}
	}
	for _, h := range m.real {
		t.hostSteps(h)
	}
}

// done ends the step that has changed t.to, and begins the next.
func (t *turn) done(did step) {
	if t.to != *t.from {
		t.tidy(&t.to)
		if did.broken == "" {
			did.broken = t.check(t.from, &t.to)
		}
		t.visit(did, &t.to)
		t.to = *t.from
	}
}

// fault is done for a step that uses up a fault.
func (t *turn) fault(did step) {
	if t.to != *t.from {
		t.to.faults--
		t.done(did)
	}
}

// tidy forgets what makes no difference, so that equal states look equal.
func (m *routes) tidy(s *routesState) {
	for r := range m.reflectors {
		rib := m.ribs.at(s.reflectors[r].rib)
		for _, h := range m.real {
			session := s.session(r, h)
			if session.assigned == 0 {
				continue
			}
			if !rib.registered.Has(h) { // it has been removed, and is locked out
				*session = noSession
			} else if m.assignments(s.intent, h, route.Seq(session.assigned), rib.intent) == 0 {
				session.assigned = id(rib.intent)
			}
		}
	}
}

var noSession session

// commits tries every command. A change that no reflector has is of no
// consequence yet, so reflector r takes it in the same step.
func (t *turn) commits(r int) {
	if t.ribs.at(t.from.reflectors[r].rib).intent != t.history.seq {
		return
	}
	commit := func(c command, did step) {
		t.to.intent = t.intents.after(t.from.intent, c)
		if t.intents.at(t.to.intent).seq > t.history.seq {
			t.follow(r)
		}
		t.done(did)
	}
	change := func(c command, did step) {
		t.to.changes--
		commit(c, did)
	}
	if t.history.deleted {
		return
	}
	var busy route.HostSet
	for a := range t.addresses {
		t.release(a, commit)
		runsOn := t.history.last(a).host
		if runsOn != 0 {
			busy.Add(runsOn)
		}
		if t.from.changes == 0 {
			continue
		}
		for h := range t.history.registered.All() {
			if runsOn == 0 {
				change(command{verb: api.Start, address: a, host: h}, may("a VM with address %[1]d starts on host %[2]d", a+1, int(h)))
			} else {
				change(command{verb: api.Move, address: a, host: h}, may("the VM with address %[1]d moves to host %[2]d", a+1, int(h)))
			}
		}
		if runsOn != 0 {
			change(command{verb: api.Stop, address: a}, may("the VM with address %[1]d stops", a+1))
		}
	}
	if t.removal && t.history.home == firstHome && busy.Len() == 0 {
		commit(command{verb: api.DeleteTenant}, may("the tenant is deleted"))
	}
	if t.removal && t.history.home == firstHome && !busy.Has(firstHome) {
		commit(command{verb: api.DeleteHost, host: firstHome}, may("host 1 is removed"))
	}
	if t.history.home == 0 {
		joined := t.to.host(nextHome)
		for a := range keys {
			joined.knows[a] = uint8(t.history.seq + 1) // it has known nothing older
		}
		if joined.table != 0 {
			joined.floor = uint16(t.history.seq + 1)
		}
		commit(command{verb: api.PutHost, host: nextHome}, may("host 4 joins, and gets the block"))
	}
}

// release has the leader act on how far the block's host has settled.
func (t *turn) release(a int, commit func(command, step)) {
	try := func(settled route.Seq) {
		c := command{verb: confirm, address: a, settled: settled}
		if t.intents.after(t.from.intent, c) == t.from.intent {
			t.to = *t.from
			return
		}
		commit(c, must("the leader acts on address %[2]d, as the block's host has settled #%[1]d", int(settled), a+1))
	}
	home := t.history.home
	switch {
	case !t.history.unreleased:
	case home == 0:
		try(0)
	case t.from.host(home).table != 0:
		try(route.Seq(t.from.host(home).settled))
	default: // a stand-in stays where it is, or settles the last change
		try(route.Seq(t.from.host(home).knows[a]))
		last := t.history.last(a).seq
		t.to.host(home).knows[a] = max(t.to.host(home).knows[a], uint8(last))
		try(last)
	}
}

func (t *turn) giveRIB(r int, in input) {
	t.to.reflectors[r].rib = t.ribs.after(t.to.reflectors[r].rib, in)
}

func (t *turn) follow(r int) {
	next := t.ribs.at(t.to.reflectors[r].rib).intent + 1
	t.giveRIB(r, input{message, t.intents.at(t.to.intent).extensions[next]})
}

func (t *turn) reflectorSteps(r int) {
	self := &t.from.reflectors[r]
	rib := t.ribs.at(self.rib)
	if rib.intent < t.history.seq {
		t.follow(r)
		t.done(must("reflector %[1]d takes the next change", r+1))
	}
	if rib.cursor < rib.intent {
		t.giveRIB(r, input{kind: giveUp})
		t.done(must("reflector %[1]d stops waiting for #%[2]d", r+1, int(rib.cursor+1)))
		t.giveRIB(r, input{kind: overtake})
		t.done(may("reflector %[1]d lets changes overtake #%[2]d", r+1, int(rib.cursor+1)))
	}
	if self.summary != 0 {
		t.giveRIB(r, input{message, self.summary})
		t.to.reflectors[r].summary = 0
		t.done(must("reflector %[1]d reads the delayed summary", r+1))
	}
	if t.reflectors > 1 {
		summary := t.ribs.at(t.from.reflectors[1-r].rib).summary
		t.giveRIB(r, input{message, summary})
		t.done(must("reflector %[1]d reads its peer's summary", r+1))
		if t.from.faults > 0 && self.summary == 0 {
			t.to.reflectors[r].summary = summary
			t.fault(may("a summary for reflector %[1]d is delayed", r+1))
		}
	}
	if t.from.faults == 0 {
		return
	}
	restart := func(image id, did step) {
		t.to.reflectors[r] = reflector{rib: t.ribs.after(0, input{message, image})}
		t.fault(did)
	}
	restart(t.history.images[0], may("reflector %[1]d restarts", r+1))
	restart(t.history.images[1], may("reflector %[1]d restarts, with a history of one change", r+1))
	restart(t.history.images[2], may("reflector %[1]d restarts, with no history", r+1))
	if t.from.changes < uint16(t.changes) {
		behind := t.intents.at(t.intents.states[t.from.intent].first.from)
		restart(behind.images[0], may("reflector %[1]d restarts, from a control server that is one command behind", r+1))
	}
}

// confirmations lets a reflector hear any confirmation that was ever made, at any
// time. That covers reflection, detours and all their delays. It is only certain to
// hear those that are on their way in a session of its own.
func (t *turn) confirmations(r int) {
	for _, c := range t.history.changes[:t.ribs.at(t.from.reflectors[r].rib).intent+1] {
		pending, needsHost := c.Pending()
		if !needsHost {
			continue
		}
		a := slices.Index(keys[:], c.Key)
		did := may("reflector %[1]d hears host %[2]d confirm #%[3]d", r+1, int(pending.Host), int(c.Seq))
		if t.from.host(pending.Host).table == 0 {
			did.certain = t.history.last(a).seq == c.Seq && t.history.registered.Has(pending.Host) && !t.history.deleted
			t.noteConfirmation(&t.to, pending.Placement())
		} else if t.from.confirmed.has(c.Seq) {
			session := t.to.session(r, pending.Host)
			did.certain = session.unread.has(c.Seq)
			session.unread &^= 1 << c.Seq
		} else {
			continue
		}
		t.giveRIB(r, input{message, t.confirmation(t.from.intent, c.Seq)})
		t.done(did)
	}
}

func (m *routes) noteConfirmation(s *routesState, p route.Placement) {
	knows := &s.host(p.Host).knows[slices.Index(keys[:], p.Key)]
	*knows = max(*knows, uint8(p.Seq))
	s.confirmed |= 1 << p.Seq
}

func (t *turn) sessionSteps(r int, h route.HostID) {
	session := t.from.session(r, h)
	ribID := t.from.reflectors[r].rib
	rib := t.ribs.at(ribID)
	if session.assigned == 0 {
		if rib.registered.Has(h) {
			greeting := t.greeting(ribID, h, t.tables.at(t.from.host(h).table).assigned)
			t.transmit(r, h, greeting, must("reflector %[1]d greets host %[2]d", r+1, int(h)), func(s *routesState) {
				s.session(r, h).assigned = id(rib.intent)
			})
		}
		return
	}
	if session.delayed[0] != 0 {
		t.to.session(r, h).delayed = [2]id{session.delayed[1]}
		did := must("host %[2]d reads a delayed message from reflector %[1]d", r+1, int(h))
		did.broken = t.deliver(&t.to, r, h, session.delayed[0])
		t.done(did)
	}
	if t.from.faults > 0 {
		*t.to.session(r, h) = noSession
		t.fault(may("the session of reflector %[1]d and host %[2]d is cut", r+1, int(h)))
	}
	t.chooseFeed(r, h)
	t.chooseBackup(r, h)

	assignments := t.assignments(t.from.intent, h, route.Seq(session.assigned), rib.intent)
	if assignments != 0 {
		t.transmit(r, h, assignments, must("reflector %[1]d sends host %[2]d its assignments", r+1, int(h)), func(s *routesState) {
			s.session(r, h).assigned = id(rib.intent)
		})
	}
	if assignments == 0 || t.without == assignmentsFirst {
		t.sendRoutes(r, h)
	}
}

func (t *turn) chooseFeed(r int, h route.HostID) {
	session := t.from.session(r, h)
	switch {
	case session.position != 0 || t.awaitsGreeting(session):
	case !t.from.hasFeed(h):
		t.subscribe(&t.to, r, h)
		t.done(must("host %[2]d takes its feed from reflector %[1]d", r+1, int(h)))
	case t.from.faults > 0:
		t.subscribe(&t.to, r, h)
		t.fault(may("host %[2]d switches its feed to reflector %[1]d", r+1, int(h)))
	}
}

// chooseBackup lets a standby feed a host beside its own reflector, for any length of time.
// It may guess any cursor. One beyond the host's is left out, since the host ignores such updates.
func (t *turn) chooseBackup(r int, h route.HostID) {
	session := t.from.session(r, h)
	if session.backup != 0 {
		t.to.session(r, h).backup = 0
		t.done(must("reflector %[1]d ends its backup feed to host %[2]d", r+1, int(h)))
		return
	}
	if t.from.faults == 0 || t.reflectors == 1 || session.position != 0 || t.from.host(h).floor != 0 {
		return
	}
	cursor := t.tables.at(t.from.host(h).table).Cursor
	for guess := t.firstSeq; guess <= cursor; guess++ {
		t.to.session(r, h).backup = t.resume(t.from.reflectors[r].rib, guess)
		t.fault(may("reflector %[1]d begins a backup feed to host %[2]d, from #%[3]d", r+1, int(h), int(guess)))
	}
}

func (m *routes) awaitsGreeting(s *session) bool {
	first, isAssign := m.messages.values[s.delayed[0]].(*wire.Assign)
	return isAssign && first.Greeting
}

func (t *turn) sendRoutes(r int, h route.HostID) {
	ribID := t.from.reflectors[r].rib
	rib := t.ribs.at(ribID)
	if request := t.tables.at(t.from.host(h).table).refresh; request != 0 && t.without != refreshes {
		t.transmit(r, h, t.refresh(ribID, request), must("reflector %[1]d answers host %[2]d's refresh", r+1, int(h)), nil)
	}
	position := t.from.session(r, h).position
	backup := t.from.session(r, h).backup
	if position == 0 && backup == 0 {
		return
	}
	for _, c := range t.history.changes[rib.cursor+1 : rib.intent+1] {
		if c.From == h && c.To != h && t.from.confirmed.has(c.Seq) && c.To != 0 {
			t.transmit(r, h, t.newRoute(t.from.intent, c.Seq), may("reflector %[1]d gives host %[2]d the route to relay on", r+1, int(h)), nil)
		}
	}
	if backup != 0 {
		if backup != rib.end && t.positions.values[backup].Cursor <= rib.cursor {
			did := may("reflector %[1]d sends host %[2]d a backup update", r+1, int(h))
			t.transmit(r, h, t.update(ribID, backup), did, func(s *routesState) { s.session(r, h).backup = rib.end })
		}
		return
	}
	if t.positions.values[position].Cursor > rib.cursor {
		return
	}
	fed := func(s *routesState) { s.session(r, h).position = rib.end }
	if position != rib.end {
		t.transmit(r, h, t.update(ribID, position), must("reflector %[1]d feeds host %[2]d", r+1, int(h)), fed)
	}
	if t.from.faults > 0 {
		did := may("reflector %[1]d sends host %[2]d a snapshot that it does not need", r+1, int(h))
		t.transmit(r, h, t.snapshot(ribID), did, func(s *routesState) {
			fed(s)
			s.faults--
		})
	}
}

// transmit sends a message to a host, and has sent note that at the reflector. The
// message arrives at once or, at the cost of a fault, at any later time. Those behind it wait too.
func (t *turn) transmit(r int, h route.HostID, message id, did step, sent func(*routesState)) {
	delayed := t.from.session(r, h).delayed
	if message == 0 || delayed[1] != 0 || delayed[0] == message {
		return
	}
	if sent == nil {
		sent = func(*routesState) {}
	}
	sent(&t.to)
	if delayed[0] != 0 {
		t.to.session(r, h).delayed[1] = message
		did.certain = false
		t.done(did)
		return
	}
	atOnce := did
	atOnce.broken = t.deliver(&t.to, r, h, message)
	t.done(atOnce)

	sent(&t.to)
	if t.to.faults == 0 {
		t.to = *t.from
		return
	}
	t.to.session(r, h).delayed[0] = message
	did.certain = false
	t.fault(did)
}

// deliver is speaker.Receive. It returns the invariant that this breaks, if any.
func (m *routes) deliver(s *routesState, r int, h route.HostID, messageID id) string {
	host := s.host(h)
	before := *host
	host.table = m.tables.after(host.table, input{message, messageID})
	table := m.tables.at(host.table)
	if assign, ok := m.messages.values[messageID].(*wire.Assign); ok {
		m.answer(s, r, h, assign)
	}
	if h == firstHome || h == nextHome {
		host.settled = max(host.settled, uint16(table.Settled))
	}
	for a := range m.addresses {
		host.knows[a] = max(host.knows[a], uint8(table.Cursor))
	}
	if host.floor != 0 && table.Cursor >= route.Seq(host.floor) {
		host.floor = 0
		if m.without != noPreviousAfterStart {
			host.table = m.tables.after(host.table, input{kind: dropPrevious})
		}
	}
	return m.checkNoDrop(s, before, h, m.messages.values[messageID])
}

// answer is speaker.answer, for the changes that need a confirmation.
func (m *routes) answer(s *routesState, r int, h route.HostID, assign *wire.Assign) {
	confirm := func(p route.Placement) {
		pending, needsHost := m.intents.at(s.intent).changes[p.Seq].Pending()
		if !needsHost || pending.Host != h {
			return
		}
		m.noteConfirmation(s, p)
		rib := s.reflectors[r].rib
		if m.ribs.after(rib, input{message, m.confirmation(s.intent, p.Seq)}) != rib {
			s.session(r, h).unread |= 1 << p.Seq
		}
	}
	for _, p := range m.tables.at(s.host(h).table).vms {
		assigned := func(a wire.Assignment) bool { return a.Seq == p.Seq }
		if assign.Greeting && m.without != announceAllAtGreeting || slices.ContainsFunc(assign.VMs, assigned) {
			confirm(p)
		}
	}
	for _, a := range assign.VMs {
		if a.Action != wire.Run {
			confirm(route.Placement{Key: a.Key, Seq: a.Seq, Host: h})
		}
	}
}

func (m *routes) connect(s *routesState, r int, h route.HostID) {
	rib := s.reflectors[r].rib
	s.session(r, h).assigned = id(m.ribs.at(rib).intent)
	m.deliver(s, r, h, m.greeting(rib, h, 0))
}

func (m *routes) subscribe(s *routesState, r int, h route.HostID) {
	s.session(1-r, h).position = 0
	s.session(r, h).backup = 0
	s.session(r, h).position = m.resume(s.reflectors[r].rib, m.tables.at(s.host(h).table).Cursor)
}

// boot starts a host's agent with an empty table.
func (m *routes) boot(s *routesState, h route.HostID) {
	host := s.host(h)
	host.table = m.tables.after(0, input{newTable, id(h)})
	host.floor = uint16(m.intents.at(s.intent).seq)
	if m.without == floor {
		host.floor = 1
	}
	for r := range s.reflectors {
		*s.session(r, h) = noSession
	}
}

// hostSteps are a restart, and liveness, which may say anything.
func (t *turn) hostSteps(h route.HostID) {
	table := t.from.host(h).table
	if !t.tables.at(table).allUp {
		t.to.host(h).table = t.tables.after(table, input{believeDown, 0})
		t.done(must("host %[1]d believes that all are up", int(h)))
	}
	if t.from.faults == 0 || !t.history.registered.Has(h) {
		return
	}
	for other := range t.history.registered.All() {
		t.to.host(h).table = t.tables.after(table, input{believeDown, id(other)})
		t.fault(may("host %[1]d believes that host %[2]d is down", int(h), int(other)))
	}
	t.boot(&t.to, h)
	t.fault(may("host %[1]d restarts", int(h)))
}
