package store

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/kestrel-mobile/perch/internal/store/guard"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// A server that is resumed from a snapshot of its memory makes no survey. So every note is
// a question too: it counts only if the entry that the witness held is in this server's log.
// An election that lacks a server takes notes, and some are from witnesses of each confirmed write.

// witnessViews has what a node has found at each witness. The zero value has nothing.
type witnessViews struct {
	mu     sync.Mutex
	byLink map[*link.Link]witnessView
	// laterTerm is the highest that a witness has shown, with proof, in declining an earlier one.
	laterTerm uint64
}

type witnessView struct {
	agreed guard.Entry // its latest entry that need not be looked at again
	// knewMore is when it last showed an entry that the log lacks, or zero if it has agreed since.
	knewMore time.Time
	lacked   guard.Entry // that entry
}

func (v *witnessViews) get(l *link.Link) witnessView {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.byLink[l]
}

func (v *witnessViews) set(l *link.Link, view witnessView) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.byLink == nil {
		v.byLink = map[*link.Link]witnessView{}
	}
	v.byLink[l] = view
}

func (v *witnessViews) showTerm(term uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.laterTerm = max(v.laterTerm, term)
}

func (v *witnessViews) anyIsPast(term uint64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.laterTerm > term
}

func (view witnessView) knowsMore() bool { return time.Since(view.knewMore) < 2*patience }

func (v *witnessViews) anyKnowsMore() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, view := range v.byLink {
		if view.knowsMore() {
			return true
		}
	}
	return false
}

// vetoed reports whether a witness has shown an entry that this log lacks, and that no later leader has passed over.
// The notes of the others do not outweigh that in an election: one of them may have gone back, or been emptied.
func (g *forkGuard) vetoed() bool {
	own := g.node.disk.current()
	g.witnesses.mu.Lock()
	views := slices.Collect(maps.Values(g.witnesses.byLink))
	g.witnesses.mu.Unlock()
	return slices.ContainsFunc(views, func(view witnessView) bool {
		h := Holding{Entry: view.lacked}
		return h.Entry.Index > 0 && h.Entry.Term >= own.Last.Term && owes(own.Term, h) && !g.has(h)
	})
}

// note has a witness take a request. The reply says that it was declined if the
// witness knows of a later term, or of an entry that this log should have and lacks.
func (g *forkGuard) note(ctx context.Context, l *link.Link, req witness.Request) (witness.Reply, error) {
	req.After = new(g.witnesses.get(l).agreed)
	for {
		reply, err := witness.Call(ctx, l, req)
		if err != nil {
			return reply, err
		}
		g.node.store.waivers.end(l.Name) // before a refill lets it vouch
		switch {
		case !reply.Declined:
			g.witnesses.set(l, witnessView{agreed: reply.Entry()})
			return reply, nil
		case *req.After == reply.Entry() && reply.Term <= req.Mark.Term: // it has no reason
			return reply, nil
		case !g.mayReplace(l, req.Mark.Term, reply):
			return reply, nil
		}
		req.After = new(reply.Entry())
	}
}

// mayReplace reports whether a leader or a candidate may put its own mark in the place of a witness's.
func (g *forkGuard) mayReplace(l *link.Link, term uint64, held witness.Reply) bool {
	n, h := g.node, Holding{Entry: held.Entry(), Term: held.Term}
	if held.Term <= term && (!owes(term, h) || g.has(h)) {
		return true
	}
	if held.Proof.Verify(n.store.credentials, held.Mark) != nil { // it is made up, so it proves nothing
		return false
	}
	if held.Term > term {
		g.witnesses.showTerm(held.Term)
		if n.raft.CurrentTerm() == term { // in case those who voted in that term have all forgotten it
			transport{n}.adoptLaterTerm(&raft.AppendEntriesRequest{RPCHeader: raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}, Term: term}, held.Term)
		}
		return false
	}

	// A witness can hold an entry that was never committed, if a server forgot it just before
	// the note. That is known to be so once enough others have noted an entry of a later term.
	_, seating := n.disk.seated()
	c := n.store.convene(seating.Roster)
	view := func(w int) witnessView { return g.witnesses.get(c.witnesses[w]) }
	if c.Witnessed(func(w int) bool { return view(w).agreed.Term > h.Entry.Term }) {
		// Or else all of those went back. While that may be so, the note is kept: a mark of this
		// history would make the servers wait for good, once they have their newer disks again.
		_, lost := n.store.lostEpoch()
		return !lost && (n.store.checked == nil || n.store.checked() || n.gates.stuck())
	}
	g.witnesses.set(l, witnessView{knewMore: time.Now(), lacked: h.Entry})
	outvoted := !c.Witnessed(func(w int) bool { return !view(w).knowsMore() })
	if n.leads(term) && (outvoted || h.Entry.Term == term) {
		g.wentBack(term, h)
	} else if outvoted && n.commits.known().Index < h.Entry.Index && !n.disk.current().Last.Before(h.Entry.Position) {
		n.stop(errUnconfirmed) // with this log it would win the election against a server that has the entry
	}
	return false
}
