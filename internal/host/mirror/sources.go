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

	hostChanged := func(h route.HostID) bool { return all || p.changed.Has(h) }
	wanted, anyCutOff := map[Source]bool{}, false
	for i, n := range p.neighbours {
		id := route.HostID(i)
		anyCutOff = anyCutOff || n.CutOff
		if !n.CutOff || !hostChanged(id) {
			continue
		}
		wanted[Source{Kind: CutOff, Host: id}] = true
		if n.Block != route.NoShare && !n.Unstarted {
			wanted[Source{Kind: Owns, Host: id, Share: n.Block}] = true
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
	for s := range p.sources {
		if hostChanged(s.Host) {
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
			sources = append(sources, Source{Kind: kind, Host: h, Tenant: t.ID, Prefix: netip.PrefixFrom(t.Addr(k), 32)})
			p.sourcesAt[k] = sources
		}
	}
	owner, at := p.table.Senders(t.Tenant, k)
	if at != owner {
		note(Left, owner)
		note(Runs, at)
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
