package health

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// SampleEvery is how often a Checker notes the seq, and the missing links.
	SampleEvery = 250 * time.Millisecond
	maxSeqTimes = int(time.Hour / SampleEvery)
)

// seqTimes remembers when this server reached which seq. Lag is measured in time, not in changes: to be
// a thousand changes behind is nothing at the peak, and one is too many when the cluster is idle.
type seqTimes struct {
	mu      sync.Mutex
	samples []seqTime // both fields rise
}

type seqTime struct {
	seq route.Seq
	at  time.Time // no earlier than seq was reached, so an age is never overstated
}

func (a *seqTimes) note(seq route.Seq, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.samples) == 0 || seq > a.samples[len(a.samples)-1].seq {
		a.samples = append(a.samples, seqTime{seq, now})
	}
	if len(a.samples) > maxSeqTimes {
		a.samples = slices.Delete(a.samples, 1, maxSeqTimes/2) // the first still bounds the oldest changes
	}
}

// due returns the seq that every node should have by now.
func (a *seqTimes) due(now time.Time) route.Seq {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := sort.Search(len(a.samples), func(i int) bool { return now.Sub(a.samples[i].at) < diagnosis.Promise }); i > 0 {
		return a.samples[i-1].seq
	}
	return 0
}

// lag returns the age of the first change after a cursor.
func (a *seqTimes) lag(cursor route.Seq, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := sort.Search(len(a.samples), func(i int) bool { return a.samples[i].seq > cursor }); i < len(a.samples) {
		return now.Sub(a.samples[i].at)
	}
	return 0
}
