package enrol

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/pki"
	"github.com/kestrel-mobile/perch/internal/renew"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/session"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/witness"
)

// A restore tells nobody until its server starts, and that may be days later. The old servers may have come
// back meanwhile, and confirmed writes that the operator never meant to give up. So the server looks again.

// pendingFile is in the data directory from a restore until its server has begun.
const pendingFile = "restored.json"

// pending is the cluster as a restore found it.
type pending struct {
	Roster roster.Roster
	Noted  map[string]guard.Memory // by each reflector that answered
	Hosts  []netip.AddrPort
}

// notedBy returns what each reflector has noted, and those that do not say.
func notedBy(ctx context.Context, dialer session.Dialer, reflectors roster.Members) (noted map[string]guard.Memory, silent roster.Members) {
	heard, errs := make([]witness.Testimony, len(reflectors)), make([]error, len(reflectors))
	var askers sync.WaitGroup
	for i, m := range reflectors {
		askers.Go(func() { heard[i], errs[i] = witness.AskTestimony(ctx, dialer, m) })
	}
	askers.Wait()
	noted = map[string]guard.Memory{}
	for i, m := range reflectors {
		if errs[i] != nil {
			silent = append(silent, m)
		} else {
			noted[m.Name] = heard[i].Memory
		}
	}
	return noted, silent
}

// staying leaves out the reflectors that a restore has forgotten.
func staying(reflectors roster.Members, members roster.Roster) roster.Members {
	return slices.DeleteFunc(reflectors, func(m roster.Member) bool { return members.Removed(m.Name) })
}

func (p pending) write(dataDir string) error {
	text, _ := json.Marshal(p) // it has only strings and numbers
	return node.WriteFile(filepath.Join(dataDir, pendingFile), text)
}

// CheckRestore returns an error if the server is a restored one that has yet to begin, and the
// old servers have been at work since the restore. It waits for reflectors that do not answer.
func CheckRestore(ctx context.Context, self *node.Dir, dataDir string, log *slog.Logger) error {
	// Only its own directory can say that it has begun: another server may have the same name.
	if _, err := os.Stat(filepath.Join(self.Path, node.StartedFile)); err == nil {
		return nil
	}
	members, _ := self.Roster()
	path := filepath.Join(dataDir, pendingFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if epoch := store.EpochOf(members.Version); epoch > 0 && members.Version == store.FirstOf(epoch) && len(members.Controls) == 1 {
			return fmt.Errorf("this server was restored from a backup, and %s is missing, so it cannot tell whether the old control servers have gone on since. "+
				"Nothing was changed: check --data-dir, or empty the node and data directories and run 'perch restore' again", path)
		}
		return nil
	}
	var was pending
	if err == nil {
		err = json.Unmarshal(text, &was)
	}
	if err != nil {
		return fmt.Errorf("cannot read %s: %w", path, err)
	}
	stale := func(why string) error {
		return fmt.Errorf("this server was restored from a backup and does not start, as %s. To start would give up all that was saved since. Nothing was changed: "+
			"if the cluster works, empty this machine's node and data directories. If not, stop the old control servers, empty those directories, and run 'perch restore' again", why)
	}
	dialer := session.Dialer{Credentials: self.Credentials}
	reflectors := was.Roster.Reflectors.Counted() // those that were forgotten are asked too, but not waited for
	for warned := false; ; warned = true {
		running, _, _ := askAll(ctx, dialer, was.Roster.Controls, pki.Control, store.Protocol)
		_, _, newest := askAll(ctx, dialer, reflectors, pki.Reflector, witness.Protocol)
		fromHosts, _ := renew.PollHosts(ctx, was.Hosts, was.Roster.Version, self.ProbeKey, self.Credentials)
		switch newest = newer(newest, fromHosts); {
		case len(running) > 0:
			return stale(fmt.Sprintf("the old control servers have come back (%s)", running))
		case newest.Version > was.Roster.Version:
			return stale(fmt.Sprintf("the cluster has gone on with other control servers (%s)", newest.Controls))
		}
		noted, silent := notedBy(ctx, dialer, reflectors) // last, so that the start follows at once
		for name, now := range noted {
			if then := was.Noted[name]; then.Last.Before(now.Last) {
				return stale(name + " knows that the old control servers may have been at work since the restore")
			} else if then.Whole && !now.Whole {
				return stale(name + " has lost its disk since the restore, and cannot tell whether the old control servers have been at work")
			}
		}
		if silent = staying(silent, members); len(silent) == 0 {
			return nil
		} else if !warned {
			log.Warn("this restored server waits for reflectors, which may know of writes since the restore: start them, "+
				"or if they are gone for good run 'perch restore' again with --forget", "reflectors", silent.String())
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// EndRestore notes that the server has begun, so that CheckRestore lets it start from now on.
func EndRestore(dataDir string) error {
	if err := os.Remove(filepath.Join(dataDir, pendingFile)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	dir, err := os.Open(dataDir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
