package store

import (
	"context"
	"errors"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
)

// HandOver has a leader that is about to stop give the lead to another server,
// which spares the writes the silence that an election needs. It takes half a
// second at most. If it fails, there is that election.
//
// It only makes a server stand early. Its votes pass the same gate as any.
func (s *Store) HandOver() {
	n := s.running()
	if n == nil || n.raft.State() != raft.Leader || len(s.Roster().Controls.Counted()) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(n.ctx, 2*silence)
	defer cancel()
	if err := n.transfer(ctx, ""); err != nil {
		s.logger.Warn("could not hand over the lead, so the others will hold an election", "err", err)
	}
}

// A write waits for about four of the leader's syncs in a row, and a read for nearly as many.
// So a leader gives way once slowWrites of them in a row have each taken slowWrite.
// With syncs of verySlowWrite that would be too late, and it gives way in the middle of the second.
const (
	slowWrite     = 200 * time.Millisecond
	slowWrites    = 3
	verySlowWrite = 700 * time.Millisecond
)

// crawls reports whether a very slow write to the log is under way, right after another.
func (s *storage) crawls() bool {
	since := s.appending.Load()
	return since != nil && time.Since(*since) >= verySlowWrite && s.took.latest() >= verySlowWrite
}

// yieldWhenSlow hands the lead to a server with a far faster disk, while this one's is slow. It returns when the node ends.
func (n *node) yieldWhenSlow() {
	for sleep(n.ctx, watchEvery) {
		if n.raft.State() != raft.Leader {
			continue
		}
		switch n.yields.Store(0); {
		case n.disk.hangs(), !n.disk.crawls() && !n.disk.took.lastingSlow():
		case n.disk.crawls():
			n.yieldInMidWrite()
		default:
			n.yieldBetweenWrites()
		}
	}
}

func (n *node) yieldBetweenWrites() {
	heir := n.fasterServer()
	if heir == "" {
		return
	}
	n.warnOfSlowElection()
	n.store.logger.Warn("this server's disk is slow, so it hands over the lead", "write", n.disk.took.usual().Round(time.Millisecond), "to", heir)
	if n.transferTo(heir) != nil { // each try holds writes up
		sleep(n.ctx, patience/2)
	}
}

// yieldInMidWrite asks the heir itself, for a transfer would wait for the end of the write. Raft sends no entry
// before it has stored it, so the heir has the longest log meanwhile. It is then as if this server had died.
func (n *node) yieldInMidWrite() {
	heir := n.serverFasterThan(verySlowWrite, n.disk.current().Last)
	if heir == "" {
		return
	}
	if !n.disk.crawls() {
		return
	}
	n.store.logger.Warn("this server's disk is slow, so it hands over the lead", "write", n.disk.took.latest().Round(time.Millisecond), "to", heir)
	_ = n.askToStand(heir) // it is tried again
	sleep(n.ctx, patience/2)
}

// warnOfSlowElection comes before a handover. The election may have to wait for this server's disk, or for a
// witness's that is as slow, and rounds of the usual length would all fail. So the heartbeats tell the others to allow for that.
func (n *node) warnOfSlowElection() {
	n.yields.Store(int64(n.disk.took.latest()))
	sleep(n.ctx, watchEvery)
}

// fasterServer returns a server that could lead, or "".
func (n *node) fasterServer() string {
	return n.serverFasterThan(n.disk.took.usual(), n.store.machine.position())
}

// serverFasterThan counts only servers that have written down the given entry, for the others'
// times are old. They must be a majority, or writes would wait for a slow disk all the same.
func (n *node) serverFasterThan(own time.Duration, last guard.Position) (name string) {
	ctx, cancel := context.WithTimeout(n.ctx, silence)
	defer cancel()
	c := n.store.convene(n.store.Roster())
	fast := make([]bool, len(c.servers))
	without := guard.Council{Servers: append([]guard.Seat{c.Own}, c.Servers...)}
	if !poll(ctx, c.servers, func(peer int, status Status) bool {
		fast[peer] = status.Answer() == guard.Whole && !status.DiskHangs && !status.Last.Before(last) && status.Disk < own/4
		if fast[peer] && c.Servers[peer] == guard.Full && name == "" {
			name = c.servers[peer].Name
		}
		return without.Majority(func(i int) bool { return i > 0 && fast[i-1] })
	}) {
		return ""
	}
	return name
}

// transferTo is transfer, with the time that the disks and the distance call for.
func (n *node) transferTo(heir string) error {
	limit := silence + roundTripsInAnElection*n.store.RoundTrip() + 3*n.disk.took.latest()
	ctx, cancel := context.WithTimeout(n.ctx, min(limit, patience))
	defer cancel()
	return n.transfer(ctx, heir)
}

var (
	errNoHeir     = errors.New("no heir had every entry in time")
	errStillLeads = errors.New("the heir did not stand in time")
)

// transfer takes no more entries, and asks the heir to stand once it has them all (the Raft thesis, section 3.10).
// If heir is empty, any voter will do. Writes go on as soon as it fails. The library's own would hold them for 1 to 2 s.
func (n *node) transfer(ctx context.Context, heir string) error {
	term := n.raft.CurrentTerm()
	n.fences.shut.Add(1)
	defer n.fences.shut.Add(-1)
	err := n.await(ctx, func() error {
		n.fences.flush()
		n.followNobody(0) // Raft ignores this, but only after it has stored the entries that it has taken
		return nil
	})
	if err != nil {
		return err
	}
	found := n.heirWithEveryEntry(ctx, heir)
	for ; found == ""; found = n.heirWithEveryEntry(ctx, heir) {
		if !n.leads(term) {
			return nil
		}
		if !sleep(ctx, grace) {
			return errNoHeir
		}
	}
	if err := n.await(ctx, func() error { return n.askToStand(found) }); err != nil {
		return err
	}
	for n.leads(term) {
		if !sleep(ctx, grace) {
			return errStillLeads
		}
	}
	return nil
}

// heirWithEveryEntry returns a voter whose log is as long as this one, or "". Unless only is empty, no other will do.
func (n *node) heirWithEveryEntry(ctx context.Context, only string) (heir string) {
	ctx, cancel := context.WithTimeout(ctx, slowRound+2*n.store.RoundTrip()) // a voter may be frozen
	defer cancel()
	own, seating := n.disk.seated()
	c := n.store.convene(seating.Roster)
	asked := make([]*link.Link, len(c.servers))
	for peer, l := range c.servers {
		if c.Servers[peer] != guard.Out && (only == "" || l.Name == only) {
			asked[peer] = l
		}
	}
	poll(ctx, asked, func(peer int, status Status) bool {
		if status.Whole && status.HasLeader && !status.DiskHangs && !status.Last.Before(own.Last) {
			heir = asked[peer].Name
		}
		return heir != ""
	})
	return heir
}

// askToStand does not wait for the heir to have every entry. If it lacks one, it loses, and there is another election.
func (n *node) askToStand(heir string) error {
	stand := &raft.TimeoutNowRequest{RPCHeader: n.header()}
	return transport{n}.TimeoutNow(raft.ServerID(heir), "", stand, new(raft.TimeoutNowResponse))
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
	return n.stand(n.raft.CurrentTerm(), reply)
}
