package speaker

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A cache is the table that an earlier agent left on disk. It may be of another history, or wrong, so it is kept apart
// from the host's table, and nothing is forwarded, reported or claimed by it. The feed begins at its cursor, and
// brings it up to date. Once a reflector has vouched for it, it becomes the host's table, as a snapshot would.
type cache struct {
	table   *fib.Table // nil if there is none, or no longer
	holds   route.Checkpoint
	outcome CacheOutcome
	check   wire.CacheCheck // the last that was sent
}

// A CacheOutcome says what came of the table from the disk.
type CacheOutcome string

// The outcomes. It is empty if there was no such table.
const (
	CacheUsed    CacheOutcome = "used"
	CacheRefused CacheOutcome = "refused" // it is not the cluster's table
	CacheUnused  CacheOutcome = "unused"  // it is too old, or the feed is of an older release
)

// OfferCache takes a table from the disk, and the history that it was saved in. It follows Recall, and comes before any session.
func (s *Speaker) OfferCache(table *fib.Table, holds route.Checkpoint) {
	s.cache = cache{table: table, holds: holds, outcome: CacheUnused}
	if s.recalled != 0 && table.Cursor() > s.recalled { // so it is of another history, and with no leader no reflector could say so
		s.cache = cache{outcome: CacheRefused}
	}
}

// CacheOutcome is final once the host is ready.
func (s *Speaker) CacheOutcome() CacheOutcome { return s.cache.outcome }

// subscribe starts the feed on a session.
func (s *Speaker) subscribe(feed *session) {
	cursor := s.table.Cursor()
	if s.cache.table != nil {
		cursor = s.cache.table.Cursor()
		s.checkCache()
	}
	send(feed.link, &wire.Subscribe{On: true, Cursor: cursor})
}

// checkCache asks the feed to vouch for the cache, if there is one.
func (s *Speaker) checkCache() {
	c := &s.cache
	if c.table == nil || s.feed.from == none {
		return
	}
	if c.check.Cursor == 0 || c.check.Cursor != c.table.Cursor() { // the digest takes a pass over the fleet
		c.check = wire.CacheCheck{Holds: c.holds, Cursor: c.table.Cursor(), Digest: c.table.WholeDigest()}
	}
	send(s.sessions[s.feed.from].link, &c.check)
}

// apply gives an update to the table that the feed is for.
func (s *Speaker) apply(m *wire.Update) error {
	if m.Snapshot {
		s.cache.table = nil
	}
	if s.cache.table != nil {
		if err := s.cache.table.Apply(m); err != nil {
			return err
		}
		if m.Confirm {
			s.checkCache()
		}
	}
	forCache := s.cache.outcome != "" && s.table.Cursor() == 0 && m.To > 0 && !m.Snapshot // perhaps for one that has been given up since
	if forCache {
		return nil
	}
	return s.table.Apply(m)
}

func (s *Speaker) takeCacheVerdict(m *wire.CacheVerdict, now time.Duration) {
	table := s.cache.table
	if table == nil {
		return
	}
	s.cache = cache{outcome: CacheRefused}
	if m.Valid {
		s.cache.outcome = CacheUsed
		s.table.Adopt(table)
	}
	switch {
	case s.feed.from == none:
	case m.Valid:
		s.askNewFeed(s.sessions[s.feed.from])
		s.confirm(s.sessions[s.feed.from])
	default:
		s.switchFeed(s.feed.from, now) // from the beginning
	}
	if !m.Valid {
		s.endFormerFeed(now) // it was subscribed at the cache's cursor
	}
}
