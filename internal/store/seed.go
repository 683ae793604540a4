package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/roster"
)

// Seed writes the data directory of a server that begins an epoch alone, with a
// machine's snapshot. The roster's version must be FirstOf that epoch.
func Seed(dir string, members roster.Roster, state io.WriterTo) error {
	snapshots, err := openSnapshots(dir, hclog.NewNullLogger(), func(error) {})
	if err != nil {
		return err
	}
	at := guard.Position{Term: members.Version, Index: 1}
	sink, err := snapshots.Create(raft.SnapshotVersionMax, at.Index, at.Term, configurationOf(members), at.Index, transport{})
	if err != nil {
		return err
	}
	if err := (snapshot{at, state}).Persist(sink); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	if err := sink.Close(); err != nil {
		return err
	}
	return original(dir).Make()
}

// Unseed undoes Seed.
func Unseed(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, snapshotsDir)), original(dir).Remove())
}
