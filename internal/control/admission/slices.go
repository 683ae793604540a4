package admission

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// Changes are fed in order, so every other tenant's next change waits while the
// fleet digests a surge. A tenant that writes a third of everything therefore
// has a pace, and its writes enter the log in slices that keep to it. All its
// requests share the pace, on all servers, so many go no faster than one.
const (
	// leastPace, in ops a second, gets the largest batch through in sliceBacklog.
	leastPace = 1250
	// While the others are quiet, a tenant's pace is loneGrowth times its recent
	// rate, and so doubles every 60 ms. It must start slowly all the same, for
	// what is in the log cannot be taken back when the others begin to write.
	loneGrowth = 12
	// A batch has that pace only while its tenant has under loneInLog ops in the log
	// from this server, and the hosts lack no more than [window.small] changes. That is
	// all that another's write finds ahead of it, however seldom it comes.
	loneInLog = 128

	slicePause = 10 * time.Millisecond
	// sliceCredit is how much of its pace a tenant may save up, and a third of what it may owe.
	sliceCredit = 3 * slicePause
	// sliceBacklog is how much of its pace a tenant may have waiting in batches, on one server.
	sliceBacklog = 800 * time.Millisecond
	// After sliceFor the rest of a request goes at once, so as to be answered in
	// time. It is enough for a backlog on each of three servers.
	sliceFor = 3*sliceBacklog + 100*time.Millisecond
	// For the last drainFor of that it leaves its pace, and goes as fast as loneInLog allows.
	// That clears what was admitted at a lone tenant's pace, once another begins to write.
	drainFor = 400 * time.Millisecond
	// A slice that takes longer than slowSlice, as on slow disks, brings both of those forward by twice the
	// difference. Otherwise one more slice and then the rest would not be answered in time.
	slowSlice = 250 * time.Millisecond
	// So that such rests stay small, a batch begins only once its tenant has under maxBegun
	// ops left of those that have begun. It is refused if that takes beginWait.
	maxBegun  = 2000
	beginWait = 1500 * time.Millisecond
)

// paceOf returns a tenant's pace, or zero if it has none.
func (g *Gate) paceOf(tenant string) float64 {
	own, others := g.standing(tenant)
	if tenant == "" || own <= max(others/2, 0) {
		return 0
	}
	l := g.tenants[tenant]
	pace := sharedPace(others)
	if others < quietRate && !g.anotherWrote(tenant) {
		pace = max(leastPace, loneGrowth*l.recent)
	}
	if g.runsJob(l) {
		pace = max(pace, jobPace)
	}
	return pace
}

// hasQueued reports whether a tenant's batches have built a queue in the log or at the hosts, which
// other tenants' changes would wait behind. The batches then get no more than the shared pace.
func (g *Gate) hasQueued(l *load) bool {
	atHosts := g.window.unconfirmed > g.window.small()
	if !g.runsJob(l) {
		return atHosts || l.inLog >= loneInLog
	}
	// A job that has batches waiting takes all that it can get, and so would keep the whole window full.
	return atHosts && l.unbegun > 0 || l.inLog >= g.jobInLog()
}

// sharedPace is a tenant's pace beside others that write at the given rate.
func sharedPace(others float64) float64 { return max(leastPace, 2*others) }

// outrunsPace returns a tenant of a batch whose slices would wait too long, if there is one.
func (g *Gate) outrunsPace(ops []intent.Op) (tenant string) {
	if len(ops) == 1 {
		return ""
	}
	for _, op := range ops {
		if pace := g.paceOf(op.Tenant); pace > 0 && float64(g.tenants[op.Tenant].pending+len(ops)) > pace*sliceBacklog.Seconds() {
			return op.Tenant
		}
	}
	return ""
}

// begin waits until an admitted batch may send its first slice, and reports whether that came in time.
func (g *Gate) begin(ops []intent.Op) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(ops, load{unbegun: 1})
	defer g.add(ops, load{unbegun: -1})
	mustWait := func(op intent.Op) bool {
		l := g.tenants[op.Tenant]
		left, limit := l.pending-l.unbegun, maxBegun
		if g.runsJob(l) { // it begins no more than the log will soon have taken
			limit = 2 * g.jobInLog()
		}
		return left >= limit && g.paceOf(op.Tenant) > 0
	}
	for since := time.Now(); slices.ContainsFunc(ops, mustWait); {
		if time.Since(since) >= beginWait {
			return false
		}
		g.mu.Unlock()
		time.Sleep(slicePause)
		g.mu.Lock()
	}
	return true
}

// slice returns how many of the admitted ops, from the first, may enter the log now.
func (g *Gate) slice(ops []intent.Op, now time.Time) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	for n, op := range ops {
		l := g.tenants[op.Tenant]
		if pace := g.paceOf(op.Tenant); pace > 0 {
			if !l.paidAt.Before(now) {
				l.mix.heldBack()
				return n
			}
			if len(ops) > 1 && g.hasQueued(l) { // single ops have seats instead
				_, others := g.standing(op.Tenant)
				pace = sharedPace(others)
			}
			g.pay(l, pace, now)
			l.prepaid++
		}
		l.inLog++
	}
	return len(ops)
}

// drain returns how many of a batch's ops may enter the log now, whatever their pace.
func (g *Gate) drain(ops []intent.Op) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	for n, op := range ops {
		l := g.tenants[op.Tenant]
		limit := loneInLog
		if g.runsJob(l) {
			limit += g.jobInLog() // which its later batches keep full
		}
		if l.inLog >= limit {
			return n
		}
		l.inLog++
	}
	return len(ops)
}

// rest lets all of the admitted ops enter the log, whatever their pace.
func (g *Gate) rest(ops []intent.Op) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.add(ops, load{inLog: 1})
	return len(ops)
}

// charge counts applied ops against their tenants' pace, unless slice has done so.
func (g *Gate) charge(ops []intent.Op, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, op := range ops {
		if pace := g.paceOf(op.Tenant); pace > 0 {
			if l := g.tenants[op.Tenant]; l.prepaid > 0.5 {
				l.prepaid--
			} else if l.paidAt.Sub(now) < 3*sliceCredit {
				g.pay(l, pace, now)
			}
		}
	}
}

// pay takes one op's time from a tenant's pace. A batch sends no slice while its last one
// is on its way between the servers, so the tenant may save up the pace of that time too.
func (g *Gate) pay(l *load, pace float64, now time.Time) {
	if saved := now.Add(-sliceCredit - g.flightTime()); l.paidAt.Before(saved) {
		l.paidAt = saved
	}
	l.paidAt = l.paidAt.Add(time.Duration(float64(time.Second) / pace))
}

// Propose puts ops through the log as one command.
type Propose func(context.Context, []intent.Op) (intent.Reply, error)

// Commit proposes admitted ops at the pace of their tenants, and joins the replies.
func (r *Reservation) Commit(ctx context.Context, ops []intent.Op, propose Propose) (intent.Reply, error) {
	propose = r.gate.timed(propose)
	if r.atomic {
		propose = asOneCommand(ops, propose)
	}
	return r.gate.commit(ctx, ops, r, propose)
}

func (r *Reservation) nextStage(ctx context.Context, ops []intent.Op) int {
	if r.NextStage == nil {
		return len(ops)
	}
	return r.NextStage(ctx, ops)
}

func (g *Gate) commit(ctx context.Context, ops []intent.Op, room *Reservation, propose Propose) (whole intent.Reply, _ error) {
	if len(ops) == 0 {
		return whole, nil
	}
	fail := func(err error) (intent.Reply, error) {
		g.done(ops)
		if len(whole.Results) > 0 { // the cause may say "never saved", so it is not wrapped
			err = fmt.Errorf("only the first %d ops are known to be done (then: %v)", len(whole.Results), err)
		}
		return whole, err
	}
	began := time.Now().Add(-room.waited)
	if len(ops) == 1 {
		propose = g.seated(propose)
	} else if !g.begin(ops) {
		return fail(ErrNoSeat)
	}
	staged := 0 // the ops that are left of this stage
	for early := time.Duration(0); ; time.Sleep(slicePause) {
		if staged == 0 {
			staged = room.nextStage(ctx, ops)
		}
		n, err := room.extend(ops, early)
		if err != nil {
			return fail(err)
		}
		n = min(n, staged)
		switch waited := time.Since(began) + early; {
		case waited >= sliceFor:
			n = g.rest(ops[:n])
		case waited >= sliceFor-drainFor && len(ops) > 1:
			n = g.drain(ops[:n])
		default:
			n = g.slice(ops[:n], time.Now())
		}
		if n == 0 {
			continue
		}
		proposed := time.Now()
		reply, err := propose(ctx, ops[:n])
		early = 2 * max(time.Since(proposed)-slowSlice, 0)
		if err == nil && reply.Problem != nil {
			// The log refused the slice before it looked at any key. As an op's result, that
			// would pass for the answer to every attempt, and another may have saved the op.
			err = reply.Problem
		}
		g.noteSaved(reply.Seq)
		g.answered(ops[:n])
		room.answered(n, reply.Seq)
		staged -= n
		if ops = ops[n:]; err != nil {
			return fail(err)
		}
		whole.Seq, whole.Results = reply.Seq, append(whole.Results, reply.Results...)
		if len(ops) == 0 {
			return whole, nil
		}
	}
}
