package fib

import (
	"bytes"
	"maps"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A headless host cannot read a label that is newer than its table. So the hosts that ping it bring it all
// of that tenant's security groups, as they were at one later seq. Those hide the table's own until the cursor gets there.

// brought is what a table has been brought so. The zero value is empty.
type brought struct {
	tenants map[route.TenantID]tenantGroups // each is ahead of the cursor
	asOf    route.Seq                       // of the latest of those
	partial map[uint32]*partialGroups       // by the reflector that signs them
	// offerTicks counts down from the last part that has come. A pong that confirms parts is of level 12,
	// which no helper might read after a restore. So pongs do that only while parts come.
	offerTicks int
}

const (
	confirmTicks = 8   // outlast the time between two pings
	offerTicks   = 120 // after which the parts that have come are given up
)

// tenantGroups has one tenant's security groups at a seq, and maybe those of others.
type tenantGroups struct {
	asOf   route.Seq
	sets   *groupSets
	others *route.ObjectSet
	vms    map[route.Key]bool // that were on this host then; nil for the table's own groups
}

type partialGroups struct {
	first *wire.SignedGroups // to have come
	data  map[uint32][]byte  // by part
}

func (p *partialGroups) isOf(m *wire.SignedGroups) bool {
	return p != nil && p.first.After == m.After && p.first.AsOf == m.AsOf && p.first.Parts == m.Parts && bytes.Equal(p.first.Certificate, m.Certificate)
}

func (b *brought) tick() {
	b.offerTicks = max(b.offerTicks-1, 0)
	if b.offerTicks == 0 {
		b.partial = nil
	}
}

func (t *Table) groupsOf(tenant route.TenantID) tenantGroups {
	if groups, isBrought := t.brought.tenants[tenant]; isBrought {
		return groups
	}
	return tenantGroups{t.cursor, &t.groups, &t.objects, nil}
}

// GroupsCursor returns the seq at which the table has a tenant's security groups. It is Cursor, unless later ones were brought.
func (t *Table) GroupsCursor(tenant route.TenantID) route.Seq { return t.groupsOf(tenant).asOf }

// HasGivenUpGroups reports whether a tenant's security groups are known to be of a history that has been given up.
func (t *Table) HasGivenUpGroups(tenant route.TenantID) bool {
	return t.given.asOf.Epoch() > t.GroupsCursor(tenant).Epoch()
}

// LeftBeforeBrought reports whether the VM that Port finds had gone, unheard, by the seq of the groups that were brought.
func (t *Table) LeftBeforeBrought(k route.Key) bool {
	groups, isBrought := t.brought.tenants[k.Tenant()]
	if !isBrought || groups.vms[k] {
		return false
	}
	placed, _ := t.local(k)
	return placed <= groups.asOf
}

// BroughtGroups returns wire.Reached.Groups.
func (t *Table) BroughtGroups() route.Seq {
	if t.brought.offerTicks <= offerTicks-confirmTicks {
		return 0
	}
	return t.brought.asOf
}

// OfferGroups notes that a part has come, and reports whether the table can use it.
func (t *Table) OfferGroups(m *wire.SignedGroups) bool {
	t.brought.offerTicks = offerTicks
	for _, p := range t.brought.partial {
		if _, has := p.data[m.Part]; has && p.isOf(m) {
			return false
		}
	}
	return m.To == t.self && m.Part < m.Parts && m.After <= t.cursor && m.AsOf > max(t.cursor, t.brought.asOf)
}

// TakeGroups takes a part that a reflector has signed. The groups take effect with the last.
func (t *Table) TakeGroups(m *wire.SignedGroups, reflector uint32) {
	if !t.OfferGroups(m) {
		return
	}
	b := &t.brought
	if b.partial == nil {
		b.partial = map[uint32]*partialGroups{}
	}
	if !b.partial[reflector].isOf(m) {
		b.partial[reflector] = &partialGroups{m, map[uint32][]byte{}}
	}
	parts := b.partial[reflector].data
	parts[m.Part] = m.Data
	if len(parts) < int(m.Parts) {
		return
	}
	delete(b.partial, reflector)
	var whole []byte
	for part := range m.Parts {
		whole = append(whole, parts[part]...)
	}
	if tenants, ok := wire.DecodeGroups(whole); ok {
		b.asOf = m.AsOf
		for _, groups := range tenants {
			t.bring(groups, m.AsOf)
		}
	}
}

func (t *Table) bring(m wire.TenantGroups, asOf route.Seq) {
	groups := tenantGroups{asOf, new(groupSets), new(route.ObjectSet), map[route.Key]bool{}}
	for _, k := range m.VMs {
		groups.vms[k] = true
	}
	for _, id := range m.Kept {
		if set, found := t.groups.get(m.Tenant, id); found {
			groups.sets.put(set)
		}
	}
	for _, o := range m.Objects {
		if set, isSet := o.GroupSet(); isSet {
			groups.sets.put(set)
		} else {
			groups.others.Put(o)
		}
	}
	if t.brought.tenants == nil {
		t.brought.tenants = map[route.TenantID]tenantGroups{}
	}
	t.brought.tenants[m.Tenant] = groups
	t.changes.groupsOf(m.Tenant)
}

// dropBrought lets go of what the cursor has caught up with.
func (t *Table) dropBrought() {
	if len(t.brought.tenants) > 0 {
		maps.DeleteFunc(t.brought.tenants, func(_ route.TenantID, groups tenantGroups) bool { return groups.asOf <= t.cursor })
	}
}
