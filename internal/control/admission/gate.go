// Package admission decides which writes enter the log, and how fast.
// Acknowledging a write promises that it converges, so writes are paced by what
// hosts confirm, and not by what the log could take. A write passes four checks:
//
//   - the window, which bounds what the fleet has yet to confirm (window.go, gauge.go);
//   - its tenant's pace, which cuts a surge into slices (slices.go), and is higher for a job than for a flood (jobs.go);
//   - if it is a single op, a seat, which bounds those in the log at once (seats.go);
//   - if it is heavy, as a large group is, its tenant's budget of work (work.go).
package admission

import (
	"context"
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// TickEvery is how often to call Tick.
	TickEvery = 50 * time.Millisecond
	// holdTicks is how long a request waits for room before it is refused. Room
	// often comes sooner than the second that a 429 costs its client, and one who
	// ignores Retry-After can no longer have this server parse as fast as it sends.
	holdTicks = 3

	// assuredRate, in writes a second, is admitted whatever the fleet confirms, so that trouble with hosts
	// never stops the API. The tenants beside the busiest have as much again between them.
	// A large fleet has a higher peak, and gets one write a second for every hostsPerWrite.
	assuredRate   = 1000
	hostsPerWrite = 10
	// roundTripsInACommit is how many round trips between sites a write may take, with one to spare.
	roundTripsInACommit = 4
	// lullTicks under the assured rate show that a flood is over, long before its excess has faded.
	lullTicks = 5

	// A tenant dwarfs the others if it writes over twice as much as they all do,
	// and they write at least quietRate a second. It is then held to floodRate.
	floodRate = 1000
	quietRate = 10
	// Below that rate, the others still count as writing for this many ticks after their last write.
	quietTicks = int(3 * time.Second / TickEvery)
)

// A Gate stands before one server's log. Its measures come from the log and from
// the reflectors, so every server comes to the same view without asking the others.
type Gate struct {
	work workBudget // has its own lock

	mu sync.Mutex

	// A load is the ops that are on their way through this server, plus those
	// applied, each of which fades away over a second. So it reads as a rate.
	tenants map[string]*load
	total   load
	busiest *load // of the tenants, as of the last write
	// excess is like total.recent, but fades by no less than the assured rate. So
	// writes under that rate leave nothing over, even if they come in lumps.
	excess float64
	// offered is like excess, but counts the requests that came to this server, saved or not.
	offered float64
	// lately has the ops that were applied in each of the last few ticks, this one first.
	lately [lullTicks + 1]int
	// writers has the two tenants whose ops were applied last, the latest first.
	writers [2]writer

	recentVMs recentVMs

	// answerRate is how many ops a second the log has answered to this server, over about the last three ticks.
	answerRate float64
	answers    int           // since the last tick
	roundTrip  time.Duration // between the control servers
	runDelay   time.Duration // see starved.go

	window window
	outage outageTimer
	ticked chan struct{} // closed and replaced at each tick

	seats           chan struct{} // holds a token for each that is taken: see seats.go
	extraSeatsTaken int
	// singlesSaved counts the single writes that this server has saved. Each fades over a second, so it reads as a rate.
	singlesSaved float64
}

type writer struct {
	tenant    string
	ticksLeft int // of quietTicks
}

type load struct {
	pending int
	unbegun int // of those pending, the ops of batches that wait to begin: see slices.go
	inLog   int // of those pending, the ops that their pace has let go
	recent  float64
	mix     mix

	paidAt  time.Time // when the tenant's pace allows its next op: see slices.go
	prepaid float64   // ops that are in paidAt, and yet to be applied; it fades, as some never are
}

func (l load) rate() float64 { return float64(l.pending) + l.recent }

// New returns a gate that has seen no write.
func New() *Gate {
	return &Gate{
		work:      workBudget{accounts: map[string]*account{}},
		tenants:   map[string]*load{},
		busiest:   new(load),
		recentVMs: recentVMs{seed: maphash.MakeSeed()},
		window:    window{assured: assuredRate, credit: maxCredit},
		ticked:    make(chan struct{}),
		seats:     make(chan struct{}, seats),
	}
}

// SetHosts takes the number of registered hosts, by which the assured rate goes.
func (g *Gate) SetHosts(hosts int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.assured = max(assuredRate, hosts/hostsPerWrite)
}

// SetRoundTrip takes the round trip between the control servers. The longer it is, the more ops must be in the log at once.
func (g *Gate) SetRoundTrip(roundTrip time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.roundTrip = roundTrip
}

// flightTime returns how long a write may spend on its way between the servers.
func (g *Gate) flightTime() time.Duration { return roundTripsInACommit * g.roundTrip }

// Admit takes all of a request's ops, or says why it takes none. Those that it
// takes must go on to [Reservation.Commit].
func (g *Gate) Admit(ctx context.Context, ops []intent.Op) error {
	g.mu.Lock()
	g.offered++
	g.mu.Unlock()
	for held := 0; ; held++ {
		why, ticked := g.try(ops)
		if why == "" {
			return nil
		} else if held == holdTicks {
			return errors.New(why)
		}
		select {
		case <-ticked:
		case <-ctx.Done():
			return errors.New(why)
		}
	}
}

// try takes the ops now, or says why not and when to try again.
func (g *Gate) try(ops []intent.Op) (why string, ticked <-chan struct{}) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if tenant := g.outrunsPace(ops); tenant != "" {
		g.tenants[tenant].mix.heldBack()
		return "tenant " + tenant + " has too many batches waiting", g.ticked
	}
	if g.overAssuredRate() && (len(ops) > 1 || !g.inLull()) {
		if tenant := g.dwarfsOthers(ops); tenant != "" {
			g.tenants[tenant].mix.heldBack()
			return "tenant " + tenant + " is writing more than its share", g.ticked
		}
		if !g.window.hasRoom(g.pendingBefore(ops)) && !g.withinFairShare(ops) {
			return "the hosts have yet to confirm the changes before these", g.ticked
		}
	}
	g.add(ops, load{pending: 1})
	for i := range ops {
		g.tenants[ops[i].Tenant].mix.add(g.recentVMs.note(&ops[i]))
	}
	return "", nil
}

// pendingBefore returns how many admitted ops count against the window, for a request. A job's
// batches that have yet to begin do not: they will begin only as fast as the fleet keeps up.
func (g *Gate) pendingBefore(ops []intent.Op) int {
	if len(ops) > 0 && g.runsJob(g.tenants[ops[0].Tenant]) {
		return g.total.pending - g.tenants[ops[0].Tenant].unbegun
	}
	return g.total.pending
}

// overAssuredRate reports whether writes are a whole second ahead of the assured rate.
// A load would not do: just after a batch, it reads up to twice the true rate.
func (g *Gate) overAssuredRate() bool {
	return float64(g.total.pending)+g.excess >= float64(g.window.assured)
}

// inLull reports whether writes have been under the assured rate for the last lullTicks.
func (g *Gate) inLull() bool {
	ops := g.total.pending
	for _, applied := range g.lately {
		ops += applied
	}
	return ops < g.window.assured*lullTicks/int(time.Second/TickEvery)
}

// dwarfsOthers returns a tenant of the ops that is held to floodRate and has reached it, if there is one.
func (g *Gate) dwarfsOthers(ops []intent.Op) (tenant string) {
	for _, op := range ops {
		// A job's single writes may queue for their pace, up to a point. For batches, outrunsPace says that.
		if l := g.tenants[op.Tenant]; g.runsJob(l) && (len(ops) > 1 || l.pending-l.inLog < maxBegun) {
			continue
		}
		own, others := g.standing(op.Tenant)
		// Beside others that write little, its pace alone holds a batch back, and a bulk load gets no 429.
		shared := others >= quietRate || len(ops) == 1 && g.anotherWrote(op.Tenant)
		if op.Tenant != "" && own > floodRate && own > 2*others && shared {
			return op.Tenant
		}
	}
	return ""
}

// anotherWrote reports whether any other tenant has written in the last quietTicks.
func (g *Gate) anotherWrote(tenant string) bool {
	other := g.writers[0]
	if other.tenant == tenant {
		other = g.writers[1]
	}
	return other.ticksLeft > 0
}

func (g *Gate) noteWriter(tenant string) {
	if tenant == "" {
		return
	}
	if g.writers[0].tenant != tenant {
		g.writers[1] = g.writers[0]
	}
	g.writers[0] = writer{tenant, quietTicks}
}

// withinFairShare reports whether all tenants of the ops write less than their max-min
// fair share of the assured rate. Tenants that fill the window thus shut out only
// themselves. The busiest tenant has no share, and takes nothing from the others'.
func (g *Gate) withinFairShare(ops []intent.Op) bool {
	var highest float64
	for _, op := range ops {
		l := g.tenants[op.Tenant]
		if l == g.busiest {
			return false
		}
		if l != nil {
			highest = max(highest, l.rate())
		}
	}
	var shared float64
	for _, l := range g.tenants {
		if l != g.busiest {
			shared += min(l.rate(), highest+1)
		}
		if shared >= float64(g.window.assured) {
			return false
		}
	}
	return true
}

// standing returns a tenant's rate, and that of all the others.
func (g *Gate) standing(tenant string) (own, others float64) {
	if l := g.tenants[tenant]; l != nil {
		own = l.rate()
	}
	return own, g.total.rate() - own
}

// heavy reports whether a tenant writes as much as the mean of those that write.
func (g *Gate) heavy(tenant string) bool {
	own, others := g.standing(tenant)
	return own*float64(len(g.tenants)) >= (own+others)*0.99
}

func (g *Gate) done(ops []intent.Op) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(ops, load{pending: -1})
}

// answered is done for ops that were let into the log.
func (g *Gate) answered(ops []intent.Op) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(ops, load{pending: -1, inLog: -1})
	g.answers += len(ops)
}

func (g *Gate) noteSaved(seq route.Seq) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.saved = max(g.window.saved, seq)
}

// Applied takes note of ops that came through the log, from any server.
func (g *Gate) Applied(ops []intent.Op, now time.Time) {
	g.count(ops)
	g.charge(ops, now)
}

// AppliedLate is Applied for ops that this server missed, and now applies all at once.
// The hosts may have yet to confirm them, but they do not say how fast a tenant writes.
func (g *Gate) AppliedLate(ops []intent.Op) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.applied += len(ops)
}

func (g *Gate) count(ops []intent.Op) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(ops, load{recent: 1})
	for _, op := range ops {
		g.noteWriter(op.Tenant)
	}
	g.excess += float64(len(ops))
	g.lately[0] += len(ops)
	g.window.applied += len(ops)
}

func (g *Gate) add(ops []intent.Op, each load) {
	for _, op := range ops {
		l := g.tenants[op.Tenant]
		if l == nil {
			l = new(load)
			g.tenants[op.Tenant] = l
		}
		l.pending += each.pending
		l.unbegun += each.unbegun
		l.inLog += each.inLog
		if l.recent += each.recent; l.rate() > g.busiest.rate() {
			g.busiest = l
		}
	}
	g.total.pending += each.pending * len(ops)
	g.total.recent += each.recent * float64(len(ops))
}

// Tick takes the last seq, and the one that the fleet has confirmed. Left
// alone, hosts confirm only with their keepalives; Tick reports whether to hurry
// them, before that delay turns a write away.
func (g *Gate) Tick(seq, confirmed route.Seq) (hurry bool) {
	hurry = g.work.tick(seq, confirmed)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.tick(seq, confirmed)
	close(g.ticked)
	g.ticked = make(chan struct{})

	copy(g.lately[1:], g.lately[:])
	g.lately[0] = 0
	for i := range g.writers {
		g.writers[i].ticksLeft = max(g.writers[i].ticksLeft-1, 0)
	}
	fade := 1 - TickEvery.Seconds()
	g.total.recent *= fade
	g.offered = g.fadeExcess(g.offered)
	g.singlesSaved *= fade
	g.excess = g.fadeExcess(g.excess)
	g.answerRate += (float64(g.answers)/TickEvery.Seconds() - g.answerRate) / 3
	g.answers = 0
	g.recentVMs.tick++
	for name, l := range g.tenants {
		l.prepaid *= fade
		l.mix.tick(fade)
		l.recent *= fade
		if l.pending == 0 && l.recent < 0.1 {
			delete(g.tenants, name)
		}
	}
	return hurry || g.window.wantsHaste()
}

// fadeExcess returns what a tick leaves of a count that fades over a second, and by no less than the assured rate.
func (g *Gate) fadeExcess(count float64) float64 {
	return max(count-max(count, float64(g.window.assured))*TickEvery.Seconds(), 0)
}

// Busy reports whether the cluster takes more writes than the rate that is always admitted.
func (g *Gate) Busy() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.overAssuredRate()
}

// Backlog returns how many changes the fleet has yet to confirm, and how many it may.
func (g *Gate) Backlog() (unconfirmed, window int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.window.unconfirmed, g.window.size + max(g.window.credit, 0)
}

// Counts reports whether any recent write is held against a tenant.
func (g *Gate) Counts(tenant string) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.tenants[tenant] != nil
}
