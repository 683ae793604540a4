// Package sim runs a small cluster in one goroutine, on a clock of its own,
// through delays, duplicates, cuts, freezes and restarts. The nodes are the real
// rule packages and speak the real bytes; only sockets and consensus are
// pretended. A seed fixes everything, so a failure replays.
package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// hosts is how many a world begins with.
const hosts = 6

// A world is one run.
type world struct {
	*rand.Rand
	pingRandom *rand.Rand // for tokens, which are too many to draw from the seed itself
	trace      io.Writer  // nil if nobody looks
	now        time.Duration
	queue      events
	added      int // to the queue, ever, which orders the events that are due together
	err        error

	controls   []*control
	reflectors []*reflector
	hosts      []*host // by id, from 1; also those that were removed
	edges      []*edge // likewise; none unless the world has pods

	disks          bool          // nodes keep what speeds their next start: see disks.go
	oldLevel       bool          // the cluster begins at level.Oldest
	hasPods        bool          // see pods.go
	turnover       bool          // members come and go
	amend          func(*api.Op) // if set, it may change each write of the load
	prefixes       *prefixTruth  // nil unless the load has prefixes
	groups         *groupTruth   // nil unless the load has security groups
	everyControl   []*control    // that there has been, by id
	everyReflector []*reflector

	cuts          map[[2]*node]bool // from, to
	slowest       time.Duration     // of a message, for now
	datagramDelay time.Duration     // that each packet between hosts takes besides
	// oneWayCuts stop only what goes from the first node to the second, and new
	// connections. Real TCP soon stalls the other way too, as it does with cuts.
	oneWayCuts map[[2]*node]bool

	freeHellos   bool // a handshake that its host has given up costs nothing
	plainDials   bool // see dialPlainly
	wholeHistory bool // no image leaves any out, as if the run were far shorter than route.HistoryLimit
	noHistory    bool // whoever is behind gets an image with none, as if every cut were far longer

	// If hosts have kernels:
	arrivals      map[route.Key]*arrival // of the running VMs; nil if they have none
	portDelay     func() (delay time.Duration, comes bool)
	slowestKernel time.Duration
	refreshes     int  // that hosts have sent
	unwatched     bool // there are too many addresses to check each after every message

	fallbacks int // dials of a reflector by hosts in pods

	cacheOutcomes map[speaker.CacheOutcome]int // of the hosts that have become ready, if nodes have disks

	truth truth
}

// Run plays one seed, and returns the first broken invariant. If trace is not
// nil it gets every fault and message.
func Run(seed uint64, trace io.Writer) error {
	w := newWorld(seed, 3, 3, trace)
	w.play()
	return w.verdict(seed)
}

func (w *world) verdict(seed uint64) error {
	if w.err != nil {
		return fmt.Errorf("seed %d, at %v: %w", seed, w.now, w.err)
	}
	return nil
}

func newWorld(seed uint64, controls, reflectors int, trace io.Writer) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, cuts: map[[2]*node]bool{}, slowest: time.Millisecond}
	w.pingRandom = rand.New(rand.NewPCG(seed, 1))
	w.build(controls, reflectors)
	return w
}

func (w *world) failf(format string, args ...any) {
	if w.err == nil {
		w.err = fmt.Errorf(format, args...)
	}
}

func (w *world) logf(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// upTo returns a random time below limit.
func (w *world) upTo(limit time.Duration) time.Duration { return time.Duration(w.Int64N(int64(limit))) }

func (w *world) after(delay time.Duration, do func()) {
	w.added++
	heap.Push(&w.queue, event{w.now + max(delay, 0), w.added, do})
}

// run lets time pass.
func (w *world) run(length time.Duration) {
	end := w.now + length
	for w.err == nil && len(w.queue) > 0 && w.queue[0].at <= end {
		e := heap.Pop(&w.queue).(event)
		w.now = e.at
		e.do()
	}
	if w.err == nil {
		w.now = end
	}
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (q events) Len() int      { return len(q) }
func (q events) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q events) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].order < q[j].order
}
func (q *events) Push(e any) { *q = append(*q, e.(event)) }
func (q *events) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) build(controls, reflectors int) {
	w.truth = newTruth()
	for range controls {
		w.addControl()
	}
	for range reflectors {
		w.addReflector()
	}
	for range hosts {
		w.addHost()
	}
	w.relist()
}
