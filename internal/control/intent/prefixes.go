package intent

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file sets and deletes prefixes. The rule that it keeps: a prefix names only VMs that exist.

// These compile only while the API's limits fit a route.Prefix.
const (
	_ = uint(route.MaxMembers - api.MaxVia)
	_ = uint(route.MaxStandbys - api.MaxStandby)
)

// putPrefix changes nothing, and takes no seq, if the prefix has those members already.
// From level 12, to shut one that a stop has emptied is a change: gateways must hear of it.
func (s *State) putPrefix(t *tenant, op Op) (receipt, *api.Problem) {
	cidr := netip.MustParsePrefix(op.CIDR)
	old, problem := s.prefixAt(t, op.Name, op.IfMatch)
	if problem != nil && op.IfMatch != 0 {
		return receipt{}, problem
	}
	earlier, problem := s.earlierVersion(t, cidr, old)
	if problem != nil {
		return receipt{}, problem
	}

	via := op.Via.Items()
	names, keys, problem := s.findMembers(t, slices.Concat(via, op.Standby.Items()))
	if problem != nil {
		return receipt{}, problem
	}
	p := &prefix{name: strings.Clone(op.Name), memberNames: &memberNames{names[:len(via)], names[len(via):]}}
	after := usage{prefixes: t.prefixes + 1, memberships: t.memberships + len(names)}
	if old != nil {
		after.prefixes--
		after.memberships -= len(old.via) + len(old.standby)
	}
	p.Prefix = earlier.With(keys[:len(via)], keys[len(via):])
	if p.Prefix == earlier && (old.emptiedBy == "" || s.level < level.L12) {
		s.forgetWhoEmptied(old)
		return prefixReceipt(old, old.seq), nil
	}
	if problem := cmp.Or(s.checkNewMembers(op), s.checkReturns(op), s.checkMisledHosts(op)); problem != nil {
		return receipt{}, problem
	}
	if s.savepoint == nil {
		if problem := s.checkPrefixLimits(t, t.usage, after); problem != nil {
			return receipt{}, problem
		}
	}
	s.giveAliases(t, names, s.headless.Len() == 0) // a headless host hears of prefixes, but not of aliases
	s.noteFormerMembers(t, old, p)
	s.replacePrefix(t, old, p)
	return prefixReceipt(p, p.seq), nil
}

// earlierVersion returns what a put of a CIDR replaces. If no prefix has the put's name, old is nil, and that version has no body.
func (s *State) earlierVersion(t *tenant, cidr netip.Prefix, old *prefix) (route.Prefix, *api.Problem) {
	for _, own := range []netip.Prefix{t.CIDR, s.objects.IPv6(t.ID).CIDR()} {
		if liesIn(cidr, own) {
			return route.Prefix{}, Refusal(http.StatusUnprocessableEntity, api.CodeAddressUnfit,
				"%s lies inside %s, the CIDR of tenant %s, where only VMs' own addresses count: choose a prefix outside that, or around it", cidr, own, t.name)
		}
	}
	switch other := s.prefixes.withCIDR(t, cidr); {
	case old != nil && other == old:
		return old.Prefix, nil
	case old != nil:
		return route.Prefix{}, conflict(api.CodeExists, "prefix %s exists with %s, and a CIDR cannot change: use another name, or delete the prefix first", old.name, old.CIDR())
	case other != nil:
		return route.Prefix{}, conflict(api.CodeExists, "tenant %s already routes %s, as prefix %s: change the members of that one, or delete it first", t.name, cidr, other.name)
	}
	fresh, ok := s.prefixes.unused(t, cidr)
	if !ok { // only if the tenant has sought such CIDRs out
		return route.Prefix{}, conflict(api.CodeFull, "too many prefixes of tenant %s have the same hash as %s: route its two halves in its place", t.name, cidr)
	}
	return fresh, s.checkHasIPv6(t, cidr.Addr())
}

// findMembers returns the names as the VMs hold them, and the VMs' keys.
func (s *State) findMembers(t *tenant, wanted []string) (names []string, keys []route.Key, _ *api.Problem) {
	for _, name := range wanted {
		v, ok := s.findVM(t, name)
		if !ok {
			return nil, nil, Refusal(http.StatusNotFound, api.CodeNoVM,
				"tenant %s has no VM named %s, and a prefix can lead only to its own tenant's VMs: check the name, or start the VM first", t.name, name)
		}
		names = append(names, v.name)
		keys = append(keys, v.Key)
	}
	return names, keys, nil
}

// checkPrefixLimits refuses a tenant's growth past a limit. The tenant's own usage may be at either point.
func (s *State) checkPrefixLimits(t *tenant, before, after usage) *api.Problem {
	morePrefixes, moreMembers := after.prefixes > before.prefixes, after.memberships > before.memberships
	switch {
	case morePrefixes && after.prefixes > api.MaxTenantPrefixes:
		return conflict(api.CodeOverQuota, "tenant %s may have at most %d prefixes: delete one, or use fewer and shorter ones", t.name, api.MaxTenantPrefixes)
	case moreMembers && after.memberships > api.MaxTenantMembers:
		return conflict(api.CodeOverQuota, "the prefixes of tenant %s may name at most %d VMs in all: delete one, or give some fewer members", t.name, api.MaxTenantMembers)
	case after.prefixes <= api.AssuredPrefixes:
		return nil
	case morePrefixes && s.prefixes.byID.Len()-t.prefixes+after.prefixes > api.MaxClusterPrefixes,
		moreMembers && s.prefixes.memberships.Len()-t.memberships+after.memberships > api.MaxClusterMembers:
		return conflict(api.CodeFull, "a cluster may have at most %d prefixes, which name %d VMs in all, and beyond that only %d prefixes for each tenant: delete some first",
			api.MaxClusterPrefixes, api.MaxClusterMembers, api.AssuredPrefixes)
	}
	return nil
}

func (s *State) deletePrefix(t *tenant, op Op) (receipt, *api.Problem) {
	p, problem := s.prefixAt(t, op.Name, op.IfMatch)
	if problem := cmp.Or(problem, s.checkMisledHosts(op)); problem != nil {
		return receipt{}, problem
	}
	s.dropPrefix(t, p)
	return prefixReceipt(p, s.Seq()), nil
}

// leavePrefixes comes just before a VM's stop, or the next VM at its address would inherit its flows.
// A prefix that is left with nobody stays, and drops its packets.
func (s *State) leavePrefixes(t *tenant, v vm) {
	s.forgetFormerMember(v.Key)
	if t.memberships == 0 {
		return
	}
	without := func(names []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == v.name })
	}
	for _, old := range s.prefixes.ofVM(v.Key) {
		p := &prefix{name: old.name, memberNames: &memberNames{without(old.via), without(old.standby)}}
		keys := slices.DeleteFunc(slices.Collect(old.VMs()), func(k route.Key) bool { return k == v.Key })
		p.Prefix = old.With(keys[:len(p.via)], keys[len(p.via):])
		if len(keys) == 0 {
			p.emptiedBy = v.name
		}
		s.replacePrefix(t, old, p)
	}
}

// forgetWhoEmptied clears a prefix's emptiedBy, and takes no seq.
func (s *State) forgetWhoEmptied(old *prefix) {
	if old.emptiedBy != "" {
		p := *old
		p.emptiedBy = ""
		s.prefixes.byID.ReplaceOrInsert(&p)
		s.prefixes.byName.ReplaceOrInsert(&p)
	}
}

// replacePrefix makes a new version of a prefix the next change. The old one may be nil.
func (s *State) replacePrefix(t *tenant, old, p *prefix) {
	if old != nil {
		s.prefixes.remove(t, old)
	}
	p.seq = s.nextSeq()
	s.prefixes.add(t, p)
	e := s.entryFor(p.object().Change(), p.name)
	e.members = p.memberNames
	s.remember(e)
}

func (s *State) dropPrefix(t *tenant, p *prefix) {
	s.prefixes.remove(t, p)
	e := s.entryFor(route.Object{Kind: route.KindPrefix, ID: uint64(p.ID), Seq: s.nextSeq()}.Change(), p.name)
	e.prefix6 = p.cidr6()
	s.remember(e)
}

// cidr6 returns nil for an IPv4 prefix.
func (p *prefix) cidr6() *netip.Prefix {
	if !p.ID.Is6() {
		return nil
	}
	return new(p.CIDR())
}

// prefixAt returns a prefix, provided that its seq is ifMatch or that is zero.
func (s *State) prefixAt(t *tenant, name string, ifMatch uint64) (*prefix, *api.Problem) {
	p, ok := s.prefixes.byName.Get(prefixNamed(t, name))
	switch {
	case !ok:
		return nil, Refusal(http.StatusNotFound, api.CodeNoPrefix, "tenant %s has no prefix named %s: check the name against the tenant's list of prefixes", t.name, name)
	case ifMatch != 0 && ifMatch != uint64(p.seq):
		return nil, Refusal(http.StatusPreconditionFailed, api.CodeSeqMismatch, "prefix %s is at seq %d, not %d: read it again before you change it", name, p.seq, ifMatch)
	}
	return p, nil
}

func prefixReceipt(p *prefix, seq route.Seq) receipt {
	if p.ID.Is6() {
		return receipt{prefix6: p.cidr6(), objectSeq: seq}
	}
	return receipt{addr: p.CIDR().Addr().As4(), bits: uint8(p.CIDR().Bits()), objectSeq: seq}
}

// prefixSetBy returns the answer to a saved op that sets or deletes a prefix.
func prefixSetBy(op api.Op, r receipt) *api.Prefix {
	cidr := *cmp.Or(r.prefix6, new(netip.PrefixFrom(netip.AddrFrom4(r.addr), int(r.bits))))
	return &api.Prefix{Tenant: op.Tenant, Name: op.Name, CIDR: cidr, Via: op.Via.Items(), Standby: op.Standby.Items(), Seq: uint64(r.objectSeq)}
}

func (p *prefix) document(tenant string) api.Prefix {
	return api.Prefix{Tenant: tenant, Name: p.name, CIDR: p.CIDR(), Via: append([]string{}, p.via...), Standby: append([]string{}, p.standby...), Seq: uint64(p.seq), EmptiedBy: p.emptiedBy}
}

// Prefix returns a prefix.
func (s *State) Prefix(tenant, name string) (api.Prefix, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	if problem != nil {
		return api.Prefix{}, problem
	}
	p, problem := s.prefixAt(t, name, 0)
	if problem != nil {
		return api.Prefix{}, problem
	}
	return p.document(tenant), nil
}

// A PrefixList is a tenant's prefixes as they were when it was taken. Writes need not wait for its pages.
type PrefixList struct {
	tenant   *tenant // only what never changes is read
	prefixes prefixStore
}

// Prefixes returns the list of a tenant's prefixes.
func (s *State) Prefixes(tenant string) (PrefixList, *api.Problem) {
	t, problem := s.tenantNamed(tenant)
	return PrefixList{t, s.prefixes.clone()}, problem
}

// Page returns up to limit prefixes whose names come after a given one.
func (l PrefixList) Page(after string, limit int) api.Page[api.Prefix] {
	page := api.Page[api.Prefix]{Items: []api.Prefix{}}
	for p := range l.prefixes.ofTenant(l.tenant, after) {
		if len(page.Items) == limit {
			page.Next = page.Items[limit-1].Name
			break
		}
		page.Items = append(page.Items, p.document(l.tenant.name))
	}
	return page
}

func checkPrefix(op api.Op) *api.Problem {
	return cmp.Or(checkPrefixCIDR(op.CIDR), checkMembers(op.Via.Items(), op.Standby.Items()))
}

func checkPrefixCIDR(text string) *api.Problem {
	cidr, err := netip.ParsePrefix(text)
	switch {
	case err != nil:
		return invalid("%.80q is not an IPv4 CIDR or an IPv6 one: write one like 100.64.0.0/16 or 2001:db8::/48, or 192.0.2.7/32 for one address", text)
	case cidr != cidr.Masked():
		return invalid("%s has bits set after its prefix: write %s, or %s/%d for that one address", cidr, cidr.Masked(), cidr.Addr(), cidr.Addr().BitLen())
	}
	return checkRoutable(cidr, "use a prefix outside that range")
}

func checkMembers(via, standby []string) *api.Problem {
	if len(via) > api.MaxVia || len(standby) > api.MaxStandby {
		return invalid("a prefix cannot have %d VMs in via and %d in standby: name at most %d and %d, or split the prefix", len(via), len(standby), api.MaxVia, api.MaxStandby)
	}
	names := slices.Concat(via, standby)
	for i, name := range names {
		if strings.Contains(name, "/") {
			return invalid("%.140q is not the name of a VM: a prefix can lead only to its own tenant's VMs, so give the name with no tenant", name)
		}
		if problem := CheckName("VM", name); problem != nil {
			return problem
		}
		if slices.Contains(names[:i], name) {
			return invalid("the prefix names the VM %s twice: name it once, in via or in standby", name)
		}
	}
	return nil
}

func (c *coder) prefixDocument(p *api.Prefix) {
	text(c, &p.Tenant)
	text(c, &p.Name)
	c.address(&p.CIDR)
	if c.reading {
		p.Via, p.Standby = []string{}, []string{}
	}
	list(c, &p.Via, text)
	list(c, &p.Standby, text)
	number(c, &p.Seq)
}

// lists codes lists that were added at level 11.
func (c *coder) lists(fields ...*api.List) {
	used := slices.ContainsFunc(fields, func(l *api.List) bool { return !l.IsZero() })
	if !c.since(level.L11, used) {
		return
	}
	c.bool(&used)
	if !used {
		return
	}
	for _, field := range fields {
		items := field.Items()
		list(c, &items, text)
		if c.reading {
			*field = api.ListOf(items...)
		}
	}
}
