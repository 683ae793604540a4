package host

import (
	"bytes"
	"math"
	"os"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestOnlyAnIntactCheckpointOfThisHostIsShownAfterABoot(t *testing.T) {
	dir := t.TempDir()
	load := func(owner string) *savedEdits {
		e := new(savedEdits)
		e.load(dir, []byte(owner))
		return e
	}
	longest := route.Checkpoint{Seq: route.MaxSeq, Edits: route.MaxSeq, Branch: math.MaxUint64, Term: math.MaxUint64, LastHost: route.MaxHost, Sum: math.MaxUint32, Proof: math.MaxUint64}
	file := load("this")
	if err := file.write(longest); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(file.path)
	if got := load("this").intact(); got != longest || len(text) != editsSize {
		t.Errorf("%d bytes gave %+v", len(text), got)
	}
	if got := load("another").intact(); got.Step() != 0 {
		t.Errorf("another host takes %+v", got)
	}
	if err := os.WriteFile(file.path, bytes.Replace(text, []byte("551615"), []byte("551614"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := load("this").intact(); got.Step() != 0 {
		t.Errorf("a wrong digit gave %+v", got)
	}
}
