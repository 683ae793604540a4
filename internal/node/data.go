package node

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// firstFormat is the format of a data directory at level 10. That of any later level has the level's own number.
const firstFormat = 8

// formatAt returns the number for the layout of a data directory, and of all that is in it, at a level.
func formatAt(l level.Level) int {
	if l == level.L10 {
		return firstFormat
	}
	return int(l)
}

// canRead is true of every format that a release has written, up to this release's.
func canRead(format int) bool {
	return format == firstFormat || formatAt(level.L11) <= format && format <= formatAt(level.Highest)
}

const labelFile = "label.json"

// A label says whose a data directory is.
type label struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	Key    string `json:"key"` // a hash of the node's public key, which outlasts its certificates
}

func (d *Dir) label(format int) label {
	key := sha256.Sum256(d.Certificate().Leaf.RawSubjectPublicKeyInfo)
	return label{format, d.Name, fmt.Sprintf("%x", key[:8])}
}

func (l label) encode() []byte {
	text, _ := json.Marshal(l) // it has only strings and a number
	return append(text, '\n')
}

// holdsRestore looks for the files that 'perch restore' leaves until its server has run. It labels the directory before it makes them.
func holdsRestore(dataDir string) bool {
	files, _ := os.ReadDir(dataDir)
	return slices.ContainsFunc(files, func(f os.DirEntry) bool { return f.Name() == "restored" || f.Name() == "restored.json" })
}

// Unclaim undoes Claim, for a directory that holds nothing else.
func Unclaim(dataDir string) error { return os.RemoveAll(filepath.Join(dataDir, labelFile)) }

// Claim labels a data directory as this node's, or says why it cannot be. A log
// that was left by another node, perhaps of another epoch, is not merely old.
func (d *Dir) Claim(dataDir string) error {
	want := d.label(formatAt(level.Oldest)) // until KeepLabel knows the cluster's level
	path := filepath.Join(dataDir, labelFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		if holdsRestore(dataDir) {
			return fmt.Errorf("%s holds a restore, and %s is missing, so it may be another node's. Nothing was changed: move it aside, or name another --data-dir", dataDir, path)
		}
		text = want.encode()
		if err = os.MkdirAll(dataDir, 0o700); err == nil {
			err = WriteFile(path, text)
		}
	}
	var found label
	switch {
	case err != nil:
		return fmt.Errorf("cannot use the data directory (%w): name another with --data-dir", err)
	case json.Unmarshal(text, &found) != nil || found.Format == 0 || canRead(found.Format) && !bytes.Equal(text, found.encode()):
		return fmt.Errorf("%s is damaged: it cannot be read. Nothing was changed. Check the disk, move the data directory aside, "+
			"and let the other nodes refill an empty one. If no other control server has the data, see 'perch restore --help'", path)
	case found.Format > formatAt(level.Highest):
		return fmt.Errorf("%s is in format %d, and this Perch reads none above %d. Nothing was changed: run the newer Perch that wrote it", dataDir, found.Format, formatAt(level.Highest))
	case !canRead(found.Format):
		return fmt.Errorf("%s is in format %d, which no release of Perch reads. Nothing was changed: run the Perch that wrote it. "+
			"Only if the other nodes already work with this one, move it aside and let them refill an empty one", dataDir, found.Format)
	case found != d.label(found.Format):
		return fmt.Errorf("%s holds the data of %s with key %s, says its %s, and this is %s with key %s. Nothing was changed: move it aside, or name another --data-dir",
			dataDir, found.Node, found.Key, labelFile, want.Node, want.Key)
	}
	return nil
}
