package reflector

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// saveRest is the least time between two writes of the file, as hosts may join by the thousand.
const saveRest = 100 * time.Millisecond

// A checkpointFile keeps the checkpoint with the highest host id that the reflector
// has seen. With it a restored cluster skips the ids of hosts that joined after its
// backup, even if every node has lost power meanwhile.
type checkpointFile struct {
	path    string
	logger  *slog.Logger
	pending chan route.Checkpoint
}

func newCheckpointFile(dataDir string, logger *slog.Logger) *checkpointFile {
	return &checkpointFile{filepath.Join(dataDir, "checkpoint.json"), logger, make(chan route.Checkpoint, 1)}
}

// load returns the zero checkpoint if there is no file.
func (f *checkpointFile) load() (c route.Checkpoint) {
	text, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(text, &c)
	}
	if err == nil && (c.Seq > route.MaxSeq || c.LastHost > route.MaxHost) {
		err = errors.New("a number is out of range")
	}
	if err == nil {
		return c
	}
	if !errors.Is(err, os.ErrNotExist) {
		f.logger.Warn("doing without the saved checkpoint, which the control servers will replace", "file", f.path, "err", err)
	}
	return route.Checkpoint{}
}

// save never waits, provided that only one goroutine calls it.
func (f *checkpointFile) save(c route.Checkpoint) {
	select {
	case <-f.pending:
	default:
	}
	f.pending <- c
}

// run writes what is saved, until ctx ends.
func (f *checkpointFile) run(ctx context.Context) {
	for {
		select {
		case c := <-f.pending:
			text, _ := json.Marshal(c) // it has only numbers
			if err := node.WriteFile(f.path, text); err != nil {
				f.logger.Error("cannot save the checkpoint: see to the data directory", "err", err)
			}
			time.Sleep(saveRest)
		case <-ctx.Done():
			return
		}
	}
}
