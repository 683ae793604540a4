package node

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// KeepLabel keeps the format in a data directory's label in step with the cluster's level, until ctx ends.
// So a release that is too old for the cluster refuses the directory before it touches anything else.
// clusterLevel returns zero while the level is not known.
func (d *Dir) KeepLabel(ctx context.Context, dataDir string, clusterLevel func() level.Level, logger *slog.Logger) {
	ticker := time.NewTicker(100 * time.Millisecond)
	defer ticker.Stop()
	var labelled, warnedOf level.Level
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done(): // there is a last look, as the node may be stopped in order to go back
		}
		now := clusterLevel()
		if now == 0 || now == labelled {
			continue
		}
		err := d.relabel(dataDir, formatAt(now))
		if err == nil {
			labelled = now
		} else if warnedOf != now {
			warnedOf = now
			logger.Warn("cannot record the cluster's level in the data directory; still trying", "err", err)
		}
	}
}

func (d *Dir) relabel(dataDir string, format int) error {
	path := filepath.Join(dataDir, labelFile)
	want := d.label(format).encode()
	text, err := os.ReadFile(path)
	if err != nil || bytes.Equal(text, want) {
		return err
	}
	if err := d.Claim(dataDir); err != nil { // another node's disk may have been put in its place
		return err
	}
	return WriteFile(path, want)
}
