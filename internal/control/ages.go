package control

import (
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	// ageTick is how often a Checker notes the seq, and the missing links.
	ageTick = 250 * time.Millisecond
	maxAges = int(time.Hour / ageTick)
)

// ages remembers when this server reached which seq. Lag is measured in time, not in changes: to be
// a thousand changes behind is nothing at the peak, and one is too many when the cluster is idle.
type ages struct {
	mu    sync.Mutex
	marks []mark // both fields rise
}

type mark struct {
	seq route.Seq
	at  time.Time // no earlier than seq was reached, so an age is never overstated
}

func (a *ages) note(seq route.Seq, now time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.marks) == 0 || seq > a.marks[len(a.marks)-1].seq {
		a.marks = append(a.marks, mark{seq, now})
	}
	if len(a.marks) > maxAges {
		a.marks = slices.Delete(a.marks, 1, maxAges/2) // the first still bounds the oldest changes
	}
}

// due returns the seq that every node should have by now.
func (a *ages) due(now time.Time) route.Seq {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := sort.Search(len(a.marks), func(i int) bool { return now.Sub(a.marks[i].at) < diagnosis.Promise }); i > 0 {
		return a.marks[i-1].seq
	}
	return 0
}

// lag returns the age of the first change after a cursor.
func (a *ages) lag(cursor route.Seq, now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i := sort.Search(len(a.marks), func(i int) bool { return a.marks[i].seq > cursor }); i < len(a.marks) {
		return now.Sub(a.marks[i].at)
	}
	return 0
}
