package reflector

import (
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// newCheckpointFile keeps the reflector's latest checkpoint, unless an earlier one has a higher host id. With it a restarted reflector
// shows a rollback, and a restored cluster skips the ids of hosts that joined after its backup, even if every node has lost power meanwhile.
func newCheckpointFile(dataDir string, logger *slog.Logger) *savedFile[route.Checkpoint] {
	return &savedFile[route.Checkpoint]{
		path:    filepath.Join(dataDir, "checkpoint.json"),
		rest:    100 * time.Millisecond, // hosts may join by the thousand
		encode:  encodeCheckpoint,
		decode:  decodeCheckpoint,
		logger:  logger,
		pending: make(chan route.Checkpoint, 1),
	}
}

func encodeCheckpoint(c route.Checkpoint) []byte {
	text, _ := json.Marshal(c) // it has only numbers
	return text
}

func decodeCheckpoint(text []byte) (c route.Checkpoint, err error) {
	err = json.Unmarshal(text, &c)
	if err == nil && (c.Seq > route.MaxSeq || c.LastHost > route.MaxHost) {
		err = errors.New("a number is out of range")
	}
	return c, err
}

// heldCheckpoints is the reflector's part of a [witness.Testimony].
func (l *loop) heldCheckpoints() witness.Held {
	taken := make(chan witness.Held, 1)
	take := func() {
		checkpoints, listening := l.relay.HeldCheckpoints()
		taken <- witness.Held{Checkpoints: checkpoints, Listening: listening}
	}
	if !l.call(l.urgent, take) {
		return witness.Held{Listening: true}
	}
	return <-taken
}
