package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// RunWithTurnover is Run, while nodes of every role also come and go. Those that
// were removed run on, and those that restart may find an old roster on disk.
func RunWithTurnover(seed uint64, trace io.Writer) error {
	w := newWorld(seed, 3, 2+int(seed%2), trace)
	w.turnover = true
	w.play()
	return w.verdict(seed)
}

// A listing is a roster, with its place in the agreed log.
type listing struct {
	roster.Roster
	after int // commands
}

func (w *world) roster() roster.Roster { return w.truth.rosters[len(w.truth.rosters)-1].Roster }

// relist commits a roster of the world's present control servers and reflectors.
func (w *world) relist() {
	next := roster.Roster{Version: uint64(len(w.truth.rosters) + 1)}
	for _, c := range w.controls {
		next.Controls = append(next.Controls, roster.Member{Name: c.name, ID: c.id, Addr: c.name + ":1"})
	}
	for _, r := range w.reflectors {
		next.Reflectors = append(next.Reflectors, roster.Member{Name: r.name, ID: r.id, Addr: r.name + ":1"})
	}
	w.truth.rosters = append(w.truth.rosters, listing{next, len(w.truth.log)})
}

func (w *world) addControl() *control {
	c := &control{id: uint32(len(w.everyControl) + 1)}
	c.node = &node{world: w, name: fmt.Sprint("control-", c.id), boot: c.boot}
	w.controls, w.everyControl = append(w.controls, c), append(w.everyControl, c)
	return c
}

func (w *world) addReflector() *reflector {
	r := &reflector{id: uint32(len(w.everyReflector) + 1)}
	r.node = &node{world: w, name: fmt.Sprint("reflector-", r.id), boot: r.boot}
	w.reflectors, w.everyReflector = append(w.reflectors, r), append(w.everyReflector, r)
	return r
}

func (w *world) addHost() *host {
	h := &host{id: route.HostID(len(w.hosts) + 1), reached: map[route.Key]int{}}
	h.node = &node{world: w, name: fmt.Sprint("host-", h.id), boot: h.boot}
	w.hosts = append(w.hosts, h)
	return h
}

func (w *world) register(h *host) {
	w.commit(api.Op{Verb: api.PutHost, Host: h.name, ID: uint32(h.id), Address: h.address().String()})
}

// join starts a node with the roster as it is.
func (n *node) join() {
	n.logf("%s joins", n.name)
	n.rosters = []roster.Roster{n.roster()}
	n.start()
}

// listed returns the roster on the node's disk.
func (n *node) listed() roster.Roster { return n.rosters[len(n.rosters)-1] }

// changeMembers makes one change, as an operator might in the middle of any fault.
func (w *world) changeMembers() {
	if !w.hasMajority() {
		return
	}
	switch n := len(w.reflectors); w.IntN(6) {
	case 0:
		i := w.IntN(len(w.controls))
		w.logf("%s is removed", w.controls[i].name)
		w.controls[i].kill()
		w.controls = slices.Delete(w.controls, i, i+1)
		c := w.addControl()
		w.relist()
		c.join()
	case 1, 2, 3:
		if n < 2 || n < 4 && w.IntN(2) == 0 {
			w.joinReflector()
		} else {
			w.removeReflector(w.IntN(n))
		}
	case 4:
		w.replaceHost(w.hosts[w.IntN(hosts-untouched)])
	case 5:
		n := w.nodes()[len(w.controls)+w.IntN(len(w.reflectors)+hosts-untouched)]
		n.rosters = n.rosters[:1+w.IntN(len(n.rosters))]
		w.logf("%s boots with roster %d", n.name, n.listed().Version)
		n.reboot()
	}
}

func (w *world) joinReflector() *reflector {
	r := w.addReflector()
	w.relist()
	r.join()
	return r
}

func (w *world) removeReflector(i int) {
	w.logf("%s is removed", w.reflectors[i].name)
	w.reflectors = slices.Delete(w.reflectors, i, i+1)
	w.relist()
}

// removeHost empties a host, and removes it.
func (w *world) removeHost(old *host) {
	for tenant := range cidrs {
		for vm := range vmsPerTenant {
			op := api.Op{Verb: api.Stop, Tenant: fmt.Sprint("t", tenant), VM: fmt.Sprint("vm", vm)}
			if v, missing := w.truth.state.VM(op.Tenant, op.VM); missing == nil && v.Host == old.name {
				if w.IntN(3) > 0 {
					op.Verb, op.Host = api.Move, w.hosts[hosts-1].name
				}
				w.commit(op)
			}
		}
	}
	old.removed, old.touched = true, true
	w.commit(api.Op{Verb: api.DeleteHost, Host: old.name})
}

// replaceHost gives a host's block to a new one, which may start before it is registered.
func (w *world) replaceHost(old *host) *host {
	w.removeHost(old)
	h := w.addHost()
	h.touched = true
	h.join()
	if w.IntN(2) == 0 {
		w.run(w.upTo(time.Second))
	}
	w.register(h)
	return h
}

// rescue does what the log of a host asks for, once all the reflectors and control servers that it knows are gone.
func (w *world) rescue(h *host) {
	knowsAServer := slices.ContainsFunc(w.controls, func(c *control) bool { return h.listed().Controls.HasID(c.id) })
	if !knowsAServer && !slices.ContainsFunc(w.reflectors, func(r *reflector) bool { return h.listed().Reflectors.HasID(r.id) }) {
		w.logf("%s is given the roster by hand", h.name)
		h.rosters, h.touched = append(h.rosters, w.roster()), true
		h.start()
	}
}

// checkLockedOut is for a cluster that has converged.
func (w *world) checkLockedOut(gone *host) {
	for _, h := range w.hosts {
		if _, known := h.table.HostAt(gone.address()); known && !h.removed {
			w.failf("%s still takes packets from %s", h.name, gone.name)
		}
	}
	if gone.running && gone.speaker.Feed() != "" {
		w.failf("%s is still fed by %s", gone.name, gone.speaker.Feed())
	}
}
