package control

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/intent"
	"github.com/kestrel-mobile/perch/internal/route"
)

const (
	admissionTick = 50 * time.Millisecond
	// holdTicks is how long a request waits for room before it is refused. Room
	// often comes sooner than the second that a 429 costs its client, and one who
	// ignores Retry-After can no longer have this server parse as fast as it sends.
	holdTicks = 3

	// The window is what the fleet confirmed in the last horizon. If no more than
	// that is unconfirmed, a change admitted now reaches the hosts in about that
	// time: half of the 3 s that are promised.
	horizon   = 1500 * time.Millisecond
	minWindow = 6000                   // what an idle fleet is trusted with, before it has shown its speed
	maxWindow = route.HistoryLimit / 2 // keeps hosts within reach of the history

	// assuredRate, in writes a second, is admitted whatever the fleet confirms. It
	// is over three times the peak, so that trouble with hosts never stops the API.
	// The tenants beside the busiest have as much again between them.
	assuredRate = 1000

	// A tenant dwarfs the others if it writes over twice as much as they all do,
	// and they write at least quietRate a second. It is then held to floodRate.
	floodRate = 1000
	quietRate = 10
)

// admission decides which writes enter the log. Acknowledging a write promises
// that it converges, so they are paced by what hosts confirm, and not by what
// the log could take. Its measures come from the log and from the reflectors,
// so every server comes to the same view without asking the others.
type admission struct {
	mu sync.Mutex

	// A load is the ops that are on their way through this server, plus those
	// applied, each of which fades away over a second. So it reads as a rate.
	tenants map[string]*load
	total   load
	busiest *load // of the tenants, as of the last write

	unconfirmed int // changes that the fleet lacked at the last tick, and ops applied since
	window      int
	confirmed   [horizon / admissionTick]route.Seq // at each of the last ticks
	ticks       int
	ticked      signal

	seats chan struct{} // holds a token for each that is taken: see seat
}

type load struct {
	pending int
	recent  float64

	paidAt  time.Time // when the tenant's pace allows its next op: see slices.go
	prepaid float64   // ops that are in paidAt, and yet to be applied; it fades, as some never are
}

func (l load) rate() float64 { return float64(l.pending) + l.recent }

func newAdmission() *admission {
	return &admission{tenants: map[string]*load{}, busiest: new(load), window: minWindow, seats: make(chan struct{}, seats)}
}

// admit takes all of a request's ops, or none. If it takes them, call done
// once they have been answered.
func (a *admission) admit(ctx context.Context, ops []intent.Op) *api.Problem {
	for held := 0; ; held++ {
		why, ticked := a.try(ops)
		if why == "" {
			return nil
		} else if held == holdTicks {
			return overloaded(why)
		}
		select {
		case <-ticked:
		case <-ctx.Done():
			return overloaded(why)
		}
	}
}

// try takes the ops now, or says why not and when to try again.
func (a *admission) try(ops []intent.Op) (why string, ticked <-chan struct{}) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if tenant := a.outrunsPace(ops); tenant != "" {
		return "tenant " + tenant + " has too many batches waiting", a.ticked.wait()
	}
	if total := a.total.rate(); total >= assuredRate {
		backlog := a.unconfirmed + a.total.pending
		for _, op := range ops {
			own, others := a.standing(op.Tenant)
			dwarfs := op.Tenant != "" && own > 2*others && others >= quietRate
			switch {
			case dwarfs && own > floodRate:
				return "tenant " + op.Tenant + " is writing more than its share", a.ticked.wait()
			case a.tenants[op.Tenant] != a.busiest && total-a.busiest.rate() < assuredRate:
				// One tenant has filled the window, and must not use up the others' assured rate.
			case backlog >= a.window, backlog >= a.window*4/5 && a.heavy(op.Tenant): // the last fifth is for the light
				return "the hosts have yet to confirm the changes before these", a.ticked.wait()
			}
		}
	}
	a.add(ops, load{pending: 1})
	return "", nil
}

// standing returns a tenant's rate, and that of all the others.
func (a *admission) standing(tenant string) (own, others float64) {
	if l := a.tenants[tenant]; l != nil {
		own = l.rate()
	}
	return own, a.total.rate() - own
}

// heavy reports whether a tenant writes as much as the mean of those that write.
func (a *admission) heavy(tenant string) bool {
	own, others := a.standing(tenant)
	return own*float64(len(a.tenants)) >= (own+others)*0.99
}

func (a *admission) done(ops []intent.Op) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.add(ops, load{pending: -1})
}

// applied counts ops that came through the log, from any server.
func (a *admission) applied(ops []intent.Op) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.add(ops, load{recent: 1})
	a.unconfirmed += len(ops)
}

func (a *admission) add(ops []intent.Op, each load) {
	for _, op := range ops {
		l := a.tenants[op.Tenant]
		if l == nil {
			l = new(load)
			a.tenants[op.Tenant] = l
		}
		l.pending += each.pending
		if l.recent += each.recent; l.rate() > a.busiest.rate() {
			a.busiest = l
		}
	}
	a.total.pending += each.pending * len(ops)
	a.total.recent += each.recent * float64(len(ops))
}

// tick takes the last seq, and the one that the fleet has confirmed. Left
// alone, hosts confirm only with their keepalives; tick reports whether to hurry
// them, before that delay turns a write away.
func (a *admission) tick(seq, confirmed route.Seq) (hurry bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	oldest := &a.confirmed[a.ticks%len(a.confirmed)]
	a.window = min(max(int(confirmed)-int(*oldest), minWindow), maxWindow)
	a.unconfirmed = max(int(seq)-int(confirmed), 0)
	*oldest = confirmed
	a.ticks++
	a.ticked.raise()

	fade := 1 - admissionTick.Seconds()
	a.total.recent *= fade
	for name, l := range a.tenants {
		l.prepaid *= fade
		if l.recent *= fade; l.pending == 0 && l.recent < 0.1 {
			delete(a.tenants, name)
		}
	}
	return a.unconfirmed > a.window/2
}

// backlog returns how many changes the fleet has yet to confirm, and how many it may.
func (a *admission) backlog() (unconfirmed, window int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.unconfirmed, a.window
}

func overloaded(why string) *api.Problem {
	return intent.Refusal(http.StatusTooManyRequests, api.CodeOverloaded, "%s, so nothing was saved: send it again in a second", why)
}
