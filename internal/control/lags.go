package control

import (
	"maps"
	"time"
)

// lags tells commands that were just made from those that a server applies late, as after a
// restart or a freeze. Only the former say how fast tenants are writing.
//
// A command bears the date of the server that made it, which may be wrong. So one that
// seems late, or early, still counts if others have been arriving with the same lag for
// a while. In a replay the lag shrinks fast, and no value of it lasts.
type lags struct {
	seen map[time.Duration]span // by the lag, in whole seconds
}

// A span is a time in which commands kept arriving.
type span struct{ first, last time.Time }

const (
	steadyAfter = 2 * time.Second
	steadyGap   = time.Second // a longer pause ends a span
	mostLags    = 64
)

// isNew reports whether a command with that date, which is applied now, was just made.
func (l *lags) isNew(made, now time.Time) bool {
	lag := now.Sub(made).Truncate(time.Second)
	if lag.Abs() < requestLimit {
		return true
	}
	s, known := l.seen[lag]
	if !known && len(l.seen) >= mostLags {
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
