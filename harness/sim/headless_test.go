package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/probe"
)

// behead cuts a host from every reflector, and from no host.
func (w *world) behead(h *host) {
	h.touched = true
	for _, r := range w.reflectors {
		w.cut(h.node, r.node)
	}
}

// quietVMsOn gives a host one VM at home and one that has moved there, which no load changes.
func (w *world) quietVMsOn(h *host) []*address {
	before := len(w.truth.addresses)
	w.commit(api.Op{Verb: api.PutTenant, Tenant: "still", CIDR: "10.0.0.0/24"})
	w.commit(api.Op{Verb: api.Start, Tenant: "still", VM: "home-" + h.name, Host: h.name})
	w.commit(api.Op{Verb: api.Start, Tenant: "still", VM: "away-" + h.name, Host: w.hosts[int(h.id)%hosts].name})
	w.commit(api.Op{Verb: api.Move, Tenant: "still", VM: "away-" + h.name, Host: h.name})
	return slices.Clone(w.truth.addresses[before:])
}

func (w *world) checkDelivers(from *host, vms []*address) {
	for _, a := range vms {
		path, d := w.follow(from, a)
		if last := w.hosts[path[len(path)-1]-1]; len(path) > 1 && !last.takesPacketsOf(w.hosts[path[len(path)-2]-1]) {
			w.failf("%s does not deliver to %v: a packet goes %v, and %s drops it as a stranger's", from.name, a, path, last.name)
		}
		if d.Result != probe.Delivered {
			w.failf("%s does not deliver to %v, whose host is headless: a packet goes %v, and ends in %+v", from.name, a, path, d)
		}
	}
}

func (h *host) takesPacketsOf(sender *host) bool {
	id, known := h.table.HostAt(sender.address())
	return known && id == sender.id
}

// runDelivering lets time pass, in which some hosts must deliver to some VMs with no gap.
func (w *world) runDelivering(length time.Duration, from []*host, vms []*address) {
	for end := w.now + length; w.now < end && w.err == nil; w.run(10 * time.Millisecond) {
		for _, h := range from {
			w.checkDelivers(h, vms)
		}
	}
}

func (w *world) checkDropped(dead *host, by []*host) {
	for _, h := range by {
		if a := h.table.Describe(false); a.Up.Has(dead.id) || a.Headless.Has(dead.id) {
			w.failf("%s still sends to %s", h.name, dead.name)
		}
	}
}

func (w *world) checkState(h *host, want string) {
	for _, c := range w.controls {
		if state := c.tally.State(h.id); string(state) != want {
			w.failf("%s takes %s to be %s, and not %s", c.name, h.name, state, want)
		}
	}
}

// playFewSeeds is playCase for cases whose outcome depends little on the timers' phases.
func playFewSeeds(t *testing.T, reflectors int, play func(w *world)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(6) {
		w := newWorld(seed, 3, reflectors, nil)
		w.setUp()
		w.run(5*time.Second + w.upTo(time.Second))
		play(w)
		if err := w.verdict(seed); err != nil {
			t.Fatal(err)
		}
	}
}

// TestSeedsWithHeadlessHosts takes the reflectors from one to five hosts of six. Then
// servers fail at random under load, and the other hosts restart, freeze and lose reflectors.
func TestSeedsWithHeadlessHosts(t *testing.T) {
	playSeeds(t, func(seed uint64, trace io.Writer) error {
		w := newWorld(seed, 3, 1+int(seed%3), trace)
		w.playHeadless()
		return w.verdict(seed)
	})
}

func (w *world) playHeadless() {
	w.setUp()
	w.run(convergeWithin)
	n := 1 + w.IntN(hosts-1)
	headless, others := w.hosts[:n], w.hosts[n:]
	var vms []*address
	for _, h := range headless {
		vms = append(vms, w.quietVMsOn(h)...)
	}
	w.load(convergeWithin)

	// owedFrom is from when each host counts as connected, if no further fault comes.
	owedFrom := map[*host]time.Duration{}
	pass := func(length time.Duration) {
		for end := w.now + length; w.now < end && w.err == nil; {
			w.write()
			owed := slices.DeleteFunc(slices.Clone(others), func(h *host) bool { return w.now < owedFrom[h] })
			w.runDelivering(100*time.Millisecond, owed, vms)
		}
	}
	disconnect := func(length time.Duration, some ...*host) {
		for _, h := range some {
			owedFrom[h] = max(owedFrom[h], w.now+length)
		}
	}
	for _, h := range headless {
		w.behead(h)
	}
	for range 5 {
		pass(w.upTo(4 * time.Second))
		h := others[w.IntN(len(others))]
		r := w.reflectors[w.IntN(len(w.reflectors))]
		length := w.upTo(5 * time.Second)
		switch w.IntN(6) {
		case 0:
			w.logf("%s restarts", h.name)
			h.start()
			disconnect(withdrawWithin, h)
		case 1:
			w.logf("%s is frozen for %v", h.name, length)
			h.frozenUntil = max(h.frozenUntil, w.now+length)
			disconnect(length+convergeWithin, h)
		case 2:
			w.logf("%s restarts", r.name)
			r.start()
			if len(w.reflectors) == 1 {
				disconnect(convergeWithin, others...)
			}
		case 3:
			w.logf("every reflector restarts")
			for _, r := range w.reflectors {
				r.start()
			}
			disconnect(convergeWithin, others...)
		case 4:
			w.logf("%s is frozen for %v", r.name, length)
			r.frozenUntil = max(r.frozenUntil, w.now+length)
			disconnect(length+convergeWithin, others...)
		case 5:
			c := w.controls[w.IntN(len(w.controls))]
			w.logf("%s restarts", c.name)
			c.start()
		}
	}
	pass(withdrawWithin + time.Second)
	w.heal()
	w.checkConverged()
}

func TestAHeadlessHostKeepsItsTrafficAndHoldsUpNothing(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		h := w.hosts[0]
		vms := w.quietVMsOn(h)
		w.run(convergeWithin)
		w.behead(h)
		w.commit(api.Op{Verb: api.Stop, Tenant: "still", VM: "home-" + h.name})
		w.runDelivering(convergeWithin, w.hosts[1:], vms[1:])
		for _, c := range w.controls {
			if c.tally.Converged() < w.truth.state.Seq() {
				w.failf("%s still waits for %s", c.name, h.name)
			}
		}
		w.runDelivering(withdrawWithin, w.hosts[1:], vms[1:])
		w.checkState(h, api.Headless)
		w.neverDelivers(vms[0], w.hosts[1:])

		h.kill()
		w.run(convergeWithin + 100*time.Millisecond)
		w.checkWithdrawn(h)
		w.checkState(h, api.Down)
	})
}

func TestALiarKeepsNoDeadHostUpAndTakesNoHeadlessOneDown(t *testing.T) {
	for name, corrupt := range map[string]func(w *world, liar *host){
		"it reaches all": func(_ *world, liar *host) { liar.liar = true },
		"it reaches none": func(w *world, liar *host) {
			w.cut(liar.node, w.hosts[0].node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			playFewSeeds(t, 3, func(w *world) {
				headless, dead := w.hosts[0], w.hosts[1]
				vms := w.quietVMsOn(headless)
				w.quietVMsOn(dead)
				w.run(convergeWithin)
				corrupt(w, w.hosts[2])
				w.behead(headless)
				dead.kill()
				w.runDelivering(convergeWithin+100*time.Millisecond, w.hosts[3:], vms)
				for range 10 {
					w.checkDropped(dead, w.hosts[2:])
					w.runDelivering(time.Second, w.hosts[3:], vms)
				}
			})
		})
	}
}

func TestAHostThatDiedWithTheReflectorsGoesSoonAfterTheyReturn(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		dead := w.hosts[0]
		w.quietVMsOn(dead)
		w.run(convergeWithin)
		w.truth.steady = true
		dead.touched = true
		dead.kill()
		for _, r := range w.reflectors {
			r.kill()
		}
		w.run(5 * time.Second)
		w.reflectors[0].start()
		w.run(2500 * time.Millisecond)
		w.checkWithdrawn(dead)
	})
}

// The hosts' network is as slow as on a machine that is short of processors, and most take 12 s to dial.
func TestHostsThatAreSlowToDialAndToAnswerAreNotDown(t *testing.T) {
	playFewSeeds(t, 1, func(w *world) {
		late := w.hosts[:hosts-2]
		vms := w.quietVMsOn(late[0])
		w.run(convergeWithin)
		w.datagramDelay = 400 * time.Millisecond
		w.reflectors[0].start()
		for _, h := range late {
			w.behead(h)
		}
		w.runDelivering(12*time.Second, w.hosts, vms)
		w.checkState(late[0], api.Headless)
	})
}

func TestAReflectorWithNoIntentKeepsAHeadlessHostAndDropsADeadOne(t *testing.T) {
	playFewSeeds(t, 1, func(w *world) {
		headless, dead := w.hosts[hosts-1], w.hosts[0]
		vms := w.quietVMsOn(headless)
		w.quietVMsOn(dead)
		w.run(convergeWithin)
		w.behead(headless)
		dead.kill()
		for _, c := range w.controls {
			c.kill()
		}
		w.reflectors[0].start()
		w.runDelivering(withdrawWithin, w.hosts[1:], vms)
		w.checkDropped(dead, w.hosts[1:hosts-1])
	})
}

// No reflector runs for long enough to finish its pings, so only rule 8 is left.
func TestADeadHostGoesThoughNoReflectorFinishesItsPings(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		dead := w.hosts[0]
		w.truth.steady = true
		dead.touched = true
		dead.kill()
		for i := range 22 {
			w.after(time.Duration(i)*480*time.Millisecond, w.reflectors[i%3].start)
		}
		w.run(withdrawWithin)
		w.checkDropped(dead, w.hosts[1:])
	})
}

func TestControlServersSoonKnowThatAHostIsSilent(t *testing.T) {
	playFewSeeds(t, 3, func(w *world) {
		cut, restarts := w.hosts[0], w.hosts[1]
		w.behead(cut)
		restarts.kill()
		w.run(1700 * time.Millisecond)
		for end := w.now + convergeWithin; w.now < end && w.err == nil; w.run(10 * time.Millisecond) {
			for _, c := range w.controls {
				if !c.tally.Silent(cut.id) && !c.tally.Down(cut.id) || c.tally.Silent(restarts.id) {
					w.failf("%s takes the host that was cut off to be silent: %v; and the one that hung up: %v", c.name, c.tally.Silent(cut.id), c.tally.Silent(restarts.id))
				}
			}
		}
		clear(w.cuts)
		w.run(convergeWithin)
		if w.checkState(cut, api.Up); w.controls[0].tally.Silent(cut.id) {
			w.failf("%s is silent after the heal", cut.name)
		}
	})
}
