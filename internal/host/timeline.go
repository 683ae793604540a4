package host

import (
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A timeline remembers when the latest changes took effect on this host.
type timeline struct {
	ring  []event
	count uint64 // of all events, overwritten ones too
}

type event struct {
	what uint64 // the seq, above two bits of kind
	at   int64
}

func (t *timeline) record(kind wire.EventKind, seq route.Seq) {
	t.ring[t.count%uint64(len(t.ring))] = event{uint64(seq)<<2 | uint64(kind), time.Now().UnixNano()}
	t.count++
}

// after returns the events that follow the first n and are still remembered,
// and how many came before those.
func (t *timeline) after(n uint64) (first uint64, events []wire.Event) {
	size := uint64(len(t.ring))
	first = min(t.count, max(n, t.count-min(t.count, size)))
	for i := first; i < min(t.count, first+wire.MostEvents); i++ {
		e := t.ring[i%size]
		events = append(events, wire.Event{Kind: wire.EventKind(e.what & 3), Seq: route.Seq(e.what >> 2), At: uint64(e.at)})
	}
	return first, events
}
