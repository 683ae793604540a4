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
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A restore tells nobody until its server starts, and that may be days later. The old servers may have come
// back meanwhile, and confirmed writes that the operator never meant to give up. So the server's first start keeps one rule:
//
//	Its roster leaves the machine only when every reflector that stays has shut out the old servers, with
//	nothing noted since the restore. Its store opens only when all of those hold that roster.
//
// Until then it records nothing, so a start that is cut short is simply made again. docs/internals/store.md has the steps.

// pendingFile is in the data directory from a restore until its server has begun.
const pendingFile = "restored.json"

// pending is the cluster as a restore found it.
type pending struct {
	ID     uint64 // see [witness.Bar]
	Roster roster.Roster
	Next   roster.Roster           // the restore's own; that of the node directory may have been replaced
	Noted  map[string]guard.Memory // by each reflector that answered
	Hosts  []netip.AddrPort
}

// notedBy returns what each reflector has noted, and those that do not say.
func notedBy(ctx context.Context, dialer session.Dialer, reflectors roster.Members) (noted map[string]witness.Testimony, silent roster.Members) {
	heard, errs := make([]witness.Testimony, len(reflectors)), make([]error, len(reflectors))
	var askers sync.WaitGroup
	for i, m := range reflectors {
		askers.Go(func() { heard[i], errs[i] = witness.AskTestimony(ctx, dialer, m) })
	}
	askers.Wait()
	noted = map[string]witness.Testimony{}
	for i, m := range reflectors {
		if errs[i] != nil {
			silent = append(silent, m)
		} else {
			noted[m.Name] = heard[i]
		}
	}
	return noted, silent
}

// staying leaves out the reflectors that a restore has forgotten.
func staying(reflectors roster.Members, members roster.Roster) roster.Members {
	return slices.DeleteFunc(slices.Clone(reflectors), func(m roster.Member) bool { return members.Removed(m.Name) })
}

func (p pending) write(dataDir string) error {
	text, _ := json.Marshal(p) // it has only strings and numbers
	return node.WriteFile(filepath.Join(dataDir, pendingFile), text)
}

// BeginRestore takes the reflectors over for a restored server that has yet to begin, and waits for those that
// do not answer. It returns an error if the old servers have been at work since the restore.
func BeginRestore(ctx context.Context, self *node.Dir, dataDir string, log *slog.Logger) error {
	_, err := os.Stat(filepath.Join(self.Path, node.StartedFile)) // which is written after EndRestore
	started := err == nil
	members, _ := self.Roster()
	path := filepath.Join(dataDir, pendingFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		epoch := store.EpochOf(members.Version)
		restored := epoch > 0 && members.Version == store.FirstOf(epoch) && len(members.Controls) == 1 || store.HasSnapshot(dataDir)
		if restored && !started && !store.HasRun(dataDir) {
			return fmt.Errorf("this server was restored from a backup, and %s is missing, so it cannot tell whether the old control servers have gone on since. "+
				"Nothing was changed: check --data-dir, or empty the node and data directories and run 'perch restore' again", path)
		}
		return nil
	}
	t := takeover{self: self, dialer: session.Dialer{Credentials: self.Credentials, Once: true}, log: log}
	if err == nil {
		err = json.Unmarshal(text, &t.pending)
	}
	if err == nil {
		err = self.VerifyRoster(t.Next)
	}
	if err != nil {
		return fmt.Errorf("cannot read %s: %w", path, err)
	}
	if err := self.Claim(dataDir); err != nil {
		return err
	}
	if started && t.leadsTo(members) { // only the data directory has gone back
		return nil
	}
	for warned := ""; ; {
		awaited, err := t.try(ctx)
		if err != nil || awaited == "" {
			return err
		}
		if awaited != warned {
			warned = awaited
			log.Warn("this restored server waits for reflectors, which may know of writes since the restore: start them, "+
				"or if they are gone for good run 'perch restore' again with --forget", "reflectors", awaited)
		}
		select {
		case <-time.After(200 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// A takeover is a restored server's first start.
type takeover struct {
	pending
	self   *node.Dir
	dialer session.Dialer
	log    *slog.Logger
}

// try goes through all the steps once. It names the reflectors that hold it up, if there are any.
func (t takeover) try(ctx context.Context) (awaited string, err error) {
	reflectors := slices.Clone(t.Roster.Reflectors) // those that were forgotten are asked too, but not waited for
	running, _, _ := askAll(ctx, t.dialer, t.Roster.Controls, pki.Control, store.Protocol)
	_, _, newest := askAll(ctx, t.dialer, reflectors, pki.Reflector, witness.Protocol)
	fromHosts, _ := renew.PollHosts(ctx, t.Hosts, t.Roster.Version, t.self.ProbeKey, t.self.Credentials)
	newest = newer(newest, fromHosts)
	noted, silent := notedBy(ctx, t.dialer, reflectors)
	silent = staying(silent, t.Next)

	own, stale := witness.RestoredAs(t.Next), ""
	handedOver := t.leadsTo(newest)
	hasBegun := handedOver && newest.Version > own.Version
	outrun := false // some reflector can never have shut out the old servers
	for name, now := range noted {
		handedOver = handedOver || now.Restored == own
		switch then := t.Noted[name]; {
		case now.Restored == own && now.Last.Term >= own.Version:
			hasBegun = true
		case now.Restored != own && now.Restored.Version == own.Version:
			stale = "the cluster has gone on with other control servers, which " + name + " follows"
		case then.Last.Before(now.Last):
			stale = name + " knows that the old control servers may have been at work since the restore"
			outrun = outrun || !t.Next.Removed(name)
		case then.Whole && !now.Whole:
			stale = name + " has lost its disk since the restore, and cannot tell whether the old control servers have been at work"
		}
	}
	switch {
	case len(running) > 0 && !handedOver:
		stale = fmt.Sprintf("the old control servers have come back (%s)", running)
	case newest.Version > t.Roster.Version && !t.leadsTo(newest):
		stale = fmt.Sprintf("the cluster has gone on with other control servers (%s)", newest.Controls)
	case hasBegun: // so this is an old disk like any other, for the store to judge
		if err := t.self.Offer(newest); err != nil {
			t.log.Warn("cannot save the roster, so after a restart this server will have to be told again", "err", err)
		}
		return "", nil
	}
	if stale != "" {
		if !handedOver && (outrun || len(silent) == 0) { // or else the roster may be out, and would stop the old servers later
			t.ask(ctx, witness.LetIn, slices.DeleteFunc(reflectors, func(m roster.Member) bool { _, heard := noted[m.Name]; return !heard }))
		}
		return "", fmt.Errorf("this server was restored from a backup and does not start, as %s. To start would give up all that was saved since. Nothing was changed: "+
			"if the cluster works, empty this machine's node and data directories. If not, stop the old control servers, empty those directories, and run 'perch restore' again", stale)
	}
	if len(silent) > 0 {
		return silent.String(), nil
	}
	reflectors = staying(reflectors, t.Next)
	t.log.Debug("the reflectors are told to shut out the old control servers")
	if awaited = t.ask(ctx, witness.ShutOut, reflectors); awaited != "" {
		return awaited, nil
	}
	t.log.Debug("the reflectors are given the new roster")
	return t.ask(ctx, witness.HandOver, reflectors), nil
}

// leadsTo reports whether a roster is the restore's, or a later one that still has its server. A name alone proves nothing.
func (p pending) leadsTo(r roster.Roster) bool {
	if r.Version <= p.Next.Version {
		return witness.RestoredAs(r) == witness.RestoredAs(p.Next)
	}
	self := p.Next.Controls[0]
	m, _ := r.Find(self.Name)
	return m.ID == self.ID && m.Addr == self.Addr && !slices.ContainsFunc(p.Next.RemovedControls, func(old roster.Member) bool { return !r.Removed(old.Name) })
}

// ask has reflectors take a step, and names those that have not, each with its reason.
func (t takeover) ask(ctx context.Context, step witness.Step, reflectors roster.Members) (failed string) {
	reasons := make([]string, len(reflectors))
	var askers sync.WaitGroup
	for i, m := range reflectors {
		request := witness.Takeover{Step: step, Bar: witness.Bar{Term: t.Next.Version, Restore: t.ID}, Noted: t.Noted[m.Name], Known: t.Roster.Version}
		if step == witness.HandOver {
			request.Roster = t.Next
		}
		askers.Go(func() {
			if err := witness.AskTakeover(ctx, t.dialer, m, request); err != nil {
				reasons[i] = fmt.Sprintf("%s (%v)", m.Name, err)
			}
		})
	}
	askers.Wait()
	return strings.Join(slices.DeleteFunc(reasons, func(r string) bool { return r == "" }), ", ")
}

// EndRestore notes that the server has begun, once its store is open. From then on BeginRestore lets it start.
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
