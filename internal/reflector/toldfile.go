package reflector

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/reflector/relay"
)

// newToldFile keeps the rules that restores have taken out of the intent. It has their SHA-256, and then the pages as a restore is sent them.
func newToldFile(dataDir string, logger *slog.Logger) *savedFile[[]relay.ToldPage] {
	return &savedFile[[]relay.ToldPage]{
		path:    filepath.Join(dataDir, "lost-groups"),
		rest:    time.Second,
		encode:  encodeTold,
		decode:  decodeTold,
		logger:  logger,
		pending: make(chan []relay.ToldPage, 1),
	}
}

func encodeTold(pages []relay.ToldPage) []byte {
	var body bytes.Buffer
	_ = gob.NewEncoder(&body).Encode(pages) // it fails only for types that gob lacks
	sum := sha256.Sum256(body.Bytes())
	return append(sum[:], body.Bytes()...)
}

func decodeTold(data []byte) (pages []relay.ToldPage, err error) {
	if len(data) < sha256.Size || [sha256.Size]byte(data) != sha256.Sum256(data[sha256.Size:]) {
		return nil, errors.New("it is damaged")
	}
	err = gob.NewDecoder(bytes.NewReader(data[sha256.Size:])).Decode(&pages)
	return pages, err
}
