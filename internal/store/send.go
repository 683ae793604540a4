package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// mostEntries bounds one request to a follower.
const mostEntries = 1024

var (
	errBelowFloor = errors.New("the candidate may lack confirmed writes")
	errDiskHangs  = errors.New("the disk hangs")
	errNotDue     = errors.New("no election is due")
	errNotFinal   = errors.New("the promise could not be made final")
)

// transport is the network as Raft sees it. A server's id is its name.
type transport struct{ *node }

var _ raft.WithPreVote = transport{}

// AppendEntries sends entries. The library's heartbeats are too rare to be of use, and
// succeed without being sent: [node.sendHeartbeats] and [lease] take their place.
func (t transport) AppendEntries(id raft.ServerID, _ raft.ServerAddress, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) error {
	if isHeartbeat(req) {
		*resp = raft.AppendEntriesResponse{Term: req.Term, Success: true}
		return nil
	}
	return t.replicate(id, req, resp)
}

// replicate sends entries, or a heartbeat.
//
// Raft backs off for up to ten seconds after failures, so a follower that came
// back would be left waiting. Entries are therefore tried again here, and Raft
// sees a failure only once the term is over.
func (t transport) replicate(id raft.ServerID, req *raft.AppendEntriesRequest, resp *raft.AppendEntriesResponse) error {
	if t.disk.hangs() {
		return errDiskHangs // or the heartbeats would go on, and so keep the lead
	}
	heartbeat := isHeartbeat(req)
	entries := req.Entries
	for {
		g := t.entryGate(req.Term)
		peer, err := g.follower(id)
		if err != nil {
			return err
		}
		if final := g.awaitPipeline(peer, entries); final != nil {
			req.Entries = final
			*resp = raft.AppendEntriesResponse{Term: req.Term, Success: true}
			return nil
		}
		if !heartbeat {
			req.LeaderCommitIndex = max(req.LeaderCommitIndex, g.finalIndex())
		}
		reply, err := g.sendFirst(peer, req, entries)
		if !heartbeat && (err != nil || !reply.Response.Success) {
			g.stopPipeline(peer)
		}
		if err == nil {
			t.lease.renew(req.Term, id, t.clock.now())
			g.sawRun(peer, reply.Run)
			t.adoptLaterTerm(req, reply.Response.Term)
			if g.council.Servers[peer] == guard.Out {
				t.stopIfLaterEpoch(reply.Response.Term)
			}
			if !reply.Response.Success || g.commit(peer, reply, req) {
				*resp = reply.Response
				return nil
			}
		}
		if heartbeat || !sleep(g.ctx, retryEvery) {
			return cmp.Or(err, errNotFinal)
		}
	}
}

// adoptLaterTerm moves this server to a follower's term, if that is later than its
// request's (Raft, section 5.1). The library only steps down, and stands again in its
// own next term. A follower without a vote is asked in no election, so after
// skipping terms it would depose one leader for each term that it skipped.
//
// A later epoch is left alone: it may have given up entries of this log. See stopIfLaterEpoch.
func (t transport) adoptLaterTerm(req *raft.AppendEntriesRequest, term uint64) {
	if term > req.Term && EpochOf(term) == EpochOf(req.Term) {
		t.followNobody(term)
	}
}

// stopIfLaterEpoch takes the term of a follower without a vote. That one may have been overridden after
// the voters, and no election would tell them of its epoch: it would depose every leader for ever.
// So the node ends, and the next one begins in that epoch, once its survey has shown what the log may lack.
func (n *node) stopIfLaterEpoch(term uint64) {
	if EpochOf(term) > EpochOf(n.disk.current().Term) {
		n.store.laterTerm.Store(term)
		n.stop(errLaterEpoch)
	}
}

// follower returns a server's place in the council. Raft would also send its log
// to rosterID, and to a server that it has just removed: that waits out the term.
//
// So no server stores its own removal. With that entry it would neither stand,
// nor vote for a shorter log, and could leave the rest without a leader.
func (g *gate) follower(id raft.ServerID) (peer int, err error) {
	if peer = g.council.place(string(id)); peer < 0 {
		<-g.ctx.Done()
	}
	return peer, g.ctx.Err()
}

func isHeartbeat(req *raft.AppendEntriesRequest) bool {
	return req.PrevLogEntry == 0 && len(req.Entries) == 0 && req.LeaderCommitIndex == 0
}

// sendFirst sends a request with as many of the entries as the follower's link takes at a time, and leaves those in it.
func (g *gate) sendFirst(peer int, req *raft.AppendEntriesRequest, entries []*raft.Log) (Appended, error) {
	limit := g.node.limitFor(g.council.servers[peer])
	req.Entries = firstMessage(entries, limit.size())
	if len(entries) == 0 {
		return g.send(g.ctx, peer, Appending{Request: req})
	}
	if len(entries[0].Data) > limit.size() && limit.followerPipelines() {
		return g.sendInParts(peer, req)
	}
	size := 0
	for _, entry := range req.Entries {
		size += len(entry.Data)
	}
	began := time.Now()
	reply, err := g.send(g.ctx, peer, Appending{Request: req})
	limit.sent(size >= limit.size()/2, time.Since(began), err)
	return reply, err
}

// commit reports whether Raft may hear that a follower has stored a request.
func (g *gate) commit(peer int, reply Appended, req *raft.AppendEntriesRequest) bool {
	if len(req.Entries) == 0 {
		return true
	}
	last := lastOf(req.Entries)
	if last.Term != req.Term {
		return true // Raft commits entries of earlier terms only along with its own
	}
	if !g.hold(peer, guard.Promise{Run: reply.Run, Index: last.Index}) {
		return false
	}
	if req.LeaderCommitIndex < last.Index {
		go g.announce(peer, last)
	}
	if reply.Pipelines {
		g.startPipeline(peer, reply.Run, last.Index)
	}
	return true
}

// announce tells a follower at once that an entry is committed. Raft would tell
// it with the next entry, or on a timer that must then tick all the time.
func (g *gate) announce(peer int, last guard.Position) {
	req := raft.AppendEntriesRequest{
		RPCHeader: g.node.header(), Term: g.term, PrevLogTerm: last.Term, PrevLogEntry: last.Index, LeaderCommitIndex: last.Index,
	}
	g.send(g.ctx, peer, Appending{Request: &req})
}

// send passes a request to a follower, and takes the answer only if this log has all that the follower holds.
func (g *gate) send(ctx context.Context, peer int, a Appending) (Appended, error) {
	forks, req, to := &g.node.forks, a.Request, g.council.servers[peer]
	a.After = forks.commandAtOrBefore(req.PrevLogEntry, req.Term)
	a.Lacks = forks.lacking()
	a.Yields = time.Duration(g.node.yields.Load())
	reply, err := link.Call[Appended](ctx, to, a.method(), a)
	if err == nil {
		g.node.limitFor(to).setPipelines(reply.Pipelines)
	}
	switch {
	case err != nil:
	case forks.forbids(req.Term, reply.Holds):
		err = errLeaderLacks
	case reply.Failure != "":
		err = errors.New(reply.Failure)
	}
	return reply, err
}

// RequestPreVote fails, so that the library's timer starts no election. See [electionTimer].
func (t transport) RequestPreVote(_ raft.ServerID, _ raft.ServerAddress, req *raft.RequestPreVoteRequest, _ *raft.RequestPreVoteResponse) error {
	t.round.end(req.Term - 1)
	return errNotDue
}

// RequestVote asks for a vote, and keeps it from Raft until it is final.
func (t transport) RequestVote(id raft.ServerID, _ raft.ServerAddress, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	t.round.join(req.Term, t.store.name)
	t.round.record(req.Term, id, unanswered)
	err := t.requestVote(id, req, resp)
	if err != nil {
		t.round.record(req.Term, id, undelivered)
	} else if !resp.Granted {
		t.round.record(req.Term, id, against)
	}
	return err
}

func (t transport) requestVote(id raft.ServerID, req *raft.RequestVoteRequest, resp *raft.RequestVoteResponse) error {
	if !t.admits(req.LastLogTerm, req.LastLogIndex) {
		return errBelowFloor
	}
	g := t.voteGate(req.Term)
	peer := g.council.place(string(id))
	if peer < 0 || t.disk.current().Last != (guard.Position{Term: req.LastLogTerm, Index: req.LastLogIndex}) {
		return errNotFinal // the gate may have another roster than the candidate had
	}
	reply, err := link.Call[Reply[raft.RequestVoteResponse]](g.ctx, g.council.servers[peer], "Vote", req)
	if err != nil {
		return err
	}
	if reply.Response.Granted {
		t.round.record(req.Term, id, inFavour)
		if !g.hold(peer, guard.Promise{Run: reply.Run, Index: aVote}) {
			return errNotFinal
		}
	}
	*resp = reply.Response
	return nil
}

// admits reports whether this server may help a candidate whose log ends there.
func (n *node) admits(term, index uint64) bool {
	floor := n.floor.Load()
	return floor == nil || floor.Admits(guard.Position{Term: term, Index: index})
}

// InstallSnapshot sends a snapshot in pieces. It holds only committed entries,
// so the answer needs no gate.
func (t transport) InstallSnapshot(id raft.ServerID, _ raft.ServerAddress, req *raft.InstallSnapshotRequest, resp *raft.InstallSnapshotResponse, data io.Reader) error {
	g := t.entryGate(req.Term)
	peer, err := g.follower(id)
	if err != nil {
		return err
	}
	ctx, to := g.ctx, g.council.servers[peer]
	if err := t.awaitFollower(ctx, to, req.Term); err != nil {
		return err
	}
	state := make([]byte, req.Size)
	if _, err := io.ReadFull(data, state); err != nil {
		t.stop(fmt.Errorf("cannot read the snapshot: %w", err))
		return err
	}
	for sendPieces(ctx, to, t.limitFor(to), req, resp, state) != nil { // tried again here, as entries are
		sleep(ctx, silence)
		if err := t.awaitFollower(ctx, to, req.Term); err != nil {
			return err
		}
	}
	return nil
}

func sendPieces(ctx context.Context, to *link.Link, limit *messageLimit, req *raft.InstallSnapshotRequest, resp *raft.InstallSnapshotResponse, state []byte) error {
	for offset := int64(0); offset < req.Size; {
		piece := Piece{Request: *req, Offset: offset, Data: state[offset:min(offset+int64(limit.size()), req.Size)]}
		began := time.Now()
		reply, err := link.Call[Reply[raft.InstallSnapshotResponse]](ctx, to, "Install", &piece)
		limit.sent(offset+int64(len(piece.Data)) < req.Size, time.Since(began), err)
		if err != nil {
			return err
		}
		*resp = reply.Response
		offset += int64(len(piece.Data))
	}
	return nil
}

// awaitFollower keeps a server's absence from counting as failures, as in AppendEntries.
// It waits as well while that server has a committed entry that the snapshot would erase.
func (t transport) awaitFollower(ctx context.Context, server *link.Link, term uint64) error {
	for {
		if status, err := askStatus(ctx, server); err == nil && !t.forks.forbids(term, status.Holds) && status.Run != 0 {
			return nil
		}
		if !sleep(ctx, retryEvery) {
			return ctx.Err()
		}
	}
}

// AppendEntriesPipeline declines, as the store has its own, whose answers pass the gate: see pipeline.go.
func (transport) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

// SetHeartbeatHandler declines Raft's fast path, which changes the term behind
// the back of its main goroutine. See [service.Append] for what is done instead.
func (transport) SetHeartbeatHandler(func(raft.RPC)) {}

func (t transport) Consumer() <-chan raft.RPC                                { return t.inbox }
func (t transport) LocalAddr() raft.ServerAddress                            { return raft.ServerAddress(t.store.name) }
func (transport) EncodePeer(_ raft.ServerID, addr raft.ServerAddress) []byte { return []byte(addr) }
func (transport) DecodePeer(addr []byte) raft.ServerAddress                  { return raft.ServerAddress(addr) }
