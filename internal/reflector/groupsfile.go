package reflector

import (
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// newGroupsFile keeps the last security groups, so that a restore can ask a reflector that has restarted.
func newGroupsFile(dataDir string, logger *slog.Logger) *savedFile[*wire.Image] {
	return &savedFile[*wire.Image]{
		path:    filepath.Join(dataDir, "groups"),
		rest:    time.Second, // each write is synced, on the disk that every write of the store waits for
		encode:  encodeGroups,
		decode:  decodeGroups,
		logger:  logger,
		pending: make(chan *wire.Image, 1),
	}
}

const groupsFormat = "groups 1"

func encodeGroups(image *wire.Image) []byte {
	records := wire.NewRecords(groupsFormat)
	return records.Append(nil, route.Checkpoint{}, image)
}

func decodeGroups(data []byte) (*wire.Image, error) {
	records := wire.NewRecords(groupsFormat)
	_, m, _ := records.Next(data)
	image, ok := m.(*wire.Image)
	if !ok {
		return nil, errors.New("it is damaged")
	}
	return image, nil
}
