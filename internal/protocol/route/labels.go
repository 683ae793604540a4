package route

import (
	"encoding/binary"
	"slices"
)

// This file has the objects by which a host knows a sender's groups as they are at its own cursor, and not at that of the sender's host.
// A packet carries a label, which is mostly the id of its sender's set. These objects say when it is not.

// A Label exists while some hosts may disagree about the groups of the VM at an address.
type Label struct {
	Key  Key
	Set  Groups // that the VM is in
	Sent Groups // whose label its packets are to carry
	// Read has the earlier labels that the VM's host may still send. In a packet from this address they stand for Set.
	Read []SetID
	// Former has those that were in Read, and so may stand for another set on a host that is behind. Once it is full, any may.
	Former []SetID
	// NewAlias says that some host may lack the VM's Alias, which is not to be sent yet.
	NewAlias bool
	// WasUntracked is what the VM is to a host that lacks all the changes in Read. It means nothing while that is empty.
	WasUntracked bool
	// OnlyUntracked says that the VM has done nothing but become untracked, so every host reads its label as the same set.
	// It outlasts Read until every host has dropped that, as one that has not would take the next VM at the address to be untracked.
	OnlyUntracked bool
}

// The bits of the first byte of a label's body.
const (
	labelNewAlias = 1 << iota
	labelWasUntracked
	labelOnlyUntracked
)

// MaxLabels bounds Label.Read, and Label.Former.
const MaxLabels = 16

// MayBeMisread reports whether a host that is behind may take a label from this address for another set than its own.
func (l Label) MayBeMisread(label SetID) bool {
	return len(l.Former) >= MaxLabels || slices.Contains(l.Former, label) || slices.Contains(l.Redefined(), label)
}

// Redefined returns the labels of Read that stand for another set than their own at some cursor.
func (l Label) Redefined() []SetID {
	if l.OnlyUntracked {
		return nil
	}
	return l.Read
}

// labelHead is the length of what comes before Read in a body.
const labelHead = 2 + 2*2

// Object returns the label as an object, which is a deletion if the label says nothing.
// The body has the flags and the length of Read in a byte each, and then Set, Sent, Read and Former.
func (l Label) Object() Object {
	o := Object{Kind: KindLabel, ID: uint64(l.Key)}
	if len(l.Read)+len(l.Former) == 0 && !l.NewAlias && !l.OnlyUntracked {
		return o
	}
	body := []byte{0, byte(len(l.Read))}
	if l.NewAlias {
		body[0] |= labelNewAlias
	}
	if l.WasUntracked {
		body[0] |= labelWasUntracked
	}
	if l.OnlyUntracked {
		body[0] |= labelOnlyUntracked
	}
	o.Body = string(appendSetIDs(body, slices.Concat([]SetID{SetID(l.Set), SetID(l.Sent)}, l.Read, l.Former)))
	return o
}

// Label undoes Label.Object. It reports false for another kind, or a malformed object.
func (o Object) Label() (Label, bool) {
	l := Label{Key: Key(o.ID)}
	if o.Kind != KindLabel || l.Key >= KeyOf(MaxTenant+1, 0) {
		return Label{}, false
	} else if len(o.Body) < labelHead || len(o.Body) < labelHead+2*int(o.Body[1]) {
		return l, o.Deleted()
	}
	ids, endOfRead := setIDsIn(o.Body[2:]), 2+int(o.Body[1])
	l.NewAlias = o.Body[0]&labelNewAlias != 0
	l.WasUntracked = o.Body[0]&labelWasUntracked != 0
	l.OnlyUntracked = o.Body[0]&labelOnlyUntracked != 0
	l.Set = Groups(ids[0])
	l.Sent = Groups(ids[1])
	l.Read = slices.Clip(ids[2:endOfRead])
	l.Former = ids[endOfRead:]
	return l, !slices.ContainsFunc(ids[2:], func(id SetID) bool { return id > MaxSet })
}

// An Alias is the label of all that one VM sends from its prefixes' addresses, as those do not tell it from the prefixes' other members.
type Alias struct {
	Key Key
	ID  SetID // no set has the same
	Set SetID // that the VM is in
}

// AliasID returns the id of an alias's object.
func AliasID(tenant TenantID, id SetID) uint64 { return GroupSet{Tenant: tenant, ID: id}.Object().ID }

// Object returns the alias as an object. Its body has the offset of Key, and Set.
func (a Alias) Object() Object {
	body := appendSetIDs(binary.BigEndian.AppendUint32(nil, a.Key.Offset()), []SetID{a.Set})
	return Object{Kind: KindAlias, ID: AliasID(a.Key.Tenant(), a.ID), Body: string(body)}
}

// Alias undoes Alias.Object. It reports false for another kind, or a malformed object.
func (o Object) Alias() (Alias, bool) {
	named, _ := o.GroupSet()
	a := Alias{Key: KeyOf(named.Tenant, 0), ID: named.ID}
	if o.Kind != KindAlias || o.ID>>16 > uint64(MaxTenant) || !a.ID.valid() {
		return Alias{}, false
	} else if len(o.Body) != 6 {
		return a, o.Deleted()
	}
	a.Key = KeyOf(named.Tenant, binary.BigEndian.Uint32([]byte(o.Body))&MaxOffset)
	a.Set = setIDsIn(o.Body[4:])[0]
	return a, a.Set <= MaxSet
}

// ConcernsGroupsOf returns the tenant whose security groups an object is about, or zero.
func (o Object) ConcernsGroupsOf() TenantID {
	switch o.Kind {
	case KindGroup, KindCombination, KindAlias:
		set, _ := o.GroupSet()
		return set.Tenant
	case KindLabel, KindBaseline:
		return Key(o.ID).Tenant()
	case KindBatch:
		return TenantID(o.ID)
	}
	return 0
}
