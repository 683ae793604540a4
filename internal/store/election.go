package store

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/link"
)

// The library's timers go by the time of day, so a server that has waited for a processor takes that for the others'
// silence. They are therefore set to raftTimeout, and start no election. Raft's three timers run here and in lease.go
// instead, on a runningClock. Terms, votes and logs remain the library's business, and so does safety.

// An electionTimer has a server stand for election when it has had no leader for a
// random time (Raft, section 5.2), and a majority would vote for it (the thesis, section 9.6).
type electionTimer struct {
	node    *node
	wait    atomic.Int64 // a duration: the timeout is one to two of these. See [electionPace.wait]
	started atomic.Int64 // the running time of the last restart
	// notBefore is the running time until which another candidate goes first.
	notBefore atomic.Int64
	// roundFailed is true while there is no result to wait for: see [Prospect].
	roundFailed atomic.Bool
}

// restart is called when a leader speaks, and when this server has voted.
func (t *electionTimer) restart() { t.started.Store(int64(t.node.clock.now())) }

// giveWay is called when this server has granted a pre-vote. To stand while
// that candidate saves its term would split the vote.
func (t *electionTimer) giveWay() { t.notBefore.Store(int64(t.node.clock.now() + silence/4)) }

// timeout returns the least time without a leader after which this server stands.
func (t *electionTimer) timeout() time.Duration {
	if t.roundFailed.Load() {
		return t.node.withDistance(silence)
	}
	return time.Duration(t.wait.Load())
}

// run also checks the lease while this server leads. It returns when the node ends.
func (t *electionTimer) run() {
	n := t.node
	var (
		term     uint64
		spread   = 1 + rand.Float64()
		wouldWin <-chan struct{} // nil unless a pre-vote is under way
		askedAt  int64           // the value of started when that began
	)
	for pause := heartbeatEvery; ; {
		select {
		case <-n.ctx.Done():
			return
		case <-time.After(pause):
		case <-wouldWin:
			wouldWin = nil
			if t.started.Load() == askedAt && n.disk.current().Term == term && !n.leads(term) {
				_ = n.stand(term, new(Reply[raft.TimeoutNowResponse])) // it fails only if the node has ended
			}
		}

		latest := n.raft.CurrentTerm()
		if n.leads(latest) {
			n.checkLease(latest)
			t.restart()
		} else if latest != term || n.disk.savingVote.Load() != nil || n.failover.storing.Load() > 0 {
			t.restart() // a wait for this server's own disk is nobody's silence
		}
		if latest != term {
			term = latest
			spread = 1 + rand.Float64()
			wouldWin = nil
		}

		now, allowance := n.clock.read(time.Now())
		due := time.Duration(t.started.Load()) + time.Duration(spread*float64(t.timeout()))
		if t.started.Load() != askedAt { // to repeat a pre-vote deposes nobody, and needs no allowance
			due += allowance
		}
		left := max(due, time.Duration(t.notBefore.Load())) - now
		pause = heartbeatEvery
		if left > 0 {
			pause = min(pause, left)
		} else if n.raft.ReloadableConfig().HeartbeatTimeout != never {
			spread = 1 + rand.Float64()
			t.restart()
			askedAt = t.started.Load()
			wouldWin = n.giveUpOnLeader(term)
		}
	}
}

// giveUpOnLeader forgets the leader of a term, if it has one, and begins a pre-vote
// for the next. The channel is closed if this server could win it.
func (n *node) giveUpOnLeader(term uint64) <-chan struct{} {
	if _, leader := n.raft.LeaderWithID(); leader != "" && string(leader) != n.store.name {
		n.followNobody(term)
	}
	wouldWin := make(chan struct{})
	go func() {
		if n.preVote(term + 1) {
			close(wouldWin)
		}
	}()
	return wouldWin
}

// preVote asks whether this server could win a term. That promises nothing.
func (n *node) preVote(term uint64) bool {
	self, voters, last := raft.ServerID(n.store.name), n.voters(), n.disk.current().Last
	if !slices.Contains(voters, self) || !n.admits(last.Term, last.Index) {
		return false
	}
	req := &raft.RequestPreVoteRequest{RPCHeader: n.header(), Term: term, LastLogTerm: last.Term, LastLogIndex: last.Index}
	answers := make(chan raft.ServerID, len(voters)) // empty for a refusal
	for _, id := range voters {
		go func() {
			if id == self || n.askPreVote(id, req) {
				answers <- id
			} else {
				answers <- ""
			}
		}()
	}
	var granted []raft.ServerID
	for range voters {
		if id := <-answers; id != "" {
			granted = append(granted, id)
		}
		if len(granted) > len(voters)/2 && n.couldBeFinal(voters, granted, (*link.Link).Up) {
			return true
		}
	}
	return false
}

// couldBeFinal reports whether a majority's votes would get past the gate: enough witnesses are in reach, or no vote is missing.
// A term that cannot be won restarts every server's timer, and so holds up the one server that all would vote for.
func (n *node) couldBeFinal(voters, granted []raft.ServerID, mayNote func(witness *link.Link) bool) bool {
	_, seating := n.disk.seated()
	c := n.store.convene(seating.Roster)
	return c.Witnessed(func(witness int) bool { return mayNote(c.witnesses[witness]) }) || c.Unanimous(func(server int) bool {
		id := raft.ServerID(c.servers[server].Name)
		return slices.Contains(granted, id) || !slices.Contains(voters, id)
	})
}

func (n *node) askPreVote(id raft.ServerID, req *raft.RequestPreVoteRequest) (granted bool) {
	reply, err := link.Call[Reply[raft.RequestPreVoteResponse]](n.ctx, n.store.mesh.Named(string(id)), "PreVote", req)
	if err != nil {
		return false
	}
	n.otherDisks.saw(reply.Disk, 0)
	if reply.Response.Term > req.Term {
		n.followNobody(reply.Response.Term)
	}
	return reply.Response.Granted
}

// stand has Raft, which is in that term, stand for a later one at once.
func (n *node) stand(term uint64, reply *Reply[raft.TimeoutNowResponse]) error {
	// The library begins an election on request only as a follower. A candidate
	// that has asked for no votes becomes one in its own term, and any other in the next.
	for _, in := range []uint64{term, term + 1} {
		if n.raft.State() == raft.Candidate && n.raft.CurrentTerm() == term {
			n.followNobody(in)
		}
	}
	n.round.join(n.raft.CurrentTerm()+1, n.store.name)
	return pass(n, &raft.TimeoutNowRequest{RPCHeader: n.header()}, nil, reply)
}

// followNobody makes Raft a follower without a leader in that term, unless it is in a later one.
// A heartbeat that names no leader does that, and nothing else.
func (n *node) followNobody(term uint64) {
	heartbeat := &raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term}
	_ = pass(n, heartbeat, nil, new(Reply[raft.AppendEntriesResponse])) // it fails only if the node has ended
}
