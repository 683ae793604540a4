package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// service answers the other servers. Its messages are exported for net/rpc's sake.
type service struct{ store *Store }

// Status answers surveys, roll calls and the search for a leader.
type Status struct {
	guard.Memory
	Run       guard.Run // zero until the server has a floor
	Leading   bool
	HasLeader bool          // it takes part in Raft, and knows of a leader
	Waiting   string        // why it is not a full member yet, if it is not
	Members   roster.Roster // the one that the mark names; only for surveys
	// SuspectsLeader is true if it would help to replace the leader of its term: see failover.
	SuspectsLeader bool
	Holds          Holding
	DiskHangs      bool
	Disk           time.Duration // see [diskTimes.latest]
	// SetAside says that its log is empty, and that it has an earlier one in set-aside/. It is only for surveys.
	SetAside bool
	// Round is how its candidacy stands. An earlier release does not say.
	Round Prospect
	// DoesWithoutReflectors is [Store.DoesWithoutReflectors]. An earlier release does not say.
	DoesWithoutReflectors bool
	// Waived names the reflectors that it does without: see [waivers]. An earlier release does not say.
	Waived []string
}

// Reply is Raft's response, and the run that gave it.
type Reply[T any] struct {
	Response T
	Run      guard.Run
	Disk     time.Duration // what a write takes there: see [otherDisks]
}

// Appending is Raft's request, with what the follower needs to notice a fork.
type Appending struct {
	Request *raft.AppendEntriesRequest
	After   guard.Entry    // the leader's last command before the request's entries
	Lacks   guard.Position // a committed entry that the leader has found missing, if any
	Yields  time.Duration  // see [node.warnOfSlowElection]
	// Pipelined says that the request before this one may still be on its way.
	Pipelined bool
	// Completes, unless it is zero, is the request's only entry. The start of its data has been sent in parts.
	Completes guard.Entry
}

// shown returns all that the request shows of the leader's log.
func (a Appending) shown() []guard.Entry {
	shown := make([]guard.Entry, 0, 2+len(a.Request.Entries))
	shown = append(shown, a.After, guard.Entry{Position: guard.Position{Term: a.Request.PrevLogTerm, Index: a.Request.PrevLogEntry}})
	for _, entry := range a.Request.Entries {
		shown = append(shown, identify(entry))
	}
	return shown
}

// Appended answers an [Appending].
type Appended struct {
	Reply[raft.AppendEntriesResponse]
	Failure string // why there is no reply, if there is none
	Holds   Holding
	// Pipelines says that the follower takes pipelined requests, and entries in parts. The first release takes neither.
	Pipelines bool
}

// Forwarded is an entry for the leader to append.
type Forwarded struct {
	Entry []byte
	Holds Holding
	// Confirm asks the leader to see to the acknowledgement too. The first release ignores it.
	Confirm bool
	// Retried says that an earlier attempt was superseded, and that the sender's disk lags. It asks for [Outcome.Intact].
	Retried bool
}

// Piece is part of a snapshot.
type Piece struct {
	Request raft.InstallSnapshotRequest
	Offset  int64
	Data    []byte
}

func askStatus(ctx context.Context, server *link.Link) (Status, error) {
	return link.Call[Status](ctx, server, "Status", false)
}

func (v service) Status(survey bool, status *Status) error {
	n := v.store.node.Load()
	if n == nil {
		return errStopped
	}
	if n.started.Load() {
		n.stopIfWentBack() // before it shows what it holds
		status.Run, status.Whole, status.Leading = n.id, n.floor.Load() == nil, n.raft.State() == raft.Leader && !n.disk.hangs()
		status.HasLeader = v.store.Leader() != ""
		status.SuspectsLeader = n.failover.suspectsLeader()
		status.Round = n.ownProspect()
	}
	status.Waiting = *v.store.waiting.Load()
	status.DoesWithoutReflectors = v.store.DoesWithoutReflectors()
	status.Waived = v.store.waivers.list()
	status.Doubted, status.DiskHangs, status.Disk = n.disk.doubted.Load(), n.disk.hangs(), n.disk.took.latest()
	mark, seating := n.disk.seated() // read last: it must be at least as new as Whole and Doubted
	if survey {
		// A server without a vote shows only what is committed. It could never be
		// elected with more, so a floor that rested on that would stop everyone.
		if applied := v.store.machine.position(); seating.Controls.Counted().Index(v.store.name) < 0 && applied.Before(mark.Last) {
			mark, seating = n.disk.seatedAt(applied)
		}
		status.Members = seating.Roster
		status.SetAside = mark.Last.Index == 0 && hasSetAside(v.store.dir)
	}
	status.Mark, status.Holds = mark, v.store.holding()
	return n.ctx.Err()
}

func (v service) Propose(f Forwarded, out *Outcome) error {
	*out = v.store.takeForwarded(f, v.store.append)
	return nil
}

// takeForwarded appends another server's entry, if this log has all that its sender holds.
func (s *Store) takeForwarded(f Forwarded, append func([]byte) Outcome) Outcome {
	env, _, _ := unseal(f.Entry)
	if n := s.running(); n == nil || !n.forks.continues(env.term, f.Holds) {
		return Outcome{Fate: refused}
	}
	out := append(f.Entry)
	if out.Fate == saved && f.Retried {
		_, lost := s.lostEpoch()
		out.Intact = !lost
	}
	if f.Confirm && out.Fate == saved {
		ctx, cancel := context.WithTimeout(s.ctx, s.confirmWait())
		defer cancel()
		out.Confirmed = s.acknowledger.await(ctx, out.At)
	}
	return out
}

// Append fails in its reply, because the leader must see what this server holds even then.
func (v service) Append(a Appending, reply *Appended) error {
	if err := v.follow(a, &reply.Reply); err != nil {
		reply.Failure = err.Error()
	}
	reply.Holds = v.store.holding()
	reply.Pipelines = true
	return nil
}

func (v service) follow(a Appending, reply *Reply[raft.AppendEntriesResponse]) error {
	n, req := v.store.running(), a.Request
	if n == nil || n.stopIfWentBack() {
		return errStopped
	}
	if a.Pipelined {
		n.awaitEarlierCalls(req)
	}
	if a.Completes != (guard.Entry{}) {
		if err := n.parts.complete(a.Completes, req.Entries); err != nil {
			return err
		}
	}
	if err := n.forks.check(req.Term, a.shown(), a.Lacks); err != nil {
		return err
	}
	if err := n.skip.repeatFor(n, req); err != nil {
		return err
	}
	term := n.raft.CurrentTerm()
	if req.Term >= term {
		n.heard.Store(new(time.Now()))
		n.heardAt.Store(int64(n.clock.now()))
		n.elections.restart()
		n.yields.Store(int64(a.Yields))
		n.noteAnnounced(req)
	}
	if isHeartbeat(req) && req.Term == term {
		// Answered here, so that a slow disk does not cost the leader its lease.
		// Nothing but that lease rests on a heartbeat.
		select {
		case n.inbox <- raft.RPC{Command: req, RespChan: make(chan raft.RPCResponse, 1)}:
		default:
		}
		reply.Response, reply.Run = raft.AppendEntriesResponse{Term: term, Success: true}, n.id
		return nil
	}
	n.failover.storing.Add(1)
	defer n.failover.storing.Add(-1)
	// Raft would commit up to the end of this log, even past what the request
	// has shown to match the leader's.
	req.LeaderCommitIndex = min(req.LeaderCommitIndex, req.PrevLogEntry+uint64(len(req.Entries)))
	n.incoming.mu.RLock()
	defer n.incoming.mu.RUnlock()
	if req.Term == term && n.disk.holds(guard.Position{Term: req.Term, Index: req.PrevLogEntry}) {
		// The log is the leader's up to there, so the record need not wait while Raft stores more.
		n.commits.noteCommitted(n.disk, min(req.LeaderCommitIndex, req.PrevLogEntry))
	}
	n.skipCompacted(req)
	if req.Term >= term { // or else Raft stores none of them
		if err := v.store.checkReceived(req.Entries); err != nil {
			return err
		}
		if err := n.forks.beforeAppend(req.Term, req.Entries); err != nil {
			return err
		}
	}
	err := pass(n, req, nil, reply)
	if err == nil && reply.Response.Success {
		n.commits.noteCommitted(n.disk, req.LeaderCommitIndex)
	} else if err == nil && n.forks.conflicts(guard.Position{Term: req.PrevLogTerm, Index: req.PrevLogEntry}) {
		reply.Response.LastLog = min(reply.Response.LastLog, n.beforeTermOf(req.PrevLogEntry))
	}
	return err
}

// beforeTermOf returns where a leader should try next, if its entry with that index is of another
// term than this log's: before all of this log's term, but not before what is committed (Raft, section 5.3).
//
// The library goes back by one entry for each refusal, or to the end that the follower names. But an end
// that was never committed can have thousands of entries, and each new leader would begin again.
// To go back too far costs only some entries that are sent in vain.
func (n *node) beforeTermOf(index uint64) uint64 {
	own, _ := n.forks.at(index)
	for committed := n.commits.known().Index; index > committed && n.disk.holds(guard.Position{Term: own.Term, Index: index}); {
		index--
	}
	return index
}

// skipCompacted trims a request that starts inside the snapshot, as a repeated
// one can. Raft would refuse it for ever, having no entry to compare; but what
// is committed matches every later leader's log.
func (n *node) skipCompacted(req *raft.AppendEntriesRequest) {
	applied := n.raft.AppliedIndex()
	if first, _ := n.disk.Bounds(); req.PrevLogEntry <= applied && (first == 0 || req.PrevLogEntry < first) {
		req.Entries = req.Entries[min(applied-req.PrevLogEntry, uint64(len(req.Entries))):]
		req.PrevLogEntry, req.PrevLogTerm = 0, 0
	}
}

func (v service) PreVote(req *raft.RequestPreVoteRequest, reply *Reply[raft.RequestPreVoteResponse]) error {
	n, err := v.voter(&req.RPCHeader, req.LastLogTerm, req.LastLogIndex)
	if err != nil {
		return err
	}
	if leader, _ := n.raft.LeaderWithID(); leader != "" && n.leaderIsSilent() {
		req.Addr = []byte(leader) // the one candidate that Raft does not turn down while it has a leader
	}
	err = pass(n, req, nil, reply)
	isAhead := n.disk.current().Last.Before(guard.Position{Term: req.LastLogTerm, Index: req.LastLogIndex})
	if !isAhead && n.ownProspect() == winnable { // its round would need the same disks, from the start
		reply.Response.Granted = false
	}
	if reply.Response.Granted {
		n.elections.giveWay()
	}
	return err
}

func (v service) Vote(req *raft.RequestVoteRequest, reply *Reply[raft.RequestVoteResponse]) error {
	candidate := string(req.ID)
	n, err := v.voter(&req.RPCHeader, req.LastLogTerm, req.LastLogIndex)
	if err != nil {
		return err
	}
	req.LeadershipTransfer = req.LeadershipTransfer || n.leaderIsSilent()
	err = pass(n, req, nil, reply)
	if reply.Response.Granted {
		n.round.join(req.Term, candidate)
		n.elections.restart()
	}
	return err
}

// voter returns the node, if it may consider a candidate whose log ends there.
func (v service) voter(candidate *raft.RPCHeader, term, index uint64) (*node, error) {
	switch n := v.store.running(); {
	case n == nil || n.stopIfWentBack():
		return nil, errStopped
	case !n.admits(term, index):
		return nil, errBelowFloor
	default:
		// Raft turns down a candidate that has no vote in this server's log, which
		// may just be behind. It goes by the id for that, and for nothing else.
		if _, seating := n.disk.seated(); len(seating.Controls) > 0 {
			candidate.ID = []byte(seating.Controls.Counted()[0].Name)
		}
		return n, nil
	}
}

// leaderIsSilent lets the first follower that misses the leader win. Left alone,
// Raft turns it down until the voter's own random timer has run out as well.
func (n *node) leaderIsSilent() bool {
	now, allowance := n.clock.read(time.Now())
	return n.raft.State() != raft.Leader && now-time.Duration(n.heardAt.Load()) > silence*3/4+allowance
}

// incomingSnapshot gathers the pieces, so that Raft never waits for the network.
type incomingSnapshot struct {
	mu   sync.RWMutex // read-locked by appends, so none comes before storage.installed
	of   guard.Mark   // the sender's term, and the snapshot's last entry
	data []byte
}

func (v service) Install(piece *Piece, reply *Reply[raft.InstallSnapshotResponse]) error {
	n := v.store.running()
	if n == nil {
		return errStopped
	}
	req, in := &piece.Request, &n.incoming
	of := guard.Mark{Term: req.Term, Last: guard.Position{Term: req.LastLogTerm, Index: req.LastLogIndex}}
	if err := n.forks.check(req.Term, []guard.Entry{{Position: of.Last}}, guard.Position{}); err != nil {
		return err
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if piece.Offset == 0 {
		in.of = of
		in.data = make([]byte, 0, req.Size)
	}
	if in.of != of || piece.Offset != int64(len(in.data)) {
		return errors.New("a piece of the snapshot is missing")
	}
	if in.data = append(in.data, piece.Data...); int64(len(in.data)) < req.Size {
		return nil
	}
	data := bytes.NewReader(in.data)
	in.data = nil
	return n.install(req, of.Last, data, reply)
}

func (n *node) install(req *raft.InstallSnapshotRequest, last guard.Position, data io.Reader, reply *Reply[raft.InstallSnapshotResponse]) error {
	if n.disk.holds(last) || n.raft.AppliedIndex() >= last.Index {
		// Raft would throw away the whole log, with entries promised since.
		reply.Response = raft.InstallSnapshotResponse{Term: n.raft.CurrentTerm(), Success: true}
		return nil
	}
	configuration := raft.DecodeConfiguration(req.Configuration)
	if err := checkConfiguration(configuration); err != nil {
		n.store.close(unreadable("the leader's snapshot", err))
		return err
	}
	if err := n.forks.beforeCut(req.Term); err != nil {
		return err
	}
	n.store.publish(rosterOf(configuration))
	_, end := n.disk.Bounds()
	if err := pass(n, req, data, reply); err != nil {
		n.stop(fmt.Errorf("cannot store the leader's snapshot: %w", err)) // as after any write that fails
		return err
	} else if !reply.Response.Success {
		return nil
	}
	n.disk.installed(req)
	if end > last.Index {
		// Raft goes on believing in the entries that it has just deleted, and
		// would refuse all others.
		n.stop(errors.New("a snapshot has replaced a longer log"))
	}
	return nil
}

// pass hands a request to Raft and waits for its response.
func pass[T any](n *node, req any, data io.Reader, reply *Reply[T]) error {
	responses := make(chan raft.RPCResponse, 1)
	select {
	case n.inbox <- raft.RPC{Command: req, Reader: data, RespChan: responses}:
	case <-n.ctx.Done():
		return errStopped
	}
	select {
	case r := <-responses:
		if r.Error != nil {
			return r.Error
		}
		reply.Response, reply.Run, reply.Disk = *r.Response.(*T), n.id, n.disk.took.usual()
	case <-n.ctx.Done():
	}
	return n.ctx.Err() // the disk may have failed while Raft was at it
}
