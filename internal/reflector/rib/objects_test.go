package rib_test

import (
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// overTheWire returns a message as its receiver gets it.
func overTheWire[M wire.Message](t rapid.TB, m M) M {
	got, err := new(wire.Decoder).Decode(wire.Encode(m))
	if err != nil {
		t.Fatal(err)
	}
	return got.(M)
}

// No code but this test's knows the kind, so it shows that a new kind needs none on the way.
const newKind route.Kind = 200

func TestObjectsOfANewKindReachAHost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		latest := make([]route.Object, 4) // by id
		held := func() []route.Object { return slices.DeleteFunc(slices.Clone(latest), route.Object.Deleted) }
		reflector := rib.New(&wire.Image{Seq: 1}, 0)
		table := fib.New(1, 0)
		var sent []*wire.Update
		var mirrored route.ObjectSet // by one who follows the table's changes

		t.Repeat(map[string]func(*rapid.T){
			"an object changes": func(t *rapid.T) {
				id := rapid.IntRange(0, len(latest)-1).Draw(t, "id")
				body := rapid.SampledFrom([]string{"", "a", "a\x00", "longer than a word"}).Draw(t, "body")
				latest[id] = route.Object{Kind: newKind, ID: uint64(id), Seq: reflector.Intent() + 1, Body: body}
				reflector.Extend(overTheWire(t, &wire.Changes{Changes: []route.Change{latest[id].Change()}}).Changes[0], 0)
				reflector.Publish(nil, 0, 0)
			},
			"the reflector restarts": func(t *rapid.T) {
				reflector = rib.New(overTheWire(t, &wire.Image{Seq: reflector.Intent(), Objects: held()}), 0)
			},
			"an old update comes again": func(t *rapid.T) {
				if len(sent) > 0 {
					before := table.Objects(newKind)
					table.Apply(sent[rapid.IntRange(0, len(sent)-1).Draw(t, "update")])
					if after := table.Objects(newKind); !slices.Equal(before, after) {
						t.Fatalf("the table went from %v back to %v", before, after)
					}
				}
			},
			"the host is fed": func(t *rapid.T) {
				update := reflector.Snapshot()
				if at := reflector.Resume(table.Cursor()); reflector.Reaches(at) {
					update = reflector.Since(at)
				}
				sent = append(sent, overTheWire(t, update))
				table.Apply(sent[len(sent)-1])
				if got := table.Objects(newKind); !slices.Equal(got, held()) {
					t.Fatalf("the table has %v, and should have %v", got, held())
				}
				if p := table.Progress(); reflector.Contradicts(p.Cursor, p.Digest) {
					t.Fatal("the digests differ")
				}

				changes := table.TakeChanges()
				if changes.All {
					mirrored = route.ObjectSet{}
					changes.Objects = table.Objects(newKind)
				}
				for _, o := range changes.Objects {
					mirrored.Put(o)
				}
				if !slices.Equal(mirrored.Sorted(), held()) {
					t.Fatalf("the table's changes lead to %v, and not to %v", mirrored.Sorted(), held())
				}
			},
		})
	})
}

func TestAHostWithAWrongObjectIsFoundOut(t *testing.T) {
	right := route.Object{Kind: newKind, ID: 7, Seq: 2, Body: "body"}
	for name, objects := range map[string][]route.Object{
		"missing":      nil,
		"another body": {{Kind: newKind, ID: 7, Seq: 2, Body: "body\x00"}},
		"another id":   {{Kind: newKind, ID: 8, Seq: 2, Body: "body"}},
		"another kind": {{Kind: newKind + 1, ID: 7, Seq: 2, Body: "body"}},
		"right":        {right},
	} {
		reflector := rib.New(&wire.Image{Seq: 1}, 0)
		reflector.Extend(right.Change(), 0)
		reflector.Publish(nil, 0, 0)
		table := fib.New(1, 0)
		table.Apply(&wire.Update{To: 2, Snapshot: true, Objects: objects})
		isWrong := !reflect.DeepEqual(objects, []route.Object{right})
		if found := reflector.Contradicts(2, table.Progress().Digest); found != isWrong {
			t.Errorf("%s: the reflector finds it wrong: %v", name, found)
		}
	}
}

// Bug 1223.
func TestAHostThatIsBehindGetsNoOldVersionOfAnObject(t *testing.T) {
	reflector := rib.New(&wire.Image{Seq: 1}, 0)
	put := func(id uint64, body string) route.Object {
		o := route.Object{Kind: newKind, ID: id, Seq: reflector.Intent() + 1, Body: body}
		reflector.Extend(o.Change(), 0)
		return o
	}
	for range 100 {
		put(1, "old")
		put(2, "old")
	}
	want := []route.Object{put(1, "last"), put(2, "")}
	reflector.Publish(nil, 0, 0)
	put(1, "not yet published")
	if got := reflector.Since(reflector.Resume(1)).Objects; !slices.Equal(got, want) {
		t.Errorf("it is sent %d objects, want %v", len(got), want)
	}
}
