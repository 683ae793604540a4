package host

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// editsSize holds any checkpoint. Each is padded to it, so that it can be written over the last.
const editsSize = 256

// savedEdits is the checkpoint of the latest edition that this host has held, kept in the node directory. So
// a host that has booted can still prove to a restore that a token may have been revoked. Nothing else
// reads it: the disk may be an old copy, and the history one that has been given up.
type savedEdits struct {
	mu     sync.Mutex
	latest route.Checkpoint
}

func (e *savedEdits) get() route.Checkpoint {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.latest
}

func (e *savedEdits) set(c route.Checkpoint) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.latest = c
}

// load takes a file that cannot be read for none.
func (e *savedEdits) load(dir string) {
	var c route.Checkpoint
	if text, err := os.ReadFile(filepath.Join(dir, node.EditsFile)); err == nil && json.Unmarshal(text, &c) == nil {
		e.set(c)
	}
}

// saveEdits writes each later edition. The agent does not wait for it as it ends, since the disk may hang.
func (a *agent) saveEdits(ctx context.Context) {
	warned := false
	for ticks := time.Tick(liveness.Keepalive); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		held := a.heldCheckpoint()
		if held.Edition() <= a.edits.get().Edition() {
			continue
		}
		if err := writeEdits(a.Node.Path, held); err == nil {
			a.edits.set(held)
		} else if !warned {
			warned = true
			a.Logger.Warn("cannot save the checkpoint, so after a boot this host could not show a restore that tokens have changed: see to the node directory", "error", err)
		}
	}
}

func (a *agent) heldCheckpoint() route.Checkpoint {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.speaker.History().Checkpoint
}

// writeEdits does not sync, as every host writes at the same moment, and many may share a disk
// with a control server. What a loss of power has torn has no good proof, and is ignored.
func writeEdits(dir string, c route.Checkpoint) error {
	file, err := os.OpenFile(filepath.Join(dir, node.EditsFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	text, _ := json.Marshal(c) // it has only numbers
	_, err = fmt.Fprintf(file, "%-*s\n", editsSize-1, text)
	return err
}
