package speaker

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/wire"
)

const (
	// maxRefresh is the most owed routes worth listing; beyond it a snapshot,
	// which is encoded once for all, costs the reflector less.
	maxRefresh = 4096
	// fewOwed routes fit in the packet of a keepalive, so asking costs nothing.
	fewOwed = 64
	// owedAtSwitch is as many routes as a reflector sends without waiting for room.
	owedAtSwitch = 512
)

// excuses is the owed routes that one reflector says wait for their ports. The
// host does not ask that reflector for them, and leaves them out of the progress
// that it reports there. Each session has its own, so that a reflector that has
// missed a port's arrival keeps nobody from asking the others.
type excuses struct {
	version uint64
	seqs    wire.SeqSet
}

func (e *excuses) take(m *wire.Excuses) {
	if m != nil && m.Version > e.version {
		e.version = m.Version
		e.seqs.Apply(m)
	}
}

func (s *Speaker) excusedByAny(seq route.Seq) bool {
	return slices.ContainsFunc(s.sessions, func(session *session) bool { return session != nil && session.excuses.seqs[seq] })
}

// progress is how far the table has come, as one reflector is to be told.
func (s *Speaker) progress(to *session) wire.Progress {
	p := s.table.Progress()
	p.Ready, p.Excuses = s.ready, to.excuses.version
	if p.Settled == p.Cursor || !s.excusedByAny(p.Settled+1) {
		return p
	}
	// A reflector that does not hear a host cannot excuse it. If another's word
	// did not count then, this host would look like a laggard for knowing better.
	verdicts, borrowed := s.verdicts[slices.Index(s.sessions, to)], route.MaxSeq
	p.Settled = p.Cursor
	for r := range s.table.Awaited() {
		switch {
		case to.excuses.seqs[r.Seq]:
		case verdicts != nil && !verdicts.Up.Has(r.Host) && s.excusedByAny(r.Seq):
			borrowed = min(borrowed, r.Seq)
		default:
			p.Settled = min(p.Settled, r.Seq-1)
		}
	}
	p.Hearsay = borrowed <= p.Settled
	return p
}

// askForOwed is the slow way to get an owed route, for when the reflector that
// fed it is no longer the feed, or does not hear its host.
func (s *Speaker) askForOwed() {
	for i, session := range s.sessions {
		if session == nil {
			continue
		}
		var keys []route.Key
		oldest := route.MaxSeq
		for r := range s.table.Awaited() {
			// A standby's excuses come with its keepalives, and so later than the feed's.
			if !session.excuses.seqs[r.Seq] && (r.Seq <= session.latest.Cursor || !s.excusedByAny(r.Seq)) {
				keys, oldest = append(keys, r.Key), min(oldest, r.Seq)
			}
		}
		if len(keys) == 0 || len(keys) > fewOwed && (session.latest.Cursor == 0 || s.feedMayBring(oldest)) {
			continue
		}
		slices.Sort(keys)
		tooMany := len(keys) > maxRefresh && i == s.feed.from
		send(session.link, &wire.Refresh{Snapshot: tooMany, Keys: keys[:min(len(keys), maxRefresh)]})
	}
}

// feedMayBring reports whether the owed routes are new, or the feed has more
// to send. A busy feed leaves every host owed thousands, and for all of them to
// ask would keep it busy for good.
func (s *Speaker) feedMayBring(oldest route.Seq) bool {
	return oldest > s.tickedAt || s.table.Cursor() < s.feedReached()
}

// askNewFeed asks for what is owed, whether or not its host is up: the old feed
// may have had announcements yet to bring, which the new one takes to be known.
func (s *Speaker) askNewFeed(to *session) {
	var keys []route.Key
	for r := range s.table.Owed() {
		if to.excuses.seqs[r.Seq] {
			continue
		}
		if keys = append(keys, r.Key); len(keys) > owedAtSwitch {
			return
		}
	}
	if slices.Sort(keys); len(keys) > 0 {
		send(to.link, &wire.Refresh{Keys: keys})
	}
}
