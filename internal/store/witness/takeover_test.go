package witness

import (
	"log/slog"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

type heldRoster struct{ r roster.Roster }

func (h *heldRoster) Roster() (roster.Roster, <-chan struct{}) { return h.r, nil }

func (h *heldRoster) Offer(r roster.Roster) error {
	if r.Version > h.r.Version {
		h.r = r
	}
	return nil
}

// Bugs 251 and 300. Each step goes to a new run of the witness.
func TestAWitnessTakesARestoresRosterOrAnOldNoteButNotBoth(t *testing.T) {
	const epoch = 1 << 32
	dir, held := t.TempDir(), &heldRoster{roster.Roster{Version: 7}}
	mark := func(term, index uint64) guard.Mark {
		return guard.Mark{Term: term, Last: guard.Position{Term: term, Index: index}}
	}
	note := func(term, index uint64) func(*witness) error {
		return func(w *witness) error { return w.Note(Request{Mark: mark(term, index)}, new(Reply)) }
	}
	take := func(step Step, restore uint32, saw uint64) func(*witness) error {
		next := roster.Roster{Version: epoch, Controls: roster.Members{{ID: restore}}}
		return func(w *witness) error {
			return testifier{w}.TakeOver(Takeover{step, Bar{epoch, uint64(restore)}, guard.Memory{Mark: mark(2, saw)}, 7, next}, nil)
		}
	}
	for _, step := range []struct {
		what  string
		do    func(*witness) error
		taken bool
	}{
		{"a note", note(2, 5), true},
		{"a bar from a restore that saw less", take(ShutOut, 1, 4), false},
		{"a roster with no bar", take(HandOver, 2, 5), false},
		{"a bar", take(ShutOut, 2, 5), true},
		{"a note behind the bar", note(2, 6), false},
		{"a question", note(0, 0), true},
		{"another restore's lifting", take(LetIn, 1, 4), true},
		{"a note after that", note(3, 6), false},
		{"its own lifting", take(LetIn, 2, 5), true},
		{"a late roster", take(HandOver, 2, 5), false},
		{"a note with no bar", note(2, 6), true},
		{"the bar again", take(ShutOut, 2, 5), false},
		{"a fresh restore's bar", take(ShutOut, 3, 6), true},
		{"a rival's bar", take(ShutOut, 4, 6), true},
		{"the roster", take(HandOver, 3, 6), true},
		{"the rival's roster", take(HandOver, 4, 6), false},
		{"a repeat of the bar", take(ShutOut, 3, 6), true},
		{"a repeat of the roster", take(HandOver, 3, 6), true},
		{"an old note that was under way", note(2, 7), false},
		{"the restored server's note", note(epoch, 2), true},
	} {
		w, err := open(dir, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		w.rosters = held
		if err := step.do(w); (err == nil) != step.taken {
			t.Errorf("%s got %v", step.what, err)
		}
		w.cell.Close()
	}
}
