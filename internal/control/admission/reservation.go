package admission

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// A request is refused unless its first heavy op has room within firstOpWait.
	firstOpWait = time.Second
	// What is left of a batch after lastOpWait goes at once, up to largestRest. If more is left, it is given up.
	lastOpWait              = 3 * time.Second
	largestRest intent.Work = 768 << 10
	// answerTime is kept, before a request's deadline, for the log to answer its last slice.
	answerTime = time.Second
)

// ErrOverBudget refuses a request that never entered the log.
var ErrOverBudget = errors.New("the tenant's changes of groups and prefixes are more work than the servers and the hosts' links can take now")

var errGivenUp = errors.New("the hosts take the batch's changes of groups and prefixes too slowly for one request, so it may have to be split")

// A Reservation is one request's way through the budget of work. It holds room for one slice at a time.
type Reservation struct {
	// NextStage, unless nil, is given the ops that are yet to be proposed. It waits until the first few may be, and returns how many.
	NextStage func(context.Context, []intent.Op) int

	gate   *Gate
	budget *workBudget
	atomic bool
	waited time.Duration // for the first slice's room
	restAt time.Time     // when the request leaves the budget's pace
	large  []*account    // of the tenants whose ops in the request are more than a bucket

	ops  int                    // how many of the slice's ops have yet to be answered
	held map[string]intent.Work // for the whole slice, by tenant
	seq  route.Seq              // of the last answer
}

// Reserve comes before all else that the server does for a request's weighed ops, since that is work too.
// Unless it fails, End must follow.
func (g *Gate) Reserve(ctx context.Context, ops []intent.Op, atomic bool) (*Reservation, error) {
	r := &Reservation{gate: g, budget: &g.work, atomic: atomic}
	return r, r.begin(ctx, ops)
}

// begin waits for room for a request's first slice, which is all of it if it is atomic.
//
// It waits until there would be room for the whole request. One that is larger than a bucket also waits
// until its tenant's other large ones have ended, since side by side they would all run out of time.
func (r *Reservation) begin(ctx context.Context, ops []intent.Op) error {
	needed, sum := workByTenant(ops)
	if sum == 0 {
		r.ops = len(ops)
		return nil
	}
	began := time.Now()
	r.restAt = began.Add(lastOpWait)
	if deadline, has := ctx.Deadline(); has && deadline.Add(-answerTime).Before(r.restAt) {
		r.restAt = deadline.Add(-answerTime)
	}
	if !r.atomic {
		ops = firstSlice(ops)
	}
	for refuseAt := r.restAt.Add(firstOpWait - lastOpWait); !r.tryToBegin(ops, needed); time.Sleep(slicePause) {
		if time.Now().After(refuseAt) || ctx.Err() != nil {
			return ErrOverBudget
		}
	}
	r.waited = time.Since(began)
	return nil
}

func (r *Reservation) tryToBegin(slice []intent.Op, needed map[string]intent.Work) bool {
	b := r.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hasRoom(needed) {
		return false
	}
	var large []string
	for tenant, work := range needed {
		if work <= bucketSize {
			continue
		}
		if a := b.accounts[tenant]; a != nil && (a.large > 0 || a.backoff > 0) {
			return false
		}
		large = append(large, tenant)
	}
	for _, tenant := range large {
		a := b.account(tenant)
		a.large++
		r.large = append(r.large, a)
	}
	r.hold(slice)
	return true
}

// extend returns how many of the ops that are left of a request have room now. A small rest may go so much earlier.
func (r *Reservation) extend(ops []intent.Op, early time.Duration) (int, error) {
	if r.ops > 0 {
		return r.ops, nil
	}
	slice := firstSlice(ops)
	needed, _ := workByTenant(slice)
	_, rest := workByTenant(ops)
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.release()
	switch left := time.Until(r.restAt); {
	case left < early && rest <= largestRest:
		r.hold(ops)
	case left < 0:
		return 0, errGivenUp
	case r.budget.hasRoom(needed):
		r.hold(slice)
	}
	return r.ops, nil
}

// firstSlice returns the first ops that are no more work than largestSlice, or else have only one that is heavy.
func firstSlice(ops []intent.Op) []intent.Op {
	var sum intent.Work
	for i := range ops {
		if work := ops[i].Work; work > 0 && sum > 0 && sum+work > largestSlice {
			return ops[:i]
		}
		sum += ops[i].Work
	}
	return ops
}

// answered takes the number of ops that the log has answered, and the seq of that answer.
func (r *Reservation) answered(ops int, seq route.Seq) {
	r.ops -= ops
	r.seq = seq
}

// End gives up the room that is still held, if any.
func (r *Reservation) End() {
	if r.held == nil && r.large == nil {
		return
	}
	r.budget.mu.Lock()
	defer r.budget.mu.Unlock()
	r.release()
	for _, a := range r.large {
		a.large--
	}
	r.large = nil
}

// hold takes room for a slice. The budget's lock is held.
func (r *Reservation) hold(slice []intent.Op) {
	r.ops = len(slice)
	r.held, _ = workByTenant(slice)
	for tenant, work := range r.held {
		r.budget.account(tenant).reserved += work
	}
}

// release gives up the slice's room, from when this server has applied it. The budget's lock is held.
func (r *Reservation) release() {
	for tenant, work := range r.held {
		a := r.budget.account(tenant)
		a.reserved -= work
		if r.seq == 0 { // the log may never charge for it, but this server has had work
			a.servers += work
		} else {
			a.unapplied.add(r.seq, work)
		}
	}
	r.held = nil
}
