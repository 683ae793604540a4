package kernel

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// reading is what the kernel has, on its way to becoming a mirror.State.
type reading struct {
	*mirror.State

	devices    map[int32]device
	addresses  map[netip.Addr][]int32 // the host's, and the devices that have each
	neighbours map[neighbour]bool     // the permanent ones

	// These hold parts of wirings. Each wiring takes its own out, and the rest are scraps.
	senders     map[sender]bool
	portRules   map[rule]bool  // each port's dead end and portSkip
	gates       map[int32]gate // those that are not shut, by device; empty for a port that has none
	portEntries map[entry]bool

	// scraps remove what is ours but has no name in State, so that no step could.
	scraps []request
	// evictions remove others' routes and rules that could lead a tenant's packet astray.
	evictions []request

	findings map[finding]bool
}

// finding is something that only an operator can put right.
type finding struct{ problem, detail string }

// Read returns all that is ours in the kernel, and logs what is in its way. After
// Setup it also removes scraps, such as the half of a wiring whose rule was deleted,
// and whatever else is in a tenant's table or leads to one.
func (k *Kernel) Read() (*mirror.State, error) {
	k.watch.drifted.Store(false)
	r, err := k.read()
	for sweeps := 0; err == nil && k.inCharge && r.littered() && sweeps < 3; sweeps++ { // Linux may delete a lookalike first
		k.report(r)
		if err = k.sweep(r); err == nil {
			r, err = k.read()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading the kernel: %w", err)
	}
	k.report(r)
	k.littered = r.littered()
	r.Exposed = len(r.evictions) > 0 || !k.inCharge && !k.filterIntact()
	return r.State, nil
}

func (k *Kernel) report(r *reading) {
	for f := range r.findings {
		if !k.reported[f] {
			k.Logger.Warn(f.problem, "detail", f.detail)
		}
	}
	k.reported = r.findings
}

func (r *reading) littered() bool {
	return len(r.senders) > 0 || len(r.gates) > 0 || len(r.evictions) > 0 || len(r.leftovers()) > 0
}

func (k *Kernel) sweep(r *reading) error {
	for index := range r.gates {
		if err := k.setGate(r.devices[index], shutGate, unix.NLM_F_REPLACE); err != nil {
			r.findings[finding{Ungated, err.Error()}] = true
			k.report(r)
		}
	}
	for s := range r.senders {
		if err := k.filter.bar(s); err != nil {
			return err
		}
	}
	requests := slices.Concat(r.evictions, r.leftovers())
	for _, fixed := range fixedRules { // these may go with a scrap
		requests = append(requests, fixed.add())
	}
	if err := k.routing.do(requests...); err != nil {
		return err
	}
	_, err := k.putLocalRuleLast()
	return err
}

// leftovers removes the scraps, and the rules and routes that no wiring claimed.
func (r *reading) leftovers() []request {
	requests := r.scraps
	for e := range r.portEntries {
		requests = append(requests, e.remove())
	}
	for end := range r.portRules {
		requests = append(requests, end.remove())
	}
	return requests
}

func (k *Kernel) read() (r *reading, err error) {
	r = &reading{
		State:     mirror.NewState(),
		addresses: map[netip.Addr][]int32{}, neighbours: map[neighbour]bool{},
		portRules: map[rule]bool{}, gates: map[int32]gate{}, portEntries: map[entry]bool{}, findings: map[finding]bool{},
	}
	if err := cmp.Or(k.filter.discard(), k.readDevices(r)); err != nil {
		return nil, err
	}
	if r.senders, err = k.filter.senders(); err != nil {
		return nil, err
	}
	if r.Peers, err = k.filter.peers(); err != nil {
		return nil, err
	}
	if r.Sources, err = k.filter.sources(); err != nil {
		return nil, err
	}
	if err := cmp.Or(k.readRules(r), k.readRoutes(r)); err != nil {
		return nil, err
	}
	r.claimParts(k.gateless)
	return r, nil
}

func (k *Kernel) readDevices(r *reading) (err error) {
	if r.devices, err = k.routing.devices(); err != nil {
		return err
	}
	for _, d := range r.devices {
		if p, ok := d.port(); ok {
			r.Ports[p] = d.usable()
			if g, _, err := k.gateOf(d); err != nil {
				return err
			} else if g != shutGate && !k.gateless {
				r.gates[d.index] = g
			}
		} else if d.name == Tunnel && d.isTunnel() {
			k.tunnel = d.index
		}
	}
	return cmp.Or(
		k.routing.dump(unix.RTM_GETADDR, ipv4Header(unix.SizeofIfAddrmsg), func(b []byte) {
			addr, index := parseAddress(b)
			r.addresses[addr] = append(r.addresses[addr], index)
		}),
		k.routing.dump(unix.RTM_GETNEIGH, ipv4Header(unix.SizeofNdMsg), func(b []byte) {
			if n, permanent := parseNeighbour(b); permanent {
				r.neighbours[n] = true
			}
		}))
}

// mostListings of the rules are made before a port's rule is taken to be gone. Beside a
// program that changed a rule every 2 ms, one listing in 18 skipped a rule.
const mostListings = 10

// allOurRules returns a listing of the rules, and those of ours that only later listings have. Linux resumes a long listing
// by position, and gives no sign if another's deletion has made it skip a rule. To miss a port's would shut that port.
// So it lists twice, and then again for as long as one of the senders that the filter admits has no rule.
func allOurRules(list func() ([]listedRule, error), senders map[sender]bool) (rules []listedRule, _ error) {
	listed, ruleless := map[string]bool{}, maps.Clone(senders)
	for n := 0; n < 2 || n < mostListings && len(ruleless) > 0; n++ {
		listing, err := list()
		if err != nil {
			return nil, err
		}
		for _, l := range listing {
			if n == 0 || l.ours && !listed[string(l.raw)] {
				rules = append(rules, l)
				listed[string(l.raw)] = true
			}
			if p, forPort := route.PortNamed(l.iif); forPort && l.ours && l.priority == senderPriority {
				delete(ruleless, senderOf(mirror.Wiring{Port: p, Addr: l.from}))
			}
		}
	}
	return rules, nil
}

func (k *Kernel) readRules(r *reading) error {
	rules, err := allOurRules(k.routing.rules, r.senders)
	for i, l := range rules {
		tenant, toTenant := tenantOf(l.table)
		p, forPort := route.PortNamed(l.iif)
		w := mirror.Wiring{Port: p, Tenant: tenant, Addr: l.from}
		// Linux deletes the first rule that has all that this one has, which may be an earlier one.
		remove := func() []request { return slices.Repeat([]request{l.remove()}, i+1) }
		switch {
		case !l.ours && toTenant && l.priority <= deadEndPriority && (l.iif == "" || forPort || l.iif == Tunnel || l.inverted):
			r.evictions = append(r.evictions, remove()...)
			r.findings[finding{"a rule that is not Perch's could lead packets into another tenant's table, and is being deleted", l.String()}] = true
		case !l.ours && (toTenant || forPort || l.iif == Tunnel):
			r.findings[finding{"a rule that is not Perch's names a table or a device of Perch's, and may misdirect packets: delete it", l.String()}] = true
		case !l.ours:
		case l.plain && slices.Contains(fixedRules, l.rule):
		case l.plain && toTenant && l.rule == tenantRule(tenant):
			r.Tenants[tenant] = true
		case l.plain && toTenant && forPort && w.Addr.IsValid() && l.rule == portRule(w):
			r.Wirings[w] = false
		case l.plain && forPort && (l.rule == deadEnd(l.iif) || l.rule == portSkip(l.iif)):
			r.portRules[l.rule] = true
		default:
			r.scraps = append(r.scraps, remove()...)
		}
	}
	return err
}

func (k *Kernel) readRoutes(r *reading) error {
	var kept []netip.Addr
	for addr := range r.addresses {
		if addr != Gateway && k.tunnel != 0 && k.keptByHost(addr) {
			kept = append(kept, addr)
		}
	}
	var foreign []entry
	err := k.routing.entries(func(e entry) {
		if !k.filter.seesRealms && e.kind == unix.RTN_UNICAST { // such a kernel takes a realm, and forgets it
			e.realm = ourRealm
		}
		switch named, ok := e.named(); {
		case e.protocol != ours:
			foreign = append(foreign, e)
			r.findings[finding{"a route that is not Perch's is in a tenant's table, and is being deleted", e.String()}] = true
		case e.metric == portMetric:
			r.portEntries[e] = true
		case !ok:
			r.scraps = append(r.scraps, e.remove())
		default:
			r.Routes[named] = e == k.entryOf(named)
			if i := slices.IndexFunc(kept, e.prefix.Contains); i >= 0 {
				r.findings[finding{"VMs on this host cannot reach an address of their tenant's, as the host has it too: " + moveLocalRule,
					fmt.Sprintf("%v of tenant %d", kept[i], named.Tenant)}] = true
			}
		}
	})
	for _, e := range foreign {
		r.evictions = append(r.evictions, k.eviction(r, e))
	}
	return err
}

// eviction deletes another's route. But one that has replaced an exception or a vacancy of ours gives
// way to one that drops, as the block beneath it is an older location.
func (k *Kernel) eviction(r *reading, e entry) request {
	named, ok := e.named()
	if !ok || named.Layer == mirror.Block {
		return e.evict()
	}
	for other := range r.Routes {
		if other.Via = named.Via; other == named {
			return e.evict()
		}
	}
	named.Via = netip.Addr{}
	return k.entryOf(named).set()
}

// claimParts finds out which wirings are whole. A wiring is known by its rule.
func (r *reading) claimParts(gateless bool) {
	named := make(map[string]device)
	for _, d := range r.devices {
		named[d.name] = d
	}
	for w := range r.Wirings {
		d := named[w.Port.Name()]
		end, skip, toVM := deadEnd(w.Port.Name()), portSkip(w.Port.Name()), portEntry(w, d.index)
		r.Wirings[w] = d.usable() && d.dressed() && slices.Contains(r.addresses[Gateway], d.index) &&
			r.neighbours[neighbour{d.index, w.Addr, string(w.Port.MAC())}] &&
			r.senders[senderOf(w)] && r.portRules[end] && r.portRules[skip] && r.portEntries[toVM] &&
			(gateless || r.gates[d.index] == gateFor(w.Addr))
		delete(r.senders, senderOf(w))
		delete(r.portRules, end)
		delete(r.portRules, skip)
		delete(r.gates, d.index)
		delete(r.portEntries, toVM)
	}
}
