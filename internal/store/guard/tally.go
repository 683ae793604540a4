package guard

// Run names one run of a server, from a start to the next. Zero names none.
type Run uint64

// Promise is a server's word that it stores a leader's log up to Index, or,
// with an Index of 1, that it voted for a candidate. Only the run that gave it
// is sure to remember it.
type Promise struct {
	Run   Run
	Index uint64
}

// Tally has the latest promise of each of the other servers to a candidate, or
// to a leader, in one term and under one roster. The owner has promised itself everything.
//
// The owner may rely on an index in two cases:
//
//   - It is [Tally.Everywhere]. Votes need a [Tally.FullRoll] as well, because a
//     server that forgot its vote can catch up with the old leader and seem sound.
//   - These three happened, in this order: it was at a [Tally.Majority]; it
//     was [Council.Witnessed]; and a [Roll] begun after that found a majority of the
//     promises with the runs that gave them.
//
// In the second case there was an instant at which those witnesses and a majority all
// knew it. A server that forgets does so later, so its survey will find it.
type Tally struct {
	Council  Council
	Promises []Promise // in the council's order
}

// NewTally returns a tally with no promise in it.
func NewTally(c Council) Tally { return Tally{c, make([]Promise, len(c.Servers))} }

// Record takes a server's promise. An Index of 0 only says which run is alive.
// A new run cancels what the last one promised.
func (t Tally) Record(server int, p Promise) {
	if old := t.Promises[server]; old.Run != p.Run || old.Index < p.Index {
		t.Promises[server] = p
	}
}

// Everywhere reports whether the servers are [Council.Unanimous] about index.
func (t Tally) Everywhere(index uint64) bool {
	return t.Council.Unanimous(func(server int) bool { return t.Promises[server].Index >= index })
}

// Majority reports whether a majority has promised index. No witness may hear of
// it sooner, or it would turn down a majority that has lost nothing.
func (t Tally) Majority(index uint64) bool {
	return t.Council.Majority(func(server int) bool { return t.Promises[server].Index >= index })
}

// Roll begins a roll call of the servers that have promised index.
func (t Tally) Roll(index uint64) Roll { return t.roll(index, false) }

// FullRoll begins a roll call that every server must answer.
func (t Tally) FullRoll(index uint64) Roll { return t.roll(index, true) }

func (t Tally) roll(index uint64, full bool) Roll {
	r := Roll{Runs: make([]Run, len(t.Promises)), present: make([]bool, len(t.Promises)), council: t.Council, full: full}
	for server, p := range t.Promises {
		if p.Index >= index {
			r.Runs[server] = p.Run
		}
	}
	return r
}

// Roll asks servers whether they have restarted since they made a promise.
type Roll struct {
	Runs    []Run // for each server the run that is to answer, or zero
	present []bool
	council Council
	full    bool
}

// Answer takes a server's answer to a question sent after the roll began, and
// reports whether enough are now present.
func (r *Roll) Answer(server int, run Run) bool {
	if run != 0 && r.Runs[server] == run {
		r.Runs[server], r.present[server] = 0, true
	}
	present := func(server int) bool { return r.present[server] }
	if r.full {
		return r.council.Unanimous(present)
	}
	return r.council.Majority(present)
}
