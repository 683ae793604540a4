package bench

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A SlowChange says where one of a round's slowest changes spent its time.
// Times are in milliseconds.
type SlowChange struct {
	Seq      uint64  `json:"seq"`
	What     string  `json:"what"`
	At       float64 `json:"at_ms"` // when it was due, from the start of the round
	Ack      float64 `json:"ack_ms"`
	LastHost float64 `json:"last_host_ms"`
	Last     string  `json:"last"` // that host's name
}

// slowestChanges returns the few timed changes that took longest to reach their last host.
func slowestChanges(changes []change, m *measurement, began time.Time) []SlowChange {
	const few = 3
	var slow []SlowChange
	for i, c := range changes {
		if !c.timed || m.last[i] == 0 || m.last[i] == never {
			continue
		}
		took := millis(m.last[i].since(c.due))
		if len(slow) == few && took <= slow[few-1].LastHost {
			continue
		}
		slow = append(slow, SlowChange{
			Seq:      c.seq,
			What:     c.describe(),
			At:       millis(c.due.since(at(began))),
			Ack:      millis(c.acked.since(c.due)),
			LastHost: took,
			Last:     fmt.Sprintf("host-%d", m.lastHost[i]),
		})
		slices.SortFunc(slow, func(a, b SlowChange) int { return cmp.Compare(b.LastHost, a.LastHost) })
		slow = slow[:min(len(slow), few)]
	}
	return slow
}

func (c *change) describe() string {
	what := "a start on"
	switch {
	case !c.running:
		what = "a stop on"
	case c.was.running:
		what = "a move to"
	}
	if c.away {
		return fmt.Sprintf("%s host-%d", what, c.host)
	}
	return fmt.Sprintf("%s host-%d, its home", what, c.host)
}
