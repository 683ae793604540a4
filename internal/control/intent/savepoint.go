package intent

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A savepoint lets the ops of one command be taken back. For a tenant's ops it costs only as much as they change.
//
// Whatever an op changes must be covered in one of three ways, and TestARefusedAtomicBatchLeavesNoTrace looks for what is not:
// it is a value or a tree in State; setSavepoint clones it; or it is noted here just before it is changed in place.
type savepoint struct {
	before State

	vmsOnHost map[route.HostID]int // as they were, for the hosts that ops have touched
	usage     map[*tenant]usage    // likewise
	undo      []func()             // to be run last first

	receipts []receipt // to be kept if the ops are

	changedInSteps map[string]bool  // see groupbatch.go
	overdrawn      map[*tenant]bool // see grouplimits.go; nil unless the ops are an atomic batch
}

// tenantVerbs change only what belongs to a tenant that exists, and are those that its own tokens may use.
var tenantVerbs = []api.Verb{api.Start, api.Move, api.Stop, api.Park, api.PutPrefix, api.DeletePrefix, api.PutDHCP, api.DeleteDHCP,
	api.PutGroup, api.DeleteGroup, api.SetGroups}

func (s *State) setSavepoint(ops []Op) {
	sp := &savepoint{before: *s, vmsOnHost: map[route.HostID]int{}, usage: map[*tenant]usage{}, changedInSteps: tenantsChangedInSteps(ops)}
	before := &sp.before
	before.vms = s.vms.Clone()
	before.markers = s.markers.Clone()
	before.markerQueue = s.markerQueue.Clone()
	before.unconfirmed = s.unconfirmed.Clone()
	before.ports.retired = s.ports.retired.Clone()
	before.readings = s.readings.clone()
	before.prefixes = s.prefixes.clone()
	before.groups = s.groups.clone()
	before.drainedAndEmpty = slices.Clone(s.drainedAndEmpty)
	if slices.ContainsFunc(ops, func(op Op) bool { return !slices.Contains(tenantVerbs, op.Verb) }) {
		before.tenants = maps.Clone(s.tenants)
		before.tenantByID = maps.Clone(s.tenantByID)
		before.hostByName = maps.Clone(s.hostByName)
		before.hostByID = maps.Clone(s.hostByID)
		before.hostByAddr = maps.Clone(s.hostByAddr)
		before.owners = maps.Clone(s.owners)
		before.blocks = maps.Clone(s.blocks)
		before.nodeKeys = maps.Clone(s.nodeKeys)
		before.drained = slices.Clone(s.drained)
		before.vacant = route.NewVacancies(s.vacant.Pages())
	}
	s.savepoint = sp
}

// releaseSavepoint keeps what the ops have done, and does what was put off because it cannot be taken back.
func (s *State) releaseSavepoint() {
	receipts := s.savepoint.receipts
	s.savepoint = nil
	for _, r := range receipts {
		s.keep(r.key, r.request, r)
	}
	s.trimHistory()
}

func (s *State) rollBack() {
	sp := s.savepoint
	for _, undo := range slices.Backward(sp.undo) {
		undo()
	}
	for t, before := range sp.usage {
		t.usage = before
	}
	for id, count := range sp.vmsOnHost {
		putOrDelete(s.vmsOnHost, id, count)
	}
	*s = sp.before
}

// The methods below do nothing unless there is a savepoint.

func (s *State) noteTenant(t *tenant) {
	if sp := s.savepoint; sp != nil {
		noteFirst(sp.usage, t, t.usage)
	}
}

func (s *State) noteHost(id route.HostID) {
	if sp := s.savepoint; sp != nil {
		noteFirst(sp.vmsOnHost, id, s.vmsOnHost[id])
	}
}

func (s *State) noteAddress(t *tenant, key route.Key) {
	if s.savepoint == nil {
		return
	}
	offset := key.Offset()
	running, occupied, vacant := t.running.has(offset), t.occupied.has(offset), s.vacant.Has(key)
	s.savepoint.undo = append(s.savepoint.undo, func() {
		t.running.put(offset, running)
		t.occupied.put(offset, occupied)
		if vacant { // no op makes an address vacant
			s.vacant.Add(key)
		}
	})
}

func (s *State) notePort(port route.Port) {
	if s.savepoint == nil {
		return
	}
	user, lastStop := s.ports.inUse[port], s.ports.lastStop[port]
	s.savepoint.undo = append(s.savepoint.undo, func() {
		putOrDelete(s.ports.inUse, port, user)
		putOrDelete(s.ports.lastStop, port, lastStop)
	})
}

func (s *State) noteObject(kind route.Kind, id uint64) {
	if s.savepoint == nil {
		return
	}
	old, _ := s.objects.Get(kind, id)
	old.Kind, old.ID = kind, id
	s.savepoint.undo = append(s.savepoint.undo, func() { s.objects.Put(old) })
}

func noteFirst[K comparable, V any](m map[K]V, key K, value V) {
	if _, noted := m[key]; !noted {
		m[key] = value
	}
}

// putOrDelete is for a map that holds no zero.
func putOrDelete[K, V comparable](m map[K]V, key K, value V) {
	var zero V
	if value == zero {
		delete(m, key)
	} else {
		m[key] = value
	}
}
