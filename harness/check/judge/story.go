package judge

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// storyLines is the most changes, attempts or faults that a story lists.
const storyLines = 8

// clock gives a time as seconds into the timed part.
func (j *judge) clock(t record.Time) string {
	return fmt.Sprintf("%.3fs", t.Sub(j.run.Began).Seconds())
}

func (j *judge) probeStory(o *observation, what string) string {
	story := fmt.Sprintf("%s\n  Probe from host-%d, sent at %s (%s):", what, o.From, j.clock(o.Sent), o.Sent.Wall())
	for _, r := range o.Reports {
		story += fmt.Sprintf("\n    +%.1f ms  %s", r.After.Seconds()*1000, reportLine(r))
	}
	if !o.Complete() {
		story += "\n    and no more reports"
	}
	return story + j.lifeLines(o.life, o.ended)
}

func reportLine(r record.Report) string {
	did := fmt.Sprintf("action %d", r.Action)
	switch r.Action {
	case record.Forwarded:
		did = fmt.Sprintf("forwarded to host-%d", r.Next)
	case record.Delivered:
		did = fmt.Sprintf("delivered to tenant %d", r.Tenant)
	case record.NoRoute:
		did = "had no route"
	case record.NoSuchVM:
		did = "had no such VM"
	case record.NotReady:
		did = "was not ready"
	}
	return fmt.Sprintf("hop %d: host-%d %s, seq %d", r.Hop, r.Host, did, r.Seq)
}

// lifeLines tells an address's history up to a time.
func (j *judge) lifeLines(l *life, until record.Time) string {
	if len(l.changes) == 0 {
		return fmt.Sprintf("\n  Tenant %d never had a VM at %s.", l.tenant, l.ip)
	}
	lines := fmt.Sprintf("\n  History of %s in %s (tenant %d):", l.ip, l.tenantName, l.tenant)
	last := max(0, l.possible(until))
	for i := max(0, last+1-storyLines); i <= last; i++ {
		c, outcome := l.changes[i], "never answered"
		if c.known != never {
			outcome = "known saved at " + j.clock(c.known)
		}
		lines += fmt.Sprintf("\n    %s, sent at %s, %s", l.changeName(i), j.clock(c.earliest), outcome)
	}
	return lines
}

func (l *life) changeName(i int) string {
	if i == unused {
		return "the unused address"
	}
	c := l.changes[i]
	number, what := fmt.Sprintf("seq %d", c.seq), fmt.Sprintf("on host-%d", c.host)
	if c.doubtful {
		number = "a change after " + number
	}
	if c.stop() {
		what = "stopped"
	}
	return fmt.Sprintf("%s (%s %s)", number, c.vm, what)
}

func (j *judge) attemptLine(a *record.Attempt) string {
	line := fmt.Sprintf("%s (%s) to %s, control-%d: %s %s/%s", j.clock(a.Sent), a.Sent.Wall(), j.clock(a.Answered), a.Server, a.Verb, a.Tenant, a.VM)
	if a.Host != 0 {
		line += fmt.Sprintf(" on host-%d", a.Host)
	}
	if a.IfMatch != 0 {
		line += fmt.Sprintf(" if seq %d", a.IfMatch)
	}
	if a.Key != "" {
		line += ", key " + a.Key
	}
	if a.Queued > 100*time.Millisecond {
		line += fmt.Sprintf(", %.1f s in the client", a.Queued.Seconds())
	}
	switch {
	case a.Succeeded():
		return fmt.Sprintf("%s: %d, %s on host-%d, seq %d", line, a.Status, a.Got.Address, a.Got.Host, a.Got.Seq)
	case a.Status != 0:
		return strings.TrimSpace(fmt.Sprintf("%s: %d %s %s", line, a.Status, a.Code, a.Detail))
	}
	return fmt.Sprintf("%s: no answer (%s)", line, a.Error)
}

// faultsUntil lists the last faults before a time.
func (j *judge) faultsUntil(t record.Time) string {
	var lines []string
	for _, f := range j.schedule.faults {
		if f.Begin > t {
			break
		}
		lines = append(lines, fmt.Sprintf("\n    %s  %s", j.clock(f.Begin), f))
	}
	if len(lines) == 0 {
		return "\n  No fault so far."
	}
	return "\n  Faults:" + strings.Join(lines[max(0, len(lines)-storyLines):], "")
}
