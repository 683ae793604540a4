package sim

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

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
		w.checkCovered(h, a, d)
		if d.Result == probe.Forwarded && d.Seq != 0 && !w.truth.isAnnounced(route.Placement{Key: a.key, Seq: d.Seq, Host: d.Next}) {
			w.failf("%s sends %v to host-%d, which never announced it", h.name, a, d.Next)
		}
		w.follow(h, a)
	}
	w.checkPrefixes(h)
	for _, other := range w.hosts {
		if w.truth.steady && !h.touched && !other.touched && !h.table.Describe(false).Up.Has(other.id) {
			w.failf("%s has lost %s, though no fault touched either", h.name, other.name)
		}
	}
}

// checkNoRevert fails unless a decision fits the version that the host had reached, or a later one.
func (w *world) checkNoRevert(h *host, a *address, d fib.Decision) {
	for i := h.reached[a.key]; i < len(a.history); i++ {
		v := a.history[i]
		to := v.host
		if d.Seq == 0 {
			to = v.home
		}
		named := d.Seq == v.seq || d.Seq == 0 && v.byBlock
		if v.vacant {
			named = d.Seq == 0 && d.Result == probe.NoRoute
		}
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
		if len(path) > 2 {
			w.failf("a packet for %v is relayed twice: %v, then %d", a, path, next.id)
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
