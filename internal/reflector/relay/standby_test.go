package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestKeepalivesThatLeftTogetherSpreadOut(t *testing.T) {
	const hosts = 4000
	inBeat := map[time.Duration]int{}
	for id := range route.HostID(hosts) {
		next := nextKeepalive(id, time.Hour)
		inBeat[next/beat]++
		if wait := next - time.Hour; wait <= keepaliveLead || wait > keepaliveLead+liveness.Keepalive {
			t.Fatalf("host %d waits for %v", id, wait)
		}
		if again := nextKeepalive(id, next-keepaliveLead); again != next+liveness.Keepalive {
			t.Fatalf("leaving early took host %d from its phase, by %v", id, again-next-liveness.Keepalive)
		}
	}
	for _, n := range inBeat {
		if even := hosts / int(liveness.Keepalive/beat); n > even+even/10 {
			t.Errorf("%d are due in one beat", n)
		}
	}
}

// watcher is reflector 1 or 2. The other keeps up, and reflector 3 has stalled.
func watcher(id uint32) *Relay {
	stalled := &peerSession{id: 3, cursor: 5}
	for _, host := range []route.HostID{3, 6, 9, 12} {
		stalled.fed.Add(host)
	}
	return &Relay{
		Config: Config{ID: id}, now: time.Second, standby: standby{due: 10},
		peers: []*peerSession{{id: 3 - id, cursor: 10, fed: route.HostSet{0b110}}, stalled},
	}
}

func TestTheHostsOfAStalledPeerAreSharedOutAndThenAlertedByAll(t *testing.T) {
	for id, share := range map[uint32][]route.HostID{1: {6, 12}, 2: {3, 9}} {
		r := watcher(id)
		for i, want := range [][]route.HostID{share, nil, {3, 6, 9, 12}} {
			if got := slices.Collect(r.toAlert().All()); !slices.Equal(got, want) {
				t.Errorf("in beat %d reflector %d alerts %v; want %v", i, id, got, want)
			}
			r.now += beat
		}
	}
}

func TestAReflectorDoesNotBlameItsPeersForItsOwnStall(t *testing.T) {
	r := watcher(1)
	r.standby.past = []milestone{{at: r.now - 3*beat}}
	if r.beatHosts(); r.peers[1].behindSince != 0 {
		t.Error("it holds a peer to be behind before it has read that peer's news")
	}
}
