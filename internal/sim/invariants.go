package sim

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// truth is the agreed history, kept naively.
type truth struct {
	log     []intent.Command
	state   *intent.State
	rosters []listing
	owners  map[route.Share][]route.HostID // all that a block has had, in turn

	addresses []*address
	table     map[route.Key]route.Route
	digests   []uint64 // of the table, by seq
	announced map[route.Placement]bool
	steady    bool // the untouched hosts have found each other
}

type address struct {
	key     route.Key
	ip      netip.Addr
	share   route.Share
	history []version // the first is from before its first use
}

func (a *address) String() string {
	return fmt.Sprintf("address %v (share %d, versions %v)", a.key, a.share, a.history)
}

type version struct {
	seq     route.Seq
	host    route.HostID
	byBlock bool         // no exception or marker hides the block
	home    route.HostID // or zero
}

func newTruth() truth {
	return truth{state: intent.New(), owners: map[route.Share][]route.HostID{}, table: map[route.Key]route.Route{}, digests: []uint64{0}, announced: map[route.Placement]bool{}}
}

func (t *truth) commit(cmd intent.Command) []route.Change {
	before := t.state.Seq()
	t.log = append(t.log, cmd)
	t.state.Apply(cmd)
	changes, _ := t.state.Since(before, route.HistoryLimit)
	for _, c := range changes {
		if r, ok := c.Route(); ok && r.State == route.Removed {
			delete(t.table, c.Key)
		} else if ok {
			t.table[c.Key] = r
		}
		var digest uint64
		for _, r := range t.table {
			digest += r.Digest()
		}
		t.digests = append(t.digests, digest)
		if c.Key != 0 {
			_, hidden := t.table[c.Key]
			a := t.address(c.Key)
			a.history = append(a.history, version{c.Seq, c.To, !hidden, a.history[len(a.history)-1].home})
		}
		if h := c.Host; h != nil && h.Block != route.NoShare {
			t.giveBlock(*h)
		}
	}
	return changes
}

// giveBlock gives each address in a block a version with its new home.
func (t *truth) giveBlock(h route.Host) {
	t.owners[h.Block] = append(t.owners[h.Block], h.ID)
	for _, a := range t.addresses {
		if v := a.history[len(a.history)-1]; a.share == h.Block {
			v.home = h.ID
			a.history = append(a.history, v)
		}
	}
}

func (t *truth) address(k route.Key) *address {
	if i := slices.IndexFunc(t.addresses, func(a *address) bool { return a.key == k }); i >= 0 {
		return t.addresses[i]
	}
	tenant, _ := t.state.TenantByID(k.Tenant())
	a := &address{key: k, ip: tenant.Addr(k), share: tenant.Share(k)}
	for _, home := range t.owners[a.share] {
		a.history = append(a.history, version{byBlock: true, home: home})
	}
	if a.history == nil {
		a.history = []version{{byBlock: true}}
	}
	t.addresses = append(t.addresses, a)
	return a
}

// checkHost runs after each message that a host takes.
func (w *world) checkHost(h *host, m wire.Message) {
	if p := h.table.Progress(); p.Digest != w.truth.digests[p.Cursor] {
		w.failf("%s's table is not the cluster's at its cursor, %d", h.name, p.Cursor)
	}
	if _, idle := m.(*wire.Keepalive); !h.speaker.Ready() || w.unwatched || idle && w.IntN(4) > 0 {
		return
	}
	for _, a := range w.truth.addresses {
		d := h.table.Forward(a.key.Tenant(), a.ip)
		w.checkNoRevert(h, a, d)
		if d.Result == probe.Forwarded && d.Seq != 0 && !w.truth.announced[route.Placement{Key: a.key, Seq: d.Seq, Host: d.Next}] {
			w.failf("%s sends %v to host-%d, which never announced it", h.name, a, d.Next)
		}
		w.follow(h, a)
	}
	for _, other := range w.hosts {
		other.touched = other.touched || w.stranded(other)
		if w.truth.steady && !h.touched && !other.touched && !h.table.Describe(false).Up.Has(other.id) {
			w.failf("%s has lost %s, though no fault touched either", h.name, other.name)
		}
	}
}

func (w *world) checkNoRevert(h *host, a *address, d fib.Decision) {
	for i := h.reached[a.key]; i < len(a.history); i++ {
		v := a.history[i]
		to := v.host
		if d.Seq == 0 {
			to = v.home
		}
		named := d.Seq == v.seq || d.Seq == 0 && v.byBlock
		if named && (d.Result != probe.Forwarded || d.Next == to) && (d.Result != probe.Delivered || h.id == to) {
			h.reached[a.key] = i
			return
		}
	}
	w.failf("%s had reached version %d of %v, and now decides %+v", h.name, h.reached[a.key], a, d)
}

// follow sends a packet, and returns its path and what became of it.
func (w *world) follow(from *host, a *address) (path []route.HostID, d fib.Decision) {
	path = append(path, from.id)
	d = from.table.Forward(a.key.Tenant(), a.ip)
	for d.Result == probe.Forwarded {
		next := w.hosts[d.Next-1]
		if slices.Contains(path, next.id) {
			w.failf("a packet for %v loops: %v, then %d", a, path, next.id)
		}
		if w.err != nil || !next.running || !next.speaker.Ready() {
			break
		}
		d = next.table.Receive(a.key.Tenant(), a.ip, path[len(path)-1], len(path) > 1)
		path = append(path, next.id)
	}
	if d.Result == probe.Delivered && d.Tenant != a.key.Tenant() {
		w.failf("a packet for %v is delivered to tenant %d", a, d.Tenant)
	}
	return path, d
}

func (w *world) checkConverged() {
	for _, h := range w.hosts {
		if h.removed {
			w.checkLockedOut(h)
			continue
		}
		if !h.speaker.Ready() {
			w.failf("%s is not ready", h.name)
		}
		for _, a := range w.truth.addresses {
			if w.undue(a) {
				continue
			}
			want := a.history[len(a.history)-1]
			path, d := w.follow(h, a)
			delivered := d.Result == probe.Delivered
			if delivered != (want.host != 0) || delivered && (d.Seq != want.seq || len(path) > 2 || path[len(path)-1] != want.host) {
				w.failf("%s has not converged on %v: a packet goes %v, and ends in %+v", h.name, a, path, d)
			}
		}
	}
}

func (w *world) checkWithdrawn(dead *host) {
	for _, h := range w.hosts {
		for _, a := range w.truth.addresses {
			if h != dead && !h.removed && h.table.Forward(a.key.Tenant(), a.ip).Next == dead.id {
				w.failf("%s still forwards %v to %s", h.name, a, dead.name)
			}
		}
	}
}
