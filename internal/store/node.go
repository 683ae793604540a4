package store

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
)

const (
	// silence is the election timeout: a server without a leader stands after one to two
	// of these. A failed leader is usually replaced sooner: see failover.
	silence = 200 * time.Millisecond
	// raftTimeout is what the library's own timers are set to: see election.go. A server
	// that has not run for this long counts as frozen, and if it was the leader, it steps down.
	raftTimeout = time.Second
	// never is the silence that a server below its floor puts up with.
	never = 100 * 365 * 24 * time.Hour
	// watchEvery paces a node's chores, and so the notes that trail the log.
	watchEvery = 50 * time.Millisecond
	// leastSnapshot is the smallest weight of log that is worth a snapshot.
	leastSnapshot = 8 << 20
)

var errStopped = errors.New("this server takes no part in Raft at present")

// node is one run of Raft on this server's disk. It ends when the store closes
// or the disk fails, and from that instant says nothing more to anyone.
type node struct {
	store   *Store
	id      guard.Run
	disk    *storage
	commits *commitRecord
	ctx     context.Context
	stop    context.CancelCauseFunc

	// filesOpen is read-locked by [node.useFiles], and locked while the files are closed.
	filesOpen sync.RWMutex

	// floor is nil once the log has reached it. It and raft are set before started.
	floor   atomic.Pointer[guard.Mark]
	raft    *raft.Raft
	started atomic.Bool

	inbox     chan raft.RPC
	heard     atomic.Pointer[time.Time]  // when a leader last spoke
	heardAt   atomic.Int64               // the same in running time
	announced atomic.Pointer[leadership] // who that was: see announcedLeader
	incoming  incomingSnapshot
	parts     incomingEntry
	logGrew   monitor

	gates       gates
	fences      fences
	forks       forkGuard
	skip        termSkip // set before started
	clock       runningClock
	lease       lease
	elections   electionTimer
	round       electionRound
	failover    failover
	notary      *notary
	yields      atomic.Int64 // a duration: see warnOfSlowElection
	otherDisks  otherDisks
	limits      sync.Map // a *messageLimit for each *link.Link
	uncommitted budget
	changing    chan struct{} // held by whoever changes the roster
	tuning      sync.Mutex    // held by whoever changes Raft's settings
}

func openNode(s *Store) (n *node, err error) {
	if s.claim != nil {
		if err := s.claim(s.dir); err != nil {
			return nil, err
		}
	}
	n = &node{store: s, id: guard.Run(rand.Uint64() | 1), inbox: make(chan raft.RPC, 1), changing: make(chan struct{}, 1)}
	n.ctx, n.stop = context.WithCancelCause(s.ctx)
	n.heard.Store(new(time.Time))
	n.notary = newNotary(n)
	n.forks.node = n
	n.failover.node = n
	n.elections.node = n
	n.elections.wait.Store(int64(silence))
	if n.disk, err = openStorage(s.dir, s.logger, n.stop); err != nil {
		n.stop(err)
		return nil, err
	}
	n.disk.onNewTerm = n.countSkip
	n.disk.onAppend = n.noteLogGrew
	err = checkStored(s.machine.machine, n.disk)
	if err == nil {
		n.commits, err = openCommitRecord(n.disk, s.machine)
	}
	if err != nil {
		n.disk.close()
		n.stop(err)
		return nil, err
	}
	n.disk.unchecked = s.machine.withholding.current
	s.publish(n.disk.loadSeatings())
	return n, nil
}

// running returns the node, if it takes part in Raft.
func (s *Store) running() *node {
	if n := s.node.Load(); n != nil && n.started.Load() && n.ctx.Err() == nil {
		return n
	}
	return nil
}

// following reports whether Raft's idea of the leader can be relied on to change with the leader.
func (s *Store) following() bool {
	n := s.running()
	return n != nil && !n.disk.hangs()
}

// run returns why the node ended.
func (n *node) run() error {
	defer n.closeFiles()
	floor, members, err := n.findFloor()
	if err == nil {
		err = n.startRaft(floor, members)
	}
	if err != nil {
		n.stop(err)
		return err
	}
	var chores sync.WaitGroup
	chores.Go(func() {
		n.catchUp()
		n.endDoubt()
		n.compact()
	})
	chores.Go(func() { n.commits.follow(n.ctx, n.disk) })
	chores.Go(n.steward)
	chores.Go(func() { n.clock.run(n.ctx) })
	chores.Go(n.sendHeartbeats)
	chores.Go(n.elections.run)
	chores.Go(n.watchRound)
	chores.Go(n.failover.run)
	chores.Go(n.yieldWhenSlow)
	chores.Go(n.yieldWhenBadlyPlaced)
	chores.Go(n.awaitOverride)
	n.watch()
	n.raft.Shutdown().Error()
	chores.Wait()
	n.forks.dropUnconfirmed()
	return context.Cause(n.ctx)
}

// useFiles runs use, unless the node has ended. Calls from other servers
// can outlast the node, so they must come through here to touch the data directory.
func (n *node) useFiles(use func() error) error {
	n.filesOpen.RLock()
	defer n.filesOpen.RUnlock()
	if n.ctx.Err() != nil {
		return errStopped
	}
	return use()
}

// closeFiles waits for those who use the files. The node must have ended.
func (n *node) closeFiles() {
	n.filesOpen.Lock()
	defer n.filesOpen.Unlock()
	n.commits.cell.Close()
	n.disk.close()
}

func (n *node) startRaft(floor guard.Mark, members roster.Roster) (err error) {
	if err := n.disk.abstainThrough(max(floor.Term, 1)); err != nil {
		return err
	}
	// If nobody has come further, the founders all begin their logs with the same
	// entry. Any other empty log waits to be filled by a leader.
	first := &raft.Log{Index: 1, Term: 1, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(configurationOf(members))}
	founder := members.Controls.Counted().Index(n.store.name) >= 0
	if founder && n.disk.current().Last.Index == 0 && floor.Admits(guard.Position{Term: first.Term, Index: first.Index}) {
		if err := n.disk.StoreLog(first); err != nil {
			return err
		}
	}
	n.floor.Store(&floor)

	config := raft.DefaultConfig()
	config.LocalID = raft.ServerID(n.store.name)
	config.Logger = raftLogger(n.store.logger)
	config.HeartbeatTimeout, config.LeaderLeaseTimeout = raftTimeout, raftTimeout
	config.ElectionTimeout = longestRound // after which the library forgets the votes
	if !floor.Admits(n.disk.current().Last) {
		// Until catchUp. A log this short may end at a roster of this server alone,
		// which would elect itself with no message for the transport to stop.
		config.HeartbeatTimeout, config.ElectionTimeout = never, never
	}
	config.CommitTimeout = silence / 2 // it only finds followers that went back: see announce
	config.MaxAppendEntries = mostEntries
	config.SnapshotThreshold = 1 << 62 // see compact
	config.NoLegacyTelemetry = true
	if n.raft, err = raft.NewRaft(config, n.store.machine, n.disk, n.disk, n.disk.snapshots, transport{n}); err != nil {
		return err
	}
	n.started.Store(true)
	return nil
}

// watch follows Raft's idea of the leader until the node ends.
func (n *node) watch() {
	events := make(chan raft.Observation, 1)
	n.raft.RegisterObserver(raft.NewObserver(events, false, nil))
	tick := time.NewTicker(watchEvery)
	defer tick.Stop()
	defer n.store.leader.set(leadership{})
	var pace electionPace
	for {
		select {
		case <-events:
		case <-tick.C:
		case <-n.ctx.Done():
			return
		}
		n.gates.closeUnless(n.leads)
		n.stopIfWentBack()
		if n.disk.hangs() { // Raft hears of no other leader then: see findLeader
			continue
		}
		var now leadership
		term := n.raft.CurrentTerm()
		if _, name := n.raft.LeaderWithID(); name != "" && term == n.raft.CurrentTerm() {
			now = leadership{string(name), term}
			n.round.end(term)
		}
		if n.floor.Load() != nil && n.leaderIsSilent() { // Raft would never notice
			now = leadership{}
		}
		if announced, ok := n.announcedLeader(term); ok {
			now = announced
		}
		n.paceElections(&pace, now.name != "", term)
		leading := now.name == n.store.name
		if n.store.leader.set(now) {
			n.store.logger.Info("the leader has changed", "leader", now.name, "term", max(term, now.term))
			if leading { // Raft hides its own first entry, and attempts of earlier terms wait to see one
				go n.store.append(blank(term))
			}
		}
		if leading {
			n.forks.haltIfLacking(term)
		}
		if applied := n.store.machine.position(); leading && applied.Term == term {
			if g := n.entryGate(term); g.ctx.Err() == nil {
				n.notary.trail(g.council, g.mark(applied.Index))
			}
		}
	}
}

func (n *node) leads(term uint64) bool {
	return n.raft.State() == raft.Leader && n.raft.CurrentTerm() == term
}

// compact takes a snapshot whenever the log has grown by about a quarter of the size of the last one. So the disk, and
// the replay after a restart, stay in proportion to the state, and snapshots cost a fixed share of the writing.
// The exact size is drawn at random, or all servers would write theirs at the same moment.
func (n *node) compact() {
	var snapped uint64 // the index of the last snapshot
	for due := int64(leastSnapshot); sleep(n.ctx, watchEvery); {
		weight, applied := n.disk.unsnapped.Load(), n.raft.AppliedIndex()
		if weight < due || applied <= snapped || n.store.withholdsRoster() {
			continue
		}
		// A tail is left for followers that are a moment behind.
		first, _ := n.disk.Bounds()
		tail := max(1, (applied-min(applied, max(first, snapped)))/4)
		n.tune(func(c *raft.ReloadableConfig) { c.TrailingLogs = tail })
		err := n.raft.Snapshot().Error()
		if list, _ := n.disk.snapshots.List(); err == nil && len(list) > 0 {
			n.disk.unsnapped.Add(-weight)
			snapped, due = list[0].Index, max(leastSnapshot, list[0].Size/5+rand.Int64N(list[0].Size/10+1))
		} else if sleep(n.ctx, reopenEvery) && !errors.Is(err, raft.ErrNothingNewToSnapshot) {
			n.store.logger.Error("cannot take a snapshot, so the log goes on growing", "err", err)
		}
	}
}

// raftLogger shows Raft's own log at debug level only: it reports every missed
// heartbeat as an error.
func raftLogger(logger *slog.Logger) hclog.Logger {
	if !logger.Enabled(context.Background(), slog.LevelDebug) {
		return hclog.NewNullLogger()
	}
	output := slog.NewLogLogger(logger.Handler(), slog.LevelDebug).Writer()
	return hclog.New(&hclog.LoggerOptions{Name: "raft", Output: output, DisableTime: true})
}
