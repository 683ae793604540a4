package admission

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The rest of this package counts ops. This file bounds what heavy ops cost beyond that: see [intent.Work].
//
// Each tenant has two leaky buckets, one for the servers' time and one for the hosts' links. Every server fills
// them from the log, with saved and refused ops alike. A heavy op enters the log only while both have room.
// So another tenant's change finds little more than one bucketful ahead of it. Ordinary ops never wait here.
const (
	bucketSize intent.Work = 256 << 10
	// Up to lowWater the buckets count as empty, and take a single op or an atomic batch of any size.
	lowWater = bucketSize / 4
	// largestSlice is the most work of another batch that enters the log at once.
	largestSlice = bucketSize - lowWater

	// The buckets leak at these rates, a second, which the tenants share equally. serverRate is about a quarter of the
	// time in which servers can apply commands. linkRate is what each of 4,000 hosts can get of one reflector's 10 Gbit/s.
	// The links' bucket also never holds more than the hosts have yet to confirm, so faster links let more through.
	serverRate intent.Work = 2 << 20
	linkRate   intent.Work = 256 << 10

	mostBackoff = 6 // ticks
)

// A workBudget has the accounts of the tenants that have lately written heavy ops.
type workBudget struct {
	mu       sync.Mutex
	accounts map[string]*account
}

type account struct {
	servers intent.Work // the bucket for the servers' time
	links   seqBucket   // emptied by the hosts' confirmations
	recent  intent.Work // what was charged in about the last four ticks

	// A request is large if it is more than a bucket. This server begins one only if it has none under way, and the tenant
	// has been quiet for a random number of ticks. Without that backoff, each server would begin one at the same moment.
	large   int
	backoff int

	// These have been let into the log by this server, and may not yet be in the buckets.
	reserved  intent.Work
	unapplied seqBucket // answered; emptied as this server applies the log
}

func (a *account) fill() intent.Work {
	return max(a.servers, a.links.fill) + a.reserved + a.unapplied.fill
}

// A seqBucket is a leaky bucket that also holds no more than the work of the commands beyond some seq.
type seqBucket struct {
	fill    intent.Work
	charges []charge // oldest first
}

type charge struct {
	seq  route.Seq // that the command reached
	work intent.Work
}

func (b *seqBucket) add(seq route.Seq, work intent.Work) {
	b.fill += work
	b.charges = append(b.charges, charge{seq, work})
}

func (b *seqBucket) leak(amount intent.Work, through route.Seq) {
	b.fill = max(b.fill-amount, 0)
	var beyond intent.Work
	first := len(b.charges)
	for first > 0 && beyond < b.fill && b.charges[first-1].seq > through {
		first--
		beyond += b.charges[first].work
	}
	b.charges = b.charges[first:]
	b.fill = min(b.fill, beyond)
}

func (b *workBudget) account(tenant string) *account {
	if b.accounts[tenant] == nil {
		b.accounts[tenant] = new(account)
	}
	return b.accounts[tenant]
}

// Charge takes the weighed ops of a command that came through the log, from any server, and the seq that it reached.
func (g *Gate) Charge(ops []intent.Op, seq route.Seq) {
	b := &g.work
	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range ops {
		if work := ops[i].Work; work > 0 {
			a := b.account(ops[i].Tenant)
			a.servers += work
			a.links.add(seq, work)
			a.recent += work
		}
	}
}

// tick takes the last seq that this server has applied, and the one that the fleet has confirmed.
// It reports whether to hurry the hosts, as their confirmations would make room.
func (b *workBudget) tick(seq, confirmed route.Seq) (hurry bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	shares := intent.Work(len(b.accounts)) * intent.Work(time.Second/TickEvery)
	for tenant, a := range b.accounts {
		a.servers = max(a.servers-serverRate/shares-1, 0)
		a.links.leak(linkRate/shares+1, confirmed)
		a.unapplied.leak(linkRate/shares+1, seq)
		a.recent = a.recent * 3 / 4
		hurry = hurry || a.links.fill > b.share(lowWater)
		if a.recent > lowWater || a.fill() > lowWater {
			a.backoff = 1 + rand.N(mostBackoff)
		} else {
			a.backoff = max(a.backoff-1, 0)
		}
		if a.fill() == 0 && a.large == 0 && a.backoff == 0 {
			delete(b.accounts, tenant)
		}
	}
	return hurry
}

// share returns a tenant's part of an amount.
func (b *workBudget) share(amount intent.Work) intent.Work {
	return amount / intent.Work(max(len(b.accounts), 1))
}

// hasRoom reports whether the buckets of some tenants can take more work.
func (b *workBudget) hasRoom(needed map[string]intent.Work) bool {
	for tenant, work := range needed {
		if a := b.accounts[tenant]; a != nil && a.fill() > max(b.share(bucketSize)-work, b.share(lowWater)) {
			return false
		}
	}
	return true
}

// workByTenant leaves out the tenants whose ops are all ordinary.
func workByTenant(ops []intent.Op) (byTenant map[string]intent.Work, sum intent.Work) {
	for i := range ops {
		if work := ops[i].Work; work > 0 {
			if byTenant == nil {
				byTenant = map[string]intent.Work{}
			}
			byTenant[ops[i].Tenant] += work
			sum += work
		}
	}
	return byTenant, sum
}
