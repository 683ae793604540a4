package judge

import (
	"slices"

	"github.com/kestrel-mobile/perch/harness/check/record"
)

// stays holds the spans of time for which VMs may have been on one host.
type stays struct {
	begins []record.Time // sorted; the VM had not come before this
	ends   []record.Time // sorted; an answer had shown by then that it had left
}

// mostVMs returns an upper bound on the VMs that the host had from one time to another.
func (s stays) mostVMs(from, to record.Time) int {
	begun, _ := slices.BinarySearch(s.begins, to+1)
	ended, _ := slices.BinarySearch(s.ends, from)
	return begun - ended
}

// staysByHost finds every stay in a complete history. A start that was never
// answered counts as a stay that never ends.
func (h *history) staysByHost() map[uint32]stays {
	byHost := map[uint32]stays{}
	add := func(host uint32, begin, end record.Time) {
		s := byHost[host]
		s.begins = append(s.begins, begin)
		s.ends = append(s.ends, end)
		byHost[host] = s
	}
	for _, l := range h.addresses {
		end := never // when a later change of this address was first known
		for _, c := range slices.Backward(l.changes) {
			if !c.stop() {
				add(c.host, c.earliest, end)
			}
			end = min(end, c.known)
		}
	}
	for _, starts := range h.openStarts {
		for _, w := range starts {
			add(w.Host, w.sent, never)
		}
	}
	for _, s := range byHost {
		slices.Sort(s.begins)
		slices.Sort(s.ends)
	}
	return byHost
}
