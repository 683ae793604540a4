package api

import (
	"testing"
	"time"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, every old backup is called damaged. A new field needs omitzero.
func TestABackupsSumIsFrozen(t *testing.T) {
	backup := Backup{
		BackupInfo: BackupInfo{Format: 1, Taken: time.Unix(1_800_000_000, 0).UTC(), Seq: 2, Tenants: 3, Hosts: 4, VMs: 5},
		Files:      map[string][]byte{"intent": {10, 6}, "ca.pem": {7}},
	}
	const want = `27c8dfd511df0177a47e960f58044771906ca27a4d6c8d59f06c68ea67a78d57`
	if got := backup.Sum(); got != want {
		t.Errorf("the sum is %s, and was %s", got, want)
	}
}
