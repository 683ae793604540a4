package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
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

// HasRun reports whether a store has ever been opened in a directory.
func HasRun(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, voteFile))
	return err == nil
}

// HasSnapshot reports whether a directory has a snapshot. One that has never run got it from Seed.
func HasSnapshot(dir string) bool {
	snapshots, _ := os.ReadDir(filepath.Join(dir, snapshotsDir))
	return len(snapshots) > 0
}

// Unseed undoes Seed.
func Unseed(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, snapshotsDir)), original(dir).Remove())
}
