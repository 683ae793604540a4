// Package rib is what a reflector knows: the intent, which says who may
// announce what, and the table that it feeds its hosts.
//
// A change waits between the two until its host confirms it. If the host is silent
// for too long the change goes on as a pending route: an owed exception, or a
// tombstone over the host's block. So a stop at home that is confirmed in time is
// fed to nobody, and one that is not needs nothing more from its host to take effect.
package rib

import (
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
	// archive and then history have the changes in (oldest, intent]. Those beyond the cursor wait.
	archive []*[historyBlock]entry
	history []entry
	oldest  route.Seq
	loaded  route.Seq // where this RIB began; oldest..loaded came with the image
	cursor  route.Seq
	lastFed route.Seq // no change in (lastFed, cursor] is for every host to hear

	// At the intent:
	lists      []*list // by host; nil where there is none
	cidrs      map[route.TenantID]route.Tenant
	owners     map[route.Share]route.HostID
	registered route.HostSet
	rulesSeqs  map[route.TenantID]route.Seq // see RulesSeq
	groupSets  map[uint64]route.Object      // by id; see RulesSeqOf
	labels     route.ObjectSet
	security   map[route.TenantID]*tenantSecurity
	regrouped  regrouped
	deleted    deletedGroups

	// At the cursor:
	objects     route.ObjectSet
	fleetDigest uint64       // of the tenants and hosts, which the objects' own digest leaves out
	table       *route.Table // has the pending exceptions as announced, so that a confirmation need not touch it: see route
	pending     pendingSet

	loadedDigest uint64 // the wholeDigest at loaded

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
	whole     uint64 // likewise, the wholeDigest
}

type stray struct {
	route.Route
	early bool
}

// Intent returns the seq of the last change that the RIB has.
func (r *RIB) Intent() route.Seq { return r.lastArchived() + route.Seq(len(r.history)) }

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
	var before placed
	if c.From != 0 {
		from := r.list(c.From)
		before = from.remove(c.Key)
		e.replaces = before.seq
		// A change of groups leaves the VM where it is. If that were pending, hosts would give up a good route while its agent is away.
		e.announced = c.To == c.From && c.Groups != before.groups && r.isConfirmed(c.Key, e.replaces)
		if c.To == 0 {
			from.note(c, wire.Stop)
		} else if c.To != c.From {
			from.note(c, wire.Leave)
		}
	}
	if c.To != 0 {
		to := r.list(c.To)
		to.vms = append(to.vms, placed{c.Key, c.Seq, c.Port, c.MAC, c.Groups, c.Started})
		to.note(c, wire.Run)
	}
	r.noteStop(c)
	r.regrouped.note(c, before, r.mayBeRegrouped(c.Key, c.Groups))
	if c.Object != nil {
		r.index(*c.Object)
	}
	r.history = append(r.history, e)
}

// isConfirmed reports whether the last change of an address needs no more word from its host.
func (r *RIB) isConfirmed(k route.Key, last route.Seq) bool {
	if last > r.cursor {
		return r.entry(last).announced
	}
	rt, _ := r.route(k)
	return last != 0 && !rt.Pending()
}

// index keeps track of the tenants and hosts at the intent, which say where each address is at home.
func (r *RIB) index(o route.Object) {
	if h, ok := o.Host(); ok {
		r.register(h)
	}
	r.indexSecurity(o)
	isSettled := o.Deleted() && (o.Kind == route.KindLabel || o.Kind == route.KindBaseline)
	if tenant := o.ConcernsGroupsOf(); tenant != 0 && !isSettled { // which changes no verdict, and can follow its tenant's end
		r.rulesSeqs[tenant] = max(r.rulesSeqs[tenant], o.Seq)
	}
	if o.Kind == route.KindLabel {
		r.labels.Put(o)
	}
	if _, ok := o.GroupSet(); ok {
		if o.Deleted() {
			r.deleted.note(r.groupSets[o.ID])
			delete(r.groupSets, o.ID)
		} else {
			r.groupSets[o.ID] = o
		}
	}
	if t, ok := o.Tenant(); ok && o.Deleted() {
		delete(r.rulesSeqs, t.ID)
		delete(r.security, t.ID)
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
	switch {
	case needsHost && !e.announced:
		r.put(pending)
		r.lastFed = e.Seq
		if r.unwired(e) {
			r.excuse(pending)
		}
	case setsRoute:
		r.put(rt)
	case e.Key != 0:
		// This change leaves the address to its block, so that host has confirmed all before it.
		if older, _ := r.route(e.Key); older.Pending() {
			r.confirm(older)
		}
	}
	if e.Object != nil {
		r.putObject(*e.Object)
	}
	if t, ok := e.Tenant(); ok && e.Object.Deleted() {
		r.table.DropVacancies(t.ID)
	}
	if e.AltersBlocks() {
		r.dropOrphans()
	}
	r.cursor = e.Seq
	e.digest = r.table.Digest() + r.objects.Digest()
	e.whole = r.wholeDigest()
	if e.Fed() {
		r.lastFed = e.Seq
	}
}

// dropOrphans ends the pending tombstones whose host or tenant has gone. They cover no
// block any more, and nobody is left to confirm them. Each table does the same.
func (r *RIB) dropOrphans() {
	var orphans []route.Route
	for rt := range r.pending.all(nil) {
		if rt.State != route.Marker {
			continue
		}
		_, hasHost := r.objects.Get(route.KindHost, uint64(rt.Host))
		_, hasTenant := r.objects.Get(route.KindTenant, uint64(rt.Key.Tenant()))
		if !hasHost || !hasTenant {
			orphans = append(orphans, rt)
		}
	}
	for _, rt := range orphans {
		r.put(rt.Confirmed())
		r.forgetStop(rt.Placement())
	}
}

// route returns the route of an address at the cursor.
func (r *RIB) route(k route.Key) (route.Route, bool) {
	rt, held := r.table.Get(k)
	if !held {
		return rt, false
	}
	return r.pending.trueState(rt), true
}

func (r *RIB) put(rt route.Route) {
	if old, _ := r.route(rt.Key); old.Pending() {
		r.pending.remove(old.Placement())
		r.endExcuse(old.Seq)
	}
	if rt.Pending() {
		r.pending.add(rt)
	}
	if rt.State == route.Owed {
		rt.State = route.Announced
	}
	r.table.Put(rt)
}

func (r *RIB) putObject(o route.Object) {
	old, _ := r.objects.Get(o.Kind, o.ID)
	r.fleetDigest += o.FleetDigest() - old.FleetDigest()
	r.objects.Put(o)
}

// wholeDigest covers all that a host's table has at the cursor, tenants and hosts too.
func (r *RIB) wholeDigest() uint64 { return r.table.Digest() + r.objects.Digest() + r.fleetDigest }
