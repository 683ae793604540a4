package judge

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

type vmName struct{ tenant, vm string }

// A write is all the attempts that share an idempotency key, as the one change
// that they may make.
type write struct {
	record.Request
	// sent is the first attempt that was not refused: none before it can have
	// saved the write. It is never if all were refused.
	sent record.Time
	ack  *record.Attempt // the first 2xx, if any, or what the hosts showed in its place
	// A write without an answer keeps all the requests for its VM, to be tried against.
	attempts []*record.Attempt
	writes   []*write
}

// saved judges the API's history, and derives each address's history from it.
func (j *judge) saved(vms map[vmName][]*record.Attempt, probes iter.Seq2[*record.Probe, error]) {
	names := slices.SortedFunc(maps.Keys(vms), func(a, b vmName) int {
		return cmp.Or(strings.Compare(a.tenant, b.tenant), strings.Compare(a.vm, b.vm))
	})
	j.history = newHistory(j.run.Tenants)
	var acked []write
	for _, name := range names {
		attempts := vms[name]
		slices.SortStableFunc(attempts, func(a, b *record.Attempt) int { return cmp.Compare(a.Answered, b.Answered) })
		writes := j.writes(attempts)
		j.linearize(name, attempts, writes)
		j.history.add(name, attempts, writes)
		for _, w := range writes {
			if w.ack != nil {
				acked = append(acked, *w)
			} else if w.sent != never {
				j.verdict.Unknown++
			}
		}
	}
	j.history.finish()
	j.placeHidden(probes)
	j.oneHistory(acked)
	j.oneVMAnAddress()
	for _, name := range names {
		for _, a := range vms[name] {
			j.conflict(a)
		}
	}
}

// writes groups a VM's attempts by key, and checks that repeats got the first answer.
func (j *judge) writes(attempts []*record.Attempt) []*write {
	var writes []*write
	byKey := map[string]*write{}
	for _, a := range attempts {
		if a.Verb == record.Read {
			continue
		}
		w := byKey[a.Key]
		if w == nil || a.Key == "" {
			w = &write{Request: a.Request, sent: never}
			byKey[a.Key], writes = w, append(writes, w)
		}
		if !a.Refused() {
			w.sent = min(w.sent, a.Sent)
		}
		if w.ack == nil {
			if a.Succeeded() {
				w.ack = a
			}
			continue
		}
		conflict := a.Status/100 == 4 && a.Status != http.StatusTooManyRequests && a.Sent > w.ack.Answered
		if (a.Succeeded() || conflict) && a.Answered.Sub(w.sent) < keyLifetime {
			j.check(Saved, a.Sent, a.Succeeded() && a.Got == w.ack.Got, func() string {
				return "A repeat of a saved write got another answer.\n  " + j.attemptLine(w.ack) + "\n  " + j.attemptLine(a)
			})
		}
	}
	return writes
}

// oneHistory checks that seqs number the changes of all VMs in one order, which
// agrees with real time.
func (j *judge) oneHistory(acked []write) {
	slices.SortFunc(acked, func(a, b write) int { return cmp.Compare(b.ack.Got.Seq, a.ack.Got.Seq) })
	var soonest *record.Attempt // of the writes with a higher seq, the first to be acknowledged
	for i, w := range acked {
		if w.sent >= j.run.Began {
			j.verdict.Changes++
		}
		if i > 0 {
			next := acked[i-1].ack
			j.check(Saved, w.ack.Answered, next.Got.Seq != w.ack.Got.Seq, func() string {
				return "Two changes got the same seq.\n  " + j.attemptLine(w.ack) + "\n  " + j.attemptLine(next)
			})
			if soonest.Answered < w.sent && soonest.Got.Seq > w.ack.Got.Seq {
				j.check(Saved, w.ack.Answered, false, func() string {
					return "A later change got a lower seq.\n  " + j.attemptLine(soonest) + "\n  " + j.attemptLine(w.ack)
				})
			}
		}
		if soonest == nil || w.ack.Answered < soonest.Answered {
			soonest = w.ack
		}
	}
}

// oneOrder does for the changes that only a read, an If-Match or a host showed
// what oneHistory does for the acknowledged.
func (j *judge) oneOrder() {
	type event struct {
		change
		life *life
	}
	var events []event
	for _, life := range j.history.addresses {
		for _, c := range life.changes {
			if !c.doubtful {
				events = append(events, event{c, life})
			}
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(b.seq, a.seq) })
	soonest := event{change: change{known: never}} // of the changes with a higher seq, the first to be shown
	for i, e := range events {
		clash := func(other event, what string) {
			j.check(Saved, e.earliest, false, func() string {
				return fmt.Sprintf(what, e.seq, other.seq) + j.lifeLines(e.life, e.earliest) + j.lifeLines(other.life, e.earliest)
			})
		}
		if i > 0 && events[i-1].seq == e.seq {
			clash(events[i-1], "Two changes had seq %[1]d.")
		} else if soonest.known < e.earliest {
			clash(soonest, "The change with seq %d was asked for after the one with seq %d had been shown.")
		}
		if e.known < soonest.known {
			soonest = e
		}
	}
}

// oneVMAnAddress checks that an address passes to another VM only after a stop.
func (j *judge) oneVMAnAddress() {
	for _, life := range j.history.addresses {
		for i := 1; i < len(life.changes); i++ {
			if before, c := life.changes[i-1], life.changes[i]; before.vm != c.vm {
				j.check(Saved, c.earliest, before.stop(), func() string {
					return fmt.Sprintf("%s got the address of %s, which was still running.", c.vm, before.vm) + j.lifeLines(life, c.earliest)
				})
			}
		}
	}
}
