package fleet

import (
	"context"
	"maps"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host that has been silent for 1.5 s is not yet down, and may only be dialling another reflector. To refuse
// it a VM would fail a valid write, and to give it one might leave that VM unreachable. So the write waits to see.
// It also waits for the log to follow the reflectors, so that its answer agrees with the state that the client last read.

// longestSilentWait is the rest of a host's hold time, and a keepalive for the news to come.
const longestSilentWait = liveness.Hold - liveness.Recent + liveness.Keepalive

// AwaitSilent waits until none of the hosts is in doubt: each is heard again, or is absent. It waits for the
// log to decide on a host only if followsLog is set, since a server that only forwards writes would never see that.
func (f *Fleet) AwaitSilent(ctx context.Context, hosts []route.HostID, followsLog bool) {
	f.lockCurrent()
	defer f.mu.Unlock()
	limit := time.Now().Add(longestSilentWait)
	for _, h := range hosts {
		if _, noted := f.silentUntil[h]; !noted && f.inDoubt(h) {
			f.silentUntil[h] = limit
		}
	}
	for _, h := range hosts {
		for ctx.Err() == nil {
			until := f.silentUntil[h]
			if followsLog && f.tally.DecisionDue(h) { // every write waits for that, and not only the first
				f.undecided[h] = true
				until = limit
			}
			if !time.Now().Before(until) || until.After(limit) {
				break
			}
			f.sleepUntil(ctx, until)
		}
	}
}

// sleepUntil releases mu until a time, or until the doubt about some host ends.
func (f *Fleet) sleepUntil(ctx context.Context, until time.Time) {
	ended := f.silenceEnded.Wait()
	f.mu.Unlock()
	defer f.mu.Lock()
	select {
	case <-ended:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
}

func (f *Fleet) inDoubt(h route.HostID) bool { return f.tally.Silent(h) || f.tally.Disputed(h) }

// endSilences wakes the writes whose hosts are in doubt no more. One that stays silent or disputed
// is waited for only once: it is up by the word of a reflector that this server does not hear.
func (f *Fleet) endSilences() {
	before := len(f.silentUntil) + len(f.undecided)
	maps.DeleteFunc(f.silentUntil, func(h route.HostID, _ time.Time) bool { return !f.inDoubt(h) })
	maps.DeleteFunc(f.undecided, func(h route.HostID, _ bool) bool { return !f.tally.DecisionDue(h) })
	if len(f.silentUntil)+len(f.undecided) < before {
		f.silenceEnded.Raise()
	}
}

// SilentHostsAwaited returns how many hosts in doubt have held up a write.
func (f *Fleet) SilentHostsAwaited() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.silentUntil)
}
