package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A queue is a crowd of honest hosts behind a card of 200 Mbit/s.
type queue struct {
	*stage
	crowd []*scale
	next  int // the first whose snapshot has yet to arrive
	sent  int // how much of it has
}

// newQueue has 600 hosts ask for a snapshot, after the stage's own have caught up.
func newQueue(before func(*stage)) *queue {
	q := &queue{stage: newStage()}
	before(q.stage)
	for range 50_000 {
		q.mark(q.relay.intent() + 1)
	}
	q.pass(time.Second)
	for id := range route.HostID(600) {
		h := new(scale)
		h.session = q.relay.AddHost(4+id, h, q.now)
		q.relay.Receive(h.session, &wire.Open{}, q.now)
		q.relay.Receive(h.session, &wire.Subscribe{On: true}, q.now)
		q.crowd = append(q.crowd, h)
	}
	return q
}

func (q *queue) pass(length time.Duration) {
	const step, bytesPerStep = 10 * time.Millisecond, 250_000
	for end := q.now + length; q.now < end; q.now += step {
		for q.sent += bytesPerStep; q.next < len(q.crowd) && q.crowd[q.next].served() && q.sent >= q.crowd[q.next].bytes; q.next++ {
			q.sent -= q.crowd[q.next].bytes
		}
		if q.next == len(q.crowd) {
			q.sent = 0
		}
		for h := range q.relay.eachHost {
			h.repairedAt = never // these hosts keep no tables, and so have no digests
		}
		q.control.say(&wire.Keepalive{})
		for _, h := range q.hosts {
			h.say(q.progress(h.cursor))
		}
		for i, h := range q.crowd {
			if i < q.next {
				q.relay.Receive(h.session, q.progress(q.relay.rib.Cursor()), q.now)
			} else {
				q.relay.Receive(h.session, &wire.Progress{}, q.now)
			}
		}
		q.relay.Tick(q.now)
	}
}

func (q *queue) progress(cursor route.Seq) *wire.Progress {
	return &wire.Progress{Cursor: cursor, Settled: cursor, Ready: true}
}

func TestASmallBacklogDoesNotWaitForACrowdsSnapshots(t *testing.T) {
	q := newQueue(func(*stage) {})
	for range parcel + 1 { // 3 kB
		q.mark(q.relay.intent() + 1)
	}
	began := q.now
	for q.hosts[0].cursor < q.relay.intent() && q.now-began < time.Minute {
		q.pass(10 * time.Millisecond)
	}
	if took := q.now - began; took > time.Second {
		t.Errorf("a host that was current got the next %d changes after %v", parcel+1, took)
	}
}

func TestARefreshIsAnsweredWhileOthersWaitInLine(t *testing.T) {
	const rare = route.Key(2 << 32)
	q := newQueue(func(s *stage) {
		s.control.say(&wire.Changes{Changes: []route.Change{{Seq: 11, Key: rare, To: 2, Effect: route.SetException}}})
		s.hosts[1].say(&wire.Announce{Through: 11, Routes: []route.Placement{{Key: rare, Seq: 11, Host: 2}}})
	})
	pending := []route.Placement{{Key: rare}}
	for i := range uint32(parcel) {
		pending = append(pending, route.Placement{Key: route.KeyOf(3, i)})
	}
	h, began := q.hosts[0], q.now
	h.routes()
	for !slices.ContainsFunc(h.routes(), func(r route.Route) bool { return r.Key == rare }) && q.now-began < time.Minute {
		h.say(&wire.Refresh{Pending: pending})
		q.pass(500 * time.Millisecond)
	}
	if took := q.now - began; took > time.Second {
		t.Errorf("an answer of one route came after %v", took)
	}
}

func TestOnlyAConfirmationOfTheShipmentMakesRoom(t *testing.T) {
	s := newStage()
	s.move(11, 0, 2)
	s.pass(time.Second)
	h, wrong := s.hosts[0], &wire.Progress{Cursor: 11, Digest: 12345, Ready: true}
	h.say(wrong)
	s.relay.Tick(s.now + 10*time.Millisecond)
	if s.relay.freight.bytes == 0 {
		t.Fatal("no snapshot left")
	}
	if h.say(wrong); s.relay.freight.bytes == 0 {
		t.Errorf("the very report that asked for the snapshot counts as its arrival, and as %d bytes of bandwidth", s.relay.freight.landed[0])
	}
}

// An unflushed link counts what was queued in the present step, as a real one does.
type unflushed struct{ *puppet }

func (u unflushed) Queue(frame []byte) {
	u.puppet.Queue(frame)
	u.backlog += len(frame)
}

func TestAPostponedRefreshIsAnsweredWhileTheCursorMoves(t *testing.T) {
	const rare = route.Key(2 << 32)
	q := newQueue(func(s *stage) {
		s.control.say(&wire.Changes{Changes: []route.Change{{Seq: 11, Key: rare, To: 2, Effect: route.SetException}}})
		s.hosts[1].say(&wire.Announce{Through: 11, Routes: []route.Placement{{Key: rare, Seq: 11, Host: 2}}})
	})
	pending := []route.Placement{{Key: rare}}
	for i := range uint32(parcel) {
		pending = append(pending, route.Placement{Key: route.KeyOf(3, i)})
	}
	h, began := q.hosts[0], q.now
	q.relay.hosts[1].link = unflushed{h}
	h.routes()
	for !slices.ContainsFunc(h.routes(), func(r route.Route) bool { return r.Key == rare }) && q.now-began < time.Minute {
		h.say(&wire.Refresh{Pending: pending})
		for range 50 {
			q.mark(q.relay.intent() + 1)
			q.pass(10 * time.Millisecond)
			h.backlog = 0
		}
	}
	if took := q.now - began; took > time.Second {
		t.Errorf("an answer of one route came after %v", took)
	}
}
