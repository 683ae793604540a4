package control

import (
	"context"
	"maps"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host that has been silent for 1.5 s is not yet down, and may only be dialling another reflector. To refuse
// it a VM would fail a valid write, and to give it one might leave that VM unreachable. So the write waits to see.

// longestSilentWait is the rest of a host's hold time, and a keepalive for the news to come.
const longestSilentWait = liveness.Hold - liveness.Recent + liveness.Keepalive

// awaitSilentHosts holds up starts and moves until their hosts are heard again, or are known not to be up.
func (s *server) awaitSilentHosts(ctx context.Context, ops []api.Op) {
	var hosts []route.HostID
	s.machine.read(func(state *intent.State) {
		for _, op := range ops {
			if op.Verb == api.Start || op.Verb == api.Move {
				hosts = append(hosts, state.HostID(op.Host))
			}
		}
	})
	s.fleet.awaitSilent(ctx, hosts)
}

func (f *fleet) awaitSilent(ctx context.Context, hosts []route.HostID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	limit := time.Now().Add(longestSilentWait)
	for _, h := range hosts {
		if _, noted := f.silentUntil[h]; !noted && f.tally.Silent(h) {
			f.silentUntil[h] = limit
		}
	}
	for _, h := range hosts {
		for until := f.silentUntil[h]; time.Now().Before(until) && !until.After(limit) && ctx.Err() == nil; until = f.silentUntil[h] {
			decided := f.silenceEnded.wait()
			f.mu.Unlock()
			select {
			case <-decided:
			case <-time.After(time.Until(until)):
			case <-ctx.Done():
			}
			f.mu.Lock()
		}
	}
}

// endSilences wakes the writes whose hosts are silent no more. One that stays so is waited for only
// once: it is up by the word of a reflector that this server does not hear.
func (f *fleet) endSilences() {
	before := len(f.silentUntil)
	maps.DeleteFunc(f.silentUntil, func(h route.HostID, _ time.Time) bool { return !f.tally.Silent(h) })
	if len(f.silentUntil) < before {
		f.silenceEnded.raise()
	}
}
