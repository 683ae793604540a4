package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The deadlines that Perch promises.
const (
	convergeWithin = 3 * time.Second
	withdrawWithin = 10 * time.Second
)

// untouched hosts are spared every fault, and must never lose each other.
const untouched = 2

// play torments a cluster, and then may kill a host.
func (w *world) play() {
	w.torment()
	if w.IntN(4) == 0 {
		w.killForGood(w.hosts[hosts-1])
	}
}

// torment starts a cluster, gives it faults under load, and heals it.
func (w *world) torment() {
	w.setUp()
	w.run(convergeWithin)
	w.checkConverged()

	w.slowest = []time.Duration{time.Millisecond, 30 * time.Millisecond, 300 * time.Millisecond}[w.IntN(3)]
	w.truth.steady = true
	for range 4 + w.IntN(12) {
		w.fault()
		if w.hasPods {
			w.edgeFault()
		}
		if w.turnover {
			w.changeMembers()
		}
		w.writeInBursts(w.upTo(2 * time.Second))
	}

	w.heal()
	w.checkConverged()
}

// writeInBursts writes for some time.
func (w *world) writeInBursts(length time.Duration) {
	for end := w.now + length; w.now < end && w.err == nil; {
		for range 1 + w.IntN(4) { // a burst, so that changes race
			w.write()
			w.run(w.upTo(2 * time.Millisecond))
		}
		w.run(w.upTo(200 * time.Millisecond))
	}
}

// heal ends every fault, and gives the cluster the time that it is promised.
func (w *world) heal() {
	w.logf("all is healed")
	w.slowest = time.Millisecond
	clear(w.cuts)
	var thaw time.Duration
	for _, n := range w.nodes() {
		thaw = max(thaw, n.frozenUntil-w.now)
		if !n.running {
			n.start()
		}
	}
	for _, h := range w.hosts {
		w.rescue(h)
	}
	w.run(thaw + convergeWithin)
}

func (w *world) setUp() {
	if !w.oldLevel {
		w.agree(intent.Command{Raise: level.Highest})
	}
	for _, h := range w.hosts {
		w.register(h)
	}
	for name := range len(cidrs) {
		w.commit(api.Op{Verb: api.PutTenant, Tenant: fmt.Sprint("t", name), CIDR: cidrs[name]})
	}
	if w.hasPods {
		w.foundPods()
	}
	for _, n := range w.nodes() {
		n.join()
	}
	for range 10 {
		w.write()
	}
}

// The tenants share their addresses, and the last is too small for blocks.
var cidrs = []string{"10.0.0.0/27", "10.0.0.0/27", "10.0.0.0/29"}

const vmsPerTenant = 3

// write tries one change. There are few VMs and addresses, so that they collide.
func (w *world) write() {
	op := api.Op{Tenant: fmt.Sprint("t", w.IntN(len(cidrs))), VM: fmt.Sprint("vm", w.IntN(vmsPerTenant)), Host: w.hosts[w.IntN(len(w.hosts))].name}
	_, missing := w.truth.state.VM(op.Tenant, op.VM)
	switch {
	case !w.hasMajority():
		return
	case w.IntN(12) == 0:
		w.release(2)
		return
	case missing != nil:
		op.Verb = api.Start
		if w.IntN(3) == 0 {
			op.Address = fmt.Sprint("10.0.0.", 1+w.IntN(6))
		}
	case w.IntN(4) == 0:
		op.Verb, op.Host = api.Stop, ""
	default:
		op.Verb = api.Move
	}
	if w.amend != nil {
		w.amend(&op)
	}
	w.commit(op)
}

// release does what a leader does at each tick, with markers due at once.
func (w *world) release(limit int) {
	c := w.controls[w.IntN(len(w.controls))]
	settled := c.tally.Settled()
	due := c.state.DueMarkers(c.state.Seq(), settled, limit)
	w.agree(intent.Command{Release: append(c.state.Confirmations(settled, limit), due...)})
}

// startOfTime is the date at which a world's clock reads zero.
var startOfTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// commit saves an op even if its host is absent, by making the host present in the same command.
// One server's objection would do that, and routes must be right whoever is alive.
func (w *world) commit(op api.Op) {
	cmd := intent.Command{Ops: []intent.Op{{Op: op}}}
	absence, host := w.truth.state.History().Absence(), w.truth.state.HostID(op.Host)
	if absence.Hosts.Has(host) {
		cmd.Absence = route.Absence{Number: absence.Number + 1, Hosts: slices.Clone(absence.Hosts)}
		cmd.Absence.Hosts.Remove(host)
	}
	w.agree(cmd)
}

// agree stands in for consensus: the command is in the log at once, and each server hears of it later.
func (w *world) agree(cmd intent.Command) {
	cmd.At, cmd.ShareBits = startOfTime.Add(w.now), 4
	changes := w.truth.commit(cmd)
	w.noteRights(changes)
	for _, c := range changes {
		w.logf("committed %v", c)
		w.notePrefixes(c)
		if w.arrivals != nil {
			w.hypervise(c)
		}
	}
	for _, c := range w.controls {
		if c.running {
			c.later(w.delay(), c.catchUp)
		}
	}
}

func (w *world) nodes() (all []*node) {
	for _, c := range w.controls {
		all = append(all, c.node)
	}
	for _, r := range w.reflectors {
		all = append(all, r.node)
	}
	for _, h := range w.hosts {
		all = append(all, h.node)
	}
	for _, e := range w.listedEdges() {
		all = append(all, e.node)
	}
	return all
}

// fault does one thing, drawn by the seed, to nodes other than the untouched hosts.
func (w *world) fault() {
	targets := w.nodes()[:len(w.controls)+len(w.reflectors)+hosts-untouched]
	for _, h := range w.hosts[:hosts-untouched] {
		h.touched = true
	}
	n := targets[w.IntN(len(targets))]
	switch w.IntN(8) {
	case 0:
		w.logf("%s is killed", n.name)
		n.kill()
	case 1:
		w.logf("%s restarts", n.name)
		n.start()
	case 2:
		w.logf("%s boots", n.name)
		n.reboot()
	case 3:
		n.frozenUntil = max(n.frozenUntil, w.now+w.upTo(5*time.Second))
		w.logf("%s is frozen until %v", n.name, n.frozenUntil)
	case 4, 5:
		all := w.IntN(2) == 0
		for _, other := range targets {
			if all || w.IntN(2) == 0 {
				w.logf("%s is cut from %s", n.name, other.name)
				w.cuts[[2]*node{n, other}] = true
			}
		}
	case 6:
		w.logf("cuts heal")
		clear(w.cuts)
	case 7:
		w.logf("every reflector dies, and some restart")
		for _, r := range w.reflectors {
			r.kill()
			if w.IntN(2) == 0 {
				r.start()
			}
		}
	}
}

// killForGood has a host die, perhaps with every control server, and with a
// reflector's restart in the middle of its hold time.
func (w *world) killForGood(dead *host) {
	w.logf("%s dies for good", dead.name)
	dead.touched = true
	dead.kill()
	if w.IntN(2) == 0 {
		for _, c := range w.controls {
			c.kill()
		}
	}
	first := w.upTo(4 * time.Second)
	w.run(first)
	for _, r := range w.reflectors[:w.IntN(len(w.reflectors)+1)] {
		r.start()
	}
	w.run(withdrawWithin - first)
	w.checkWithdrawn(dead)
}
