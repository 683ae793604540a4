package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc64"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/disk"
	nodedir "github.com/kestrel-mobile/perch/internal/node"
)

// The files of one snapshot. The first two are Raft's.
const (
	stateFile = "state.bin"
	metaFile  = "meta.json"
	sealFile  = "meta.sha256"
)

// snapshots is Raft's store of them, which has a checksum for the state alone.
// One wrong bit in the index beside it would have a server skip entries for
// good, so that file gets a seal.
type snapshots struct {
	*raft.FileSnapshotStore
	dir string
}

func openSnapshots(dataDir string, logger hclog.Logger) (snapshots, error) {
	files, err := raft.NewFileSnapshotStoreWithLogger(dataDir, 1, logger)
	return snapshots{files, filepath.Join(dataDir, snapshotsDir)}, err
}

func (s snapshots) Create(v raft.SnapshotVersion, index, term uint64, c raft.Configuration, cIndex uint64, t raft.Transport) (raft.SnapshotSink, error) {
	sink, err := s.FileSnapshotStore.Create(v, index, term, c, cIndex, t)
	return sealingSink{sink, s}, err
}

type sealingSink struct {
	raft.SnapshotSink
	snapshots snapshots
}

func (s sealingSink) Close() error {
	if err := s.SnapshotSink.Close(); err != nil {
		return err
	}
	s.snapshots.seal(s.ID())
	return nil
}

// seal cannot fail a snapshot, which counts by then. One that is left without a
// seal gets it at the next start.
func (s snapshots) seal(id string) {
	path := filepath.Join(s.dir, id, sealFile)
	if meta, err := os.ReadFile(filepath.Join(s.dir, id, metaFile)); err == nil {
		if _, err := os.Stat(path); err != nil {
			_ = nodedir.WriteFile(path, sealOf(meta))
		}
	}
}

func sealOf(meta []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(meta)) }

// checkSnapshots finds damage, and changes nothing. Raft would pass over a
// snapshot whose description it cannot read.
func checkSnapshots(dataDir string) error {
	dirs, _ := filepath.Glob(filepath.Join(dataDir, snapshotsDir, "*[0-9]"))
	for _, dir := range dirs {
		var meta struct{ CRC []byte }
		text, metaErr := os.ReadFile(filepath.Join(dir, metaFile))
		state, stateErr := os.ReadFile(filepath.Join(dir, stateFile))
		seal, unsealed := os.ReadFile(filepath.Join(dir, sealFile))
		switch sum := crc64.Checksum(state, crc64.MakeTable(crc64.ECMA)); {
		case metaErr != nil || stateErr != nil: // for storage.load to report
		case json.Unmarshal(text, &meta) != nil || unsealed == nil && !bytes.Equal(seal, sealOf(text)):
			return disk.Damaged(filepath.Join(dir, metaFile), "it cannot be read, or does not match "+sealFile)
		case !bytes.Equal(meta.CRC, binary.BigEndian.AppendUint64(nil, sum)):
			return disk.Damaged(filepath.Join(dir, stateFile), "it fails its checksum")
		}
	}
	return nil
}
