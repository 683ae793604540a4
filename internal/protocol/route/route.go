// Package route is the vocabulary that every part of Perch shares: who runs
// where, what changed, and what a forwarding table holds.
package route

import (
	"encoding/binary"
	"fmt"
	"net/netip"
)

// Seq is a change's place in the one history of the cluster. Seqs are dense,
// count from 1, and come from consensus alone.
type Seq uint64

// HostID names a host. Zero is no host.
type HostID uint32

// TenantID names a tenant, and tags its packets. Ids are never reused.
type TenantID uint32

// The largest values that tables and packets have room for.
const (
	MaxSeq    Seq      = 1<<44 - 1
	MaxHost   HostID   = 1<<18 - 1
	MaxTenant TenantID = 1<<24 - 1 // a VXLAN network identifier
	MaxOffset uint32   = 1<<24 - 1 // a /8
	MaxKey             = Key(MaxTenant)<<24 | Key(MaxOffset)
)

// Key names one address of one tenant, by its offset in the tenant's CIDR.
type Key uint64

// KeyOf returns the key for an offset in a tenant's CIDR.
func KeyOf(tenant TenantID, offset uint32) Key { return Key(tenant)<<24 | Key(offset) }

// Tenant returns the tenant whose address this is.
func (k Key) Tenant() TenantID { return TenantID(k >> 24) }

// Offset returns the address's distance from the start of the CIDR.
func (k Key) Offset() uint32 { return uint32(k) & MaxOffset }

func (k Key) String() string { return fmt.Sprintf("%d+%d", k.Tenant(), k.Offset()) }

// Share numbers one of the equal parts into which every CIDR is divided,
// counting from 1. A host's block is the same share of every tenant.
type Share uint32

// NoShare is the block of a host that has none, and the share of an address
// in a CIDR too small to divide.
const NoShare Share = 0

// MaxShareBits bounds Tenant.ShareBits.
const MaxShareBits = 18

// Tenant is a private network.
type Tenant struct {
	ID        TenantID
	Seq       Seq
	CIDR      netip.Prefix // IPv4, masked, /8 or longer; the zero Prefix says that the tenant was deleted
	ShareBits uint8        // the CIDR is divided into 1<<ShareBits shares
}

// Key returns the key of addr, if the tenant has that address.
func (t Tenant) Key(addr netip.Addr) (Key, bool) {
	if !t.CIDR.Contains(addr) {
		return 0, false
	}
	return KeyOf(t.ID, number(addr)-number(t.CIDR.Addr())), true
}

// Addr returns the address that k stands for.
func (t Tenant) Addr(k Key) netip.Addr {
	var b [4]byte
	binary.BigEndian.PutUint32(b[:], number(t.CIDR.Addr())+k.Offset())
	return netip.AddrFrom4(b)
}

// Size returns the number of addresses in the CIDR, with its first and last.
func (t Tenant) Size() uint32 { return 1 << (32 - t.CIDR.Bits()) }

// BlockSize returns the number of addresses in a share: zero if the CIDR is
// too small to divide.
func (t Tenant) BlockSize() uint32 { return t.Size() >> t.ShareBits }

// Share returns the share that k lies in.
func (t Tenant) Share(k Key) Share {
	size := t.BlockSize()
	if size == 0 {
		return NoShare
	}
	return Share(k.Offset()/size) + 1
}

func number(addr netip.Addr) uint32 {
	b := addr.As4()
	return binary.BigEndian.Uint32(b[:])
}

// Host is a server, as other hosts need to know it.
type Host struct {
	ID    HostID
	Seq   Seq
	Addr  netip.AddrPort // where it takes packets; the zero AddrPort says that the host was removed
	Block Share
}

// State says what a route does with a packet.
type State uint8

const (
	// Announced is an exception that its host has announced: packets go there.
	Announced State = iota
	// Owed is an exception that its host has yet to announce: no packet goes there.
	Owed
	// Marker is a tombstone: it covers the block, and drops packets. With no host it
	// stands for a VM that stopped away from home, until a later change releases it.
	// With a host it lasts until that host, the block's, has confirmed the change.
	Marker
	// Removed hands the address back to its block. Tables do not store it.
	Removed
	// Vacant is a marker that has been released. It drops packets as before, but a table
	// keeps only a bit for it, and no seq: see Vacancies.
	Vacant
)

func (s State) String() string {
	return [...]string{"announced", "owed", "marker", "removed", "vacant"}[s]
}

// Route is what is known of one address beyond what its block says.
type Route struct {
	Key   Key
	Seq   Seq
	Host  HostID // zero for a removal that no VM comes with, and see Marker
	State State
}

// Pending reports whether the route waits for its host to confirm it.
func (r Route) Pending() bool { return r.State == Owed || r.State == Marker && r.Host != 0 }

// Confirmed returns what a pending route becomes once its host has confirmed it.
func (r Route) Confirmed() Route {
	if r.State == Owed {
		r.State = Announced
	} else {
		r.State = Removed
	}
	return r
}

// Placement returns what the route's host says to confirm it.
func (r Route) Placement() Placement { return Placement{Key: r.Key, Seq: r.Seq, Host: r.Host} }

// Placement says that a VM with this address runs on this host since this seq.
type Placement struct {
	Key  Key
	Seq  Seq
	Host HostID
}
