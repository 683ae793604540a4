package rollback

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// pollLimit is how long a control server gets to answer a peerPoll.
const pollLimit = 500 * time.Millisecond

// AskPeer returns what a control server says of itself, or nil if it does not answer.
type AskPeer func(context.Context, roster.Member) *health.SelfReport

// A peerPoll asks all control servers, this one among them, about their start-up checks.
// It serves one run of this server's check, so no answer is older than that run.
type peerPoll struct {
	ask        AskPeer
	oneVouches bool // one server that has passed is enough to set vouched
	// afterSkip says that answers vouch only once there is a leader. The others see a
	// skip of terms in the election, and until then they answer for their earlier checks.
	afterSkip bool

	// vouched is set once so many servers have passed that every majority includes one. The log has then not gone back.
	vouched atomic.Bool
	latest  atomic.Pointer[peerAnswers] // nil until every server has had one chance to answer
}

// peerAnswers sums up one round of a peerPoll.
type peerAnswers struct {
	allAnswered bool
	anyPassed   bool
	lastStart   time.Time // of the servers that answered
	// majorityFollows says that those which answered include a majority that follows this
	// server's leader. If that leader lacks a confirmed write, one of them has gone back.
	majorityFollows bool
}

// askAll carries out one round. leader is the one that this server follows, or "".
func (p *peerPoll) askAll(ctx context.Context, servers roster.Members, leader string) {
	ctx, cancel := context.WithTimeout(ctx, pollLimit)
	defer cancel()
	var (
		mu                          sync.Mutex
		round                       peerAnswers
		answered, passed, following int
		asking                      sync.WaitGroup
	)
	for _, server := range servers {
		asking.Go(func() {
			answer := p.ask(ctx, server)
			if answer == nil {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			answered++
			started := time.Now().Add(-answer.Uptime)
			if started.After(round.lastStart) {
				round.lastStart = started
			}
			if follows(answer, leader) {
				following++
			}
			if answer.Checked {
				passed++
			}
			enough := 2*passed >= len(servers) || p.oneVouches && passed > 0
			if enough && (leader != "" || !p.afterSkip) {
				p.vouched.Store(true) // at once, without waiting for a server that is silent
			}
		})
	}
	asking.Wait()
	round.allAnswered = answered == len(servers)
	round.anyPassed = passed > 0
	round.majorityFollows = 2*following > len(servers)
	p.latest.Store(&round)
}

// follows reports whether the server takes part in Raft, under that leader.
func follows(p *health.SelfReport, leader string) bool {
	return leader != "" && p.Leader == leader && (p.Waiting == "" || p.Waiting == awaitingHosts)
}
