package store

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// A server never skips an entry of the log. It checks each one before the entry
// can do any harm, at the three places where entries come in:
//
//   - It does not start on a log with an entry that it cannot read. If it waited
//     until the entry was applied, it could first be elected and append entries in
//     its own format, and then no version of Perch could read the whole log.
//   - As a follower it stops, and does not store the entry.
//   - As the leader it refuses the command, so no caller can stop the cluster.

// ErrUnreadable says that a server met an entry or a snapshot that it cannot read.
var ErrUnreadable = errors.New("this server cannot read")

// checkEntry returns ErrUnreadable unless the machine can apply the entry.
func checkEntry(machine Machine, entry *raft.Log) error {
	var err error
	switch entry.Type {
	case raft.LogNoop:
	case raft.LogConfiguration:
		err = checkConfiguration(raft.DecodeConfiguration(entry.Data))
	case raft.LogCommand:
		err = checkCommand(machine, entry.Data)
	default:
		err = fmt.Errorf("it is of an unknown type, %d", entry.Type)
	}
	if err != nil {
		return unreadable(fmt.Sprintf("entry %d of the log", entry.Index), err)
	}
	return nil
}

func checkCommand(machine Machine, sealed []byte) error {
	_, cmd, ok := unseal(sealed)
	if !ok {
		return errors.New("it is too short to hold a command")
	}
	if len(cmd) == 0 { // a barrier
		return nil
	}
	return machine.Check(cmd)
}

func checkConfiguration(c raft.Configuration) error {
	if len(c.Servers) == 0 || c.Servers[0].ID != rosterID {
		return errors.New("its configuration has no roster")
	}
	err := json.Unmarshal([]byte(c.Servers[0].Address), new(roster.Roster))
	if err != nil {
		return fmt.Errorf("its roster is malformed: %w", err)
	}
	return nil
}

// checkStored checks every entry on a disk, and the roster of its snapshot. The
// machine checks the rest of the snapshot when Raft starts, before any election.
func checkStored(machine Machine, disk *storage) error {
	snapshots, err := disk.snapshots.List()
	if err != nil {
		return err
	}
	for _, meta := range snapshots {
		if err := checkConfiguration(meta.Configuration); err != nil {
			return unreadable("its snapshot", err)
		}
	}
	first, last := disk.Bounds()
	for index := max(first, 1); index <= last; index++ {
		var entry raft.Log
		if err := disk.GetLog(index, &entry); err != nil {
			return err
		}
		if err := checkEntry(machine, &entry); err != nil {
			return err
		}
	}
	return nil
}

// checkReceived checks a leader's entries, and stops the server at a bad one.
func (s *Store) checkReceived(entries []*raft.Log) error {
	for _, entry := range entries {
		if err := checkEntry(s.machine.machine, entry); err != nil {
			s.close(err)
			return err
		}
	}
	return nil
}

func unreadable(what string, why error) error {
	return fmt.Errorf("%w %s: %w. The server has stopped, because to skip it could lose saved writes. "+
		"Keep the data directory, and run the version of Perch that wrote it", ErrUnreadable, what, why)
}
