package policy

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math/bits"
	"net/netip"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Rules are compiled to bit vectors. A packet is looked up once by its protocol and port, and once by its other end. Each lookup
// is a longest match, and gives the rules that match in that respect. The packet is allowed if some rule is in both results.
// So its cost does not depend on the number of rules, and the tables grow only in step with them.

// MaxRules bounds the rules of a Policy in each direction.
const MaxRules = 512

// A Bitmap has a bit for each rule of one direction.
type Bitmap [MaxRules / 64]uint64

// A Policy is the rules of all the groups of a set.
type Policy struct {
	Rules    []route.Rule
	Networks []netip.Prefix // in which the tenant's VMs have their own addresses
	// Parts stand in for Rules, so that many sets can share one group's tables. The policy allows what any of them does.
	Parts []Part
	// Relabellings are all that the policy of the empty set has.
	Relabellings []Relabelling
}

// A Part is a policy that has no parts itself, and its Digest.
type Part struct {
	Policy
	Digest Digest
}

// MaxParts bounds those of a Policy, as a packet may be looked up in each.
const MaxParts = 8

// IsEmpty reports whether a policy has no rules, and so no tables.
func (p Policy) IsEmpty() bool { return len(p.Rules)+len(p.Parts)+len(p.Relabellings) == 0 }

// MatchOfPart returns the key of the entry that names a policy's nth part, counted from 1.
func MatchOfPart(n int) Match { return Match{Table: Parts, Bits: 8, Data: [16]byte{byte(n)}} }

// PartIn returns the digest in the value of such an entry.
func PartIn(entry Bitmap) Digest { return Digest(binary.NativeEndian.AppendUint64(nil, entry[0])) }

// A Digest names a Policy by its contents. Zero is one with no rules.
type Digest [8]byte

// Digest returns the name of a tenant's policy. Tenants share none.
func (p Policy) Digest(tenant route.TenantID) Digest {
	if p.IsEmpty() {
		return Digest{}
	}
	b := fmt.Append(nil, tenant, p.Networks)
	for _, r := range p.Rules {
		b = r.Append(b)
	}
	for _, part := range p.Parts {
		b = append(append(b, "part"...), part.Digest[:]...)
	}
	for _, r := range p.Relabellings {
		b = append(append(b, "label"...), byte(r.Direction), byte(r.Bits), byte(r.With>>8), byte(r.With), byte(r.Tracking))
		b = append(b, r.Data[:]...)
	}
	sum := sha256.Sum256(b)
	return Digest(sum[:])
}

// A Table is one way to look a packet up.
type Table uint8

// The tables, and the data of their matches.
const (
	Services   Table = iota // a protocol, then 1 if there is a port, then the port
	Addresses4              // an IPv4 address, as ::ffff:a.b.c.d
	Addresses6
	PeerGroups   // a group's id
	Networks     // an address of either family, for direction In; its bitmaps mean nothing
	FewPorts     // no data; its one entry has the rules that name up to fewPorts ports
	Parts        // a part's number, for direction In; the bitmap begins with its digest
	Labels       // see labels.go; the bitmap's first word is the new label, and its second the Tracking
	DatagramsOut // no data, for direction In; the bitmap begins with the result of digestDatagramsOut
)

// fewPorts is far less than any range from which a system draws its clients' ports.
const fewPorts = 1024

// NamesFewPorts reports whether the ports that a rule allows can be taken for those of servers.
func NamesFewPorts(r route.Rule) bool {
	return r.Ports != route.PortRange{} && r.Ports.Last-r.Ports.First < fewPorts
}

// AnyGroup is the entry of PeerGroups that has every rule which names a group.
const AnyGroup = 0

// A Match is the key of a table's entry: the first so many bits of some data.
type Match struct {
	Direction route.Direction
	Table     Table
	Bits      int
	Data      [16]byte
}

// Compile returns a policy's tables. Rules beyond MaxRules allow nothing.
func (p Policy) Compile() map[Match]Bitmap {
	exact := map[Match]Bitmap{}
	lengths := map[Table]map[int]bool{Services: {}, Addresses4: {}, Addresses6: {}, PeerGroups: {}, FewPorts: {}}
	var counts [2]int
	for _, r := range p.Rules {
		n := counts[r.Direction]
		if n == MaxRules {
			continue
		}
		counts[r.Direction]++
		matches := append(services(r), peers(r)...)
		if NamesFewPorts(r) {
			matches = append(matches, Match{Table: FewPorts})
		}
		for _, m := range matches {
			m.Direction = r.Direction
			rules := exact[m]
			rules[n/64] |= 1 << (n % 64)
			exact[m] = rules
			lengths[m.Table][m.Bits] = true
		}
	}

	// A lookup finds only the longest match, so that must also have the rules of all shorter ones.
	tables := make(map[Match]Bitmap, len(exact))
	for m, rules := range exact {
		for length := range lengths[m.Table] {
			if length < m.Bits {
				for i, word := range exact[m.shortened(length)] {
					rules[i] |= word
				}
			}
		}
		tables[m] = rules
	}
	for _, network := range p.Networks {
		m := addresses(network)
		m.Table = Networks
		tables[m] = Bitmap{}
	}
	for i, part := range p.Parts {
		tables[MatchOfPart(1+i)] = Bitmap{binary.NativeEndian.Uint64(part.Digest[:])}
	}
	for _, r := range p.Relabellings {
		tables[r.Match] = Bitmap{uint64(r.With), uint64(r.Tracking)}
	}
	if digest := p.digestDatagramsOut(); digest != 0 {
		tables[Match{Table: DatagramsOut}] = Bitmap{uint64(digest)}
	}
	return tables
}

// DatagramRulesOut returns the rules of a policy and its parts that let out any protocol but TCP and SCTP.
func (p Policy) DatagramRulesOut() (rules []route.Rule) {
	for _, r := range p.Rules {
		if r.Direction == route.Out && r.Protocol != TCP && r.Protocol != SCTP {
			rules = append(rules, r)
		}
	}
	for _, part := range p.Parts {
		rules = append(rules, part.DatagramRulesOut()...)
	}
	return rules
}

// digestDatagramsOut names DatagramRulesOut, in whatever order. It is zero if none of them names a group.
func (p Policy) digestDatagramsOut() uint32 {
	rules := p.DatagramRulesOut()
	if !slices.ContainsFunc(rules, func(r route.Rule) bool { return r.Group != 0 }) {
		return 0
	}
	encoded := make([]string, len(rules))
	for i, r := range rules {
		encoded[i] = string(r.Append(nil))
	}
	slices.Sort(encoded)
	sum := sha256.Sum256([]byte(strings.Join(slices.Compact(encoded), "")))
	return max(binary.BigEndian.Uint32(sum[:]), 1)
}

func (m Match) shortened(length int) Match {
	m.Bits = length
	m.Data = netip.PrefixFrom(netip.AddrFrom16(m.Data), length).Masked().Addr().As16()
	return m
}

// Cost returns how many entries a rule's protocol and ports take. It is one for most rules, and up to 30 for each protocol of a range of ports.
func Cost(r route.Rule) (entries int) {
	if r.Ports == (route.PortRange{}) {
		return len(services(r))
	}
	for range blocks(r.Ports) {
		entries++
	}
	if r.Protocol == 0 {
		return entries * len(withPorts)
	}
	return entries
}

// blocks cuts a range into the fewest aligned blocks. It yields the first port of each, and how many of its bits vary.
func blocks(ports route.PortRange) iter.Seq2[uint32, int] {
	return func(yield func(uint32, int) bool) {
		for port, end := uint32(ports.First), uint32(ports.Last)+1; port < end; {
			free := min(bits.TrailingZeros32(port), bits.Len32(end-port)-1)
			if !yield(port, free) {
				return
			}
			port += 1 << free
		}
	}
}

func services(r route.Rule) (matches []Match) {
	protocols := []uint8{r.Protocol}
	switch anyPort := r.Ports == (route.PortRange{}); {
	case anyPort && r.Protocol == 0:
		return []Match{{Table: Services}}
	case anyPort && r.Protocol == ICMP:
		return []Match{{Table: Services, Bits: 8, Data: [16]byte{ICMP}}, {Table: Services, Bits: 8, Data: [16]byte{ICMPv6}}}
	case anyPort:
		return []Match{{Table: Services, Bits: 8, Data: [16]byte{r.Protocol}}}
	case r.Protocol == 0:
		protocols = withPorts
	}
	for port, free := range blocks(r.Ports) {
		for _, protocol := range protocols {
			matches = append(matches, Match{Table: Services, Bits: 32 - free, Data: [16]byte{protocol, 1, byte(port >> 8), byte(port)}})
		}
	}
	return matches
}

func peers(r route.Rule) []Match {
	switch {
	case r.Group != 0:
		return []Match{{Table: PeerGroups, Bits: 16, Data: [16]byte{byte(r.Group >> 8), byte(r.Group)}}, {Table: PeerGroups, Bits: 16}}
	case r.CIDR.IsValid():
		return []Match{addresses(r.CIDR)}
	}
	return []Match{{Table: Addresses4}, {Table: Addresses6}}
}

func addresses(cidr netip.Prefix) Match {
	data := cidr.Masked().Addr().As16()
	if cidr.Addr().Is4() {
		return Match{Table: Addresses4, Bits: 96 + cidr.Bits(), Data: data}
	}
	return Match{Table: Addresses6, Bits: cidr.Bits(), Data: data}
}
