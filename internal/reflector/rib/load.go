package rib

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// shardsFor returns how many jobs are to share the table.
// Each reads the whole image and takes its own VMs, so more would cost more than they gain.
func shardsFor(image *wire.Image) int { return min(1+len(image.Away)/(1<<14), 4) }

// New returns a RIB in which every exception is pending, until it is announced.
func New(image *wire.Image, seed uint64) *RIB { return Load(image, seed, InTurn) }

// InTurn runs the jobs of Load one after the other.
func InTurn(jobs ...func()) {
	for _, job := range jobs {
		job()
	}
}

// Load is New on several processors. The caller's run does the jobs in any order or at once, and returns when all are done.
func Load(image *wire.Image, seed uint64, run func(jobs ...func())) *RIB {
	r := &RIB{
		oldest:    image.Seq - route.Seq(len(image.History)),
		loaded:    image.Seq,
		cursor:    image.Seq,
		lastFed:   image.Seq,
		pending:   pendingSet{loaded: image.Seq},
		cidrs:     map[route.TenantID]route.Tenant{},
		groupSets: map[uint64]route.Object{},
		rulesSeqs: map[route.TenantID]route.Seq{},
		security:  map[route.TenantID]*tenantSecurity{},
		owners:    map[route.Share]route.HostID{},
		excused:   map[route.Seq]bool{},
	}
	run(
		func() { r.loadTable(image, seed, run) },
		func() { r.loadLists(image, run) },
		func() {
			for _, o := range image.Objects {
				r.putObject(o)
			}
		},
		func() {
			r.history = make([]entry, len(image.History))
			for i, c := range image.History {
				r.history[i].Change = c
			}
		},
	)
	for _, p := range image.Unconfirmed {
		r.put(route.Route{Key: p.Key, Seq: p.Seq, Host: p.Host, State: route.Marker})
		if l := r.list(p.Host); !l.runs(p) {
			l.noteStop(p.Key, p.Seq)
		}
	}
	r.loadedDigest = r.wholeDigest()
	return r
}

func (r *RIB) loadTable(image *wire.Image, seed uint64, run func(jobs ...func())) {
	shards := make([]*route.Table, shardsFor(image))
	var jobs []func()
	for n := range shards {
		jobs = append(jobs, func() { shards[n] = loadShard(image.Away, seed, n, len(shards)) })
	}
	run(jobs...)
	r.table = route.Join(shards)
	r.table.LoadVacancies(image.Vacant)
}

func loadShard(exceptions []route.VM, seed uint64, shard, shards int) *route.Table {
	table := route.NewTable(len(exceptions), seed)
	var few [128]route.Route
	for vms := range slices.Chunk(exceptions, len(few)) {
		routes := few[:0]
		for i := range vms {
			if vm := &vms[i]; route.Shard(vm.Key, shards) == shard {
				rt := route.Route{Key: vm.Key, Seq: vm.Seq, Host: vm.Host}
				if vm.Host == 0 {
					rt.State = route.Marker
				}
				routes = append(routes, rt)
			}
		}
		table.Prefetch(routes)
		for _, rt := range routes {
			table.Put(rt)
		}
	}
	return table
}

// loadLists fills in what is kept by host: the lists of VMs, and the pending routes.
func (r *RIB) loadLists(image *wire.Image, run func(jobs ...func())) {
	var sizes []int32 // of the lists, by host
	for _, vms := range [][]route.VM{image.Home, image.Away} {
		for i := range vms {
			sizes = reach(sizes, vms[i].Host)
			sizes[vms[i].Host]++
		}
	}
	for _, o := range image.Objects {
		r.index(o)
	}
	r.lists = reach(r.lists, route.HostID(len(sizes)))
	r.pending.byHost = make([][]pendingRoute, len(r.lists))

	var jobs []func()
	shards := 2 * shardsFor(image) // sorting makes the lists twice the work of the table
	for shard := range shards {
		first, end := max(1, len(sizes)*shard/shards), len(sizes)*(shard+1)/shards
		jobs = append(jobs, func() { r.loadVMs(image, sizes, route.HostID(first), route.HostID(end)) })
	}
	run(jobs...)

	for h, routes := range r.pending.byHost {
		if len(routes) > 0 {
			r.pending.count += len(routes)
			r.pending.ofImage += len(routes)
			r.pending.unheard.Add(route.HostID(h))
		}
	}
	for _, c := range image.History {
		r.list(c.From).changed = c.Seq
		r.list(c.To).changed = c.Seq
	}
}

// loadVMs takes the VMs of the hosts from first up to end, and touches nothing of any other host.
func (r *RIB) loadVMs(image *wire.Image, sizes []int32, first, end route.HostID) {
	if first >= end {
		return
	}
	lists := make([][]placed, end-first)
	for i := range lists {
		lists[i] = make([]placed, 0, sizes[int(first)+i])
	}
	take := func(vms []route.VM) {
		for i := range vms {
			if vm := &vms[i]; vm.Host-first < end-first {
				lists[vm.Host-first] = append(lists[vm.Host-first], placed{vm.Key, vm.Seq, vm.Port, vm.MAC, vm.Groups, vm.Started})
			}
		}
		for _, vms := range lists {
			slices.SortFunc(vms, func(a, b placed) int { return cmp.Compare(a.seq, b.seq) })
		}
	}

	take(image.Away)
	for i, exceptions := range lists {
		pending := make([]pendingRoute, len(exceptions))
		for j, vm := range exceptions {
			pending[j] = pendingRoute{key: vm.key, seq: vm.seq, state: route.Owed}
		}
		r.pending.byHost[int(first)+i] = pending
	}
	take(image.Home)
	for i, vms := range lists {
		if len(vms) > 0 {
			r.list(first + route.HostID(i)).vms = vms
		}
	}
}
