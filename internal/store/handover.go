package store

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/guard"
	"github.com/kestrel-mobile/perch/internal/link"
)

// HandOver has a leader that is about to stop give the lead to another server,
// which spares the writes the silence that an election needs. It takes half a
// second at most, unless the disk is slow. If it fails, there is that election.
//
// It only makes a server stand early. Its votes pass the same gate as any.
func (s *Store) HandOver() {
	n := s.running()
	if n == nil || n.raft.State() != raft.Leader || len(s.Roster().Controls.Counted()) == 1 {
		return
	}
	done := make(chan error, 1)
	go func() { done <- n.raft.LeadershipTransfer().Error() }() // which may go unanswered if Raft shuts down
	select {
	case err := <-done:
		if err != nil {
			s.logger.Warn("could not hand over the lead, so the others will hold an election", "err", err)
		}
	case <-n.ctx.Done():
	}
}

// A write waits for about four of the leader's syncs in a row, and a read for nearly as many.
// So a leader gives way once slowWrites of them in a row have each taken slowWrite.
const (
	slowWrite  = 200 * time.Millisecond
	slowWrites = 3
)

// yieldWhenSlow hands the lead to a server with a far faster disk, while this one's is slow. It returns when the node ends.
func (n *node) yieldWhenSlow() {
	for sleep(n.ctx, watchEvery) {
		if n.raft.State() != raft.Leader || !n.disk.took.lastingSlow() || n.disk.hangs() {
			continue
		}
		heir := n.fasterServer()
		if heir == "" {
			continue
		}
		n.store.logger.Warn("this server's disk is slow, so it hands over the lead", "write", n.disk.took.usual().Round(time.Millisecond), "to", heir)
		err := n.await(n.ctx, func() error {
			return n.raft.LeadershipTransferToServer(raft.ServerID(heir), raft.ServerAddress(heir)).Error()
		})
		if err != nil { // each try holds writes up
			sleep(n.ctx, patience/2)
		}
	}
}

// fasterServer returns a server that could lead, or "". Only those count that have written down all that is
// applied here, for the others' times are old. They must be a majority, or writes would wait for a slow disk all the same.
func (n *node) fasterServer() (name string) {
	ctx, cancel := context.WithTimeout(n.ctx, silence)
	defer cancel()
	c, applied, own := n.store.convene(n.store.Roster()), n.store.machine.position(), n.disk.took.usual()
	fast := make([]bool, len(c.servers))
	without := guard.Council{Servers: append([]guard.Seat{c.Own}, c.Servers...)}
	if !poll(ctx, c.servers, func(peer int, status Status) bool {
		fast[peer] = status.Answer() == guard.Whole && !status.DiskHangs && !status.Last.Before(applied) && status.Disk < own/4
		if fast[peer] && c.Servers[peer] == guard.Full && name == "" {
			name = c.servers[peer].Name
		}
		return without.Majority(func(i int) bool { return i > 0 && fast[i-1] })
	}) {
		return ""
	}
	return name
}

// TimeoutNow asks the heir to stand for election at once.
func (t transport) TimeoutNow(id raft.ServerID, _ raft.ServerAddress, req *raft.TimeoutNowRequest, resp *raft.TimeoutNowResponse) error {
	reply, err := link.Call[Reply[raft.TimeoutNowResponse]](t.ctx, t.store.mesh.Named(string(id)), "Stand", req)
	*resp = reply.Response
	return err
}

// Stand declines if this server could not win, as it would only depose the leader.
func (v service) Stand(req *raft.TimeoutNowRequest, reply *Reply[raft.TimeoutNowResponse]) error {
	n := v.store.running()
	if n == nil || n.floor.Load() != nil || v.store.Leader() != string(req.ID) {
		return errors.New("the heir has yet to catch up with this leader")
	}
	return pass(n, req, nil, reply)
}
