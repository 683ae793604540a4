package explore

import (
	"hash/maphash"
	"reflect"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An id numbers a distinct state of a real object, or a distinct message.
type id uint32

// A machine numbers the states of one kind of real object, so that the state of a
// whole cluster is a few small numbers. The real code runs once for each pair of
// state and input. Nothing is copied: a state is rebuilt by giving a new object the
// inputs that first led to it.
type machine[T any, Input comparable, View any] struct {
	apply func(*T, Input) *T // is given nil for state 0, which is no object
	view  func(*T) View
	// clock is nil unless the object holds times.
	clock func(*T) clock

	states []machineState[Input, View]
	ids    map[uint64]id // by fingerprint
	edges  map[edge[Input]]id
}

type edge[Input comparable] struct {
	from  id
	input Input
}

type machineState[Input comparable, View any] struct {
	first edge[Input]
	view  *View
}

func newMachine[T any, Input comparable, View any](apply func(*T, Input) *T, view func(*T) View) *machine[T, Input, View] {
	return &machine[T, Input, View]{
		apply:  apply,
		view:   view,
		states: make([]machineState[Input, View], 1),
		ids:    map[uint64]id{},
		edges:  map[edge[Input]]id{},
	}
}

// after returns the state that an input leads to.
func (m *machine[T, Input, View]) after(from id, input Input) id {
	e := edge[Input]{from, input}
	to, known := m.edges[e]
	if known {
		return to
	}
	object := m.apply(m.build(from), input)
	var c clock
	if m.clock != nil {
		c = m.clock(object)
	}
	print := c.fingerprint(reflect.ValueOf(object))
	to, known = m.ids[print]
	if !known {
		to = id(len(m.states))
		m.ids[print] = to
		m.states = append(m.states, machineState[Input, View]{e, new(m.view(object))})
	}
	m.edges[e] = to
	return to
}

// build returns a new object in a state.
func (m *machine[T, Input, View]) build(state id) *T {
	if state == 0 {
		return nil
	}
	first := m.states[state].first
	return m.apply(m.build(first.from), first.input)
}

func (m *machine[T, Input, View]) at(state id) *View { return m.states[state].view }

var (
	seed         = maphash.MakeSeed()
	tableType    = reflect.TypeFor[*route.Table]()
	durationType = reflect.TypeFor[time.Duration]()
)

// A clock makes states equal that differ only in when they are, so that time needs no bound.
type clock struct {
	now     time.Duration
	memory  time.Duration // all times that are at least this old act alike
	ignored string        // a field that only counts up, or is scratch space
	// memories has the fields whose times matter for longer, by name.
	memories map[string]time.Duration
}

// fingerprint hashes all that can be reached from a value, private fields too. So
// a field that is added to the real code tells states apart with no change here.
func (c clock) fingerprint(v reflect.Value) (sum uint64) {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if v.IsNil() {
			return 0
		}
		if v.Type() == tableType { // its routes count, and not how they are laid out
			table := (*route.Table)(v.UnsafePointer())
			for r := range table.All() {
				sum += maphash.Comparable(seed, r)
			}
			return sum + table.Vacancies().Digest()
		}
		return chain(1, c.fingerprint(v.Elem()))
	case reflect.Struct:
		for i := range v.NumField() {
			name := v.Type().Field(i).Name
			if c.ignored == "" || name != c.ignored {
				ofField := c
				ofField.memory = max(c.memory, c.memories[name])
				sum = chain(sum, ofField.fingerprint(v.Field(i)))
			}
		}
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			sum = chain(sum, c.fingerprint(v.Index(i)))
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			sum += chain(c.fingerprint(key), c.fingerprint(value))
		}
	case reflect.String:
		return maphash.String(seed, v.String())
	case reflect.Bool:
		if v.Bool() {
			return 1
		}
	case reflect.Func:
	default:
		if v.Type() == durationType {
			return uint64(max(time.Duration(v.Int())-c.now, -c.memory))
		}
		if v.CanInt() {
			return uint64(v.Int())
		}
		return v.Uint()
	}
	return sum
}

func chain(a, b uint64) uint64 { return maphash.Comparable(seed, [2]uint64{a, b}) }

// A memo keeps the answers of a function.
type memo[K comparable, V any] map[K]V

func (m memo[K, V]) get(key K, compute func() V) V {
	v, known := m[key]
	if !known {
		v = compute()
		m[key] = v
	}
	return v
}

// A catalogue numbers distinct values, from 1.
type catalogue[K comparable, V any] struct {
	ids    map[K]id
	values []V
}

func (c *catalogue[K, V]) add(key K, value V) id {
	if c.ids == nil {
		c.ids = map[K]id{}
		c.values = make([]V, 1)
	}
	if _, known := c.ids[key]; !known {
		c.ids[key] = id(len(c.values))
		c.values = append(c.values, value)
	}
	return c.ids[key]
}
