package witness

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/kestrel-mobile/perch/internal/disk"
	"github.com/kestrel-mobile/perch/internal/guard"
)

func TestAWitnessOnlyGoesForwardAndKeepsItsWord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	start := func(run guard.Run) (w *witness) {
		var err error
		w = &witness{run: run, logger: slog.New(slog.DiscardHandler)}
		if w.cell, err = disk.OpenCell(path, &w.memory); err != nil {
			t.Fatal(err)
		}
		return w
	}
	expect := func(w *witness, req Request, want guard.Memory) {
		t.Helper()
		var reply Reply
		if err := w.Note(req, &reply); err != nil || reply.Memory != want {
			t.Errorf("after %+v it has %+v (%v), not %+v", req, reply.Memory, err, want)
		}
	}
	early := guard.Mark{Term: 2, Last: guard.Position{Term: 2, Index: 9}}
	late := guard.Mark{Term: 3, Last: guard.Position{Term: 3, Index: 5}}

	w := start(7)
	expect(w, Request{Mark: late}, guard.Memory{Mark: late})
	expect(w, Request{Mark: early, Refill: 5}, guard.Memory{Mark: late}) // meant for another run
	expect(w, Request{Mark: late, Refill: 7}, guard.Memory{Mark: late, Whole: true})

	w.cell.Close()
	if w.Note(Request{Mark: guard.Mark{Term: 4}}, new(Reply)) == nil {
		t.Error("it confirmed a note that it could not write")
	}
	w = start(9)
	defer w.cell.Close()
	expect(w, Request{}, guard.Memory{Mark: late, Whole: true})
}
