package control

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host that has been silent for 1.5 s is not yet down, and may only be dialling another reflector. To refuse
// it a VM would fail a valid write, and to give it one might leave that VM unreachable. So the write waits to see.
// It also waits for the log to follow the reflectors, so that its answer agrees with the state that the client last read.

// longestSilentWait is the rest of a host's hold time, and a keepalive for the news to come.
const longestSilentWait = liveness.Hold - liveness.Recent + liveness.Keepalive

// awaitSilentHosts holds up starts and moves until their hosts are heard again, or are absent.
// It refuses them if a host should be absent, and the log, which does not say so, would accept them.
func (s *server) awaitSilentHosts(ctx context.Context, ops []api.Op) *api.Problem {
	var hosts []route.HostID
	s.machine.read(func(state *intent.State) {
		for _, op := range ops {
			if op.Verb == api.Start || op.Verb == api.Move {
				hosts = append(hosts, state.HostID(op.Host))
			}
		}
	})
	if s.fleet.awaitSilent(ctx, hosts) {
		return nil
	}
	return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority,
		"a host of this request is not up, and no majority has confirmed that: try another control server, or again shortly")
}

// awaitSilent returns false if one of the hosts was due to become absent at both ends of the wait.
func (f *fleet) awaitSilent(ctx context.Context, hosts []route.HostID) (decided bool) {
	f.lockCurrent()
	defer f.mu.Unlock()
	limit := time.Now().Add(longestSilentWait)
	leaving := func(h route.HostID) bool { return f.tally.DecisionDue(h) && !f.tally.Absent(h) }
	var wereLeaving []route.HostID
	for _, h := range hosts {
		if _, noted := f.silentUntil[h]; !noted && f.inDoubt(h) {
			f.silentUntil[h] = limit
		}
		if leaving(h) {
			wereLeaving = append(wereLeaving, h)
		}
	}
	for _, h := range hosts {
		for ctx.Err() == nil {
			until := f.silentUntil[h]
			if f.tally.DecisionDue(h) { // every write waits for that, and not only the first
				until = limit
			}
			if !time.Now().Before(until) || until.After(limit) {
				break
			}
			f.sleepUntil(ctx, until)
		}
	}
	return !slices.ContainsFunc(wereLeaving, leaving)
}

// sleepUntil releases mu until a time, or until the doubt about some host ends.
func (f *fleet) sleepUntil(ctx context.Context, until time.Time) {
	ended := f.silenceEnded.wait()
	f.mu.Unlock()
	defer f.mu.Lock()
	select {
	case <-ended:
	case <-time.After(time.Until(until)):
	case <-ctx.Done():
	}
}

func (f *fleet) inDoubt(h route.HostID) bool {
	return f.tally.Silent(h) || f.tally.Disputed(h) || f.tally.DecisionDue(h)
}

// endSilences wakes the writes whose hosts are in doubt no more. One that stays silent or disputed
// is waited for only once: it is up by the word of a reflector that this server does not hear.
func (f *fleet) endSilences() {
	before := len(f.silentUntil)
	maps.DeleteFunc(f.silentUntil, func(h route.HostID, _ time.Time) bool { return !f.inDoubt(h) })
	if len(f.silentUntil) < before {
		f.silenceEnded.raise()
	}
}
