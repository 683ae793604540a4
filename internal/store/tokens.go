package store

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// A note counts for a client's answer only if it came with the tokens' latest revision.
// So a revocation that was confirmed is known to a witness, and through it to a restore.

// Tokens is the machine's part in that. It may be called at any time. It returns the revision, and
// what gives the identities of the tokens that were not revoked then, if the machine knows them.
// The revision must never be older than a checkpoint that [Lineage] has returned.
type Tokens func() (revision uint64, unrevoked func() (identities []string, known bool))

// secondWait is how long after a revocation answers may wait for a second witness.
const secondWait = patience / 4

// A tokenRevision is what the witnesses are told of the tokens.
type tokenRevision struct {
	number uint64
	list   *witness.TokenList // nil if there is none to give
	seen   time.Time          // when this node first saw the revision

	edition uint64 // up to which the revision has every revocation: see [witness.Request]
}

// revision makes a list only when the number has risen.
func (no *notary) revision() tokenRevision {
	s := no.node.store
	if s.tokens == nil {
		return tokenRevision{}
	}
	no.listing.Lock()
	defer no.listing.Unlock()
	var edition uint64
	if s.lineage != nil {
		edition = s.lineage.Checkpoint().Edition()
	}
	if number, unrevoked := s.tokens(); number > no.latest.number {
		no.latest = tokenRevision{number: number, seen: time.Now()}
		if identities, known := unrevoked(); known {
			no.latest.list = witness.ListTokens(s.authority, number, identities)
		}
	}
	no.latest.edition = edition
	return no.latest
}

// awaitSecondWitness gives a new revision a moment to reach two witnesses, if two are in reach.
// One is enough to confirm a write, but that one may be stolen, and deny having heard of it.
// It returns false if ctx ended first.
func (no *notary) awaitSecondWitness(ctx context.Context, c *council, r tokenRevision) bool {
	if time.Since(r.seen) > secondWait {
		return true
	}
	moment, cancel := context.WithDeadline(ctx, r.seen.Add(secondWait))
	defer cancel()
	return no.mu.await(moment, func() bool {
		have, awaited := 0, 0
		for w, l := range c.witnesses {
			switch {
			case c.Witnesses[w] == guard.Out:
			case no.revised[l] >= r.number:
				have++
			case c.witnessUp(w):
				awaited++
			}
		}
		return have >= 2 || awaited == 0
	}) || ctx.Err() == nil
}

// NotedUnder reports whether a mark was made under a roster.
func NotedUnder(mark guard.Mark, r roster.Roster) bool { return mark.Roster == fingerprint(r) }
