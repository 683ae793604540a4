// Package backup takes a copy of what the control servers hold, and reads one
// back for package enrol to restore.
package backup

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// intentFile is the one file of a backup that no node's directory has.
const intentFile = "intent"

// Of returns the backup of a control server whose state is as in snap.
func Of(dir *node.Dir, snap *intent.Snapshot, info api.BackupInfo) api.Backup {
	var state bytes.Buffer
	snap.WithoutPast().WriteTo(&state) // a Buffer takes all
	members, _ := dir.Roster()
	info.Format, info.Taken = api.BackupFormat, time.Now().UTC().Truncate(time.Second)
	b := api.Backup{BackupInfo: info, Files: map[string][]byte{
		intentFile:           state.Bytes(),
		node.RosterFile:      node.EncodeRoster(members),
		node.ProbeKeyFile:    dir.ProbeKey,
		pki.AuthorityFile:    dir.Authority.PEM(),
		pki.AuthorityKeyFile: dir.Authority.KeyPEM(),
	}}
	b.SHA256 = b.Sum()
	return b
}

// Save writes a backup to a new file, whole or not at all. Only its writer may read it.
func Save(path string, b api.Backup) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and is left as it is: name a new file", path)
	}
	text, err := json.Marshal(b)
	if err == nil {
		err = node.WriteOwnFile(path, append(text, '\n'))
	}
	if err != nil {
		return fmt.Errorf("cannot write %s (%w): name a file in a directory that exists, and that you may write in", path, err)
	}
	return nil
}

// Contents is a backup that has been read and found sound.
type Contents struct {
	api.BackupInfo
	State     *intent.State
	Roster    roster.Roster
	Authority *pki.Authority
	ProbeKey  []byte
}

// Open reads all of a backup, and changes nothing. The path "-" stands for standard input.
func Open(path string) (*Contents, error) {
	var text []byte
	var err error
	if path == "-" {
		path = "standard input"
		text, err = io.ReadAll(input.Reader(os.Stdin))
	} else {
		text, err = input.ReadFile(path)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: name a file that 'perch backup' wrote", err)
	}
	var b api.Backup
	err = json.Unmarshal(text, &b)
	if err == nil && b.Format == 0 {
		err = errors.New(`it has no "format"`)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged, cut short, or no backup at all (%w). Nothing was changed: use another copy of a file that 'perch backup' wrote", path, err)
	}
	if err := b.Verify(); err != nil {
		return nil, fmt.Errorf("%s: %w. Nothing was changed", path, err)
	}
	c := &Contents{BackupInfo: b.BackupInfo, ProbeKey: b.Files[node.ProbeKeyFile]}
	var stateErr, authorityErr error
	c.State, stateErr = intent.RestoreWith(bytes.NewReader(b.Files[intentFile]), new(sync.WaitGroup))
	c.Authority, authorityErr = pki.ParseAuthority(b.Files[pki.AuthorityFile], b.Files[pki.AuthorityKeyFile])
	if err := errors.Join(stateErr, authorityErr, json.Unmarshal(b.Files[node.RosterFile], &c.Roster)); err != nil {
		return nil, fmt.Errorf("%s is whole, but this Perch cannot read it (%w). Nothing was changed: use the Perch that wrote it", path, err)
	}
	return c, nil
}
