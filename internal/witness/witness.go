// Package witness is a reflector's part in guarding the store. It remembers how
// far the control servers have come, so that one of them that has lost its disk
// can find out what it must not vote against. It sees no intent, only a
// [guard.Mark], and that is all that a reflector keeps on disk.
package witness

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"

	"github.com/kestrel-mobile/perch/internal/disk"
	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/link"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
)

// Protocol is what control servers speak to a witness.
const Protocol = "perch-witness/1"

// Request tells a witness of a mark. The zero Request only asks.
type Request struct {
	Mark guard.Mark
	// Refill makes the witness whole, if it is the run that is answering.
	// See [guard.Memory.Note] for who may send it.
	Refill guard.Run
}

// Reply is what a witness remembers, durably, after a request.
type Reply struct {
	guard.Memory
	Run guard.Run
}

// Call sends a request to the witness at the far end of a link.
func Call(ctx context.Context, l *link.Link, req Request) (Reply, error) {
	return link.Call[Reply](ctx, l, "Note", req)
}

// Serve runs a witness until ctx ends. It fails only if it cannot open its file.
// The control servers also keep its roster up to date.
func Serve(ctx context.Context, dataDir string, ep *session.Endpoint, rosters roster.Holder, logger *slog.Logger) (err error) {
	w := &witness{run: guard.Run(rand.Uint64() | 1), logger: logger}
	if w.cell, err = disk.OpenCell(filepath.Join(dataDir, "witness"), &w.memory); err != nil {
		return err
	}
	defer w.cell.Close()
	if w.memory = w.memory.Restarted(); !w.memory.Whole {
		logger.Info("the witness has no record, and cannot vouch for a control server until a leader has refilled it")
	}
	link.Serve(ctx, ep, rosters, Protocol, w)
	return nil
}

type witness struct {
	run    guard.Run
	logger *slog.Logger

	mu      sync.Mutex
	cell    *disk.Cell
	memory  guard.Memory // never ahead of the disk
	failing bool         // the last write failed, and that has been logged
}

// Note answers a [Call].
func (w *witness) Note(req Request, reply *Reply) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if next := w.memory.Note(req.Mark, req.Refill == w.run); next != w.memory {
		err := w.cell.Store(next)
		if err != nil && !w.failing {
			w.logger.Error("the witness cannot write, so it notes nothing until it can", "err", err)
		}
		if w.failing = err != nil; w.failing {
			return err
		}
		w.memory = next
	}
	*reply = Reply{w.memory, w.run}
	return nil
}
