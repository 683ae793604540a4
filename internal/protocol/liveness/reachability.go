package liveness

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Rule 10. A suspect is a host that is not up, or soon will not be. A helper is a
// host that the reflector hears, and can ask to ping suspects.
const (
	// suspectLead is how long before the end of its hold time a host becomes a suspect.
	// The pings have a result by then, so they do not delay the withdrawal of a dead host.
	suspectLead = 3 * Keepalive
	// failureSpan is how long pings must go on failing before a suspect is unreachable.
	failureSpan = 2 * Keepalive
	// lateFailureSpan replaces it while round trips exceed latePong, as among hosts that are
	// all catching up. It adds the longest such round trip.
	lateFailureSpan = failureSpan + slowPong
	latePong        = 2 * PingWait
	// slowFailureSpan replaces that while they exceed slowPong, as on an overloaded network.
	slowFailureSpan = Hold
	slowPong        = 4 * PingWait

	// leastVouchers is how many helpers must reach a suspect. One could be lying.
	leastVouchers = 2
	// leastDeniers is how many must fail to. One could be lying, and one cut off.
	leastDeniers = 3
)

// A sighting is the outcome of one helper's ping.
type sighting struct {
	helper route.HostID
	at     time.Duration // when the helper was asked

	// From the pong, if there was one.
	cursor  route.Seq
	unwired wire.Spans
	echo    bool // only the kernel answered
}

// sightings has the latest sighting of each of a few helpers, newest first.
type sightings []sighting

func (s *sightings) add(new sighting, keep int) {
	i := slices.IndexFunc(*s, func(old sighting) bool { return old.helper == new.helper })
	switch {
	case i < 0:
		*s = append(*s, new)
	case (*s)[i].at < new.at:
		(*s)[i] = new
	}
	slices.SortStableFunc(*s, func(a, b sighting) int { return int(b.at - a.at) })
	*s = (*s)[:min(len(*s), keep)]
}

// complete replaces a kernel's echo by the pong that a slow agent has sent to the same ping, and reports whether it did.
func (s sightings) complete(pong sighting) bool {
	i := slices.IndexFunc(s, func(old sighting) bool { return old.helper == pong.helper && old.at == pong.at && old.echo })
	if i < 0 || pong.echo {
		return false
	}
	s[i] = pong
	return true
}

// since returns the latest time since which n different helpers have a sighting.
func (s sightings) since(n int) time.Duration {
	if len(s) < n {
		return Never
	}
	return s[n-1].at
}

// evidence is what the pings have shown of one suspect.
type evidence struct {
	vouchers  sightings     // the helpers that reached it
	reachedAt time.Duration // when enough of them last had
	lone      route.HostID  // the helper whose word that was, if there was no other

	// The rest is only about the pings that were asked for after reachedAt.
	deniers       sightings     // the helpers that did not reach it
	failingSince  time.Duration // the first of those pings
	unreachable   bool          // they have failed for long enough
	unreachableAt time.Duration // when that became known
}

func (e *evidence) forgetFailures() {
	*e = evidence{vouchers: e.vouchers, reachedAt: e.reachedAt, lone: e.lone, failingSince: Never, unreachableAt: Never}
}

// Reachability decides from the helpers' pings which suspects are headless, and which
// are unreachable. Until pings show one or the other, it says neither. So a reflector
// that is too busy to ask, or whose helpers are too busy to answer, withdraws no route.
type Reachability struct {
	suspects route.HostSet
	evidence map[route.HostID]*evidence // for each suspect
	helpers  int
	complete bool          // the last report was
	up       route.HostSet // by the last report
	late     sightings     // of pongs that took longer than latePong
	slow     sightings     // of pongs that took longer than slowPong

	// staleBefore is a time since which the reflector has stalled for so long that older pongs show nothing: see stalls.go.
	staleBefore time.Duration

	// failedSince is a time since which two helpers have failed to reach each host
	// that the last report lists as unreachable.
	failedSince time.Duration
	loneWord    LoneWord // in the last report
}

// A LoneWord is the part of a report that rests on one helper, which may have lied.
type LoneWord struct {
	Headless route.HostSet
	Helper   route.HostID // zero if several have each been alone
}

// Equal reports whether two are the same.
func (w LoneWord) Equal(o LoneWord) bool { return w.Helper == o.Helper && w.Headless.Equal(o.Headless) }

// TakenFrom returns a report as it is for every host but that helper: those pings are still under way.
func (w LoneWord) TakenFrom(v wire.Verdicts) *wire.Verdicts {
	v.Headless, v.Pinging = slices.Clone(v.Headless), v.Pinging || len(w.Headless) > 0
	v.Headless.RemoveAll(w.Headless)
	return &v
}

func (w *LoneWord) add(h, helper route.HostID) {
	if len(w.Headless) > 0 && w.Helper != helper {
		helper = 0
	}
	w.Helper = helper
	w.Headless.Add(h)
}

// watch says who the suspects are now, and how many helpers there are.
func (r *Reachability) watch(suspects route.HostSet, helpers int) {
	if r.evidence == nil {
		r.evidence = map[route.HostID]*evidence{}
	}
	for h := range r.suspects.All() {
		if !suspects.Has(h) {
			delete(r.evidence, h)
		}
	}
	for h := range suspects.All() {
		if !r.suspects.Has(h) {
			r.evidence[h] = &evidence{reachedAt: Never, failingSince: Never, unreachableAt: Never}
		}
	}
	r.suspects = suspects
	r.helpers = helpers
}

// Suspects reports whether a host is to be pinged.
func (r *Reachability) Suspects(h route.HostID) bool { return r.suspects.Has(h) }

// Reached notes that a helper has had a pong from a suspect. It returns the cursor that the
// suspect has by the word of enough helpers, or zero, and what any of them says that it leaves out.
func (r *Reachability) Reached(pong wire.Reached, helper route.HostID, askedAt time.Duration) (route.Seq, wire.Spans) {
	e := r.evidence[pong.Host]
	if e == nil {
		return 0, nil
	}
	seen := sighting{helper, askedAt, pong.Cursor, pong.Unwired, pong.IsEcho()}
	followsEcho := e.vouchers.complete(seen)
	e.vouchers.add(seen, leastVouchers)
	needed := max(1, min(leastVouchers, r.helpers)) // a lone helper misleads no other host: see LoneWord
	reachedAt := e.vouchers.since(needed)
	if reachedAt > e.reachedAt {
		e.reachedAt, e.lone = reachedAt, 0
		if needed == 1 {
			e.lone = e.vouchers[0].helper
		}
		e.forgetFailures()
	} else if !followsEcho || reachedAt == Never {
		return 0, nil
	}
	first, second := e.vouchers[0], e.vouchers[needed-1]
	return min(first.cursor, second.cursor), first.unwired.Union(second.unwired)
}

// Missed notes that a helper has had no pong from a suspect.
func (r *Reachability) Missed(h, helper route.HostID, askedAt, now time.Duration) {
	e := r.evidence[h]
	if e == nil || askedAt <= e.reachedAt {
		return
	}
	if len(e.deniers) == 0 {
		e.failingSince = askedAt
	}
	e.deniers.add(sighting{helper: helper, at: askedAt}, leastDeniers)

	// One helper is left out of the count, since a hostile one may never answer.
	needed := min(leastDeniers, r.helpers-1)
	if !e.unreachable && len(e.deniers) >= needed && askedAt+PingWait-e.failingSince >= r.span(now) {
		e.unreachable = true
		e.unreachableAt = now
	}
}

// noteRoundTrip notes how long a helper waited for a pong.
func (r *Reachability) noteRoundTrip(helper route.HostID, waited, now time.Duration) {
	if waited > latePong {
		r.late.add(sighting{helper: helper, at: now}, leastVouchers)
	}
	if waited > slowPong {
		r.noteSlowPong(helper, now)
	}
}

// noteSlowPong notes that a helper has had a pong that took longer than slowPong.
func (r *Reachability) noteSlowPong(helper route.HostID, now time.Duration) {
	r.slow.add(sighting{helper: helper, at: now}, leastVouchers)
}

// span returns how long pings must go on failing, by the round trips that enough helpers have lately seen.
func (r *Reachability) span(now time.Duration) time.Duration {
	switch {
	case now-r.slow.since(leastVouchers) < slowFailureSpan:
		return slowFailureSpan
	case now-r.late.since(leastVouchers) < slowFailureSpan:
		return lateFailureSpan
	}
	return failureSpan
}

// discountAfter forgets the failures that had not yet made a host unreachable at some time.
// It is for when the reflector and its helpers may have been the ones that were cut off.
func (r *Reachability) discountAfter(at time.Duration) {
	for _, e := range r.evidence {
		if !e.unreachable || e.unreachableAt > at {
			e.forgetFailures()
		}
	}
}

// fill adds what the pings have shown to a report. As with silence, only what
// was known at the time proven counts against a host (rule 4).
func (r *Reachability) fill(v *wire.Verdicts, proven time.Duration) {
	r.complete = v.Complete
	r.up = v.Up
	r.failedSince, r.loneWord = proven, LoneWord{}
	for h := range r.suspects.All() {
		switch e := r.evidence[h]; {
		case v.Up.Has(h):
		case e.reachedAt+Hold > proven && e.reachedAt >= r.staleBefore:
			v.Headless.Add(h)
			if e.lone != 0 {
				r.loneWord.add(h, e.lone)
			}
		case e.unreachable && e.unreachableAt <= proven:
			v.Unreachable.Add(h)
			r.failedSince = min(r.failedSince, e.deniers.since(min(2, len(e.deniers))))
		case r.helpers > 0:
			v.Pinging = true
		}
	}
}

// LoneWord returns that of the last report.
func (r *Reachability) LoneWord() LoneWord { return r.loneWord }

// FailedSince returns a time since which pings have failed to reach each host that the
// last report lists as unreachable. A session that began before then may be told of them at
// once: the end of a cut that let its host in would have let the pings through (rule 6).
func (r *Reachability) FailedSince() time.Duration { return r.failedSince }

// ForgetEchoes drops the evidence that rests on a kernel's echo. It is for a new epoch:
// that kernel may deliver to VMs of the history that was given up.
func (r *Reachability) ForgetEchoes() {
	for _, e := range r.evidence {
		if slices.ContainsFunc(e.vouchers, func(s sighting) bool { return s.echo }) {
			*e = evidence{reachedAt: Never, failingSince: Never, unreachableAt: Never}
		}
	}
}
