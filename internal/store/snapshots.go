package store

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc64"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	nodedir "github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/store/disk"
)

// The files of one snapshot. The first two are Raft's.
const (
	stateFile = "state.bin"
	metaFile  = "meta.json"
	sealFile  = "meta.sha256"
	// unfinishedExt ends the name of a directory that is still being written.
	unfinishedExt = ".tmp"
)

// snapshots is Raft's store of them, mended in two ways.
//
// Raft's has a checksum for the state alone. One wrong bit in the index beside it
// would have a server skip entries for good, so that file gets a seal.
//
// And Raft's passes over a snapshot that it cannot read, as if there were none. So the
// description of the latest is read once, and kept; and a failure to read the rest stops the node.
type snapshots struct {
	dir    string
	logger hclog.Logger
	fail   func(error)

	creating  sync.Mutex   // see Create
	replacing sync.RWMutex // locked while one snapshot takes another's place
	latest    atomic.Pointer[raft.SnapshotMeta]
}

// openSnapshots removes those that were left unfinished.
func openSnapshots(dataDir string, logger hclog.Logger, fail func(error)) (s *snapshots, err error) {
	s = &snapshots{dir: filepath.Join(dataDir, snapshotsDir), logger: logger, fail: fail}
	s.removeUnfinished("")
	if err := os.MkdirAll(s.dir, 0o755); err != nil {
		return nil, err
	}
	dirs, err := snapshotDirs(dataDir)
	if err != nil {
		return nil, err
	}
	for _, dir := range dirs {
		if err := s.adopt(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return s, disk.SyncDir(s.dir) // an earlier run may have died before it did
}

// snapshotDirs returns the paths of the finished snapshots.
func snapshotDirs(dataDir string) (dirs []string, err error) {
	entries, err := os.ReadDir(filepath.Join(dataDir, snapshotsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.IsDir() && !strings.HasSuffix(entry.Name(), unfinishedExt) {
			dirs = append(dirs, filepath.Join(dataDir, snapshotsDir, entry.Name()))
		}
	}
	return dirs, err
}

// removeUnfinished frees the room that Raft does not, when a write fails.
func (s *snapshots) removeUnfinished(prefix string) {
	entries, _ := os.ReadDir(s.dir) // or else the next start does it
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && strings.HasSuffix(entry.Name(), unfinishedExt) {
			os.RemoveAll(filepath.Join(s.dir, entry.Name()))
		}
	}
}

// adopt seals a snapshot, and makes it the latest unless there is a later one.
func (s *snapshots) adopt(dir string) error {
	text, err := os.ReadFile(filepath.Join(dir, metaFile))
	if err != nil {
		return err
	}
	meta := new(raft.SnapshotMeta)
	if err := json.Unmarshal(text, meta); err != nil {
		return disk.Damaged(filepath.Join(dir, metaFile), "it cannot be read")
	}
	// The snapshot counts by now. One that is left without a seal gets it at the next start.
	if _, err := os.Stat(filepath.Join(dir, sealFile)); errors.Is(err, fs.ErrNotExist) {
		_ = nodedir.WriteFile(filepath.Join(dir, sealFile), sealOf(text))
	}
	if !s.hasLater(meta) {
		s.latest.Store(meta)
	}
	return nil
}

// hasLater goes by the order in which Raft removes all but the latest.
func (s *snapshots) hasLater(than *raft.SnapshotMeta) bool {
	l := s.latest.Load()
	return l != nil && cmp.Or(cmp.Compare(l.Term, than.Term), cmp.Compare(l.Index, than.Index), cmp.Compare(l.ID, than.ID)) > 0
}

func sealOf(meta []byte) []byte { return fmt.Appendf(nil, "%x\n", sha256.Sum256(meta)) }

// List returns the latest snapshot, if there is one. It does no I/O, and never fails.
func (s *snapshots) List() ([]*raft.SnapshotMeta, error) {
	if latest := s.latest.Load(); latest != nil {
		return []*raft.SnapshotMeta{latest}, nil
	}
	return nil, nil
}

var errReplaced = errors.New("a later snapshot has replaced it")

// Open stops the node if it cannot read the latest snapshot. Raft would try again
// without a word, and as the leader could refill nobody.
func (s *snapshots) Open(id string) (*raft.SnapshotMeta, io.ReadCloser, error) {
	s.replacing.RLock()
	defer s.replacing.RUnlock()
	latest := s.latest.Load()
	if latest == nil || latest.ID != id {
		return nil, nil, errReplaced
	}
	state, err := openState(filepath.Join(s.dir, id))
	if err != nil {
		err = fmt.Errorf("cannot read the snapshot in %s: %w", filepath.Join(s.dir, id), err)
		s.fail(err)
		return nil, nil, err
	}
	return latest, state, nil
}

// openState returns a snapshot's state, once that has passed its checksum.
func openState(dir string) (*os.File, error) {
	var meta stateSum
	text, err := os.ReadFile(filepath.Join(dir, metaFile))
	if err := cmp.Or(err, json.Unmarshal(text, &meta)); err != nil {
		return nil, err
	}
	state, err := os.Open(filepath.Join(dir, stateFile))
	if err != nil {
		return nil, err
	}
	if err = meta.check(dir, state); err == nil {
		_, err = state.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, state.Close())
	}
	return state, nil
}

// stateSum is the part of a metaFile that has the checksum of the state.
type stateSum struct{ CRC []byte }

func (want stateSum) check(dir string, state io.Reader) error {
	sum := crc64.New(crc64.MakeTable(crc64.ECMA))
	if _, err := io.Copy(sum, state); err != nil || bytes.Equal(want.CRC, sum.Sum(nil)) {
		return err
	}
	return disk.Damaged(filepath.Join(dir, stateFile), "it fails its checksum")
}

// Create is the only use of Raft's store. To open that makes and removes
// a file, which a server must not need at its start: it may have no free inodes.
func (s *snapshots) Create(v raft.SnapshotVersion, index, term uint64, c raft.Configuration, cIndex uint64, t raft.Transport) (raft.SnapshotSink, error) {
	s.creating.Lock()
	files, err := raft.NewFileSnapshotStoreWithLogger(filepath.Dir(s.dir), 1, s.logger)
	s.creating.Unlock()
	if err != nil {
		return nil, err
	}
	sink, err := files.Create(v, index, term, c, cIndex, t)
	if err != nil {
		s.removeUnfinished(fmt.Sprintf("%d-%d-", term, index))
		return nil, err
	}
	return &sealingSink{SnapshotSink: sink, snapshots: s, meta: raft.SnapshotMeta{ID: sink.ID(), Term: term, Index: index}}, nil
}

type sealingSink struct {
	raft.SnapshotSink
	snapshots *snapshots
	meta      raft.SnapshotMeta
}

func (k *sealingSink) Cancel() error {
	defer k.snapshots.removeUnfinished(k.ID())
	return k.SnapshotSink.Cancel()
}

func (k *sealingSink) Close() error {
	s, dir := k.snapshots, filepath.Join(k.snapshots.dir, k.ID())
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if s.hasLater(&k.meta) { // the leader's has overtaken it, and Raft would go back to this one's index
		return errors.Join(errReplaced, k.Cancel())
	}
	err := k.SnapshotSink.Close()
	if _, missing := os.Stat(dir); err != nil && errors.Is(missing, fs.ErrNotExist) {
		s.removeUnfinished(k.ID())
		return err
	}
	if err == nil {
		err = s.adopt(dir)
	}
	if err != nil { // it has its name, and the one before may be gone
		s.fail(err)
	}
	return err
}

// checkSnapshots finds damage, and changes nothing. A file that is missing is left
// for storage.load to report. One that cannot be read just now is not missing.
func checkSnapshots(dataDir string) error {
	dirs, err := snapshotDirs(dataDir)
	if err != nil {
		return err
	}
	for _, dir := range dirs {
		var meta stateSum
		text, metaErr := os.ReadFile(filepath.Join(dir, metaFile))
		state, stateErr := os.ReadFile(filepath.Join(dir, stateFile))
		seal, unsealed := os.ReadFile(filepath.Join(dir, sealFile))
		for _, err := range []error{metaErr, stateErr, unsealed} {
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w. Nothing was changed: check the disk, and start again", err)
			}
		}
		switch {
		case metaErr != nil || stateErr != nil:
		case json.Unmarshal(text, &meta) != nil || unsealed == nil && !bytes.Equal(seal, sealOf(text)):
			return disk.Damaged(filepath.Join(dir, metaFile), "it cannot be read, or does not match "+sealFile)
		default:
			if err := meta.check(dir, bytes.NewReader(state)); err != nil {
				return err
			}
		}
	}
	return nil
}
