package wire

import (
	"bytes"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has the messages by which a reflector finds out whether a host that it
// does not hear can still be reached by other hosts. They are the indirect probe
// of SWIM (Das, Gupta and Motivala, 2002, section 3.1).

// MostPings is as many hosts as one PingRequest may name. Their pongs arrive
// together, and must fit in a socket's buffer of the default size.
const MostPings = 200

// PingRequest asks a host to ping some other hosts.
type PingRequest struct {
	ID      uint64
	Hosts   []route.HostID
	Assigns []SignedAssign // to send to some of them, ahead of their pings
	Pages   []Page         // for those whose pings are to have a From
	Sender  []SignedHost   // the host that is asked, if it joined after the cursor of one of them; at most one
	Pods    []roster.Pod   // to send to those of them that each lists
	Groups  []SignedGroups // to send to some of them, as Assigns are
}

// A Page is the Ping.From for one host.
type Page struct {
	Host route.HostID
	From route.Seq
}

// PingResult answers the PingRequest with that ID. The first result is always sent.
// Further ones follow only if pongs came too late for it.
type PingResult struct {
	ID      uint64
	Waited  time.Duration // since the pings were sent
	Reached []Reached
}

// Reached is what a host said of itself in a Pong.
type Reached struct {
	Host   route.HostID
	Ready  bool             // its agent has caught up since it started
	Cursor route.Seq        // it runs every VM that it was given up to this seq
	Holds  route.Checkpoint // the history that Cursor belongs to

	// Given goes on from Cursor, by SignedAssigns: the host runs every VM that it was given up to this
	// seq, unless that had left it again by AsOf. Both are zero if there were none.
	// In an echo, from level 12, the helper's table is at AsOf, and has the host's routes up to Given as confirmed, but for those in Unwired.
	Given, AsOf route.Seq

	// Unwired is what Cursor and Given leave out. It has each VM that has no port, also one
	// that has left the host unheard. It has no other VM, unless there was no room to be exact.
	Unwired Spans

	Census route.Census // of the VMs that get their packets there, for a reflector of a later epoch
	// Renewed is the latest epoch in which SignedAssigns have brought the host its whole list, or zero.
	// It delivers to no VM of an earlier epoch.
	Renewed route.Epoch
	// Groups is the AsOf of the last SignedGroups that the host has taken whole. It is zero unless the host has just been sent some.
	Groups route.Seq
}

// EchoOf is what a helper reports of a host whose kernel has echoed its ping, and whose agent is silent or not ready.
func EchoOf(h route.HostID) Reached { return Reached{Host: h, Ready: true} }

// IsEcho reports whether r is such a report. An agent that is ready has a cursor, as its own registration is a change.
func (r *Reached) IsEcho() bool { return r.Ready && r.Cursor == 0 && r.Holds == route.Checkpoint{} }

// MostSignedVMs fit in one datagram, with their tenants and a certificate.
const MostSignedVMs = 16

// SignedAssign brings a host that has lost its reflectors the VMs that were placed on it after one seq
// and up to another, and were still there at AsOf. A reflector signs it, and another host passes it on.
type SignedAssign struct {
	To                   route.HostID
	After, Through, AsOf route.Seq
	Tenants              []route.Tenant // of the VMs, as the host may lack those too
	VMs                  []route.VM     // oldest first
	// Rules is empty, or has for each of the VMs the seq of the last change to its own groups' rules.
	Rules []route.Seq
	// Last ends the whole list of a host that has missed the beginning of the epoch. Its other VMs are lost.
	Last bool

	Certificate []byte // the reflector's, in DER
	Signature   []byte // of Statement, with its key
}

// Statement returns the bytes that are signed.
func (m SignedAssign) Statement() []byte {
	m.Certificate, m.Signature = nil, nil
	return Encode(&m)
}

func (*SignedAssign) kind() kind { return kindSignedAssign }
func (m *SignedAssign) fields(c *coder) {
	c.hostID(&m.To)
	c.seq(&m.After)
	c.seq(&m.Through)
	c.seq(&m.AsOf)
	shortList(c, &m.Tenants, MostSignedVMs, (*coder).tenant)
	shortList(c, &m.VMs, MostSignedVMs, (*coder).vm)
	c.since(level.L12, func() { shortList(c, &m.Rules, MostSignedVMs, (*coder).seq) })
	c.bool(&m.Last)
	c.borrowed(&m.Certificate)
	c.borrowed(&m.Signature)
	if c.reading { // they outlive the frame
		m.Certificate, m.Signature = bytes.Clone(m.Certificate), bytes.Clone(m.Signature)
	}
}

// Ping is a datagram from one host to another, on the path of the VMs' packets.
type Ping struct {
	Token uint64 // random, so that only the host that got the ping can answer it
	To    route.HostID
	From  route.Seq // where the pong's Unwired must begin to be exact
}

// Pong answers the Ping with that token, on the same path.
type Pong struct {
	Token uint64
	Reached
	Up uint32 // a digest of the hosts that the sender takes to be up
	// HasReport says that a sound reflector tells the sender who is up, so that it has no use for HostsUp.
	HasReport bool
	Hosted    uint64 // a digest of the prefixes that the sender takes to lead to it; zero for none
}

// MostIntroduced hosts fit in one datagram, whatever their addresses.
const MostIntroduced = 32

// Introduction answers a Pong whose cursor is from before some hosts joined, on
// the same path. Without it a headless host would drop their packets.
type Introduction struct {
	Hosts []route.Host
}

// Credential goes ahead of an Introduction whose sender is itself among the new hosts.
// A headless host that only such hosts ping would otherwise have nobody to believe.
type Credential struct {
	Certificate []byte // the sender's, in DER
	Signature   []byte // with its key, of the address that it sends from
}

// SignedHost is a reflector's word that a host has joined. That host sends it ahead of its Credential,
// which alone does not tell one with a low id from one that was removed.
type SignedHost struct {
	route.Host
	Certificate []byte // the reflector's, in DER
	Signature   []byte // of Statement, with its key
}

// Statement returns the bytes that are signed. They begin with their kind, so they pass for no SignedAssign.
func (m SignedHost) Statement() []byte { return Encode(&SignedHost{Host: m.Host}) }

func (*SignedHost) kind() kind { return kindSignedHost }
func (m *SignedHost) fields(c *coder) {
	c.host(&m.Host)
	c.borrowed(&m.Certificate)
	c.borrowed(&m.Signature)
	if c.reading { // they outlive the frame
		m.Certificate, m.Signature = bytes.Clone(m.Certificate), bytes.Clone(m.Signature)
	}
}

// MostUpBytes is the part of a set of hosts that one datagram has.
const MostUpBytes = 1024

// HostsUp answers a Pong whose sender has another view of who is up, on the same path. Without it
// a headless host would go on checking a host that has come back, by a table that lacks its new VMs.
type HostsUp struct {
	Offset uint32        // of Part in the whole set, in bytes
	Part   route.HostSet // at most MostUpBytes
}

func (*PingRequest) kind() kind { return kindPingRequest }
func (m *PingRequest) fields(c *coder) {
	c.uint64(&m.ID)
	shortList(c, &m.Hosts, MostPings, (*coder).hostID)
	list(c, &m.Assigns, func(c *coder, a *SignedAssign) { a.fields(c) })
	shortList(c, &m.Pages, MostPings, func(c *coder, p *Page) {
		c.hostID(&p.Host)
		c.seq(&p.From)
	})
	shortList(c, &m.Sender, 1, func(c *coder, h *SignedHost) { h.fields(c) })
	c.since(level.L12, func() {
		shortList(c, &m.Pods, MostPings, (*coder).pod)
		list(c, &m.Groups, func(c *coder, g *SignedGroups) { g.fields(c) })
	})
}

func (*PingResult) kind() kind { return kindPingResult }
func (m *PingResult) fields(c *coder) {
	c.uint64(&m.ID)
	number(c, &m.Waited, time.Minute)
	shortList(c, &m.Reached, MostPings, func(c *coder, r *Reached) { c.reached(r, resultBounds) })
}

func (*Ping) kind() kind { return kindPing }
func (m *Ping) fields(c *coder) {
	c.uint64(&m.Token)
	c.hostID(&m.To)
	c.seq(&m.From)
}

func (*Pong) kind() kind { return kindPong }
func (m *Pong) fields(c *coder) {
	c.uint64(&m.Token)
	c.reached(&m.Reached, pongBounds)
	c.uint32(&m.Up)
	c.since(level.L11, func() {
		c.bool(&m.HasReport)
		c.uint64(&m.Hosted)
	})
}

func (*Introduction) kind() kind { return kindIntroduction }
func (m *Introduction) fields(c *coder) {
	shortList(c, &m.Hosts, MostIntroduced, (*coder).host)
}

func (*Credential) kind() kind { return kindCredential }
func (m *Credential) fields(c *coder) {
	c.borrowed(&m.Certificate)
	c.borrowed(&m.Signature)
	if c.reading { // they outlive the frame
		m.Certificate, m.Signature = bytes.Clone(m.Certificate), bytes.Clone(m.Signature)
	}
}

func (*HostsUp) kind() kind { return kindHostsUp }
func (m *HostsUp) fields(c *coder) {
	number(c, &m.Offset, uint32(route.MaxHost/8))
	c.hostSet(&m.Part)
	c.require(len(m.Part) <= MostUpBytes)
}

func (c *coder) reached(r *Reached, mostBounds uint32) {
	c.hostID(&r.Host)
	c.bool(&r.Ready)
	c.seq(&r.Cursor)
	c.checkpoint(&r.Holds)
	c.seq(&r.Given)
	c.seq(&r.AsOf)
	c.rising((*[]route.Seq)(&r.Unwired), mostBounds)
	c.uint64((*uint64)(&r.Census))
	number(c, &r.Renewed, route.MaxEpoch)
	c.since(level.L12, func() { c.seq(&r.Groups) })
}
