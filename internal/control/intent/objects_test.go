package intent

import (
	"bytes"
	"io"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// No code but this test's knows the kind.
const newKind route.Kind = 200

func TestObjectsOfANewKindAreSequencedAndStored(t *testing.T) {
	s := cluster(2, "10.0.0.0/24")
	raise(s, level.L11)
	before := s.Seq()
	s.putObject(newKind, 1, "first")
	s.putObject(newKind, 2, "second")
	s.putObject(newKind, 1, "first") // these two change nothing
	s.putObject(newKind, 3, "")
	s.putObject(newKind, 2, "")
	snap := s.Snapshot()
	s.putObject(newKind, 1, "after the snapshot")

	restored := must(Restore(bytes.NewReader(written(snap))))
	image := restored.Snapshot().Image()
	want := []route.Object{{Kind: newKind, ID: 1, Seq: before + 1, Body: "first"}}
	if got := image.Objects[3:]; !slices.Equal(got, want) || !reflect.DeepEqual(image, snap.Image()) {
		t.Errorf("behind its tenant and hosts the image has %v, and should have %v; its history is %v", got, want, image.History)
	}
	var verbs []api.Verb
	records, _, _ := restored.Records(theServer, "", before, 10)
	for _, r := range records {
		verbs = append(verbs, r.Verb)
	}
	if want := []api.Verb{"put_kind_200", "put_kind_200", "delete_kind_200"}; !slices.Equal(verbs, want) {
		t.Errorf("the changes are %v, and should be %v", verbs, want)
	}
	restored.BeginEpoch(1)
	if got, _ := restored.Object(newKind, 1); got != want[0] {
		t.Errorf("a new epoch has %v", got)
	}
}

func TestASnapshotDropsNothingThatIsAboveItsLevel(t *testing.T) {
	s := cluster(1, "10.0.0.0/24")
	s.putObject(newKind, 1, "too early")
	if _, err := s.Snapshot().WriteTo(io.Discard); err == nil {
		t.Error("it was written at level 10")
	}
}
