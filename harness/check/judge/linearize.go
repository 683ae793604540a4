package judge

import (
	"fmt"
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/record"
)

// searchLimit bounds the search for an order of one VM's requests.
const searchLimit = 30 * time.Second

// happened is the status of a supposed answer, which says only that a write was saved.
const happened = -1

// A vm is one name of one tenant, as a cluster that did one thing at a time
// would hold it.
type vm struct {
	running bool
	record.Placement
	// unseen says that a write without an answer made the last change. Its seq
	// is then only known to be above Seq, and a start's address may be unknown.
	unseen bool
}

// vmModel takes a *record.Request, and the *record.Attempt that answered it or
// nil. A write without an answer stays open for ever, so that it can take
// effect at any time or, by coming last, in effect never.
var vmModel = porcupine.Model{
	Init: func() any { return vm{} },
	Step: func(state, input, output any) (bool, any) {
		v, r, a := state.(vm), input.(*record.Request), output.(*record.Attempt)
		switch {
		case a == nil:
			return true, v.attempt(r)
		case a.Status == happened:
			return v.accepts(r), v.attempt(r)
		case !a.Succeeded():
			return v.refuses(r, a), v
		case r.Verb == record.Read:
			return v.running && v.mayBe(a.Got), vm{running: true, Placement: a.Got}
		}
		return v.accepts(r) && v.becomes(r, a.Got), vm{running: r.Verb != record.Stop, Placement: a.Got}
	},
}

func (v vm) hasSeq(seq uint64) bool {
	if v.unseen {
		return seq > v.Seq
	}
	return seq == v.Seq
}

func (v vm) mayBe(p record.Placement) bool {
	return v.hasSeq(p.Seq) && v.Host == p.Host && (v.Address == p.Address || !v.Address.IsValid())
}

func (v vm) accepts(r *record.Request) bool {
	if r.Verb == record.Start {
		return !v.running
	}
	return v.running && (r.IfMatch == 0 || v.hasSeq(r.IfMatch))
}

// attempt returns what a write makes of the VM, if it is not refused.
func (v vm) attempt(r *record.Request) vm {
	if !v.accepts(r) {
		return v
	}
	v.running, v.unseen, v.Seq = r.Verb != record.Stop, true, max(v.Seq, r.IfMatch)
	if r.Verb == record.Start {
		v.Address = r.Address
	}
	if v.running {
		v.Host = r.Host
	}
	return v
}

// becomes reports whether an accepted write can have left the VM as p.
func (v vm) becomes(r *record.Request, p record.Placement) bool { return v.attempt(r).mayBe(p) }

func (v vm) refuses(r *record.Request, a *record.Attempt) bool {
	switch a.Status {
	case http.StatusNotFound:
		return !v.running && r.Verb != record.Start
	case http.StatusPreconditionFailed:
		return v.running && (v.unseen || v.Seq != r.IfMatch)
	}
	return v.running && r.Verb == record.Start // the name is in use
}

// tellsState reports whether a refusal says something about the VM itself.
func tellsState(a *record.Attempt) bool {
	return a.Status == http.StatusNotFound || a.Status == http.StatusPreconditionFailed || a.Code == api.CodeExists
}

// operations returns what a VM's requests have to say to vmModel.
func operations(attempts []*record.Attempt, writes []*write) []porcupine.Operation {
	var ops []porcupine.Operation
	for _, a := range attempts {
		if tellsState(a) || a.Verb == record.Read && a.Succeeded() {
			ops = append(ops, porcupine.Operation{Input: &a.Request, Output: a, Call: int64(a.Sent), Return: int64(a.Answered)})
		}
	}
	for _, w := range writes {
		op := porcupine.Operation{Input: &w.Request, Output: w.ack, Call: int64(w.sent), Return: int64(never)}
		if w.ack != nil {
			op.Return = int64(w.ack.Answered)
		}
		if w.sent != never {
			ops = append(ops, op)
		}
	}
	return ops
}

// mayHaveBeen reports whether some order would still explain a VM's answers, had
// an open write ended as supposed.
func mayHaveBeen(open *write, supposed write) bool {
	writes := slices.Clone(open.writes)
	writes[slices.Index(writes, open)] = &supposed
	return porcupine.CheckOperationsTimeout(vmModel, operations(open.attempts, writes), searchLimit) != porcupine.Illegal
}

// linearize checks that some order of a VM's requests explains all their answers.
func (j *judge) linearize(name vmName, attempts []*record.Attempt, writes []*write) {
	ops := operations(attempts, writes)
	if len(ops) == 0 {
		return
	}
	switch porcupine.CheckOperationsTimeout(vmModel, ops, searchLimit) {
	case porcupine.Ok:
		j.check(Saved, attempts[0].Sent, true, nil)
	case porcupine.Unknown:
		j.verdict.Problems = append(j.verdict.Problems, fmt.Sprintf("the %d requests about %s/%s took too long to put in order", len(ops), name.tenant, name.vm))
	case porcupine.Illegal:
		j.explainDisorder(name, attempts, ops)
	}
}

// explainDisorder finds the first answer that no order explains, and tells the
// VM's story up to there.
func (j *judge) explainDisorder(name vmName, attempts []*record.Attempt, ops []porcupine.Operation) {
	n := sort.Search(len(attempts)-1, func(i int) bool {
		then := int64(attempts[i].Answered)
		var known []porcupine.Operation
		for _, op := range ops {
			if op.Return <= then {
				known = append(known, op)
			} else if a := op.Output.(*record.Attempt); op.Call <= then && (a == nil || a.Succeeded() && a.Verb != record.Read) {
				known = append(known, porcupine.Operation{Input: op.Input, Output: (*record.Attempt)(nil), Call: op.Call, Return: int64(never)})
			}
		}
		return porcupine.CheckOperationsTimeout(vmModel, known, searchLimit) == porcupine.Illegal
	})
	j.check(Saved, attempts[n].Answered, false, func() string {
		story := fmt.Sprintf("No order of the requests about %s/%s explains the last of these answers.", name.tenant, name.vm)
		for _, a := range attempts[max(0, n+1-storyLines) : n+1] {
			story += "\n  " + j.attemptLine(a)
		}
		return story
	})
}
