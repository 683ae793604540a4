package store

import (
	"errors"

	"github.com/hashicorp/raft"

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
