package mirror

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host that is headless or down hears of no stop or move, and goes on sending for a VM whose
// address may be another's by now. So the kernel takes from such a host only the addresses
// that the table has there. Hosts that are up are not checked: a VM that has just moved may
// send before this table has heard of it. One that has never been up runs nothing.

// compareSources sees to these keys, and to all addresses if more than routes have changed.
func (p *plan) compareSources(all bool, keys []route.Key) {
	if !all && !p.closed && len(p.changed) == 0 && len(p.whole) == 0 {
		for _, k := range keys {
			was := p.sourcesAt[k]
			is := p.noteSources(k)
			for _, s := range is {
				p.addSource(s)
			}
			for _, s := range was {
				if !slices.Contains(is, s) {
					p.removeSource(s)
				}
			}
		}
		return
	}

	// With most of a fleet cut off there are 100,000 blocks, so only those that may have changed are compared.
	hostChanged := func(h route.HostID) bool { return all || p.changed.Has(h) }
	wanted, anyCutOff := map[Source]bool{}, false
	for i, n := range p.neighbours {
		id := route.HostID(i)
		if anyCutOff = anyCutOff || n.CutOff; !n.CutOff || !hostChanged(id) && len(p.whole) == 0 {
			continue
		}
		wanted[Source{Kind: CutOff, Host: id}] = true
		for _, t := range p.tenants {
			if !hostChanged(id) && !p.whole[t.ID] {
				continue
			}
			if block, ok := t.block(n.Block); ok && !n.Unstarted {
				wanted[Source{Runs, id, t.ID, block.route(t.ID, netip.Addr{}).Prefix}] = true
			}
		}
	}
	doubtful := slices.Concat(slices.Collect(maps.Values(p.sourcesAt))...)
	if clear(p.sourcesAt); anyCutOff {
		for k := range p.table.Mentions() {
			for _, s := range p.noteSources(k) {
				wanted[s] = true
			}
		}
	}
	tenantsChanged := p.closed || len(p.whole) > 0
	for s := range p.sources {
		if hostChanged(s.Host) || tenantsChanged && s.Kind != CutOff && (p.whole[s.Tenant] || p.tenants[s.Tenant] == nil) {
			doubtful = append(doubtful, s)
		}
	}
	for s := range wanted {
		p.addSource(s)
	}
	for _, s := range doubtful {
		if p.sources[s] && !wanted[s] {
			p.removeSource(s)
		}
	}
}

// noteSources returns how one address differs from what the blocks of the hosts that are cut off say.
func (p *plan) noteSources(k route.Key) (sources []Source) {
	delete(p.sourcesAt, k)
	t := p.tenants[k.Tenant()]
	if t == nil {
		return nil
	}
	note := func(kind SourceKind, h route.HostID) {
		if n := neighbour(p.neighbours, h); n.CutOff && !n.Unstarted {
			sources = append(sources, Source{kind, h, t.ID, netip.PrefixFrom(t.Addr(k), 32)})
			p.sourcesAt[k] = sources
		}
	}
	owner, at, next := p.table.Senders(t.Tenant, k)
	if owner != at && owner != next {
		note(Left, owner)
	}
	if at != owner {
		note(Runs, at)
	}
	if next != owner && next != at {
		note(Runs, next)
	}
	return sources
}

func (p *plan) addSource(s Source) {
	if !p.sources[s] {
		p.sources[s] = true
		p.add(addSourceStage[s.Kind], Step{Op: AddSource, Source: s})
	}
}

func (p *plan) removeSource(s Source) {
	delete(p.sources, s)
	p.add(removeSourceStage[s.Kind], Step{Op: RemoveSource, Source: s})
}
