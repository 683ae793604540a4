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
// to a leader, in one term. The owner has promised itself everything.
//
// The owner may rely on an index in two cases:
//
//   - It is [Tally.Everywhere]. Votes need a [Tally.FullRoll] as well, because a
//     server that forgot its vote can catch up with the old leader and seem sound.
//   - These three happened, in this order: it was at a [Tally.Majority]; one
//     witness noted it; and a [Roll] begun after that found a majority of the
//     promises with the runs that gave them.
//
// In the second case there was an instant at which a witness and a majority all
// knew it. A server that forgets does so later, so its survey will find it.
type Tally []Promise

// Record takes a server's promise. An Index of 0 only says which run is alive.
// A new run cancels what the last one promised.
func (t Tally) Record(server int, p Promise) {
	if t[server].Run != p.Run || t[server].Index < p.Index {
		t[server] = p
	}
}

// Everywhere reports whether every server has promised index.
func (t Tally) Everywhere(index uint64) bool { return t.count(index) == len(t) }

// Majority reports whether a majority has promised index. No witness may hear of
// it sooner, or it would turn down a majority that has lost nothing.
func (t Tally) Majority(index uint64) bool { return 1+t.count(index) >= Majority(1+len(t)) }

func (t Tally) count(index uint64) (n int) {
	for _, p := range t {
		if p.Index >= index {
			n++
		}
	}
	return n
}

// Roll begins a roll call of the servers that have promised index.
func (t Tally) Roll(index uint64) Roll { return t.roll(index, Majority(1+len(t))-1) }

// FullRoll begins a roll call that every server must answer.
func (t Tally) FullRoll(index uint64) Roll { return t.roll(index, len(t)) }

func (t Tally) roll(index uint64, needed int) Roll {
	r := Roll{Runs: make([]Run, len(t)), missing: needed}
	for server, p := range t {
		if p.Index >= index {
			r.Runs[server] = p.Run
		}
	}
	return r
}

// Roll asks servers whether they have restarted since they made a promise.
type Roll struct {
	Runs    []Run // for each server the run that is to answer, or zero
	missing int
}

// Answer takes a server's answer to a question sent after the roll began, and
// reports whether enough are now present.
func (r *Roll) Answer(server int, run Run) bool {
	if run != 0 && r.Runs[server] == run {
		r.Runs[server] = 0
		r.missing--
	}
	return r.missing <= 0
}
