package witness

import (
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

func TestAWitnessOnlyGoesForwardAndKeepsItsWord(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	start := func(run guard.Run) (w *witness) {
		var err error
		w = &witness{run: run, logger: slog.New(slog.DiscardHandler)}
		if w.cell, err = disk.OpenCell(path, &w.record); err != nil {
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

func TestAWitnessCanProveWhatItWasToldAndNothingElse(t *testing.T) {
	authority, _ := pki.NewAuthority()
	server, _ := authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1})
	path := filepath.Join(t.TempDir(), "witness")
	const most = math.MaxUint64 // the longest record must fit in the cell
	entry := guard.Mark{Term: most - 2, Last: guard.Position{Term: most - 2, Index: most - 1}, Roster: most, Sum: most}
	election := guard.Mark{Term: most - 1}
	stale := guard.Mark{Term: 2, Last: guard.Position{Term: 2, Index: 9}}

	var reply Reply
	for _, mark := range []guard.Mark{{}, stale, entry, election, stale} {
		w := &witness{run: 1, logger: slog.New(slog.DiscardHandler)} // each note goes to a new run
		w.record.Stamp, w.record.Revision, w.record.Edition = math.MaxInt64, most, most
		var err error
		if w.cell, err = disk.OpenCell(path, &w.record); err != nil {
			t.Fatal(err)
		}
		if err := w.Note(Request{Mark: mark, Proof: Prove(authority, mark)}, &reply); err != nil {
			t.Fatal(err)
		}
		w.cell.Close()
		if err := reply.Proof.Verify(server, reply.Mark); err != nil {
			t.Errorf("after %+v: %v", mark, err)
		}
	}

	for name, lie := range map[string]func(*guard.Mark){
		"term":   func(m *guard.Mark) { m.Term++ },
		"index":  func(m *guard.Mark) { m.Last.Index++ },
		"entry":  func(m *guard.Mark) { m.Last.Term++ },
		"roster": func(m *guard.Mark) { m.Roster-- },
	} {
		mark := reply.Mark
		lie(&mark)
		if reply.Proof.Verify(server, mark) == nil {
			t.Errorf("another %s passed", name)
		}
	}
}

// After a sync has failed, Linux shows bytes that it will never write.
func TestAWitnessWritesAgainWhatItHasOnlyRead(t *testing.T) {
	dir, note := t.TempDir(), Request{Mark: guard.Mark{Term: 2}}
	path := filepath.Join(dir, "witness")
	for run := range 3 {
		w, err := open(dir, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if run == 2 && w.record.Term != note.Mark.Term {
			t.Error("it confirmed a note that was not on its disk")
		}
		if err := errors.Join(os.Truncate(path, 0), w.Note(note, new(Reply)), w.cell.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// Bug 14.
func TestARecordThatIsPutBackAtOnceIsNotWhole(t *testing.T) {
	dir, quiet := t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(dir, "witness")
	w, err := open(dir, quiet)
	if err != nil {
		t.Fatal(err)
	}
	first := w.Note(Request{Mark: guard.Mark{Term: 2}, Refill: w.run}, new(Reply))
	old, err := os.ReadFile(path)
	if err := errors.Join(first, err, w.Note(Request{Mark: guard.Mark{Term: 3}}, new(Reply)), w.cell.Close(), os.WriteFile(path, old, 0o600)); err != nil {
		t.Fatal(err)
	}
	if w, err = open(dir, quiet); err != nil {
		t.Fatal(err)
	}
	defer w.cell.Close()
	if w.record.Whole {
		t.Error("the copy went unnoticed")
	}
}
