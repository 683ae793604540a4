package route

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"net/netip"
)

// This file has security groups as hosts know them. Package policy says what their rules mean.

// A SetID names a set of one tenant's security groups: a single group, or a combination of several that some VM is in.
// Tunnelled packets carry their sender's, or another label: see labels.go. Zero is the empty set.
type SetID uint16

const (
	// MaxSet is the highest SetID.
	MaxSet SetID = 1<<15 - 1
	// MaxCombined bounds the groups of a combination.
	MaxCombined = 64
)

// Groups is a VM's set of groups, and whether its flows are tracked. The zero value is a VM that is open within its tenant.
type Groups uint16

const untracked = Groups(MaxSet) + 1

// GroupsOf packs a Groups.
func GroupsOf(set SetID, isUntracked bool) Groups {
	if isUntracked {
		return Groups(set) | untracked
	}
	return Groups(set)
}

// Set returns the VM's set.
func (g Groups) Set() SetID { return SetID(g) & MaxSet }

// Untracked reports whether every packet needs a rule, also a reply.
func (g Groups) Untracked() bool { return g&untracked != 0 }

// A Direction is the way that a packet passes a VM's port.
type Direction uint8

const (
	In  Direction = iota // to the VM
	Out                  // from it
)

func (d Direction) String() string { return [...]string{"in", "out"}[d] }

// Reverse returns the direction of a reply.
func (d Direction) Reverse() Direction { return d ^ 1 }

// A Rule allows some packets. Apart from Direction, a field that is zero matches all.
type Rule struct {
	Direction Direction
	Protocol  uint8
	Ports     PortRange    // of the packet's destination
	CIDR      netip.Prefix // has the other end's address
	Group     SetID        // has the other end's VM; a rule has this or a CIDR, and never both
}

// A PortRange is the transport's ports from First to Last.
type PortRange struct{ First, Last uint16 }

// The bits of an encoded rule's first byte, above its direction. The protocol follows, and then the parts that these name.
const (
	hasPorts = 2 << iota
	hasGroup
	hasCIDR4
	hasCIDR6
)

// Append adds the rule's encoding to b.
func (r Rule) Append(b []byte) []byte {
	head := len(b)
	b = append(b, byte(r.Direction), r.Protocol)
	if r.Ports != (PortRange{}) {
		b[head] |= hasPorts
		b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, r.Ports.First), r.Ports.Last)
	}
	switch {
	case r.Group != 0:
		b[head] |= hasGroup
		return binary.BigEndian.AppendUint16(b, uint16(r.Group))
	case r.CIDR.Addr().Is4():
		b[head] |= hasCIDR4
	case r.CIDR.IsValid():
		b[head] |= hasCIDR6
	default:
		return b
	}
	return append(append(b, r.CIDR.Addr().AsSlice()...), byte(r.CIDR.Bits()))
}

// cutRule decodes the first rule of some.
func cutRule(rules string) (r Rule, rest string, ok bool) {
	var b [2 + 4 + 17]byte // the longest
	copy(b[:], rules)
	r.Direction, r.Protocol = Direction(b[0]&1), b[1]
	size := 2
	if b[0]&hasPorts != 0 {
		r.Ports = PortRange{binary.BigEndian.Uint16(b[2:]), binary.BigEndian.Uint16(b[4:])}
		size += 4
	}
	switch peer := b[size:]; b[0] &^ (1 | hasPorts) {
	case 0:
		ok = true
	case hasGroup:
		r.Group = SetID(binary.BigEndian.Uint16(peer))
		ok = r.Group.valid()
		size += 2
	case hasCIDR4:
		r.CIDR = netip.PrefixFrom(netip.AddrFrom4([4]byte(peer)), int(peer[4]))
		ok = r.CIDR.IsValid()
		size += 5
	case hasCIDR6:
		r.CIDR = netip.PrefixFrom(netip.AddrFrom16([16]byte(peer)), int(peer[16]))
		ok = r.CIDR.IsValid()
		size += 17
	}
	if !ok || size > len(rules) || r.Ports.First > r.Ports.Last {
		return Rule{}, "", false
	}
	return r, rules[size:], true
}

func (id SetID) valid() bool { return id != 0 && id <= MaxSet }

// A GroupSet is a security group, or a combination of them.
type GroupSet struct {
	Tenant TenantID
	ID     SetID
	Kind   Kind // KindGroup or KindCombination
	// A group's body is a zero, so that one with no rules is no deletion, and its rules. From level 12,
	// a one and its NameDigest stand in place of the zero. A combination's is two bytes for each group.
	Body string
}

// NewGroup returns a group with some rules.
func NewGroup(tenant TenantID, id SetID, rules []Rule) GroupSet {
	body := []byte{0}
	for _, r := range rules {
		body = r.Append(body)
	}
	return GroupSet{tenant, id, KindGroup, string(body)}
}

// A NameDigest stands for a group's name. By that, a restore knows a lost group when it is made again.
type NameDigest uint64

const namedHead = 1 + 8

// DigestOfName returns that of a name.
func DigestOfName(name string) NameDigest {
	sum := sha256.Sum256([]byte(name))
	return NameDigest(binary.BigEndian.Uint64(sum[:]))
}

// Named returns the group with the digest of a name.
func (s GroupSet) Named(name string) GroupSet {
	s.Body = string(binary.BigEndian.AppendUint64([]byte{1}, uint64(DigestOfName(name)))) + s.EncodedRules()
	return s
}

func (s GroupSet) isNamed() bool {
	return s.Kind == KindGroup && len(s.Body) >= namedHead && s.Body[0] == 1
}

// Name returns what Named has given a group, or zero.
func (s GroupSet) Name() NameDigest {
	if !s.isNamed() {
		return 0
	}
	return NameDigest(binary.BigEndian.Uint64([]byte(s.Body[1:namedHead])))
}

// EncodedRules returns the part of a group's body that has its rules.
func (s GroupSet) EncodedRules() string {
	if s.isNamed() {
		return s.Body[namedHead:]
	}
	return s.Body[min(1, len(s.Body)):]
}

// NewCombination returns the combination of two or more groups.
func NewCombination(tenant TenantID, id SetID, groups []SetID) GroupSet {
	return GroupSet{tenant, id, KindCombination, string(appendSetIDs(nil, groups))}
}

func appendSetIDs(body []byte, ids []SetID) []byte {
	for _, id := range ids {
		body = binary.BigEndian.AppendUint16(body, uint16(id))
	}
	return body
}

// setIDsIn undoes appendSetIDs.
func setIDsIn(body string) []SetID {
	ids := make([]SetID, len(body)/2)
	for i := range ids {
		ids[i] = SetID(body[2*i])<<8 | SetID(body[2*i+1])
	}
	return ids
}

// Rules yields those of a group. A combination has none of its own.
func (s GroupSet) Rules() iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		if s.Kind == KindGroup {
			s.eachRule(yield)
		}
	}
}

// eachRule reports whether it got to the end.
func (s GroupSet) eachRule(yield func(Rule) bool) bool {
	for rules := s.EncodedRules(); rules != ""; {
		r, rest, ok := cutRule(rules)
		if !ok || !yield(r) {
			return false
		}
		rules = rest
	}
	return true
}

// Groups returns those of a combination, or the group itself.
func (s GroupSet) Groups() []SetID {
	if s.Kind == KindGroup {
		return []SetID{s.ID}
	}
	return setIDsIn(s.Body)
}

// Object returns the set as an object.
func (s GroupSet) Object() Object {
	return Object{Kind: s.Kind, ID: uint64(s.Tenant)<<16 | uint64(s.ID), Body: s.Body}
}

// GroupSet undoes GroupSet.Object for a valid object. It reports false for another kind.
func (o Object) GroupSet() (GroupSet, bool) {
	return GroupSet{TenantID(o.ID >> 16), SetID(o.ID), o.Kind, o.Body}, o.Kind == KindGroup || o.Kind == KindCombination
}

func validGroupSet(o Object) bool {
	s, _ := o.GroupSet()
	if s.Tenant == 0 || o.ID>>16 > uint64(MaxTenant) || !s.ID.valid() {
		return false
	}
	if s.Kind == KindGroup {
		return s.eachRule(func(Rule) bool { return true })
	}
	for _, group := range s.Groups() {
		if !group.valid() {
			return false
		}
	}
	return len(s.Body)%2 == 0 && len(s.Body) <= 2*MaxCombined
}
