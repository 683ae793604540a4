package relay

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// triage sorts the hosts' sessions at the start of a beat, so that the beat's many steps need not each read them all.
type triage struct {
	// steady has the hosts for which no step has anything to do: they keep up, were heard lately, and are owed no message.
	steady route.HostSet
	others []*hostSession // in order of id

	carried int // how many hosts have lately been heard through their edges
}

func (r *Relay) triageHosts() {
	t := &r.triage
	clear(t.steady)
	clear(t.others)
	t.others = t.others[:0]
	t.carried = 0
	for _, h := range r.hosts {
		if h == nil {
			continue
		}
		if h.edge != nil && r.readUntil-h.heard < edgeLostAfter {
			t.carried++
		}
		heardLately := r.readUntil-h.heard < helperSilence && !r.upward.silent.Has(h.id)
		owedMessage := r.now >= h.keepaliveAt || h.greetingDue || h.toldUpOnly
		if h.greeted && h.keepsUp && heardLately && !owedMessage {
			t.steady.Add(h.id)
		} else {
			t.others = append(t.others, h)
		}
	}
}

// eachUnsteady yields the sessions that were not steady at the start of this beat, and are still admitted.
func (r *Relay) eachUnsteady(yield func(*hostSession) bool) {
	for _, h := range r.triage.others {
		if h.admitted && !h.closed && !yield(h) {
			return
		}
	}
}
