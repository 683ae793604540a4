package relay

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// pacePerHost sets the shortest round. The cost of fan-out is waking the
	// receivers, not the bytes, so it grows with the fleet: 28 ms for 4,000.
	pacePerHost = 7 * time.Microsecond
	// usualIDs all count towards it, so a fleet that is still arriving gets the pace that it will need.
	usualIDs = 4096
	// slowestPace leaves most of the 3 s that are promised for everything else.
	slowestPace = 400 * time.Millisecond
	// startingPace is how many shortest rounds one takes after a quiet time, which has shown nothing of what
	// the links carry. The quickest pace could overrun one before any confirmation came back.
	startingPace = 4
	// quietBeats is how long a quiet time takes to bring the pace back to that.
	quietBeats = 20
	// queueGain is how much longer a round takes for each millisecond of queue.
	queueGain = 4
	// congestedQueue is the shortest queue that shows congestion.
	congestedQueue = 30 * time.Millisecond
	// stride is the least part of a round that is worth waking up for.
	stride = 2 * time.Millisecond

	// Each change wakes hosts too, for its assignments. So from busyRate changes a
	// second a round takes longer, up to twice as long at busiestRate.
	busyRate, busiestRate = 2000, 10_000

	sampleInterval = 4 * time.Millisecond
	quickestLife   = 10 * time.Second
)

// A round goes over the hosts in a circle and gives each all that is known at
// the moment of its turn. So a change waits for one round at most, and the work
// is spread evenly. After a quiet time a whole round may run at once.
//
// Its pace follows what hosts confirm, because writes go on succeeding long
// after the receivers, or the network, have fallen behind.
type round struct {
	next  int           // the id to visit
	left  int           // visits until every host has had the latest news
	spent time.Duration // the visits made so far are paid for at this time

	// fleet is how many of the ids can be a host's. One
	// high id makes the circle long, but no round more work: an unused id wakes nobody.
	fleet int

	perHost  time.Duration // replaces pacePerHost, if set
	slowdown time.Duration // added to the shortest round
	rate     int           // changes a second; it rises at once, and fades
	intent   route.Seq     // at the last beat
	sampleAt time.Duration
	samples  []time.Duration
	// quickest is the network's own round trip, which no pace would shorten.
	quickest, quickestUntil time.Duration

	gauge  queueGauge
	queued time.Duration // how long packets now wait in the reflector's own link
	// recentQueue rises with queued, and fades. An idle round times nothing, and so would see no queue.
	recentQueue time.Duration
}

func (r *round) shortest(hosts int) time.Duration {
	hosts = min(hosts, max(r.fleet, usualIDs))
	return time.Duration(hosts) * cmp.Or(r.perHost, pacePerHost)
}

func (r *round) pace(hosts int) time.Duration {
	least := r.shortest(hosts)
	return least + least*time.Duration(max(r.rate-busyRate, 0))/(busiestRate-busyRate) + r.delay()
}

// delay returns what is added to a round for the sake of the hosts and the network. A queue
// counts at once, and until it has drained. The slowdown then keeps it from coming back.
func (r *round) delay() time.Duration { return min(r.slowdown+queueGain*r.queued, slowestPace) }

// measureQueue must come before anything that depends on the pace.
func (r *round) measureQueue(now time.Duration) {
	r.queued = max(r.gauge.roundTrip(now)-r.quickest, 0)
	r.recentQueue = max(r.recentQueue, r.queued)
}

// congested reports whether the link has lately had no room for packets that can be spared.
func (r *round) congested() bool { return r.recentQueue >= congestedQueue }

// count is to be told of the intent every beat.
func (r *round) count(intent route.Seq) {
	rate := int(min((intent-r.intent)*route.Seq(time.Second/beat), busiestRate))
	r.intent, r.rate = intent, max(rate, r.rate*3/4)
}

func (r *round) due(hosts int) time.Duration {
	if r.left == 0 {
		return never
	}
	pace := r.pace(hosts)
	return r.spent + max(min(stride, pace), pace/time.Duration(hosts)) // one visit may cost more than a stride
}

// visits yields the ids whose turn has come.
func (r *round) visits(hosts int, now time.Duration) iter.Seq[int] {
	return func(yield func(int) bool) {
		if r.left == 0 {
			return
		}
		cost := r.pace(hosts) / time.Duration(hosts)
		for r.spent = max(r.spent, now-r.pace(hosts)); r.left > 0 && r.spent+cost <= now; {
			r.next, r.left, r.spent = (r.next+1)%hosts, r.left-1, r.spent+cost
			if !yield(r.next) {
				return
			}
		}
	}
}

// wantsSample reports whether the host now visited should be timed.
func (r *round) wantsSample(now time.Duration) bool {
	if now < r.sampleAt {
		return false
	}
	r.sampleAt = now + sampleInterval
	r.gauge.sent(now)
	return true
}

// confirmed takes the time from an update to its confirmation. Hosts that never
// answer give no sample, and so slow nobody.
func (r *round) confirmed(took time.Duration) { r.samples = append(r.samples, took) }

// adjust slows the round while the typical update queues somewhere for more
// than a quarter of one, and otherwise speeds it up again. A long queue slows it by
// more: on a link far too narrow for the pace, small steps would let the queue grow
// to seconds, and keepalives wait in it too.
func (r *round) adjust(hosts int, now time.Duration) {
	r.recentQueue -= r.recentQueue / 8
	pace, queued := r.pace(hosts), time.Duration(0)
	if len(r.samples) == 0 && r.left > 0 {
		return // the round is busy, and no news is not good news
	} else if start := min((startingPace-1)*r.shortest(hosts), slowestPace); len(r.samples) == 0 && r.slowdown <= start {
		r.slowdown = min(r.slowdown+start/quietBeats, start)
		return
	} else if len(r.samples) > 0 {
		slices.Sort(r.samples)
		if r.samples[0] <= r.quickest || now >= r.quickestUntil {
			r.quickest, r.quickestUntil = r.samples[0], now+quickestLife
		}
		queued = r.samples[len(r.samples)/2] - r.quickest
		r.samples = r.samples[:0]
	}
	if queued > max(pace/4, stride) {
		r.slowdown = min(r.slowdown+max(pace/4, stride, queued-pace/2), slowestPace)
	} else {
		r.slowdown = max(r.slowdown-max(pace/16, stride/4), 0)
	}
}
