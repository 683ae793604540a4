// Package rib is what a reflector knows: the intent, which says who may
// announce what, and the table that it feeds its hosts.
//
// A change waits between the two until its host confirms it. If the host is silent
// for too long the change goes on as a pending route: an owed exception, or a
// tombstone over the host's block. So a stop at home that is confirmed in time is
// fed to nobody, and one that is not needs nothing more from its host to take effect.
package rib

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// Wait is how long a change waits for its announcement, unless other hosts
	// are nearly as slow: then the fleet is busy, and to feed each route twice,
	// first as owed, would make it busier.
	Wait        = 100 * time.Millisecond
	longestWait = time.Second
	// overtakeLimit is the longest queue in which changes overtake, for the same reason.
	overtakeLimit = 256
)

// RIB is not safe for concurrent use.
type RIB struct {
	// history has the changes in (oldest, intent]. Those beyond the cursor wait.
	history []entry
	oldest  route.Seq
	loaded  route.Seq // where this RIB began; oldest..loaded came with the image
	cursor  route.Seq
	lastFed route.Seq // no change in (lastFed, cursor] is for every host to hear

	// At the intent:
	lists      map[route.HostID]*list
	cidrs      map[route.TenantID]route.Tenant
	owners     map[route.Share]route.HostID
	registered route.HostSet

	// At the cursor:
	objects route.ObjectSet
	table   *route.Table
	owed    map[route.Key]route.Route // the routes of the table that are pending
	// fedPending has those of them that came with the image, and that some host is known to have as pending.
	fedPending map[route.Key]bool

	excused        map[route.Seq]bool // those of them that wait for their ports
	excusesChanged []route.Seq

	// strays are the routes that are fed out of order: those that were announced
	// after they were fed as owed, and those that overtook one that waits.
	strays     []stray
	straysGone int // how many were trimmed from the front
	slow       slowAnnouncements
	lag        time.Duration // see SetLag
	overtakeAt time.Duration // when to look again for changes that can overtake
}

type entry struct {
	route.Change
	replaces  route.Seq // the placement that a move or a stop ends
	announced bool      // its host has confirmed it
	overtook  bool
	waitUntil time.Duration
	digest    uint64 // of the table after this change, for those in (loaded, cursor]
}

type stray struct {
	route.Route
	early bool
}

// New returns a RIB in which every exception is owed, until it is announced.
func New(image *wire.Image, seed uint64) *RIB {
	r := &RIB{
		oldest:  image.Seq - route.Seq(len(image.History)),
		loaded:  image.Seq,
		cursor:  image.Seq,
		lastFed: image.Seq,
		lists:   map[route.HostID]*list{},
		cidrs:   map[route.TenantID]route.Tenant{},
		owners:  map[route.Share]route.HostID{},
		table:   route.NewTable(len(image.Away), seed),
		owed:    map[route.Key]route.Route{},
		excused: map[route.Seq]bool{},

		fedPending: map[route.Key]bool{},
	}
	for _, o := range image.Objects {
		r.objects.Put(o)
		r.index(o)
	}
	r.table.LoadVacancies(image.Vacant)
	for _, p := range image.Home {
		r.list(p.Host).vms[p.Key] = placed{p.Seq, p.Port, p.MAC}
	}
	for _, p := range image.Away {
		state := route.Marker
		if p.Host != 0 {
			r.list(p.Host).vms[p.Key], state = placed{p.Seq, p.Port, p.MAC}, route.Owed
		}
		r.put(route.Route{Key: p.Key, Seq: p.Seq, Host: p.Host, State: state})
	}
	for _, p := range image.Unconfirmed {
		r.put(route.Route{Key: p.Key, Seq: p.Seq, Host: p.Host, State: route.Marker})
		if l := r.list(p.Host); l.vms[p.Key].seq != p.Seq {
			l.stopped[p.Key] = p.Seq
		}
	}
	r.history = make([]entry, len(image.History))
	for i, c := range image.History {
		r.history[i].Change = c
		r.list(c.From).changed, r.list(c.To).changed = c.Seq, c.Seq
	}
	return r
}

// Intent returns the seq of the last change that the RIB has.
func (r *RIB) Intent() route.Seq { return r.oldest + route.Seq(len(r.history)) }

// Cursor returns the seq of the table that it feeds.
func (r *RIB) Cursor() route.Seq { return r.cursor }

// Hosts returns the hosts that the intent has. The caller must not change the set.
func (r *RIB) Hosts() route.HostSet { return r.registered }

// Host returns a host that has been fed, and has not been removed.
func (r *RIB) Host(id route.HostID) (route.Host, bool) {
	o, _ := r.objects.Get(route.KindHost, uint64(id))
	h, ok := o.Host()
	return h, ok && r.Registered(id)
}

// FleetSize returns the number of hosts.
func (r *RIB) FleetSize() int { return r.objects.Count(route.KindHost) }

// Object returns an object as it is at the cursor.
func (r *RIB) Object(kind route.Kind, id uint64) (route.Object, bool) { return r.objects.Get(kind, id) }

// Extend takes the change that follows Intent.
func (r *RIB) Extend(c route.Change, now time.Duration) {
	e := entry{Change: c}
	if _, needsHost := c.Pending(); needsHost {
		e.waitUntil = now + Wait
	}
	if c.From != 0 {
		from := r.list(c.From)
		e.replaces = from.vms[c.Key].seq
		if delete(from.vms, c.Key); c.To == 0 {
			from.note(c, wire.Stop)
		} else if c.To != c.From {
			from.note(c, wire.Leave)
		}
	}
	if c.To != 0 {
		to := r.list(c.To)
		to.vms[c.Key] = placed{c.Seq, c.Port, c.MAC}
		to.note(c, wire.Run)
	}
	r.noteStop(c)
	if c.Object != nil {
		r.index(*c.Object)
	}
	r.history = append(r.history, e)
}

// index keeps track of the tenants and hosts at the intent, which say where each address is at home.
func (r *RIB) index(o route.Object) {
	if h, ok := o.Host(); ok {
		r.register(h)
	}
	if t, ok := o.Tenant(); ok && o.Deleted() {
		delete(r.cidrs, t.ID)
		r.forgetStopsOf(t.ID)
	} else if ok {
		r.cidrs[t.ID] = t
	}
}

// SetLag says for how long announcements may have been waiting to be read.
// A change waits that much longer for its own, up to longestWait.
func (r *RIB) SetLag(lag time.Duration) { r.lag = lag }

// Publish moves the cursor over the changes that need wait no longer. Once one
// has waited for patience, those behind it overtake. It returns when to call it
// again: zero if no change waits.
func (r *RIB) Publish(down func(route.HostID) bool, patience, now time.Duration) (next time.Duration) {
	defer r.trim()
	for r.cursor < r.Intent() {
		e := r.entry(r.cursor + 1)
		pending, _ := e.Pending()
		giveUp := max(e.waitUntil, r.slow.lastExcept(pending.Host)+Wait/2) + r.lag
		giveUp = min(giveUp, e.waitUntil+longestWait-Wait)
		if r.unwired(e) { // which says nothing of how busy the fleet is
			giveUp = e.waitUntil
		}
		if !e.announced && e.waitUntil != 0 && now < giveUp && !down(pending.Host) {
			r.overtakeAt = max(r.overtakeAt, e.waitUntil-Wait+patience)
			if now >= r.overtakeAt {
				r.overtake()
				r.overtakeAt = now + patience/4
			}
			return min(giveUp, r.overtakeAt)
		}
		r.publish(e)
	}
	return 0
}

// overtake feeds the routes that are ready, so that one slow host does not make
// everyone's changes late. They are fed again when the cursor reaches them.
func (r *RIB) overtake() {
	waiting := r.waiting()
	if len(waiting) > overtakeLimit {
		return
	}
	blocksChange := false
	for i := range waiting {
		e := &waiting[i]
		// What uncovers a block must not pass a change of its owner, or its tenant's deletion.
		blocksChange = blocksChange || e.AltersBlocks()
		if blocksChange && e.Effect == route.Remove {
			continue
		}
		if rt, ok := e.Route(); ok && !e.overtook && (e.announced || e.To == 0) {
			r.strays, e.overtook = append(r.strays, stray{rt, true}), true
		}
	}
}

func (r *RIB) publish(e *entry) {
	pending, needsHost := e.Pending()
	rt, setsRoute := e.Route()
	switch older, covered := r.owed[e.Key]; {
	case needsHost && !e.announced:
		r.put(pending)
		r.lastFed = e.Seq
		if r.unwired(e) {
			r.excuse(e.Seq)
		}
	case setsRoute:
		r.put(rt)
	case covered:
		// This change leaves the address to its block, so that host has confirmed all before it.
		r.confirm(older)
	}
	if e.Object != nil {
		r.objects.Put(*e.Object)
	}
	if t, ok := e.Tenant(); ok && e.Object.Deleted() {
		r.table.DropVacancies(t.ID)
	}
	if e.AltersBlocks() {
		r.dropOrphans()
	}
	r.cursor = e.Seq
	e.digest = r.table.Digest() + r.objects.Digest()
	if e.Fed() {
		r.lastFed = e.Seq
	}
}

// dropOrphans ends the pending tombstones whose host or tenant has gone. They cover no
// block any more, and nobody is left to confirm them. Each table does the same.
func (r *RIB) dropOrphans() {
	for _, rt := range r.owed {
		_, hasHost := r.objects.Get(route.KindHost, uint64(rt.Host))
		_, hasTenant := r.objects.Get(route.KindTenant, uint64(rt.Key.Tenant()))
		if rt.State == route.Marker && !(hasHost && hasTenant) {
			r.put(rt.Confirmed())
			r.forgetStop(rt.Placement())
		}
	}
}

func (r *RIB) put(rt route.Route) {
	r.endExcuse(rt.Key)
	delete(r.fedPending, rt.Key)
	r.table.Put(rt)
	if rt.Pending() {
		r.owed[rt.Key] = rt
	} else {
		delete(r.owed, rt.Key)
	}
}

// trim forgets the oldest history, a good piece at a time.
func (r *RIB) trim() {
	if extra := int(r.cursor-r.oldest) - route.HistoryLimit; extra > route.HistoryLimit/4 {
		r.history = slices.Delete(r.history, 0, extra)
		r.oldest += route.Seq(extra)
	}
	if extra := len(r.strays) - route.HistoryLimit/4; extra > route.HistoryLimit/4 {
		r.strays = slices.Delete(r.strays, 0, extra)
		r.straysGone += extra
	}
}

func (r *RIB) entry(seq route.Seq) *entry { return &r.history[seq-r.oldest-1] }

func (r *RIB) waiting() []entry { return r.history[r.cursor-r.oldest:] }
