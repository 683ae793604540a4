package control

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/rollback"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// A checkRig runs the start-up check of control-1 on a simulated clock. The test plays the other two servers.
type checkRig struct {
	*testing.T
	*rollback.Guard
	machine *replica.Machine
	fleet   *fleet.Fleet
	log     *memoryLog
	skips   atomic.Uint64
	term    atomic.Uint64 // in which the store says that a check has passed

	mu    sync.Mutex
	peers map[string]fakePeer // those that answer
}

type fakePeer struct {
	started time.Time
	leader  string
	checked bool
}

func withCheckRig(t *testing.T, test func(*checkRig)) {
	authority := must(pki.NewAuthority())
	creds := must(authority.Issue(pki.Identity{Role: pki.Control, Name: "control-1", ID: 1}, "127.0.0.1"))
	members := roster.Roster{Version: 1,
		Controls: roster.Members{
			{Name: "control-1", ID: 1, Addr: "127.0.0.1:1"}, {Name: "control-2", ID: 2, Addr: "127.0.0.1:2"}, {Name: "control-3", ID: 3, Addr: "127.0.0.1:3"}},
		Reflectors: roster.Members{{Name: "reflector-1", ID: 1, Addr: "127.0.0.1:4"}}}
	dir := t.TempDir()
	must(0, node.Create(dir, node.Contents{Credentials: creds, Roster: members, ProbeKey: []byte{1}, Authority: authority}))
	cfg := Config{Node: must(node.Open(dir, pki.Control)), ShareBits: 12, Logger: slog.New(slog.DiscardHandler)}
	must(0, node.WriteFile(filepath.Join(dir, node.StartedFile), nil)) // so the server below has restarted

	synctest.Test(t, func(t *testing.T) {
		s := newServer(cfg)
		r := &checkRig{T: t, machine: s.machine, fleet: s.fleet, log: &memoryLog{machine: s.machine}, peers: map[string]fakePeer{}}
		check := s.checkConfig(r.skips.Load)
		check.EndWithholding = func(uint64) uint64 { return r.term.Load() }
		r.Guard = rollback.New(r.log, check)
		s.attach(r.Guard, session.Dialer{})
		ask := func(ctx context.Context, m roster.Member) *health.SelfReport {
			if m.Name == cfg.Node.Name {
				return s.health.AskServer(ctx, m)
			}
			return r.answerOf(m.Name)
		}
		go r.Guard.Run(t.Context(), ask)
		test(r)
	})
}

func (r *checkRig) answerOf(name string) *health.SelfReport {
	r.mu.Lock()
	defer r.mu.Unlock()
	peer, answers := r.peers[name]
	if !answers {
		return nil
	}
	p := &health.SelfReport{Checked: peer.checked, Uptime: time.Since(peer.started)}
	p.Leader = peer.leader
	return p
}

func (r *checkRig) setPeer(name string, peer fakePeer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.peers[name] = peer
}

// restartPeer has a server start now, and follow this one.
func (r *checkRig) restartPeer(name string) {
	r.setPeer(name, fakePeer{started: time.Now(), leader: "control-1"})
}

func (r *checkRig) reflectorSays(m wire.ClaimsSent) {
	r.fleet.Update(func(p *publisher.Publisher) { p.Hearing.ClaimsSent(1, m) })
}

// passesAfter fails unless the check ends that long from now, give or take a few of its ticks.
func (r *checkRig) passesAfter(want time.Duration) {
	r.Helper()
	began := time.Now()
	for !r.Checked() && time.Since(began) < time.Minute {
		time.Sleep(time.Millisecond)
	}
	took := time.Since(began)
	if took < want || took > want+4*rollback.CheckEvery {
		r.Fatalf("the check passed after %v, and should after %v", took, want)
	}
}

// The server has listened for long, but could not end its check for want of a majority.
// Then another server and the reflector come back, perhaps from snapshots.
func TestTimeSpentBeforeARollbackDoesNotCountForIt(t *testing.T) {
	for name, said := range map[string]wire.ClaimsSent{"listened": {Listened: true}, "kept running": {Listened: true, Current: true}} {
		t.Run("the reflector had "+name, func(t *testing.T) {
			withCheckRig(t, func(r *checkRig) {
				r.log.failAfter(0, store.ErrNoMajority)
				r.reflectorSays(said)
				time.Sleep(10 * time.Second)

				r.restartPeer("control-2")
				r.skips.Add(1)
				r.log.failAfter(0, nil)
				r.passesAfter(lineage.ListenTime)
			})
		})
	}
}

func TestASecondRollbackDuringTheCheckBeginsItAgain(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.reflectorSays(wire.ClaimsSent{Listened: true})
		r.restartPeer("control-2")
		r.skips.Add(1)
		time.Sleep(2 * time.Second)

		r.restartPeer("control-2")
		r.skips.Add(1)
		r.passesAfter(lineage.ListenTime)
	})
}

// Writes are owed 3 s after the others have started, however long their election took.
func TestTheCheckCountsFromTheLastStartAndNotFromTheElection(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.setPeer("control-2", fakePeer{checked: true})
		r.setPeer("control-3", fakePeer{checked: true})
		r.passesAfter(0)
		time.Sleep(10 * time.Second)

		const election = 1100 * time.Millisecond
		r.restartPeer("control-2")
		r.restartPeer("control-3")
		time.Sleep(election)
		r.skips.Add(1)
		r.passesAfter(lineage.ListenTime - election)
	})
}

// control-2 has restarted and votes, but misses the poll. control-3 has run for long, and follows no leader.
func TestAServerOutsideTheMajorityDoesNotShortenTheCheck(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.reflectorSays(wire.ClaimsSent{Listened: true})
		r.setPeer("control-3", fakePeer{started: time.Now()})
		time.Sleep(10 * time.Second)
		r.skips.Add(1)
		r.passesAfter(lineage.ListenTime)
	})
}

// The other two see this server's skip only in the election. One of them may have
// missed the survey, and the other may lack a write that this server has lost.
func TestChecksPassedBeforeTheElectionDoNotVouchForASkip(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.log.leaderless.Store(true)
		r.skips.Add(1)
		r.setPeer("control-2", fakePeer{checked: true})
		r.setPeer("control-3", fakePeer{checked: true})
		time.Sleep(time.Second)
		if r.Checked() {
			r.Fatal("servers that cannot have seen the skip ended the check")
		}
		r.log.leaderless.Store(false)
		r.passesAfter(0)
	})
}

func TestARequestWaitsAcrossASkipOfTerms(t *testing.T) {
	withCheckRig(t, func(r *checkRig) {
		r.reflectorSays(wire.ClaimsSent{Listened: true})
		r.restartPeer("control-2")
		time.Sleep(time.Second)
		time.AfterFunc(500*time.Millisecond, func() { r.skips.Add(1) })
		if err := r.Barrier(r.Context()); err != nil {
			r.Fatal(err)
		}
	})
}
