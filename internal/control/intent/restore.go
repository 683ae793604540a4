package intent

import (
	"io"
	"maps"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file reads a snapshot. Most of that time goes into the indexes of millions of VMs and keys.
// So each collection is decoded once, and each of its indexes is then built by a job of its own.

// Workers runs jobs that share no memory which they change. A *sync.WaitGroup runs them in parallel.
type Workers interface {
	Go(job func())
	Wait()
}

type inTurn struct{}

func (inTurn) Go(job func()) { job() }
func (inTurn) Wait()         {}

// Restore returns the state that Snapshot.WriteTo wrote.
func Restore(r io.Reader) (*State, error) { return RestoreWith(r, inTurn{}) }

// RestoreWith is Restore, with workers to build the indexes.
func RestoreWith(r io.Reader, workers Workers) (*State, error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	c, err := reader(data)
	if err != nil {
		return nil, err
	}
	s := New()
	s.level = c.version
	var named route.HostSet
	knownHost := func(id route.HostID) bool { return named.Has(id) }

	c.header(&s.header)
	c.keyring(&s.keyring)
	c.nodeKeys(s.nodeKeys)
	c.each(func() {
		var t savedTenant
		c.savedTenant(&t)
		if c.require(checkCIDR(t.CIDR.String()) == nil) {
			s.addTenant(t.name, t.Tenant)
			s.tenants[t.name].quota = t.quota
			s.tenants[t.name].security.issued = t.issuedSets
			s.tenants[t.name].lastChanges = t.lastChanges
		}
	})
	c.each(func() {
		var h host
		c.namedHost(&h)
		if c.require(h.ID <= route.MaxHost && h.name != "") {
			s.addHost(h)
			named.Add(h.ID)
		}
	})
	c.objectSet(&s.objects)
	for _, o := range s.objects.Sorted() {
		s.readings.count(o, 1)
	}
	var vms queue[vm]
	var v vm
	c.each(func() {
		v = vm{}
		c.vm(&v)
		if t := s.tenantByID[v.Key.Tenant()]; c.require(t != nil && (knownHost(v.Host) || v.isParked() && c.version >= level.L11)) {
			vms.push(v)
		}
	})
	var markers []marker
	c.each(func() {
		var m marker
		c.marker(&m)
		if t := s.tenantByID[m.key.Tenant()]; c.require(t != nil) {
			markers = append(markers, m)
		}
	})
	s.indexVMs(&vms, markers, workers)
	var vacant []route.VacancyPage
	list(c, &vacant, func(c *coder, p *route.VacancyPage) {
		c.vacancyPage(p)
		c.require(s.tenantByID[p.Tenant()] != nil)
	})
	s.vacant = route.NewVacancies(vacant)
	c.each(func() {
		var p route.Placement
		c.placement(&p)
		if c.require(s.tenantByID[p.Key.Tenant()] != nil && knownHost(p.Host)) {
			s.unconfirmed.ReplaceOrInsert(p)
		}
	})
	c.each(func() {
		var scope route.TenantID
		number(c, &scope)
		if !c.require(s.receipts.scopes[scope] == nil) {
			return
		}
		var r, before receipt
		c.each(func() {
			r = receipt{}
			c.receiptAfter(&r, &before)
			before = r
			if c.require(r.host == 0 || knownHost(r.host)) {
				s.receipts.append(scope, r)
			}
		})
		if appended := s.receipts.scopes[scope]; appended != nil {
			workers.Go(appended.indexAll)
		}
	})
	number(c, &s.history.first)
	c.require(s.history.first != 0 && s.history.first <= uint64(route.MaxSeq))
	s.history.next = s.history.first
	past := historyCoder{coder: c, live: s.tenantByID, seen: map[route.TenantID]*tenant{}}
	var e entry
	c.each(func() {
		e = entry{}
		past.entry(&e)
		s.remember(e)
	})
	workers.Wait()
	if c.version >= level.L11 {
		c.each(func() {
			var id route.HostID
			number(c, &id)
			if c.require(id <= route.MaxHost && knownHost(id)) {
				s.markDrained(id, true)
			}
		})
		c.each(func() {
			var p retiredPort
			c.retiredPort(&p)
			s.ports.retired.ReplaceOrInsert(p)
		})
		c.each(func() { s.restorePrefix(c, &past.names) })
		s.restoreFormerMembers(c)
		s.restoreGroupSets(c)
	}
	if err := c.end(); err != nil {
		return nil, err
	}
	return s, nil
}

// indexVMs does for all VMs and markers of a snapshot what addVM and addMarker do for one.
func (s *State) indexVMs(vms *queue[vm], markers []marker, workers Workers) {
	workers.Go(func() {
		for v := range vms.all() {
			s.vms.ReplaceOrInsert(*v)
		}
	})
	workers.Go(func() {
		s.ports.inUse = make(map[route.Port]route.TenantID, vms.len())
		for v := range vms.all() {
			s.ports.inUse[v.Port] = v.Key.Tenant()
		}
	})
	workers.Go(func() {
		for _, m := range markers {
			s.markers.ReplaceOrInsert(m)
			s.markerQueue.ReplaceOrInsert(m)
		}
	})
	workers.Go(func() {
		for v := range vms.all() {
			t := s.tenantByID[v.Key.Tenant()]
			t.vms++
			if v.alias != 0 {
				t.security.aliases++
			}
			t.running.set(v.Key.Offset())
			s.vmsOnHost[v.Host]++
		}
		for _, t := range s.tenantByID {
			t.occupied = maps.Clone(t.running)
		}
		for _, m := range markers {
			s.tenantByID[m.key.Tenant()].occupied.set(m.key.Offset())
		}
	})
}
