package api

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"time"
)

// BackupFormat is the only format of backup that this Perch writes and reads.
const BackupFormat = 1

// A Backup is all that it takes to bring a cluster's control servers back. That
// includes the key of its authority, so it is as secret as they are.
type Backup struct {
	BackupInfo
	Files  map[string][]byte `json:"files"`
	SHA256 string            `json:"sha256" doc:"Of this document as compact JSON, with this field empty."`
}

// BackupInfo says what a backup holds.
type BackupInfo struct {
	Format  int       `json:"format"`
	Taken   time.Time `json:"taken"`
	Seq     uint64    `json:"seq" doc:"It has every change up to this one."`
	Tenants int       `json:"tenants"`
	Hosts   int       `json:"hosts"`
	VMs     int       `json:"vms"`
}

// Backup returns a backup with every write that was saved before the call.
func (c *Client) Backup(ctx context.Context) (Backup, error) {
	b, err := get[Backup](ctx, c, request{path: "/v1/backup", slow: true})
	if err == nil {
		err = b.Verify()
	}
	return b, err
}

// Sum returns what SHA256 should be.
func (b Backup) Sum() string {
	b.SHA256 = ""
	text, _ := json.Marshal(b) // if it fails, the sum differs
	return fmt.Sprintf("%x", sha256.Sum256(text))
}

// Verify reports whether the backup is whole, and in a format that is known.
func (b Backup) Verify() error {
	switch {
	case b.Format > BackupFormat:
		return fmt.Errorf("the backup is in format %d, and this Perch reads only %d: use the Perch that wrote it", b.Format, BackupFormat)
	case b.SHA256 != b.Sum():
		return errors.New("the backup is damaged, as it fails its checksum: use another copy, or an earlier backup")
	}
	return nil
}
