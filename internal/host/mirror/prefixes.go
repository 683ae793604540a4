package mirror

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A kernel routes a prefix in three lookups, as a router does with next-hop groups: the prefix leads to a group,
// the flow's slot in the group to a VM's own address, and that address to a port or a host. Prefixes with the
// same VMs and slots share a group. So a member's move changes no prefix, and its death only the groups that have it.

// A Group is named by a digest of its VMs and their slots, so an agent that restarts gives it the same name.
type Group struct {
	Tenant route.TenantID
	Digest [8]byte
}

func groupOf(tenant route.TenantID, r fib.Routing) Group {
	text := []byte(r.Own.Body)
	if r.Heard.Body != "" {
		text = binary.BigEndian.AppendUint64(append(text, r.Heard.Body...), r.Heard.There)
	}
	digest := sha256.Sum256(text)
	return Group{tenant, [8]byte(digest[:])}
}

// A PrefixName is what a kernel knows a prefix by.
type PrefixName struct {
	Tenant route.TenantID
	CIDR   netip.Prefix
}

// A Target is where a prefix leads.
type Target struct {
	Group  Group
	Except netip.Prefix // the tenant's CIDR, inside which no prefix counts
}

// Slots has the own address of the VM that gets each slot's packets; see fib.Choice. Zero drops them.
type Slots [route.Slots]struct{ Sent, Received [4]byte }

// sendTo reports whether any packet of this host's VMs goes to a VM.
func (s *Slots) sendTo(vm [4]byte) bool {
	for _, slot := range s {
		if slot.Sent == vm {
			return true
		}
	}
	return false
}

// A Sender may send from the addresses whose longest match leads to Group.
// It is a VM of this host, or a host that is cut off: other hosts are not checked.
type Sender struct {
	Group Group
	VM    [4]byte      // its own address; zero for a host
	Host  route.HostID // zero for a VM of this host
}

// AnyCutOffHost is the Host of a Sender that is a VM on a host that is cut off. Packets for that VM say that it was chosen, as its host's prefixes may be old.
const AnyCutOffHost = route.MaxHost + 1

// A PrefixChange is what a step about prefixes changes. Its Op says which fields are set.
type PrefixChange struct {
	Name   PrefixName
	Target Target // a step about a group has only Target.Group
	Slots  *Slots // never changed in place
	Sender Sender
}

// prefixes is what a kernel has of them, and an index by which a change finds the groups that it concerns.
type prefixes struct {
	targets map[PrefixName]Target
	slots   map[Group]*Slots
	senders map[Sender]bool

	groups  map[Group]*group // empty after Adopt, until the next plan
	members map[route.Key]*member
}

type group struct {
	prefix  fib.Routing // any of those that lead here
	users   int         // how many do
	senders []Sender
}

// A member is a VM of some groups, which may be a standby.
type member struct {
	standing standing
	groups   map[Group]bool
}

// standing is all about a VM that its groups depend on.
type standing struct {
	fib.Standing
	cutOff    route.HostID // the host that runs it, if that is checked
	inherited bool
}

func adoptPrefixes(s *State) prefixes {
	return prefixes{s.Prefixes, s.Groups, s.Senders, map[Group]*group{}, map[route.Key]*member{}}
}

// noteUnwired tells the table which VMs will have no port once the plan is done.
func (p *plan) noteUnwired(wanted map[Wiring]route.Key) {
	unwired := map[route.Key]bool{}
	for w, k := range wanted {
		if !p.wirings[w] {
			unwired[k] = true
		}
	}
	p.table.SetUnwired(unwired)
}

// comparePrefixes sees to those that have changed, and to the groups of the VMs whose standing may have.
func (p *plan) comparePrefixes(changes fib.Changes, anyVM bool, vms ...[]route.Key) {
	due := map[Group]bool{}
	for _, id := range p.duePrefixes(changes) {
		p.comparePrefix(id, due)
	}
	if changes.Prefixes || len(changes.PrefixesOf) > 0 || anyVM {
		vms = [][]route.Key{slices.Collect(maps.Keys(p.members))}
	}
	for _, keys := range vms {
		for _, k := range keys {
			if m := p.members[k]; m != nil && m.standing != p.standingOf(k) {
				m.standing = p.standingOf(k)
				maps.Copy(due, m.groups)
			}
		}
	}
	if p.adopted {
		for name := range p.slots {
			due[name] = true
		}
	}
	for name := range due {
		p.compareGroup(name)
	}
	if p.adopted {
		for s := range p.senders {
			if g := p.groups[s.Group]; g == nil || !slices.Contains(g.senders, s) {
				p.removeSender(s)
			}
		}
	}
}

// duePrefixes returns each prefix that is to be compared once, in the order of its step. Those that stay come longest first,
// and those that go shortest first. So no address is ever led by a prefix that is neither its old match nor its new one.
func (p *plan) duePrefixes(changes fib.Changes) []PrefixName {
	due := map[PrefixName]bool{}
	for _, o := range changes.Objects {
		if prefix, ok := o.Prefix(); ok && p.tenants[prefix.ID.Tenant()] != nil {
			due[PrefixName{prefix.ID.Tenant(), prefix.CIDR()}] = true
		}
	}
	isWhole := func(id route.TenantID) bool { return changes.Prefixes || changes.PrefixesOf[id] || p.whole[id] }
	for tenant := range p.tenants {
		if !isWhole(tenant) {
			continue
		}
		for _, cidr := range p.table.RoutedCIDRs(tenant) {
			due[PrefixName{tenant, cidr}] = true
		}
	}
	if changes.Prefixes || len(changes.PrefixesOf) > 0 || p.adopted || p.closed || len(p.whole) > 0 {
		for id := range p.targets {
			if isWhole(id.Tenant) || p.tenants[id.Tenant] == nil {
				due[id] = true
			}
		}
	}
	var staying, going []PrefixName
	for id := range due {
		if _, stays := p.wantedPrefix(id); stays {
			staying = append(staying, id)
		} else {
			going = append(going, id)
		}
	}
	slices.SortFunc(staying, func(a, b PrefixName) int { return byLength(b, a) })
	slices.SortFunc(going, byLength)
	return append(staying, going...)
}

func byLength(a, b PrefixName) int { return cmp.Compare(a.CIDR.Bits(), b.CIDR.Bits()) }

func (p *plan) wantedPrefix(id PrefixName) (fib.Routing, bool) {
	prefix, exists := p.table.Routing(id.Tenant, id.CIDR)
	return prefix, exists && p.tenants[id.Tenant] != nil
}

// comparePrefix adds to due each group that gets its first prefix, or loses its last.
func (p *plan) comparePrefix(id PrefixName, due map[Group]bool) {
	had, has := p.targets[id]
	if prefix, wanted := p.wantedPrefix(id); wanted {
		want := Target{groupOf(id.Tenant, prefix), p.tenants[id.Tenant].CIDR}
		if p.groups[want.Group] == nil {
			p.addGroup(want.Group, prefix)
			due[want.Group] = true
		}
		p.groups[want.Group].users++
		if had != want {
			p.targets[id] = want
			p.add(setPrefixes, Step{Op: SetPrefix, Prefix: &PrefixChange{Name: id, Target: want}})
		}
	} else if has {
		delete(p.targets, id)
		p.add(deletePrefixes, Step{Op: DeletePrefix, Prefix: &PrefixChange{Name: id}})
	}
	if has && !p.adopted {
		old := p.groups[had.Group]
		old.users--
		if old.users == 0 {
			due[had.Group] = true
		}
	}
}

func (p *plan) addGroup(name Group, prefix fib.Routing) {
	p.groups[name] = &group{prefix: prefix}
	for k := range prefix.VMs() {
		if p.members[k] == nil {
			p.members[k] = &member{p.standingOf(k), map[Group]bool{}}
		}
		p.members[k].groups[name] = true
	}
}

func (p *plan) standingOf(k route.Key) standing {
	s := standing{Standing: p.table.Standing(k)}
	_, s.inherited = p.inherited[k]
	if t := p.tenants[k.Tenant()]; t != nil {
		_, at := p.table.Senders(t.Tenant, k)
		if n := neighbour(p.neighbours, at); n.CutOff && !n.Unstarted {
			s.cutOff = at
		}
	}
	return s
}

func (p *plan) compareGroup(name Group) {
	g := p.groups[name]
	if g == nil || g.users == 0 {
		p.deleteGroup(name)
		return
	}
	t, had := p.tenants[name.Tenant], p.slots[name]
	if want := p.slotsOf(t, g.prefix, had); had == nil || *had != *want {
		p.slots[name] = want
		p.add(setGroups, Step{Op: SetGroup, Prefix: &PrefixChange{Target: Target{Group: name}, Slots: want}})
	}

	was := g.senders
	g.senders = nil
	for k := range g.prefix.Own.VMs() {
		if p.table.Serves(g.prefix.Own, k) {
			g.senders = append(g.senders, Sender{Group: name, VM: t.Addr(k).As4()})
		}
		if p.members[k].standing.cutOff != 0 && p.slots[name].sendTo(t.Addr(k).As4()) {
			g.senders = append(g.senders, Sender{Group: name, VM: t.Addr(k).As4(), Host: AnyCutOffHost})
		}
		if h := p.members[k].standing.cutOff; h != 0 {
			g.senders = append(g.senders, Sender{Group: name, Host: h})
		}
	}
	for _, s := range g.senders {
		p.addSender(s)
	}
	for _, s := range was {
		if !slices.Contains(g.senders, s) {
			p.removeSender(s)
		}
	}
}

func (p *plan) slotsOf(t *tenant, prefix fib.Routing, had *Slots) *Slots {
	addrOf := func(k route.Key) (addr [4]byte) {
		if k != 0 {
			addr = t.Addr(k).As4()
		}
		return addr
	}
	slots := new(Slots)
	kept := make([]route.Key, 0, 8) // A member that keeps one of its slots keeps them all, which spares the table most questions.
	for i := range slots {
		owner := prefix.Own.Owner(route.Slot(i))
		choice := fib.Choice{Sent: owner, Received: owner}
		if !slices.Contains(kept, owner) {
			choice = p.table.Choose(prefix, route.Slot(i))
			if owner != 0 && choice.Sent == owner && choice.Received == owner && prefix.Heard.Body == "" {
				kept = append(kept, owner)
			}
		}
		slots[i].Sent = addrOf(choice.Sent)
		slots[i].Received = addrOf(choice.Received)
	}

	// The table passes over a VM whose route is owed. If the kernel keeps that route after a restart, the VM keeps its slots; see inherit.
	for k := range prefix.Own.VMs() {
		if had == nil || !p.members[k].standing.inherited {
			continue
		}
		for i := range slots {
			if had[i].Sent == addrOf(k) {
				slots[i].Sent = had[i].Sent
			}
		}
	}
	return slots
}

func (p *plan) deleteGroup(name Group) {
	delete(p.slots, name)
	p.add(deleteGroups, Step{Op: DeleteGroup, Prefix: &PrefixChange{Target: Target{Group: name}}})
	g := p.groups[name]
	if g == nil {
		return
	}
	delete(p.groups, name)
	for _, s := range g.senders {
		p.removeSender(s)
	}
	for k := range g.prefix.VMs() {
		if m := p.members[k]; m != nil {
			delete(m.groups, name)
			if len(m.groups) == 0 {
				delete(p.members, k)
			}
		}
	}
}

func (p *plan) addSender(s Sender) {
	if p.senders[s] {
		return
	}
	p.senders[s] = true
	stage := addVMSenders
	if s.Host != 0 {
		stage = addHostSenders
	}
	p.add(stage, Step{Op: AddSender, Prefix: &PrefixChange{Sender: s}})
}

func (p *plan) removeSender(s Sender) {
	if p.senders[s] {
		delete(p.senders, s)
		p.add(removeSenders, Step{Op: RemoveSender, Prefix: &PrefixChange{Sender: s}})
	}
}

// Match returns the group that counts for an address, as a kernel finds it. It looks at every prefix, so it is for tests and tools.
func (s *State) Match(tenant route.TenantID, addr netip.Addr) (Group, bool) {
	var best PrefixName
	for id := range s.Prefixes {
		if id.Tenant == tenant && id.CIDR.Contains(addr) && byLength(id, best) > 0 {
			best = id
		}
	}
	target := s.Prefixes[best]
	return target.Group, best.CIDR.IsValid() && route.MayMatchPrefix(route.Tenant{CIDR: target.Except}, s.IPv6[tenant].Network, addr)
}
