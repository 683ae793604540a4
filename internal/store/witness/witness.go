// Package witness is a reflector's part in guarding the store. It remembers how
// far the control servers have come, so that one of them that has lost its disk
// can find out what it must not vote against. It sees no intent, only a
// [guard.Mark] and a [TokenList].
package witness

import (
	"context"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/disk"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Protocol is what control servers speak to a witness.
const Protocol = "perch-witness/4"

// Request tells a witness of a mark. The zero Request only asks.
type Request struct {
	Mark  guard.Mark
	Proof Proof
	// Refill makes the witness whole, if it is the run that is answering.
	// See [guard.Memory.Note] for who may send it.
	Refill guard.Run
	// After, if not nil, is the entry that the caller takes the witness to hold, and has
	// found in its own log. The request is declined if the witness holds another, or knows
	// of a later term. So no note replaces the record of a write that the caller has lost.
	After *guard.Entry
	// Revision is that of the tokens. List goes with it, if the witness may lack it.
	Revision uint64
	List     *TokenList
	// Edition is that of a checkpoint that is no later than Revision. Backups and hosts
	// have editions too, so a restore can tell when every witness has gone back.
	Edition uint64
}

// Reply is what a witness remembers, durably, after a request.
type Reply struct {
	guard.Memory
	Proof Proof // of the memory's mark
	Run   guard.Run
	// Declined says that nothing was noted: see [Request.After].
	Declined bool
	// Restored, in the answer to a question, is what [RestoredAs] makes of the witness's roster.
	Restored Restoration
}

// A Restoration tells apart the rosters of two restores that began the same epoch.
// A witness keeps the first that it is offered, as it takes only higher versions.
type Restoration struct {
	Version uint64
	Sum     [sha256.Size]byte
}

// RestoredAs returns a roster's Restoration.
func RestoredAs(r roster.Roster) Restoration {
	return Restoration{r.Version, sha256.Sum256(r.Statement())}
}

// Call sends a request to the witness at the far end of a link.
func Call(ctx context.Context, l *link.Link, req Request) (Reply, error) {
	return link.Call[Reply](ctx, l, "Note", req)
}

// A Reflector answers the questions that are not about the witness's own record.
type Reflector struct {
	Serves    func() Service
	PortRules func(PortRulesQuery) route.PortRulesPage
	Held      func() Held // may be nil
}

// Serve runs a witness until ctx ends. It fails only if it cannot open its file.
// The control servers also keep its roster up to date.
func Serve(ctx context.Context, dataDir string, ep *session.Endpoint, rosters roster.Holder, reflector Reflector, logger *slog.Logger) error {
	w, err := open(dataDir, logger)
	if err != nil {
		return err
	}
	defer w.cell.Close()
	w.rosters = rosters
	w.reflector = reflector
	if !w.record.Whole {
		logger.Info("the witness has no record, and cannot vouch for a control server until a leader has refilled it")
	}
	link.Serve(ctx, ep, rosters, Protocol, w)
	return nil
}

// open reads a witness's record. A record that was put back from a copy may lack
// later notes, so it is no more whole than an empty one.
func open(dataDir string, logger *slog.Logger) (w *witness, err error) {
	w = &witness{run: guard.Run(rand.Uint64() | 1), dir: dataDir, logger: logger, unsure: true}
	path := filepath.Join(dataDir, "witness")
	w.cell, err = disk.OpenCell(path, &w.record)
	if err != nil {
		return nil, err
	}
	if err := w.readBars(); err != nil {
		return nil, errors.Join(err, w.cell.Close())
	}
	w.listPath = filepath.Join(dataDir, listFile)
	w.readList()
	stamp := disk.Stamp(filepath.Join(dataDir, "stamp"))
	copied := stamp.WasPutBack(w.record.Stamp, path) || w.record.Whole && w.record.Stamp == 0
	if copied {
		logger.Warn("the data directory was copied or changed, so the witness's record may be old")
	}
	w.cell.KeepTraces()
	w.record.Memory = w.record.Restarted(copied)
	// The new stamp reaches the record with the next note, together with the loss of
	// Whole. Until then, or if this fails, the next start takes the disk for a copy too.
	if (copied || w.record.Stamp == 0) && stamp.Renew() == nil {
		w.record.Stamp = stamp.Time()
	}
	return w, nil
}

// record is what a witness keeps on disk.
type record struct {
	guard.Memory
	Proof Proof
	Stamp int64 // the time of its [disk.Stamp]
	// Revision is the highest of the tokens.
	Revision uint64 `json:",omitempty"`
	Edition  uint64 `json:"E,omitempty"` // the highest; its name is short, as all must fit in a sector
}

type witness struct {
	run     guard.Run
	dir     string
	logger  *slog.Logger
	rosters roster.Holder

	reflector Reflector

	mu      sync.Mutex
	cell    *disk.Cell
	record  record // never ahead of the disk
	failing bool   // the last write failed, and that has been logged
	unsure  bool   // the record has only been read, and so may not be durable: see [disk.OpenCell]

	bars map[Bar]bool // true once a refusal has been logged

	listPath string
	list     TokenList
}

// Note answers a [Call].
func (w *witness) Note(req Request, reply *Reply) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.barred(req.Mark) {
		return errBarred
	}
	if req.After != nil && (*req.After != w.record.Entry() || req.Mark.Term < w.record.Term) {
		*reply = Reply{Memory: w.record.Memory, Proof: w.record.Proof, Run: w.run, Declined: true}
		return nil
	}
	w.keepList(req.List, req.Refill == w.run)
	next := record{w.record.Note(req.Mark, req.Refill == w.run), w.record.Proof.after(w.record.Mark, req), w.record.Stamp,
		max(w.record.Revision, req.Revision), max(w.record.Edition, req.Edition)}
	if next.Memory != w.record.Memory || next.Revision != w.record.Revision || next.Edition != w.record.Edition || w.unsure && req.Mark != (guard.Mark{}) {
		err := w.cell.Store(next)
		if err != nil && !w.failing {
			w.logger.Error("the witness cannot write, so it notes nothing until it can", "err", err)
		}
		if w.failing = err != nil; w.failing {
			return err
		}
		w.record, w.unsure = next, false
	}
	*reply = Reply{Memory: w.record.Memory, Proof: w.record.Proof, Run: w.run}
	if req.Mark == (guard.Mark{}) && w.rosters != nil {
		r, _ := w.rosters.Roster()
		reply.Restored = RestoredAs(r)
	}
	return nil
}
