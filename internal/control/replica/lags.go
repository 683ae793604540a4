package replica

import (
	"maps"
	"time"
)

// A replayDetector tells commands that were just made from those that a server applies late, as after a
// restart or a freeze. Only the former say how fast tenants are writing.
//
// A command's lag is the time from its date to when it is applied. That date is by the clock of the
// server that made it, which may be wrong. So a command that seems late, or early, still counts if others
// have been arriving with the same lag for a while. In a replay the lag shrinks fast, and no value of it lasts.
type replayDetector struct {
	seen map[time.Duration]span // by the lag, in whole seconds

	last time.Duration // the lag of the last command, or zero if it was early
	// behind is set when the lag jumps, as after a freeze, and until a command comes in time or with a steady lag.
	// A lag that grows by degrees does not set it: that is what a flood causes.
	behind bool
}

// A span is a time in which commands kept arriving.
type span struct{ first, last time.Time }

const (
	steadyAfter = 2 * time.Second
	steadyGap   = time.Second // a longer pause ends a span
	maxLags     = 64

	// longestBurst is how much of the writes a server may apply at once and still count in the rates. It is half
	// of the second by which admission lets writes be ahead, so such a burst gets no write refused.
	longestBurst = 500 * time.Millisecond
)

// classify takes a command with that date, which is applied now. It is recent if it was made in the
// last few seconds, and missed if this server applies it late because it is catching up.
func (l *replayDetector) classify(made, now time.Time) (recent, missed bool) {
	lag := now.Sub(made)
	steady := l.isSteady(lag.Truncate(time.Second), now)
	if steady || lag <= longestBurst {
		l.behind = false
	} else if lag-l.last > longestBurst {
		l.behind = true
	}
	l.last = max(lag, 0)
	return steady || lag.Abs() < RequestLimit, l.behind
}

// isSteady notes a command's lag, and reports whether others have kept arriving with it.
func (l *replayDetector) isSteady(lag time.Duration, now time.Time) bool {
	s, known := l.seen[lag]
	if !known && len(l.seen) >= maxLags {
		maps.DeleteFunc(l.seen, func(_ time.Duration, s span) bool {
			return s.last.Sub(s.first) < steadyAfter || now.Sub(s.last) > steadyGap
		})
	}
	if now.Sub(s.last) > steadyGap {
		s.first = now
	}
	s.last = now
	if l.seen == nil {
		l.seen = map[time.Duration]span{}
	}
	l.seen[lag] = s
	return s.last.Sub(s.first) >= steadyAfter
}
