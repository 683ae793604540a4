package admission

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-mobile/perch/internal/intent"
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

	slicePause = 10 * time.Millisecond
	// sliceCredit is how much of its pace a tenant may save up, and a third of what it may owe.
	sliceCredit = 3 * slicePause
	// sliceBacklog is how much of its pace a tenant may have waiting in batches, on one server.
	sliceBacklog = 800 * time.Millisecond
	// After sliceFor the rest of a request goes at once, so as to be answered in
	// time. It is enough for a backlog on each of three servers.
	sliceFor = 3*sliceBacklog + 100*time.Millisecond
)

// paceOf returns a tenant's pace, or zero if it has none.
func (g *Gate) paceOf(tenant string) float64 {
	switch own, others := g.standing(tenant); {
	case tenant == "" || own <= max(others/2, 0):
		return 0
	case others < quietRate:
		return max(leastPace, loneGrowth*g.tenants[tenant].recent)
	default:
		return max(leastPace, 2*others)
	}
}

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

// slice returns how many of the admitted ops, from the first, may enter the log now.
func (g *Gate) slice(ops []intent.Op, now time.Time) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	for n, op := range ops {
		if pace := g.paceOf(op.Tenant); pace > 0 {
			l := g.tenants[op.Tenant]
			if !l.paidAt.Before(now) {
				return n
			}
			l.pay(pace, now)
			l.prepaid++
		}
	}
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
				l.pay(pace, now)
			}
		}
	}
}

func (l *load) pay(pace float64, now time.Time) {
	if saved := now.Add(-sliceCredit); l.paidAt.Before(saved) {
		l.paidAt = saved
	}
	l.paidAt = l.paidAt.Add(time.Duration(float64(time.Second) / pace))
}

// Propose puts ops through the log as one command.
type Propose func(context.Context, []intent.Op) (intent.Reply, error)

// Commit proposes admitted ops at the pace of their tenants, and joins the replies.
func (g *Gate) Commit(ctx context.Context, ops []intent.Op, propose Propose) (whole intent.Reply, _ error) {
	if len(ops) == 0 {
		return whole, nil
	}
	propose = g.timed(propose)
	if len(ops) == 1 {
		propose = g.seated(propose)
	}
	for began := time.Now(); ; time.Sleep(slicePause) {
		n := len(ops)
		if time.Since(began) < sliceFor {
			n = g.slice(ops, time.Now())
		}
		if n == 0 {
			continue
		}
		reply, err := propose(ctx, ops[:n])
		if err == nil && reply.Problem != nil {
			// The log refused the slice before it looked at any key. As an op's result, that
			// would pass for the answer to every attempt, and another may have saved the op.
			err = reply.Problem
		}
		g.noteSaved(reply.Seq)
		g.done(ops[:n])
		if ops = ops[n:]; err != nil {
			g.done(ops)
			if len(whole.Results) > 0 { // the cause may say "never saved", so it is not wrapped
				err = fmt.Errorf("only the first %d ops are known to be done (then: %v)", len(whole.Results), err)
			}
			return whole, err
		}
		whole.Seq, whole.Results = reply.Seq, append(whole.Results, reply.Results...)
		if len(ops) == 0 {
			return whole, nil
		}
	}
}
