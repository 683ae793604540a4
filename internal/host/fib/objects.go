package fib

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// This file takes the objects of an update. Every packet needs its tenant and its
// host, and prefixes and security groups are many, so those go into compact indexes. All other kinds are kept as they came.

// register takes the objects that changed after a seq.
func (t *Table) register(objects []route.Object, after route.Seq) {
	for _, o := range objects {
		if o.Seq > after {
			t.putObject(o)
		}
	}
}

func (t *Table) putObject(o route.Object) {
	t.journalObject(o)
	switch o.Kind {
	case route.KindTenant:
		tenant, _ := o.Tenant()
		t.registerTenant(tenant)
	case route.KindHost:
		h, _ := o.Host()
		t.fleet.put(h)
		t.dismiss(h.ID)
		t.changes.hosts()
	case route.KindPrefix:
		t.putPrefix(o)
	case route.KindGroup, route.KindCombination:
		set, _ := o.GroupSet()
		if t.given.forAll {
			t.deletedSets.note(&t.groups, set, o.Seq)
		}
		t.groups.put(set)
		t.changes.object(o)
	default:
		t.objects.Put(o)
		t.changes.object(o)
	}
}

func (t *Table) registerTenant(tenant route.Tenant) {
	if tenant.CIDR.IsValid() {
		t.tenants[tenant.ID] = tenant
	} else {
		delete(t.tenants, tenant.ID)
		t.routes.DropVacancies(tenant.ID)
	}
}

// loadObjects replaces all objects with those of a snapshot.
func (t *Table) loadObjects(objects []route.Object) {
	clear(t.tenants)
	t.fleet = newFleet(route.CountKind(objects, route.KindHost))
	t.objects = route.ObjectSet{}
	t.groups = groupSets{}
	t.deletedSets = deletedSets{} // the host may have missed another set with the id of one of those
	t.ForgetHosted()
	t.prefixes = prefixSet{}
	t.prefixes.load(objects)
	for _, o := range objects {
		if o.Kind != route.KindPrefix {
			t.putObject(o)
		}
	}
}

// Object returns an object at the cursor, of any kind but tenants, hosts, prefixes and security groups.
func (t *Table) Object(kind route.Kind, id uint64) (route.Object, bool) {
	return t.objects.Get(kind, id)
}

// Objects returns all of such a kind, in order of id.
func (t *Table) Objects(kind route.Kind) []route.Object { return t.objects.OfKind(kind) }
