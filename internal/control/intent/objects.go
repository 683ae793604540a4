package intent

import (
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file sequences and stores objects. Tenants, hosts and prefixes are sequenced like any
// other, but are stored with their names, which reflectors and hosts are never told.

// putObject gives an object a body, as the next change. An empty body deletes the object.
// It does nothing if the object is like that already. The cluster must be at the kind's level.
func (s *State) putObject(kind route.Kind, id uint64, body string) {
	if old, _ := s.objects.Get(kind, id); old.Body == body {
		return
	}
	o := route.Object{Kind: kind, ID: id, Seq: s.nextSeq(), Body: body}
	s.noteObject(kind, id)
	s.storeObject(o)
	s.emit(o.Change())
}

// storeObject makes no change that hosts are sent.
func (s *State) storeObject(o route.Object) {
	old, _ := s.objects.Get(o.Kind, o.ID)
	s.readings.count(old, -1)
	s.readings.count(o, 1)
	s.objects.Put(o)
}

// Object returns what putObject has stored.
func (s *State) Object(kind route.Kind, id uint64) (route.Object, bool) {
	return s.objects.Get(kind, id)
}

func (c *coder) object(o *route.Object) {
	number(c, &o.Kind)
	number(c, &o.ID)
	number(c, &o.Seq)
	text(c, &o.Body)
	if c.reading {
		c.require(o.Valid())
	}
}

func (c *coder) objectSet(set *route.ObjectSet) {
	objects := set.Sorted()
	if c.since(level.L11, len(objects) > 0) {
		list(c, &objects, (*coder).object)
	}
	if c.reading {
		for _, o := range objects {
			set.Put(o)
		}
	}
}

// changedObject codes route.Change.Object.
func (c *coder) changedObject(change *route.Change) {
	tenant, isTenant := change.Tenant()
	host, isHost := change.Host()
	if c.since(level.L11, change.Object != nil && !isTenant && !isHost) {
		optional(c, &change.Object, (*coder).object)
		return
	}

	// Version 10 has one place for a tenant, and one for a host.
	c.bool(&isTenant)
	if isTenant {
		c.tenant(&tenant)
	}
	c.bool(&isHost)
	if isHost {
		c.host(&host)
	}
	switch {
	case !c.reading:
		return
	case isTenant:
		change.Object = new(tenant.Object())
	case isHost:
		change.Object = new(host.Object())
	}
	c.require(!(isTenant && isHost) && (change.Object == nil || change.Object.Valid()))
}
