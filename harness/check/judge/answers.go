package judge

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/record"
)

// answer judges one attempt by what the faults allowed its server to do.
func (j *judge) answer(a *record.Attempt) {
	if a.Sent < j.run.Began {
		return
	}
	s, c := j.schedule, a.Server-1
	story := func(what string) func() string {
		return func() string { return what + "\n  " + j.attemptLine(a) }
	}
	// A server gets a moment to open its port.
	upUntil := func(t record.Time) bool {
		return s.surely(a.Sent.Add(-settle), t, func(st *state) bool { return st.runs(node(c)) })
	}
	calm := func(st *state) bool { return !st.flooded }
	due := a.Sent.Add(answerWithin)
	if a.Flooding && !s.surely(a.Sent, due, calm) { // a flood swamps its own client too
		if a.Answered > due && a.Answered <= due.Add(a.Queued) && upUntil(due) {
			j.verdict.SlowInFlood++
		}
		due = due.Add(a.Queued)
	}
	if a.Answered > due && upUntil(due) {
		j.check(Available, a.Sent, false, story("A running server did not answer within 5 s."))
		return
	}
	if a.Status == 0 && !a.Abandoned && upUntil(a.Answered) {
		j.check(Available, a.Sent, false, story("A running server ended a request without an answer."))
		return
	}
	if a.Verb == record.Read || a.Abandoned {
		return
	}

	isolated := func(st *state) bool { return st.isolated.has(c) }
	switch {
	case s.surely(a.Sent.Add(-settle), a.Answered, isolated) && upUntil(a.Answered):
		j.check(Majority, a.Sent, a.Status == http.StatusServiceUnavailable,
			story("A server that had been without a majority for 3 s did not answer a write with 503."))
	case s.surely(a.Sent, a.Answered, isolated) && a.Status != 0:
		j.check(Majority, a.Sent, !a.Succeeded(), story("A server that reached no majority acknowledged a write."))
	}

	flooded := !s.surely(a.Sent.Add(-settle), a.Answered, calm)
	duty := s.quorum.during(a.Sent, a.Answered)
	switch {
	case a.Status == http.StatusTooManyRequests && flooded:
		j.check(Available, a.Sent, a.RetryAfter, story("A 429 did not say when to try again."))
	case !duty.serving.has(c) && !duty.waiting.has(c):
		if duty.promised.has(c) && (a.Status == 0 || a.Status >= http.StatusInternalServerError) {
			j.verdict.TooFewReflectors++
		}
	case !duty.serving.has(c) && a.Status == http.StatusServiceUnavailable:
		j.verdict.AwaitedRecords++
		j.check(Available, a.Sent, duty.awaitedIn(a.Detail),
			story("A majority that may wait, for a control server or an emptied reflector, named neither in its 503."))
	case a.Code == api.CodeAddressUnfit && j.unusable(a.Request): // only valid writes are owed
	case a.Code == api.CodeHostDown:
		if s.connected(a.Host, a.Sent, a.Answered) {
			j.check(Available, a.Sent, false, story("A write was refused because its host was down, and that host was connected."))
		}
	default:
		// Whether a conflict was real is for the saved promise to say.
		served := a.Succeeded() || a.Status == http.StatusNotFound || a.Status == http.StatusConflict || a.Status == http.StatusPreconditionFailed
		j.check(Available, a.Sent, served, story("A write failed although a majority had been in touch for 3 s."))
	}
}

var serverName = regexp.MustCompile(`\b(control|reflector)-[1-9][0-9]?\b`)

// awaitedIn reports whether a text names a node that the waiting servers await.
func (d duty) awaitedIn(text string) bool {
	return slices.ContainsFunc(serverName.FindAllString(text, -1), func(name string) bool {
		i := int(record.ID(name)) - 1
		if strings.HasPrefix(name, "control") {
			return d.away.has(i)
		}
		return d.emptied.has(i)
	})
}

// unusable reports whether a request chose an address that its tenant is known
// not to have: one outside the CIDR, or its first or last. Only a trace does that.
func (j *judge) unusable(r record.Request) bool {
	cidr, known := j.run.CIDRs[r.Tenant]
	if !known || !r.Address.IsValid() {
		return false
	}
	return !cidr.Contains(r.Address) || r.Address == cidr.Addr() || !cidr.Contains(r.Address.Next())
}
