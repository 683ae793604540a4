package host

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// editsSize holds any record. Each is padded to it, so that it can be written over the last.
	editsSize = 256
	// A checkpoint of the same edition is written only after a rest, which grows with the fleet, as thousands of agents may share a disk.
	restPerHost      = 2 * time.Millisecond
	longestEditsRest = 8 * time.Second
	// lastSaveWait is how long an agent that ends waits for its last write, since the disk may hang.
	lastSaveWait = 100 * time.Millisecond
)

// savedEdits is the furthest checkpoint that this host has held, kept in the node directory. So a host that has booted
// can still prove to the control servers that they were rolled back, and to a restore that a token may have been revoked.
type savedEdits struct {
	path  string
	owner []byte

	mu     sync.Mutex
	latest editsRecord
}

type editsRecord struct {
	route.Checkpoint
	// Check tells a record that is whole, and this host's. The previous release wrote none.
	Check uint32
}

func (e *savedEdits) recordOf(c route.Checkpoint) editsRecord {
	return editsRecord{c, crc32.ChecksumIEEE(fmt.Append(nil, e.owner, c))}
}

// get returns the checkpoint, for one who can check its proof.
func (e *savedEdits) get() route.Checkpoint {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.latest.Checkpoint
}

// intact returns the checkpoint, or zero if it may be damaged or another cluster's. No reflector would feed a host that showed such a one.
func (e *savedEdits) intact() route.Checkpoint {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.latest != e.recordOf(e.latest.Checkpoint) {
		return route.Checkpoint{}
	}
	return e.latest.Checkpoint
}

// load comes before any other call. It takes a file that cannot be read for none.
func (e *savedEdits) load(dir string, owner []byte) {
	e.path = filepath.Join(dir, node.EditsFile)
	e.owner = owner
	var record editsRecord
	if text, err := os.ReadFile(e.path); err == nil && json.Unmarshal(text, &record) == nil {
		e.latest = record
	}
}

// write does not sync, as every host writes at the same moment, and many may share a disk with a control server.
func (e *savedEdits) write(c route.Checkpoint) error {
	file, err := os.OpenFile(e.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	record := e.recordOf(c)
	text, _ := json.Marshal(record) // it has only numbers
	if _, err := fmt.Fprintf(file, "%-*s\n", editsSize-1, text); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.latest = record
	return nil
}

// keepEdits saves the checkpoint until ctx ends. The function that it returns waits a moment for the last write.
func (a *agent) keepEdits(ctx context.Context) (finish func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		a.saveEdits(ctx)
	}()
	return func() {
		select {
		case <-done:
		case <-time.After(lastSaveWait):
		}
	}
}

func (a *agent) saveEdits(ctx context.Context) {
	saved := a.edits.intact()
	var savedAt time.Time
	warned := false
	for ticks := time.Tick(liveness.Keepalive); ctx.Err() == nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
		}
		a.mu.Lock()
		held := a.speaker.History().Checkpoint
		rest := min(time.Duration(a.table.FleetSize())*restPerHost, longestEditsRest)
		a.mu.Unlock()
		isDue := held.Edition() > saved.Edition() || time.Since(savedAt) >= rest || ctx.Err() != nil
		if held.Step() <= saved.Step() || !isDue {
			continue
		}
		if err := a.edits.write(held); err == nil {
			saved = held
			savedAt = time.Now()
		} else if !warned {
			warned = true
			a.Logger.Warn("cannot save the checkpoint, so after a boot this host could show neither a rollback nor that tokens have changed: see to the node directory", "error", err)
		}
	}
}

func (a *agent) heldCheckpoint() route.Checkpoint {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.speaker.History().Checkpoint
}
