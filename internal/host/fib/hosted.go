package fib

import (
	"cmp"
	"iter"
	"math"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A probe, and any packet with no tag (see forward/tags.go), does not say which VM of which prefix its sender chose, so its receiver chooses again. A headless
// host would choose by an old table. So the hosts that ping it tell it which prefixes lead to it now (bug 781).
// Their word only chooses among this host's own VMs, for packets that have arrived. It lets no VM send.

// hosted is what a table has heard, and what it has worked out for others.
type hosted struct {
	// heard is what hostedBy returns for this host, by hearsay. It is nil unless another host's word differed from the table.
	heard *heardPrefixes
	asOf  route.Seq // of the latest word
	age   int       // ticks since that
	// digests saves a search of all prefixes for each pong. It is nil until it is needed, and lasts one tick.
	digests map[route.HostID]uint64
	// searched counts the pages of prefixes that TellHosted has gone through in this tick.
	searched int
}

const (
	// mostSearched keeps the answers to pongs to a small part of a tick. A host that is left out is told after a later pong.
	mostSearched = 4096
	// wordTicks is how long a word keeps out older ones. It outlasts a helper's lag, and a liar's word still ends.
	wordTicks = 8
)

func (h *hosted) tick() {
	h.digests = nil
	h.searched = 0
	h.age++
}

const (
	partBytes = 1000 // of prefixes in one datagram
	mostParts = 64   // for one pong; so many fit in a socket's buffer of the default size
)

// hostedPrefixes yields each prefix once for each host that one of its VMs' routes leads to, in order of id.
func (t *Table) hostedPrefixes() iter.Seq2[route.HostID, route.HostedPrefix] {
	return func(yield func(route.HostID, route.HostedPrefix) bool) {
		there := map[route.HostID]uint64{}
		for p := range t.prefixes.all() {
			clear(there)
			tenant, known := t.tenants[p.ID.Tenant()]
			if !known {
				continue
			}
			bit := uint64(1)
			for k := range p.VMs() {
				if r := t.lookup(tenant, k); r.State == route.Announced {
					there[r.Host] |= bit
				}
				bit <<= 1
			}
			for h, vms := range there {
				if !yield(h, route.HostedPrefix{Prefix: p, There: vms}) {
					return
				}
			}
		}
	}
}

// hostedBy returns the prefixes that lead to a host, with their tenants' others, in order of id.
func (t *Table) hostedBy(h route.HostID) (all []route.HostedPrefix) {
	leading, tenants := map[route.PrefixID]route.HostedPrefix{}, map[route.TenantID]bool{}
	for at, p := range t.hostedPrefixes() {
		if at == h {
			leading[p.ID] = p
			tenants[p.ID.Tenant()] = true
		}
	}
	for p := range t.prefixes.all() {
		if tenants[p.ID.Tenant()] {
			all = append(all, cmp.Or(leading[p.ID], p.Elsewhere()))
		}
	}
	return all
}

// hostedDigests returns the sum of the digests of hostedBy for every host, without a search for each.
func (t *Table) hostedDigests() map[route.HostID]uint64 {
	allElsewhere := map[route.TenantID]uint64{}
	for p := range t.prefixes.all() {
		allElsewhere[p.ID.Tenant()] += p.Elsewhere().Digest()
	}
	type tenantOnHost struct {
		tenant route.TenantID
		host   route.HostID
	}
	digests, counted := map[route.HostID]uint64{}, map[tenantOnHost]bool{}
	for h, p := range t.hostedPrefixes() {
		if on := (tenantOnHost{p.ID.Tenant(), h}); !counted[on] {
			counted[on] = true
			digests[h] += allElsewhere[on.tenant]
		}
		digests[h] += p.Digest() - p.Elsewhere().Digest()
	}
	return digests
}

// HostedDigest stands for what hostedBy returns. It is zero if no prefix leads to the host, and may be a tick old.
func (t *Table) HostedDigest(h route.HostID) uint64 {
	if h == t.self && t.hosted.heard != nil {
		return t.hosted.heard.digest
	}
	if t.hosted.digests == nil {
		t.hosted.digests = t.hostedDigests()
	}
	return t.hosted.digests[h]
}

// TellHosted returns the prefixes that lead to the sender of a pong, if its digest differs and its table is the older.
// If they take too many datagrams, those with the latest changes come first, the pong's random token chooses more, and later pongs get the rest.
func (t *Table) TellHosted(pong *wire.Pong) []wire.Message {
	// A host that has missed a restore is sent packets only once it has let go of the VMs that were lost.
	hasLostVMs := pong.Cursor.Epoch() != t.cursor.Epoch() && !t.reachable(pong.Host)
	if pong.Cursor > t.cursor || hasLostVMs || pong.Hosted == t.HostedDigest(pong.Host) {
		return nil
	}
	if t.hosted.searched >= mostSearched {
		return nil
	}
	t.hosted.searched += len(t.prefixes.pages)
	part, size := &wire.HostedPrefixes{AsOf: t.cursor, Last: math.MaxUint64}, 0
	parts := []*wire.HostedPrefixes{part}
	for _, p := range t.hostedBy(pong.Host) {
		const overhead = 24 // the most that a prefix takes beside its body
		needed := overhead + len(p.Object().Body)
		if size+needed > partBytes {
			part.Last = p.ID - 1
			part, size = &wire.HostedPrefixes{AsOf: t.cursor, First: p.ID, Last: math.MaxUint64}, 0
			parts = append(parts, part)
		}
		part.Prefixes = append(part.Prefixes, p)
		size += needed
	}
	first := int(pong.Token % uint64(len(parts)))
	var latest, others []wire.Message
	for _, part := range slices.Concat(parts[first:], parts[:first]) {
		if t.latestPrefixes.anyIn(part, pong.Cursor) {
			latest = append(latest, part)
		} else {
			others = append(others, part)
		}
	}
	return append(latest, others...)[:min(len(parts), mostParts)]
}

// latestPrefixes are the last few prefixes to have changed, oldest first. Among thousands, those are what a headless host is likely to lack.
type latestPrefixes []changedPrefix

type changedPrefix struct {
	id  route.PrefixID
	seq route.Seq
}

func (l *latestPrefixes) note(o route.Object) {
	if len(*l) == mostParts/2 {
		*l = slices.Delete(*l, 0, 1)
	}
	*l = append(*l, changedPrefix{route.PrefixID(o.ID), o.Seq})
}

// anyIn reports whether a part has one that changed after a seq.
func (l latestPrefixes) anyIn(part *wire.HostedPrefixes, after route.Seq) bool {
	return slices.ContainsFunc(l, func(c changedPrefix) bool { return c.seq > after && part.First <= c.id && c.id <= part.Last })
}

// HearHosted takes another host's word for the prefixes that lead here. The latest word counts, unless the table or a recent word has passed it.
func (t *Table) HearHosted(m *wire.HostedPrefixes) {
	if m.AsOf < t.cursor || m.AsOf < t.hosted.asOf && t.hosted.age < wordTicks {
		return
	}
	if t.hosted.heard == nil {
		t.hosted.heard = newHeardPrefixes(t.hostedBy(t.self))
		t.changes.allPrefixes()
	}
	t.hosted.heard.replace(m.First, m.Last, m.Prefixes, t.changes.prefixesOf)
	if m.AsOf != t.hosted.asOf { // which decides whether a VM is the one that other hosts mean
		for k, vm := range t.residents {
			if vm.existedAt(m.AsOf) != vm.existedAt(t.hosted.asOf) {
				t.changes.prefixesOf(k.Tenant())
			}
		}
	}
	t.hosted.asOf = m.AsOf
	t.hosted.age = 0
}

// ForgetHosted is for a table that a reflector feeds again.
func (t *Table) ForgetHosted() {
	if t.hosted.heard != nil {
		t.changes.allPrefixes()
	}
	t.hosted = hosted{}
}

// heardFor returns the longest prefix that was heard of and covers a CIDR, or else a zero one.
func (t *Table) heardFor(id route.TenantID, cidr netip.Prefix) route.HostedPrefix {
	for length := cidr.Bits(); length >= 0 && t.hosted.heard != nil; length-- {
		if p, ok := t.hosted.heard.get(id, netip.PrefixFrom(cidr.Addr(), length).Masked()); ok {
			return p
		}
	}
	return route.HostedPrefix{}
}

// chooseByHearsay returns the VM of this host that connected hosts choose for a slot, or zero.
func (t *Table) chooseByHearsay(p route.HostedPrefix, slot route.Slot) route.Key {
	return p.Choose(slot, func(k route.Key) bool { return t.isKnownToHearsay(k) && p.IsThere(k) })
}

// isKnownToHearsay reports whether a VM is here, and is the one that other hosts meant by its address.
func (t *Table) isKnownToHearsay(k route.Key) bool {
	vm, here := t.resident(k, true)
	return here && vm.existedAt(t.hosted.asOf)
}

// A Routing is all that decides the packets for which one CIDR is the longest match, among the table's prefixes and those heard of.
type Routing struct {
	Own   route.Prefix       // the table's; zero if it has none that covers the CIDR
	Heard route.HostedPrefix // zero unless the host is headless
}

// VMs yields those of both prefixes.
func (r Routing) VMs() iter.Seq[route.Key] {
	return func(yield func(route.Key) bool) {
		for _, p := range [...]route.Prefix{r.Own, r.Heard.Prefix} {
			for k := range p.VMs() {
				if !yield(k) {
					return
				}
			}
		}
	}
}

// RoutedCIDRs returns those for which a tenant has a Routing. Some may come twice.
func (t *Table) RoutedCIDRs(id route.TenantID) (cidrs []netip.Prefix) {
	for p := range t.Prefixes(id) {
		cidrs = append(cidrs, p.CIDR())
	}
	return slices.AppendSeq(cidrs, t.hosted.heard.cidrsOf(id))
}

// Routing returns that of a masked CIDR, if the tenant has a prefix for it.
func (t *Table) Routing(id route.TenantID, cidr netip.Prefix) (Routing, bool) {
	own, found := t.Prefix(id, cidr)
	if _, heard := t.hosted.heard.get(id, cidr); !found && !heard {
		return Routing{}, false
	}
	for length := cidr.Bits() - 1; !found && length >= 0; length-- {
		own, found = t.Prefix(id, netip.PrefixFrom(cidr.Addr(), length).Masked())
	}
	return Routing{own, t.heardFor(id, cidr)}, true
}
