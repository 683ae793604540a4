package witness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A restore's roster spreads by itself, and stops the old servers. One witness's note can confirm a write.
// So no witness may get that roster until every one has shut the old servers out, with nothing noted since the restore.

// A Step is one of those by which a restored server takes over a witness.
type Step uint8

// The steps. Each can be repeated.
const (
	ShutOut  Step = iota + 1 // take no more notes from before the restore's epoch
	HandOver                 // take the restore's roster
	LetIn                    // undo ShutOut, as the restored server will not start
)

// A Takeover is a restored server's request.
type Takeover struct {
	Step Step
	Bar  Bar
	// What the restore found: this witness's memory, and the version of the last roster.
	Noted guard.Memory
	Known uint64

	Roster roster.Roster // only for HandOver
}

// A Bar shuts out the notes of earlier epochs. It is the name of an empty file.
type Bar struct {
	Term    uint64 // the first of the restore's epoch
	Restore uint64 // random, so that no restore lifts another's bar
}

const barFile = "bar-%x-%x"

func (w *witness) pathOf(b Bar) string {
	return filepath.Join(w.dir, fmt.Sprintf(barFile, b.Term, b.Restore))
}

func (w *witness) readBars() error {
	files, err := os.ReadDir(w.dir)
	w.bars = map[Bar]bool{}
	for _, f := range files {
		var b Bar
		if _, err := fmt.Sscanf(f.Name(), barFile, &b.Term, &b.Restore); err == nil {
			w.bars[b] = false
		}
	}
	return err
}

var errBarred = errors.New("a restored server has shut out the control servers from before it")

// barred reports whether a note must be refused.
func (w *witness) barred(mark guard.Mark) bool {
	for b, logged := range w.bars {
		if mark == (guard.Mark{}) || mark.Term >= b.Term {
			continue
		}
		if !logged {
			w.bars[b] = true
			w.logger.Error("the witness takes no notes from these control servers, as a restored one has begun to take over: start that one again. "+
				"If it will never run again, delete this file and restart the reflector", "file", w.pathOf(b))
		}
		return true
	}
	return false
}

// AskTakeover is for a restored server that has yet to begin.
func AskTakeover(ctx context.Context, from session.Dialer, to roster.Member, t Takeover) error {
	_, err := link.AskAsStranger[bool](ctx, from, to, pki.Reflector, Protocol, "TakeOver", t)
	return err
}

// TakeOver answers [AskTakeover]. No note can come between its check and its step.
func (s testifier) TakeOver(t Takeover, _ *bool) error {
	w := s.w
	w.mu.Lock()
	defer w.mu.Unlock()
	_, isBarred := w.bars[t.Bar]
	if t.Step == LetIn {
		if err := os.Remove(w.pathOf(t.Bar)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(w.bars, t.Bar)
		return disk.SyncDir(w.dir)
	}
	switch held, _ := w.rosters.Roster(); {
	case t.Noted.Last.Before(w.record.Last) || t.Noted.Whole && !w.record.Whole:
		return errors.New("its record has changed since the restore")
	case held.Version > t.Known && held.Version != t.Bar.Term:
		return fmt.Errorf("it follows other control servers (%s)", held.Controls)
	case t.Step == ShutOut:
		if err := node.WriteFile(w.pathOf(t.Bar), nil); err != nil {
			return err
		}
		w.bars[t.Bar] = false
		return nil
	case !isBarred:
		return errors.New("it has not shut out the old control servers")
	}
	err := w.rosters.Offer(t.Roster) // if that is only not saved, the bar still outlasts a restart
	if held, _ := w.rosters.Roster(); RestoredAs(held) != RestoredAs(t.Roster) {
		return errors.Join(fmt.Errorf("it follows other control servers (%s)", held.Controls), err)
	}
	return nil
}
