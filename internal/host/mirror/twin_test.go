package mirror

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// A twin is a mirror, a model of its kernel, and the table's own answers to judge them by.
type twin struct {
	*world
	mirror *Mirror
	kernel model
	now    time.Duration
	hadVM  map[route.TenantID]bool // the tenants that have had one here
}

func newTwin() *twin {
	w := newWorld()
	return &twin{world: w, mirror: New(w.table), kernel: model{NewState()}, hadVM: map[route.TenantID]bool{}}
}

func addresses(yield func(route.Key, netip.Addr) bool) {
	for _, tenant := range tenants {
		for offset := range tenant.Size() {
			if k := route.KeyOf(tenant.ID, offset); !yield(k, tenant.Addr(k)) {
				return
			}
		}
	}
}

// want is what Table.Forward says, but for a missing port and a tenant that has no business here.
func (w *twin) want(k route.Key, addr netip.Addr) answer {
	d := w.table.Forward(k.Tenant(), addr)
	port, _ := w.table.Port(k)
	switch {
	case !w.hadVM[k.Tenant()]:
	case d.Result == probe.Forwarded:
		return answer{via: d.Addr.Addr()}
	case d.Result == probe.Delivered && w.kernel.Ports[port]:
		return answer{port: port}
	}
	return drop
}

// mayKeep reports whether a VM of this host that has no port may keep an answer: the feed has yet to bring its move from there.
func (w *twin) mayKeep(k route.Key, old answer) bool {
	tenant, _ := w.table.Tenant(k.Tenant())
	from := neighbour(w.table.Neighbours(), w.table.MovingFrom(tenant, k))
	return from.Up && old == answer{via: from.Addr}
}

// follow does the first so many steps of a plan, and looks at every address
// after each. Steps that may go alongside each other are shuffled.
func (w *twin) follow(t *rapid.T, most int) (finished bool) {
	for k := range w.table.Ports() {
		w.hadVM[k.Tenant()] = true
	}
	maps.DeleteFunc(w.hadVM, func(id route.TenantID, _ bool) bool { _, known := w.table.Tenant(id); return !known })
	type history struct {
		old, new, beneath answer
		mayStay           bool
	}
	answers := map[route.Key]history{}
	for k, addr := range addresses {
		answers[k] = history{w.kernel.resolve(k.Tenant(), addr), w.want(k, addr), w.kernel.beneath(k.Tenant(), addr), false}
	}

	afterStep := w.watchPrefixes()
	steps := shuffle(t, w.mirror.Plan(w.now))
	for k := range w.table.Ports() {
		if h := answers[k]; h.new == drop && w.mayKeep(k, h.old) {
			h.mayStay = true
			answers[k] = h
		}
	}
	for i, step := range steps[:min(most, len(steps))] {
		w.kernel.do(step)
		afterStep(t, steps[:i+1])
		for k, addr := range addresses {
			h, got := answers[k], w.kernel.resolve(k.Tenant(), addr)
			if got != h.old && got != h.new && (got != drop || h.old == h.new) {
				t.Fatalf("%v goes from %v to %v by way of %v, after %v", k, h.old, h.new, got, steps[:i+1])
			}
			if under := w.kernel.beneath(k.Tenant(), addr); got.port != 0 && under != drop && under != h.new && under != h.beneath {
				t.Fatalf("%v would go to %v if its port vanished after %v", k, under, steps[:i+1])
			}
		}
	}
	if most < len(steps) {
		return false
	}
	for k, addr := range addresses {
		got := w.kernel.resolve(k.Tenant(), addr)
		if answers[k].mayStay && got == answers[k].old {
			continue
		}
		if got != answers[k].new || got.port != 0 && w.kernel.beneath(k.Tenant(), addr) != drop {
			t.Fatalf("%v ends at %v over %v, and not at %v, after %v", k, got, w.kernel.beneath(k.Tenant(), addr), answers[k].new, steps)
		}
	}
	w.checkTheRest(t)
	w.checkSources(t)
	w.checkPrefixes(t)
	return true
}

func shuffle(t *rapid.T, steps []Step) (shuffled []Step) {
	for len(steps) > 0 {
		n := 1
		for n < len(steps) && steps[n].Alongside(steps[n-1]) {
			n++
		}
		slices.SortFunc(steps[:n], func(a, b Step) int { return cmp.Compare(a.String(), b.String()) }) // so that a failure repeats
		shuffled, steps = append(shuffled, rapid.Permutation(steps[:n]).Draw(t, "order")...), steps[n:]
	}
	return shuffled
}

func (w *twin) checkTheRest(t *rapid.T) {
	peers, wired := map[Peer]bool{}, map[route.Port]bool{}
	for _, h := range w.table.Describe(true).Hosts {
		if h.ID != self {
			peers[Peer{h.Addr.Addr(), h.ID}] = true
		}
	}
	for wiring, whole := range w.kernel.Wirings {
		if whole {
			wired[wiring.Port] = true
		}
	}
	if !maps.Equal(w.kernel.Peers, peers) || !maps.Equal(w.mirror.Wired(), wired) {
		t.Fatalf("peers are %v and not %v, or wired are %v and not %v", w.kernel.Peers, peers, wired, w.mirror.Wired())
	}
	for r, whole := range w.kernel.Routes {
		if tenant, _ := w.table.Tenant(r.Tenant); !whole || !w.kernel.Tenants[r.Tenant] || !tenant.CIDR.Overlaps(r.Prefix) {
			t.Fatalf("%v is left over", r)
		}
	}
}

// checkSources requires that a host which is not up is heard for just the addresses that the table has there.
func (w *twin) checkSources(t *rapid.T) {
	table := w.table.Describe(true)
	for s := range w.kernel.Sources {
		if table.Up.Has(s.Host) || s.Tenant != 0 && !w.kernel.Tenants[s.Tenant] {
			t.Fatalf("left over: %v", s)
		}
	}
	for k, addr := range addresses {
		if !w.kernel.Tenants[k.Tenant()] {
			continue
		}
		tenant, _ := w.table.Tenant(k.Tenant())
		_, at := w.table.Senders(tenant, k)
		for _, h := range table.Hosts {
			want := table.Up.Has(h.ID) || h.ID == at
			if h.ID != self && w.kernel.takes(h.ID, tenant.ID, addr) != want {
				t.Fatalf("%v from host %d is taken: %v, with %v", k, h.ID, !want, w.kernel.Sources)
			}
		}
	}
}

// tamper changes the kernel behind the mirror's back.
func (w *twin) tamper(t *rapid.T) {
	k := anyKey.Draw(t, "key")
	r := Route{k.Tenant(), rapid.SampledFrom([]Layer{Exception, Vacancy}).Draw(t, "layer"), netip.PrefixFrom(tenants[k.Tenant()-1].Addr(k), 32), underlay(9).Addr()}
	switch rapid.IntRange(0, 8).Draw(t, "harm") {
	case 8:
		w.tamperWithPrefixes(t)
	case 0:
		w.kernel.do(Step{Op: SetRoute, Route: r})
	case 1:
		r.Tenant, r.Prefix = route.TenantID(rapid.IntRange(1, 4).Draw(t, "tenant")), netip.MustParsePrefix("10.9.0.0/16")
		w.kernel.do(Step{Op: SetRoute, Route: r})
	case 2:
		maps.DeleteFunc(w.kernel.Routes, func(other Route, _ bool) bool { return other.Prefix.Overlaps(r.Prefix) })
	case 3:
		for other := range w.kernel.Routes {
			w.kernel.Routes[other] = other.Tenant != r.Tenant
		}
	case 4:
		w.kernel.do(Step{Op: CloseTenant, Tenant: r.Tenant})
	case 5:
		clear(w.kernel.Peers)
		clear(w.kernel.Sources)
	case 6:
		op := rapid.SampledFrom([]Op{SetShare, DeleteShare}).Draw(t, "op")
		w.kernel.do(Step{Op: op, Share: route.Share(rapid.IntRange(1, 8).Draw(t, "share")), Route: r})
	case 7: // as a takeover from the last release leaves it
		for id, layout := range w.kernel.Layouts {
			t := tenant{Tenant: route.Tenant{ID: id, CIDR: layout.CIDR, ShareBits: layout.ShareBits}}
			for share, via := range w.kernel.Shares {
				if block, ok := t.block(share); ok {
					w.kernel.do(Step{Op: SetRoute, Route: block.route(id, via)})
				}
			}
		}
		clear(w.kernel.Layouts)
		clear(w.kernel.Shares)
	}
}

func TestEveryStepIsSafe(t *testing.T) {
	for range 20 { // of a hundred histories each; one bug took 839
		rapid.Check(t, playHistory)
	}
}

func playHistory(t *rapid.T) {
	const all = 1 << 30
	w := newTwin()
	w.follow(t, all)
	t.Repeat(map[string]func(*rapid.T){
		"change": func(t *rapid.T) {
			w.change(t)
			w.follow(t, all)
		},
		"fail": func(t *rapid.T) {
			w.change(t)
			if !w.follow(t, rapid.IntRange(0, 8).Draw(t, "steps")) {
				w.mirror.Adopt(w.kernel.read(), w.now)
				w.change(t)
				w.follow(t, all)
			}
		},
		"drift": func(t *rapid.T) {
			w.tamper(t)
			w.mirror.Adopt(w.kernel.read(), w.now)
			w.follow(t, all)
		},
		"ports": func(t *rapid.T) {
			for _, port := range rapid.SliceOfN(anyPort, 1, 8).Draw(t, "ports") {
				if w.kernel.unplug(port); !rapid.Bool().Draw(t, "gone") {
					w.kernel.Ports[port] = true
				}
				w.mirror.SetPort(port, w.kernel.Ports[port])
			}
			w.follow(t, all)
		},
		"wait": func(t *rapid.T) {
			w.now += 15 * time.Second
			w.follow(t, all)
		},
		"restart": func(t *rapid.T) {
			again := New(w.table)
			if again.Adopt(w.kernel.read(), w.now); len(again.Plan(w.now)) > 0 {
				again.Adopt(w.kernel.read(), w.now)
				t.Fatalf("a kernel that is right gets %v", again.Plan(w.now))
			}
		},
	})
}
