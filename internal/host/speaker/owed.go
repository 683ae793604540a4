package speaker

import (
	"cmp"
	"slices"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// maxRefresh is the most excused routes that one request lists.
	maxRefresh = 3072
	// fewOwed routes fit in the packet of a keepalive, so asking costs nothing. For more, a host asks for the summary.
	// The reflector would look each one up for every host that asks, and it is most often a busy reflector that leaves routes owed.
	fewOwed = 64
)

// excuses is the owed routes that one reflector says wait for their ports. The
// host does not ask that reflector for them, and leaves them out of the progress
// that it reports there. Each session has its own, so that a reflector that has
// missed a port's arrival keeps nobody from asking the others.
type excuses struct {
	version uint64
	seqs    wire.SeqSet
}

func (e *excuses) take(m *wire.SeqChanges) {
	if m != nil && m.Version > e.version {
		e.version = m.Version
		e.seqs.Apply(m)
	}
}

// anyExcuses lets a caller skip its walk of the pending routes, which are many just when the fleet is overloaded.
func (s *Speaker) anyExcuses() bool {
	return slices.ContainsFunc(s.sessions, func(session *session) bool { return session != nil && session.excuses.seqs != nil })
}

func (s *Speaker) excusedByAny(seq route.Seq) bool {
	return slices.ContainsFunc(s.sessions, func(session *session) bool { return session != nil && session.excuses.seqs[seq] })
}

// progress is how far the table has come, as one reflector is to be told.
func (s *Speaker) progress(to *session) wire.Progress {
	p := s.table.Progress()
	p.Ready, p.Excuses, p.Believed = s.ready, to.excuses.version, to.believed
	if to.excuses.seqs[p.Settled+1] {
		p.Settled = p.Cursor
		for r := range s.table.Awaited() {
			if !to.excuses.seqs[r.Seq] {
				p.Settled = min(p.Settled, r.Seq-1)
			}
		}
	}
	return p
}

// askForOwed is the slow way to get an owed route, for when the reflector that
// fed it is no longer the feed, or does not hear its host.
func (s *Speaker) askForOwed() {
	anyExcuses := s.anyExcuses()
	for _, session := range s.sessions {
		if session == nil || session.unread {
			continue
		}
		var plain, excused []route.Route
		for r := range s.table.Awaited() {
			switch {
			case session.excuses.seqs[r.Seq]:
			case !s.excusedByAny(r.Seq):
				plain = append(plain, r)
			case r.Seq <= session.latest.Cursor: // or else its excuse may come with its next keepalive
				excused = append(excused, r)
			}
			if len(plain) > fewOwed && !anyExcuses {
				break
			}
		}
		if len(plain) <= fewOwed {
			s.ask(session, plain, false)
		} else if session.latest.Cursor != 0 && !s.feedMayBring(s.progress(session).Settled+1) {
			session.askForSummary()
		}
		s.ask(session, excused, true)
	}
}

func (session *session) askForSummary() { send(session.link, &wire.Refresh{Summary: true}) }

// takeSummaries applies the reflectors' summaries that the cursor has come as far as.
func (s *Speaker) takeSummaries() {
	for _, session := range s.sessions {
		if session != nil && session.summary != nil && s.table.TakeSummary(session.summary) {
			session.summary = nil
			s.confirm(session)
		}
	}
}

func (s *Speaker) ask(of *session, owed []route.Route, excused bool) {
	pending := make([]route.Placement, len(owed))
	oldest := route.MaxSeq
	for i, r := range owed {
		pending[i] = r.Placement()
		oldest = min(oldest, r.Seq)
	}
	cold := of.latest.Cursor == 0 // it would not answer
	if len(pending) == 0 || len(pending) > fewOwed && (cold || s.feedMayBring(oldest)) {
		return
	}
	slices.SortFunc(pending, byKey)
	send(of.link, &wire.Refresh{Excused: excused, Pending: pending[:min(len(pending), maxRefresh)]})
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
	var pending []route.Placement
	for r := range s.table.Owed() {
		if !to.excuses.seqs[r.Seq] {
			pending = append(pending, r.Placement())
		}
		if len(pending) > fewOwed {
			to.askForSummary()
			return
		}
	}
	slices.SortFunc(pending, byKey)
	if len(pending) > 0 {
		send(to.link, &wire.Refresh{Pending: pending})
	}
}

// overdue has the cursor at the last three ticks, oldest first.
type overdue [3]route.Seq

// upTo returns the seq up to which a route that is still pending has been so for a second or more.
func (o *overdue) upTo() route.Seq { return o[0] }

// askIfOverdue sees to it that a move to a silent host does not leave packets going to the old one. That host
// may not be called down within the move's 3 s. But a host that is being cut off must keep the route that it
// has, so it gives that up only when the answer to a barrier shows that it is still connected.
func (s *Speaker) askIfOverdue() {
	s.overdue = overdue{s.overdue[1], s.overdue[2], s.table.Cursor()}
	if !s.table.UsesPrevious(s.overdue.upTo()) {
		return
	}
	for _, session := range s.sessions {
		if session != nil && !session.unread {
			send(session.link, &wire.Barrier{})
		}
	}
}

// headlessOwed asks a new feed for the pending routes of headless hosts, whose confirmations
// this host may have missed. Most stay pending until their hosts return, and every host
// has them, so it asks only a few times, at growing intervals.
type headlessOwed struct {
	ticks  int // since the feed began
	nextAt int
}

func (o *headlessOwed) restart() { *o = headlessOwed{nextAt: 2} }

// soon is restart, unless that would put the next asking off.
func (o *headlessOwed) soon() {
	if o.nextAt > 2 {
		*o = headlessOwed{ticks: max(0, 2-(o.nextAt-o.ticks)), nextAt: 2}
	}
}

func (o *headlessOwed) tick(table *fib.Table, feed *session) {
	o.ticks++
	if o.ticks < o.nextAt {
		return
	}
	o.nextAt *= 2
	var pending []route.Placement
	for r := range table.OwedByHeadless() {
		pending = append(pending, r.Placement())
		if len(pending) > fewOwed {
			feed.askForSummary()
			return
		}
	}
	if len(pending) == 0 {
		return
	}
	// The oldest are those from before their hosts were cut off.
	slices.SortFunc(pending, func(a, b route.Placement) int { return cmp.Compare(a.Seq, b.Seq) })
	send(feed.link, &wire.Refresh{Pending: pending})
}

func byKey(a, b route.Placement) int { return cmp.Compare(a.Key, b.Key) }
