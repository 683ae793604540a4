package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

var prover = Prover("secret")

// A history is a lineage together with its changes, each of which is a number of its own.
type history struct {
	route.Lineage
	changes []uint64
}

// grow returns the history after more changes, in a new branch if restarted.
func (h history) grow(changes int, restarted bool) history {
	if restarted {
		h.Branch = rand.Uint64() | 1
		h.Branches = append(slices.Clone(h.Branches), route.Branch{ID: h.Branch, After: h.Seq})
	}
	h.changes = slices.Clone(h.changes)
	for range changes {
		h.changes = append(h.changes, rand.Uint64())
	}
	h.Seq = route.Seq(len(h.changes))
	h.Proof = prover.Proof(h.Checkpoint)
	return h
}

func (h history) has(other history) bool {
	return len(other.changes) <= len(h.changes) && slices.Equal(other.changes, h.changes[:len(other.changes)])
}

// A session delivers at once what a Sender queues, through the wire.
type session struct {
	Sender
	to       *Follower
	decoder  wire.Decoder
	branches route.Branches
	err      error
}

func (s *session) Backlog() int     { return 0 }
func (*session) Level() level.Level { return level.Highest }
func (s *session) Abort(error)      {}
func (s *session) Queue(frame []byte) {
	m, _ := s.decoder.Decode(frame)
	s.err = s.to.Accept(m.(*wire.Checkpoint), &s.branches)
}

// Servers go on, restart, and go back to any earlier moment. What checkpoints say
// of two moments must be what a comparison of all their changes says.
func TestCheckpointsAgreeWithTheChangesThemselves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		moments := []history{history{}.grow(1, true)}
		for range 12 {
			from := rapid.IntRange(0, len(moments)-1).Draw(t, "from")
			restarted := from < len(moments)-1 || rapid.Bool().Draw(t, "restarted")
			moments = append(moments, moments[from].grow(rapid.IntRange(1, 3).Draw(t, "changes"), restarted))
		}
		for _, held := range moments {
			for _, offered := range moments {
				sameHistory := offered.has(held) || held.has(offered)
				host := Follower{held.Lineage}
				s := &session{to: &host}
				s.Send(s, Announce(offered.Lineage))
				if (s.err == nil) != sameHistory {
					t.Fatalf("a host at %+v is offered %+v: %v", held, offered, s.err)
				}
				want := held
				if offered.has(held) {
					want = offered
				}
				if host.Checkpoint != want.Checkpoint {
					t.Fatalf("a host at %+v is offered %+v, and ends at %+v", held, offered, host)
				}
				canFeed := (&Follower{offered.Lineage}).CanFeed(held.Checkpoint)
				if canFeed && !sameHistory || !canFeed && offered.has(held) {
					t.Fatalf("a reflector at %+v may feed a host at %+v: %v", offered, held, canFeed)
				}
				if NewHearing(prover).Claim(held.Checkpoint, offered.Lineage) == offered.has(held) {
					t.Fatalf("a server at %+v misjudges the claim %+v", offered, held)
				}
			}
		}
	})
}

func TestALaterEpochReplacesAnyHistoryAndNeverTheOtherWayRound(t *testing.T) {
	old := history{}.grow(5, true).Lineage
	start, _ := route.Epoch(1).Start()
	restored := route.Lineage{Checkpoint: route.Checkpoint{Seq: start, Branch: 7}, Branches: route.Branches{{ID: 7, After: start - 1}}}
	host := Follower{old}
	first, second := &session{to: &host}, &session{to: &host}
	first.Send(first, Announce(restored))
	second.Send(second, Announce(old))
	if first.err != nil || second.err == nil || host.Checkpoint != restored.Checkpoint {
		t.Errorf("the new epoch got %v, the old one then %v, and the host ends at %+v", first.err, second.err, host)
	}
}

func TestACheckpointCostsAHostNoAllocation(t *testing.T) {
	h := history{}.grow(1, true).grow(1, true)
	s := &session{to: new(Follower)}
	s.Send(s, Announce(h.Lineage))
	var next []*Announcement
	for range 101 {
		h = h.grow(1, false)
		next = append(next, Announce(h.Lineage))
	}
	allocations := testing.AllocsPerRun(100, func() {
		s.Send(s, next[0])
		next = next[1:]
	})
	if allocations > 0 || s.to.Checkpoint != h.Checkpoint {
		t.Errorf("%v allocations each, up to %+v", allocations, s.to)
	}
}

// reconnect has 4,000 hosts dial a reflector that has no intent yet, and returns the hearing of a server at own.
func reconnect(own history, holds func(route.HostID) route.Checkpoint) *Hearing {
	var claims Claims
	for host := route.HostID(1); host <= 4000; host++ {
		claims.Add(host, holds(host), route.Lineage{})
	}
	hearing := NewHearing(prover)
	for _, c := range claims.TakeNew(route.Lineage{}) {
		hearing.Claim(c, own.Lineage)
	}
	return hearing
}

func TestAFleetThatReconnectsCostsFewProofs(t *testing.T) {
	moments := []history{history{}.grow(1, true)}
	for range 200 {
		moments = append(moments, moments[len(moments)-1].grow(1, false))
	}
	snapshot, latest := moments[0], moments[200]
	random := rand.New(rand.NewPCG(1, 1))
	holds := func(route.HostID) route.Checkpoint { return moments[1+random.IntN(200)].Checkpoint }

	if h := reconnect(latest, holds); h.ProofsChecked > 0 || len(h.Proven()) > 0 {
		t.Errorf("after a loss of power, %d proofs were checked and %v proven", h.ProofsChecked, h.Proven())
	}
	h := reconnect(snapshot, holds)
	t.Logf("after a rollback, %d proofs were checked", h.ProofsChecked)
	if h.ProofsChecked > 20 || !slices.Equal(h.Proven(), []route.Checkpoint{latest.Checkpoint}) {
		t.Errorf("%v was proven", h.Proven())
	}
}

func TestOneHonestHostIsHeardAmongLiars(t *testing.T) {
	snapshot := history{}.grow(5, true)
	honest := snapshot.grow(1, false).Checkpoint
	h := reconnect(snapshot, func(host route.HostID) route.Checkpoint {
		c := honest
		switch {
		case host == 2000:
		case host%3 == 0:
			c.Seq += route.Seq(host)
		case host%3 == 1:
			c.Branch += uint64(host)
		default:
			c.LastHost += host
		}
		return c
	})
	if !slices.Equal(h.Proven(), []route.Checkpoint{honest}) {
		t.Errorf("%v was proven", h.Proven())
	}
}

func TestAHearingEnds(t *testing.T) {
	reflectors := roster.Members{{ID: 1}, {ID: 2}}
	keptRunning, listened := wire.ClaimsSent{Listened: true, Current: true}, wire.ClaimsSent{Listened: true}
	for name, c := range map[string]struct {
		said   [2]wire.ClaimsSent
		uptime time.Duration
		want   Outcome
	}{
		"at once if every reflector kept running": {[2]wire.ClaimsSent{keptRunning, keptRunning}, 0, Complete},
		"not early if one has restarted":          {[2]wire.ClaimsSent{keptRunning, listened}, ListenTime - 1, Listening},
		"on time with one reflector":              {[2]wire.ClaimsSent{listened}, ListenTime, TimeUp},
		"never before a reflector has listened":   {uptime: time.Hour, want: Listening},
	} {
		h := NewHearing(prover)
		h.ClaimsSent(1, c.said[0])
		h.ClaimsSent(2, c.said[1])
		if got := h.Outcome(reflectors, c.uptime); got != c.want {
			t.Errorf("%s: got outcome %d", name, got)
		}
	}
}

func TestAReflectorThatRestartsDoesNotProlongAHearing(t *testing.T) {
	h := NewHearing(prover)
	h.ClaimsSent(1, wire.ClaimsSent{Listened: true, Current: true})
	h.ClaimsSent(1, wire.ClaimsSent{})
	if got := h.Outcome(roster.Members{{ID: 1}}, ListenTime); got != TimeUp {
		t.Errorf("got outcome %d", got)
	}
}

func BenchmarkProof(b *testing.B) {
	for b.Loop() {
		prover.Proof(route.Checkpoint{Seq: 1})
	}
}
