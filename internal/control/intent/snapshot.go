package intent

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A Snapshot is the state at one seq. It shares its memory with the state,
// which copies what it later changes, so taking one does not stall writes, and
// another goroutine can read it at leisure.
type Snapshot struct {
	header
	tenants     []savedTenant
	hosts       []host
	objects     route.ObjectSet
	prefixes    prefixStore
	groups      groupStore
	vms         *btree.BTreeG[vm]
	markers     *btree.BTreeG[marker]
	vacant      []route.VacancyPage
	unconfirmed *btree.BTreeG[route.Placement]
	keyring     *Keyring
	nodeKeys    map[nodeName]Hash
	receipts    map[route.TenantID]*receiptQueue
	history     queue[entry]
	portMask    route.PortMask

	drained      route.HostSet
	retiredPorts *btree.BTreeG[retiredPort]
}

type namedTenant struct {
	name string
	route.Tenant
}

type savedTenant struct {
	namedTenant
	quota       *uint32
	issuedSets  uint64
	lastChanges groupChanges
}

// Snapshot returns the state as it is now.
func (s *State) Snapshot() *Snapshot {
	snap := &Snapshot{
		header:      s.header,
		hosts:       s.hosts,
		objects:     s.objects.Clone(),
		prefixes:    s.prefixes.clone(),
		groups:      s.groups.clone(),
		vms:         s.vms.Clone(),
		markers:     s.markers.Clone(),
		vacant:      s.vacant.Pages(),
		unconfirmed: s.unconfirmed.Clone(),
		keyring:     s.keyring,
		nodeKeys:    maps.Clone(s.nodeKeys),
		receipts:    s.receipts.view(),
		history:     s.history.view(),
		portMask:    s.PortMask,

		drained:      slices.Clone(s.drained),
		retiredPorts: s.ports.retired.Clone(),
	}
	if s.level < level.L12 {
		snap.epochEnds = nil
	}
	for _, t := range s.tenants {
		saved := savedTenant{namedTenant: namedTenant{t.name, t.Tenant}, quota: t.quota, issuedSets: t.security.issued}
		if s.level >= level.L12 {
			saved.lastChanges = t.lastChanges
		}
		snap.tenants = append(snap.tenants, saved)
	}
	slices.SortFunc(snap.tenants, func(a, b savedTenant) int { return cmp.Compare(a.ID, b.ID) })
	return snap
}

// WriteTo writes the snapshot for Restore. Equal states give equal bytes.
func (snap *Snapshot) WriteTo(w io.Writer) (written int64, err error) {
	const bufferSize = 64 << 10
	c := writer(snap.level, 2*bufferSize)
	flushAbove := func(size int) {
		if len(c.buf) <= size {
			return
		}
		if err == nil {
			var n int
			n, err = w.Write(c.buf)
			written += int64(n)
		}
		c.buf = c.buf[:0]
	}

	c.header(&snap.header)
	c.keyring(&snap.keyring)
	c.nodeKeys(snap.nodeKeys)
	list(c, &snap.tenants, (*coder).savedTenant)
	list(c, &snap.hosts, (*coder).namedHost)
	c.objectSet(&snap.objects)
	number(c, new(snap.vms.Len()))
	for v := range all(snap.vms) {
		c.vm(&v)
		flushAbove(bufferSize)
	}
	number(c, new(snap.markers.Len()))
	for m := range all(snap.markers) {
		c.marker(&m)
		flushAbove(bufferSize)
	}
	list(c, &snap.vacant, (*coder).vacancyPage)
	number(c, new(snap.unconfirmed.Len()))
	for p := range all(snap.unconfirmed) {
		c.placement(&p)
		flushAbove(bufferSize)
	}
	number(c, new(len(snap.receipts)))
	for _, scope := range slices.Sorted(maps.Keys(snap.receipts)) {
		receipts := snap.receipts[scope]
		number(c, &scope)
		number(c, new(receipts.len()))
		var r, before receipt
		for r = range receipts.all() {
			c.receiptAfter(&r, &before)
			before = r
			flushAbove(bufferSize)
		}
	}
	number(c, &snap.history.first)
	number(c, new(snap.history.len()))
	past := historyCoder{coder: c, seen: map[route.TenantID]*tenant{}}
	for i := snap.history.first; i < snap.history.next; i++ {
		past.entry(snap.history.at(i))
		flushAbove(bufferSize)
	}
	if c.since(level.L11, snap.drained.Len()+snap.retiredPorts.Len() > 0) {
		list(c, new(slices.Collect(snap.drained.All())), number)
		number(c, new(snap.retiredPorts.Len()))
		for p := range all(snap.retiredPorts) {
			c.retiredPort(&p)
			flushAbove(bufferSize)
		}
	}
	if c.since(level.L11, snap.prefixes.byID.Len() > 0) {
		number(c, new(snap.prefixes.byID.Len()))
		for p := range all(snap.prefixes.byID) {
			past.names.prefix(c, p)
			flushAbove(bufferSize)
		}
	}
	if c.since(level.L12, snap.prefixes.former.Len() > 0) {
		list(c, new(slices.Collect(all(snap.prefixes.former))), (*coder).formerMember)
	}
	if c.since(level.L11, snap.groups.byID.Len() > 0) {
		number(c, new(snap.groups.byID.Len()))
		for g := range all(snap.groups.byID) {
			c.groupSet(g)
			flushAbove(bufferSize)
		}
	}
	flushAbove(0)
	if err == nil && c.needs > c.version {
		err = fmt.Errorf("the intent holds something that needs level %d, and is at level %d", c.needs, c.version)
	}
	return written, err
}

func all[T any](tree *btree.BTreeG[T]) func(yield func(T) bool) {
	return func(yield func(T) bool) { tree.Ascend(yield) }
}

func (c *coder) header(h *header) {
	number(c, &h.now)
	number(c, &h.shareBits)
	c.tenantIDs(&h.tenantIDs)
	c.hostIDs(&h.hostIDs)
	list(c, (*[]route.Branch)(&h.branches), (*coder).branch)
	list(c, (*[]uint32)(&h.sums), number)
	c.checkpoint(&h.lost)
	number(c, &h.lastKey)
	number(c, &h.revision)
	number(c, &h.beatCount)
	number(c, &h.forgotAt)
	list(c, &h.beats, func(c *coder, p *Progress) {
		number(c, &p.Seq)
		number(c, &p.Key)
	})
	number(c, &h.edits)
	number(c, &h.vmsPerHost)
	c.absence(&h.absence)
	c.pods(&h.pods)
	c.lostPorts(&h.lostPorts)
	c.oldSums(&h.oldSums)
	if c.since(level.L12, h.hadHostTokens) {
		c.bool(&h.hadHostTokens)
	}
	if c.since(level.L12, h.epochEnds != nil) {
		list(c, &h.epochEnds, number)
	}
	c.require(checkHostLimit(h.vmsPerHost) == nil)
}

func (c *coder) savedTenant(t *savedTenant) {
	c.namedTenant(&t.namedTenant)
	optional(c, &t.quota, number)
	if c.since(level.L11, t.issuedSets != 0) {
		number(c, &t.issuedSets)
	}
	if c.since(level.L12, t.lastChanges != groupChanges{}) {
		number(c, &t.lastChanges.edited)
		number(c, &t.lastChanges.regrouped)
	}
}

func (c *coder) namedTenant(t *namedTenant) {
	text(c, &t.name)
	c.tenant(&t.Tenant)
}

func (c *coder) tenant(t *route.Tenant) {
	number(c, &t.ID)
	number(c, &t.Seq)
	c.address(&t.CIDR)
	number(c, &t.ShareBits)
}

func (c *coder) namedHost(h *host) {
	text(c, &h.name)
	c.host(&h.Host)
	c.bool(&h.removed)
}

func (c *coder) host(h *route.Host) {
	number(c, &h.ID)
	number(c, &h.Seq)
	c.address(&h.Addr)
	number(c, &h.Block)
}

func (c *coder) vm(v *vm) {
	text(c, &v.name)
	number(c, &v.Key)
	number(c, &v.Seq)
	number(c, &v.Host)
	number(c, &v.Port)
	c.mac(&v.MAC)
	c.groups(&v.Groups)
	c.started(&v.Started)
	if c.since(level.L12, v.parkedOn != 0) && v.isParked() {
		number(c, &v.parkedOn)
	}
	if c.since(level.L12, v.guarded) {
		c.bool(&v.guarded)
	}
	c.placing(&v.placed)
	if c.since(level.L12, v.alias != 0) {
		number(c, &v.alias)
	}
}

func (c *coder) placement(p *route.Placement) {
	number(c, &p.Key)
	number(c, &p.Seq)
	number(c, &p.Host)
}

func (c *coder) marker(m *marker) {
	number(c, &m.key)
	number(c, &m.seq)
}

func (c *coder) vacancyPage(p *route.VacancyPage) {
	number(c, &p.Number)
	for i := range p.Bits {
		number(c, &p.Bits[i])
	}
}

// change leaves out the seq, which is the change's place in the history.
func (c *coder) change(change *route.Change) {
	number(c, &change.Key)
	number(c, &change.From)
	number(c, &change.To)
	number(c, &change.Port)
	c.mac(&change.MAC)
	c.groups(&change.Groups)
	c.started(&change.Started)
	number(c, &change.Effect)
	c.changedObject(change)
}
