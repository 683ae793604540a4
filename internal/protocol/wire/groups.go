package wire

import (
	"bytes"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// TenantGroups is all that a table has about one tenant's security groups at some seq, for a host that has an earlier table.
type TenantGroups struct {
	Tenant  route.TenantID
	Kept    []route.SetID  // the sets that have not changed since that table
	Objects []route.Object // the other sets, and all labels, aliases and baselines
	VMs     []route.Key    // those of the tenant that are still on the host
}

func (c *coder) tenantGroups(g *TenantGroups) {
	number(c, &g.Tenant, route.MaxTenant)
	list(c, &g.Kept, func(c *coder, id *route.SetID) { number(c, id, route.MaxSet) })
	c.objects(&g.Objects)
	list(c, &g.VMs, (*coder).key)
}

// EncodeGroups returns the bytes that SignedGroups carry.
func EncodeGroups(tenants []TenantGroups) []byte {
	c := coder{level: level.L12}
	list(&c, &tenants, (*coder).tenantGroups)
	return c.buf
}

// DecodeGroups undoes EncodeGroups.
func DecodeGroups(data []byte) (tenants []TenantGroups, ok bool) {
	c := coder{buf: data, reading: true, level: level.L12}
	list(&c, &tenants, (*coder).tenantGroups)
	return tenants, !c.failed && len(c.buf) == 0
}

const (
	// GroupsPartBytes fit in one datagram, with a certificate.
	GroupsPartBytes = 600
	// MostGroupsParts hold all the rules that a cluster may have.
	MostGroupsParts = 1 << 17
)

// SignedGroups brings a host that has lost its reflectors one part of EncodeGroups. A reflector signs it, and another host passes it on.
type SignedGroups struct {
	To          route.HostID
	After, AsOf route.Seq // the seq of the table that the host must have, and that of the groups
	Part, Parts uint32    // the first counts from zero
	Data        []byte

	Certificate []byte // the reflector's, in DER
	Signature   []byte // of Statement, with its key
}

// Statement returns the bytes that are signed. They begin with their kind, so they pass for no other message.
func (m SignedGroups) Statement() []byte {
	m.Certificate, m.Signature = nil, nil
	return Encode(&m)
}

func (*SignedGroups) kind() kind { return kindSignedGroups }
func (m *SignedGroups) fields(c *coder) {
	c.hostID(&m.To)
	c.seq(&m.After)
	c.seq(&m.AsOf)
	number(c, &m.Part, MostGroupsParts)
	number(c, &m.Parts, MostGroupsParts)
	for _, field := range []*[]byte{&m.Data, &m.Certificate, &m.Signature} {
		c.borrowed(field)
		if c.reading { // they outlive the frame
			*field = bytes.Clone(*field)
		}
	}
	c.require(len(m.Data) <= GroupsPartBytes)
}
