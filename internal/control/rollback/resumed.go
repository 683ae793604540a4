package rollback

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-mobile/perch/internal/store"
)

// A server that is resumed from a snapshot of its memory does not restart, and sees only a long freeze.
// If all were resumed, what they save next takes the seqs of lost changes. The sums of the history tell
// those apart for a while, and a new branch does for good. So every long freeze is followed by one.
type thawBranch struct {
	lastThaw func(now time.Time) time.Time // see replica.Uptime.LastThaw
	turn     chan struct{}                 // held while covered is read or changed
	covered  time.Time                     // the last thaw after which a branch was begun
}

// branchAfterThaw returns nil once a branch has been begun since the server's last long freeze.
// It must come before any command that may make a change. Its error says that this was not saved.
func (l *Guard) branchAfterThaw(ctx context.Context) error {
	thawed := l.thaw.lastThaw(time.Now())
	if thawed.IsZero() {
		return nil
	}
	select {
	case l.thaw.turn <- struct{}{}:
		defer func() { <-l.thaw.turn }()
	case <-ctx.Done():
		return l.WhyRefused()
	}
	if !thawed.After(l.thaw.covered) {
		return nil
	}
	if err := l.commit(ctx, newBranch(true)); errors.Is(err, store.ErrUnknown) {
		return l.WhyRefused()
	} else if err != nil {
		return err
	}
	l.thaw.covered = thawed
	return nil
}
