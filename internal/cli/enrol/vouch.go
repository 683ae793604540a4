package enrol

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/backup"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// tokensToKeep returns which of a backup's tokens stay good. If that is none
// because the reflectors cannot vouch for them, it also says why.
func tokensToKeep(ctx context.Context, dialer session.Dialer, c *backup.Contents, last roster.Roster, o Restoration) (keep func(identity string) bool, doubt error, err error) {
	none := func(string) bool { return false }
	switch {
	case o.KeepTokens || o.RevokeTokens:
		return func(string) bool { return o.KeepTokens }, nil, nil
	case slices.ContainsFunc(last.Reflectors.Counted(), func(m roster.Member) bool { return slices.Contains(o.Forget, m.Name) }):
		return none, errors.New("a reflector that is forgotten may have been the only one to know"), nil
	}
	reflectors := last.Reflectors.Counted()
	heard, errs := make([]witness.Testimony, len(reflectors)), make([]error, len(reflectors))
	var askers sync.WaitGroup
	for i, m := range reflectors {
		askers.Go(func() { heard[i], errs[i] = testimonyOnceHostsAreHeard(ctx, dialer, m) })
	}
	askers.Wait()
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil }); i >= 0 {
		return nil, nil, fmt.Errorf("%s does not say which tokens were revoked since the backup (%w). Nothing was changed: try again, or give --revoke-tokens", reflectors[i].Name, errs[i])
	}
	lists, doubt := listsSince(c.State.Revision().Number, last, heard, dialer.Credentials)
	if doubt == nil {
		doubt = goneBack(ctx, c, heard)
	}
	if doubt != nil {
		return none, doubt, nil
	}
	digest := witness.Digester(c.Authority)
	return func(identity string) bool {
		return !slices.ContainsFunc(lists, func(l witness.TokenList) bool { return !l.Has(digest(identity)) })
	}, nil, nil
}

// testimonyOnceHostsAreHeard waits for a reflector that has just restarted. The hosts that
// joined since the backup cannot be asked, but they show their checkpoints to the reflectors.
func testimonyOnceHostsAreHeard(ctx context.Context, dialer session.Dialer, reflector roster.Member) (witness.Testimony, error) {
	for began := time.Now(); ; time.Sleep(lineage.ListenTime / 10) {
		t, err := witness.AskTestimony(ctx, dialer, reflector)
		if err != nil || !t.Restarted || !t.Held.Listening {
			return t, err
		}
		if time.Since(began) > 4*lineage.ListenTime {
			return t, errors.New("it has not yet heard the hosts")
		}
	}
}

// goneBack fails if the backup or a host has an edit that no reflector has noted. A reflector
// that has come back from a snapshot of its file system does not know it, and says that it is whole.
// So if one has restarted, it also fails unless some host answers. That need not have the reflectors' last edit,
// which the servers may have had no time to pass on.
func goneBack(ctx context.Context, c *backup.Contents, heard []witness.Testimony) error {
	var noted uint64
	for _, t := range heard {
		noted = max(noted, t.Edition)
	}
	restarted := slices.ContainsFunc(heard, func(t witness.Testimony) bool { return t.Restarted })
	hosts := hostsOf(c)
	prover := lineage.Prover(c.Authority.Secret(lineage.ProverSecret))
	aHostIsPast := func(edition uint64) bool { return renew.HostsHoldEditsAfter(ctx, hosts, edition, c.ProbeKey, prover) }
	wasShownMore := func(t witness.Testimony) bool {
		return slices.ContainsFunc(t.Held.Checkpoints, func(held route.Checkpoint) bool { return held.Edition() > noted && held.Proof == prover.Proof(held) })
	}
	switch {
	case noted < c.State.Lineage().Edition():
		return errors.New("the reflectors' records are older than the backup")
	case slices.ContainsFunc(heard, wasShownMore), aHostIsPast(noted):
		return errors.New("a host knows of a change of tokens, members or limits that no reflector has noted")
	case restarted && !aHostIsPast(0):
		return errors.New("a reflector has restarted, perhaps from a snapshot, and no host answers that could confirm its record")
	}
	return nil
}

// listsSince returns the lists that are later than a backup's revision: a token that one of them lacks
// has been revoked. It fails unless they cover every revocation that was confirmed. Any one
// witness may be all that noted the last, so each counted reflector's testimony is needed, in their order.
func listsSince(revision uint64, last roster.Roster, heard []witness.Testimony, self *pki.Credentials) (lists []witness.TokenList, _ error) {
	if len(heard) == 0 {
		return nil, errors.New("there is no reflector")
	}
	for _, t := range heard {
		if t.List.Revision > revision && t.List.Verify(self) == nil {
			lists = append(lists, t.List)
		}
	}
	for _, l := range lists {
		revision = max(revision, l.Revision)
	}
	for i, m := range last.Reflectors.Counted() {
		if !heard[i].Whole {
			return nil, fmt.Errorf("the disk of %s was emptied or put back from a copy", m.Name)
		}
		if heard[i].Revision > revision {
			return nil, fmt.Errorf("%s knows that the reflectors' lists of tokens are out of date", m.Name)
		}
	}
	// Otherwise one that has been removed may have known more.
	if !slices.ContainsFunc(heard, func(t witness.Testimony) bool { return store.NotedUnder(t.Mark, last) }) {
		return nil, errors.New("the control servers were lost in the middle of a change of the members")
	}
	return lists, nil
}
