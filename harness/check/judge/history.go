package judge

import (
	"cmp"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// A history is what the API's answers say happened to every address.
type history struct {
	tenants   map[string]uint32
	lives     map[address]*life
	addresses []*life            // the same, in a fixed order
	bySeq     map[uint64]*life   // whose change each seq is
	users     map[netip.Addr]int // how many tenants have used an address
	// unplaced holds, by tenant, when the first start was sent that may have
	// happened at an address that no answer ever gave.
	unplaced map[uint32]record.Time
	// openStarts holds, by tenant, every start that was neither acknowledged nor refused.
	openStarts map[string][]*write
	hidden     map[uint32][]hiddenRun // by tenant: those that have not been placed
	stays      map[uint32]stays       // by host; nil until a write is refused because its host is full
}

type address struct {
	tenant uint32
	ip     netip.Addr
}

// A life is the history of one address.
type life struct {
	address
	tenantName string
	index      int      // in history.addresses
	changes    []change // in the cluster's order
}

// A change is a start, a move or a stop.
type change struct {
	vm   string
	host uint32 // 0 for a stop
	// seq is the change's own, unless it is doubtful. Then no answer ever showed
	// the change, it may not have happened, and seq is that of the one before.
	seq      uint64
	doubtful bool
	// below is set for a prelude: a doubtful change whose place is just before
	// the VM's change with this seq, which nothing that was shown leads up to.
	below uint64
	// causes holds the writes that can have made a prelude, or a change that only
	// an If-Match showed. Then host and earliest follow from the first.
	causes []*write
	// lastOn is set for the stop of a hidden run whose start no report showed: it is the host of that start.
	lastOn uint32

	earliest record.Time // it had not happened before this
	known    record.Time // when an answer first showed that it had; never if none did
}

func (c change) stop() bool    { return c.host == 0 }
func (c change) prelude() bool { return c.below != 0 }

func newHistory(tenants map[string]uint32) *history {
	return &history{tenants: tenants, lives: map[address]*life{}, bySeq: map[uint64]*life{},
		users: map[netip.Addr]int{}, unplaced: map[uint32]record.Time{}, openStarts: map[string][]*write{}, hidden: map[uint32][]hiddenRun{}}
}

// add enters the changes of one VM. Its attempts are in the order of their answers.
func (h *history) add(name vmName, attempts []*record.Attempt, writes []*write) {
	var open []*write             // not acknowledged, and not refused either
	acked := map[uint64]*write{}  // by seq
	replaced := map[uint64]bool{} // seqs that an acknowledged If-Match found in place
	for _, w := range writes {
		if w.ack != nil {
			acked[w.ack.Got.Seq], replaced[w.IfMatch] = w, w.IfMatch != 0
		} else if w.sent != never {
			w.attempts, w.writes = attempts, writes
			open = append(open, w)
		}
	}

	shown := map[uint64]landmark{}
	var last *record.Attempt // the last answer to show the VM as it stood
	for _, a := range attempts {
		if a.Verb == record.Read && (a.Succeeded() || a.Status == http.StatusNotFound) {
			last = a
		}
		if _, again := shown[a.Got.Seq]; again || !a.Succeeded() {
			continue
		}
		c := change{vm: name.vm, host: a.Got.Host, seq: a.Got.Seq, earliest: a.Sent, known: a.Answered}
		sequel := false
		if w := acked[c.seq]; w != nil {
			sequel = w.Verb != record.Start
			if c.earliest = w.sent; w.Verb == record.Stop {
				c.host = 0
			}
		} else { // only a read showed it, so it is one of the open writes
			for _, w := range open {
				c.earliest = min(c.earliest, w.sent)
				sequel = sequel || w.Verb == record.Move && w.Host == c.host && w.sent <= c.known
			}
		}
		shown[c.seq] = landmark{c, a.Got.Address, sequel}
		h.enter(name.tenant, a.Got.Address, c)
	}

	// An If-Match that held shows a placement too, which its sender read elsewhere.
	for _, w := range writes {
		if _, seen := shown[w.IfMatch]; seen || w.IfMatch == 0 || w.ack == nil {
			continue
		}
		if causes := causes(w, open); len(causes) > 0 {
			c := change{vm: name.vm, seq: w.IfMatch, known: w.ack.Answered}.madeByOneOf(causes)
			shown[c.seq] = landmark{c, w.ack.Got.Address, slices.ContainsFunc(causes, func(w *write) bool { return w.Verb == record.Move })}
			h.enter(name.tenant, w.ack.Got.Address, c)
		}
	}
	h.addPreludes(name, shown, open)
	if len(shown) == 0 && last != nil {
		h.addHidden(name, open, last)
	}

	for _, w := range open {
		readAfter := last != nil && last.Sent > w.sent
		if w.Verb == record.Start {
			h.openStarts[name.tenant] = append(h.openStarts[name.tenant], w)
			if len(shown) == 0 && !readAfter {
				id := h.tenants[name.tenant]
				h.unplaced[id] = min(w.sent, cmp.Or(h.unplaced[id], never))
			}
			continue
		}
		for _, before := range shown {
			// It cannot have followed a state that something else is known to have
			// followed, nor one that was still there when all was over.
			if before.stop() || replaced[before.seq] || w.IfMatch != 0 && w.IfMatch != before.seq ||
				readAfter && last.Got.Seq == before.seq && last == attempts[len(attempts)-1] && last.Sent.Sub(w.sent) > 2*answerWithin {
				continue
			}
			c := change{vm: name.vm, host: w.Host, seq: before.seq, doubtful: true, earliest: w.sent, known: never}
			if w.Verb == record.Stop && readAfter && !last.Succeeded() && before.seq == highest(shown) {
				c.known = last.Answered
			}
			h.enter(name.tenant, before.ip, c)
		}
	}
}

func highest(shown map[uint64]landmark) (seq uint64) {
	for s := range shown {
		seq = max(seq, s)
	}
	return seq
}

func (h *history) enter(tenant string, ip netip.Addr, c change) {
	key := address{h.tenants[tenant], ip}
	l := h.lives[key]
	if l == nil {
		l = &life{address: key, tenantName: tenant, index: len(h.addresses)}
		h.lives[key], h.addresses = l, append(h.addresses, l)
		h.users[ip]++
	}
	l.changes = append(l.changes, c)
	if !c.doubtful {
		h.bySeq[c.seq] = l
	}
}

// finish puts each address's changes in order.
func (h *history) finish() {
	for _, l := range h.addresses {
		l.sort()
		l.boundPreludes()
	}
}

func (l *life) sort() {
	rank := func(c change) int {
		switch {
		case c.prelude():
			return -1
		case !c.doubtful:
			return 0
		case !c.stop():
			return 1
		}
		return 2
	}
	slices.SortStableFunc(l.changes, func(a, b change) int {
		return cmp.Or(cmp.Compare(max(a.seq, a.below), max(b.seq, b.below)), cmp.Compare(rank(a), rank(b)))
	})
}

// of returns an address's life, which is empty if it never had a VM.
func (h *history) of(tenant uint32, ip netip.Addr) *life {
	if l := h.lives[address{tenant, ip}]; l != nil {
		return l
	}
	return &life{address: address{tenant, ip}, index: -1}
}

// unused is the place in a life before its first change.
const unused = -1

// due returns the last change that every connected host had to have by t.
func (l *life) due(t record.Time) int {
	return l.lastThat(func(c change) bool { return c.known.Add(settle) <= t })
}

// possible returns the last change that can have happened by t.
func (l *life) possible(t record.Time) int {
	return l.lastThat(func(c change) bool { return c.earliest <= t })
}

func (l *life) lastThat(is func(change) bool) int {
	i := len(l.changes) - 1
	for i > unused && !is(l.changes[i]) {
		i--
	}
	return i
}

// empty reports whether the address had no VM after its i-th change.
func (l *life) empty(i int) bool { return i == unused || l.changes[i].stop() }
