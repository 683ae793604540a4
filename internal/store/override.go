package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/route"
)

// overrideLife is how long a request holds. One that was left behind, or copied
// with the disk, must not decide some later outage.
const overrideLife = 5 * time.Second

// Override tells the server that is running in dir, and waiting, to carry on with
// the newest log among the servers that answer it, if they are a majority.
// Confirmed writes that none of them holds are lost. See docs/store.md.
//
// The request is a file, which the server removes when it complies, and writes
// its reason in when it refuses.
func Override(ctx context.Context, dir string) error {
	if _, err := os.Stat(filepath.Join(dir, voteFile)); err != nil {
		return fmt.Errorf("%s is not a control server's data directory (%w): run this on the server's machine, with its --data-dir", dir, err)
	}
	request := filepath.Join(dir, overrideFile)
	if err := os.WriteFile(request, nil, 0o600); err != nil {
		return err
	}
	for overrideRequested(dir) && sleep(ctx, retryEvery) {
	}
	if reason, _ := os.ReadFile(request); os.Remove(request) == nil {
		return errors.New("nothing was changed: " + cmp.Or(string(reason), "the server is not running, is not waiting, or hears no majority; see its log"))
	}
	return nil
}

func overrideRequested(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, overrideFile))
	return err == nil && info.Size() == 0 && time.Since(info.ModTime()) < overrideLife
}

// overridden returns the floor that the operator has asked for, if any.
func (n *node) overridden(result finding) (floor guard.Mark, ok bool) {
	if !result.HasMajority() || !overrideRequested(n.store.dir) {
		return floor, false
	}
	heard, floor := result.floor, result.ofServers
	// The roster remembers an epoch even if every data directory has forgotten it.
	lost, _ := n.store.lostEpoch()
	epoch := max(EpochOf(heard.Term), EpochOf(result.members.Version), lost) + 1
	request := filepath.Join(n.store.dir, overrideFile)
	if epoch > uint64(route.MaxEpoch) {
		reason := fmt.Appendf(nil, "this cluster has had all of its %d epochs: bring back what the server waits for, or make a new one with 'perch init'", route.MaxEpoch)
		_ = os.WriteFile(request, reason, 0o600) // or else the request lapses
		return floor, false
	}
	if os.Remove(request) != nil {
		return floor, false
	}
	floor.Term = FirstOf(epoch)
	n.store.logger.Error("the operator has overridden the guard: confirmed writes may be lost", "keeping", floor.Last, "witnessed", heard.Last)
	return floor, true
}
