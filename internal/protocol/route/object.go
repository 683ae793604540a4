package route

import (
	"fmt"
	"iter"
	"maps"
	"slices"
)

// An Object is something other than a route that every host must know: a tenant, a host, and so on.
//
// Objects of all kinds are sequenced, stored, sent and digested by the same code, which never
// looks into a body. Only the code that writes or uses a kind knows it: see kinds.go.
type Object struct {
	Kind Kind
	ID   uint64 // among those of its kind
	Seq  Seq    // of the change that gave it this body
	Body string // bytes in the kind's own format; empty says that the object was deleted
}

// MaxBody bounds the length of Object.Body.
const MaxBody = 64 << 10

// Deleted reports whether o stands for the deletion of the object with its kind and id.
func (o Object) Deleted() bool { return o.Body == "" }

// Change returns the change that gives the object its body, or deletes it.
func (o Object) Change() Change { return Change{Seq: o.Seq, Object: &o} }

// Valid reports whether an object that was read from a disk or a peer can be used.
func (o Object) Valid() bool {
	valid := kinds[o.Kind].valid
	return o.Kind != 0 && len(o.Body) <= MaxBody && (valid == nil || valid(o))
}

func (o Object) String() string {
	if t, ok := o.Tenant(); ok {
		return fmt.Sprintf("tenant %d %v", t.ID, t.CIDR)
	}
	if h, ok := o.Host(); ok {
		return fmt.Sprintf("host %d %v", h.ID, h.Addr)
	}
	return fmt.Sprintf("%v %d %x", o.Kind, o.ID, o.Body)
}

// An ObjectSet holds the latest version of each object that has not been deleted. The zero value is empty.
type ObjectSet struct {
	byKind map[Kind]map[uint64]Object // no inner map is empty
	digest uint64
}

// Put adds, replaces or deletes an object.
func (s *ObjectSet) Put(o Object) {
	ofKind := s.byKind[o.Kind]
	s.digest += o.Digest() - ofKind[o.ID].Digest()
	switch {
	case o.Deleted():
		delete(ofKind, o.ID)
		if len(ofKind) == 0 {
			delete(s.byKind, o.Kind)
		}
	case ofKind != nil:
		ofKind[o.ID] = o
	case s.byKind != nil:
		s.byKind[o.Kind] = map[uint64]Object{o.ID: o}
	default:
		s.byKind = map[Kind]map[uint64]Object{o.Kind: {o.ID: o}}
	}
}

// Get returns the object with a kind and an id.
func (s *ObjectSet) Get(kind Kind, id uint64) (Object, bool) {
	o, ok := s.byKind[kind][id]
	return o, ok
}

// Count returns the number of objects of a kind.
func (s *ObjectSet) Count(kind Kind) int { return len(s.byKind[kind]) }

// OfKind returns the objects of a kind, in order of id.
func (s *ObjectSet) OfKind(kind Kind) []Object {
	ofKind := s.byKind[kind]
	objects := make([]Object, 0, len(ofKind))
	for _, id := range slices.Sorted(maps.Keys(ofKind)) {
		objects = append(objects, ofKind[id])
	}
	return objects
}

// Each yields the objects of a kind, in no order.
func (s *ObjectSet) Each(kind Kind) iter.Seq[Object] { return maps.Values(s.byKind[kind]) }

// Sorted returns all objects, in order of kind and then of id.
func (s *ObjectSet) Sorted() (objects []Object) {
	for _, kind := range slices.Sorted(maps.Keys(s.byKind)) {
		objects = append(objects, s.OfKind(kind)...)
	}
	return objects
}

// Digest returns the sum of the objects' digests.
func (s *ObjectSet) Digest() uint64 { return s.digest }

// Clone returns a set that later changes to s leave alone.
func (s *ObjectSet) Clone() ObjectSet {
	clone := ObjectSet{byKind: maps.Clone(s.byKind), digest: s.digest}
	for kind, ofKind := range clone.byKind {
		clone.byKind[kind] = maps.Clone(ofKind)
	}
	return clone
}

// CountKind returns how many of the objects are of a kind.
func CountKind(objects []Object, kind Kind) (n int) {
	for _, o := range objects {
		if o.Kind == kind {
			n++
		}
	}
	return n
}
