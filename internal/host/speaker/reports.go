package speaker

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// lostReports are the last reports of sessions that have ended. Each counts for as long
// as it would have if its reflector had only gone silent (rule 7). The hosts that it
// lists may have had no other reflector, and need that time to dial one.
type lostReports []lostReport

type lostReport struct {
	*wire.Verdicts // may be nil
	until          time.Duration
}

// keep adds a report, and forgets those that have expired.
func (l *lostReports) keep(report *wire.Verdicts, until, now time.Duration) {
	*l = append(*l, lostReport{report, until})
	*l = slices.DeleteFunc(*l, func(r lostReport) bool { return now >= r.until })
}

// with returns the reports of the live sessions, and those of these that still count.
func (l lostReports) with(live []*wire.Verdicts, now time.Duration) []*wire.Verdicts {
	all := slices.Clip(live)
	for _, r := range l {
		if now < r.until {
			all = append(all, r.Verdicts)
		}
	}
	return all
}
