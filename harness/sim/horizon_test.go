package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// In these cases no reflector can name a stop, for its history begins later.

// stopUnheard has host-1 hear only a reflector that hears no news, and stops its VM.
func (w *world) stopUnheard() (stale, informed *reflector, stopped *address) {
	w.noHistory = true
	stale, informed = w.reflectors[0], w.reflectors[1]
	for _, c := range w.controls {
		w.cut(stale.node, c.node)
	}
	w.cut(w.hosts[0].node, informed.node)
	w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
	w.run(time.Second)
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "later", CIDR: "10.0.0.0/24"})
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "latest", CIDR: "10.0.0.0/24"})
	w.run(withdrawWithin)
	return stale, informed, w.truth.addresses[len(w.truth.addresses)-1]
}

// neverDelivers watches an address from some hosts, for longer than a reflector listens.
func (w *world) neverDelivers(a *address, from []*host) {
	for range 300 {
		for _, h := range from {
			if path, d := w.follow(h, a); d.Result == probe.Delivered {
				w.failf("a packet for %v goes %v, and is delivered", a, path)
			}
		}
		w.run(20 * time.Millisecond)
	}
}

func TestAStopBeforeTheHistoryStaysInForce(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]func(w *world, stale, informed *reflector){
		"the informed reflector restarts": func(_ *world, _, informed *reflector) { informed.start() },
		"it dies":                         func(_ *world, _, informed *reflector) { informed.kill() },
		"the stale one is healed, just as the host is cut off": func(w *world, stale, _ *reflector) {
			w.cut(w.hosts[0].node, stale.node)
			w.uncut(stale)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playCase(t, 2, func(w *world) {
				w.truth.steady, w.hosts[0].touched = true, true
				stale, informed, stopped := w.stopUnheard()
				informed.start() // and so loses the stop
				w.neverDelivers(stopped, w.hosts[1:])
				then(w, stale, informed)
				w.neverDelivers(stopped, w.hosts[1:])
			})
		})
	}
}

func TestAHostThatMissedItAllDoesNotReachAStoppedVM(t *testing.T) {
	t.Parallel()
	for _, keeps := range []int{0, 1} {
		t.Run(fmt.Sprint("it keeps ", keeps, " reflector with no intent"), func(t *testing.T) {
			playCase(t, 2, func(w *world) {
				sender := w.hosts[1]
				w.truth.steady, w.hosts[0].touched, sender.touched = true, true, true
				for _, r := range w.reflectors[keeps:] {
					w.cut(sender.node, r.node)
				}
				_, informed, stopped := w.stopUnheard()
				delete(w.cuts, [2]*node{sender.node, informed.node})
				informed.start()
				w.run(convergeWithin)
				w.checkConnected()
				w.neverDelivers(stopped, w.hosts[1:])
			})
		})
	}
}

// Their stops overflow the list of holes, which must not be held against them.
func TestHostsThatAreSlowToRedialStayUpThoughTheyOweManyStops(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		w.wholeHistory = true
		slow, r := w.hosts[0], w.reflectors[0]
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "sender", Host: "host-2"})
		steady := w.truth.addresses[len(w.truth.addresses)-2]
		w.run(convergeWithin)
		w.cut(slow.node, r.node)
		r.kill()
		for range 300 {
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "brief", Host: slow.name})
			w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "brief"})
		}
		r.start()
		w.after(2700*time.Millisecond, func() { clear(w.cuts) })
		for range 300 {
			if path, d := w.follow(w.hosts[1], steady); d.Result != probe.Delivered {
				w.failf("a packet for %v goes %v, and ends in %+v", steady, path, d)
			}
			w.run(20 * time.Millisecond)
		}
	})
}
