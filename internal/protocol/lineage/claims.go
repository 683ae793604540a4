package lineage

import (
	"maps"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Claims holds, at a reflector, the checkpoints that its own history does not cover.
// A reflector cannot check their proofs. So it keeps one for each host, and a host
// that lies can hide no claim but its own. The zero value has none.
type Claims struct {
	byHost map[route.HostID]route.Checkpoint
	// tooOld has each host's last checkpoint that was older than the reflector's sums. The control servers may still have its sum.
	tooOld map[route.HostID]route.Checkpoint
	unsent route.HostSet
	step   route.Seq // of the reflector's history, at the last TakeNew
}

// Add notes the checkpoint that a host holds. Host zero stands for the reflector's own past.
func (cs *Claims) Add(host route.HostID, c route.Checkpoint, own route.Lineage) {
	if cs.byHost == nil {
		cs.byHost = map[route.HostID]route.Checkpoint{}
		cs.tooOld = map[route.HostID]route.Checkpoint{}
	}
	switch {
	case !own.Covers(c):
		cs.byHost[host] = c
	case own.Outgrows(c):
		cs.tooOld[host] = c
	default:
		return
	}
	cs.unsent.Add(host)
}

// TakeNew returns the claims since the last call, and forgets all that the history now covers.
// It repeats one that the history has now passed: a server that was behind may have let a higher one stand for it.
func (cs *Claims) TakeNew(own route.Lineage) []route.Checkpoint {
	maps.DeleteFunc(cs.byHost, func(_ route.HostID, c route.Checkpoint) bool { return own.Covers(c) })
	for host, c := range cs.byHost {
		if cs.step < c.Step() && c.Step() <= own.Step() {
			cs.unsent.Add(host)
		}
	}
	cs.step = own.Step()
	fresh := cs.distinct(slices.Collect(cs.unsent.All()))
	cs.unsent = nil
	return fresh
}

// All returns every claim, for a control server that has just connected.
func (cs *Claims) All() []route.Checkpoint {
	return cs.distinct(append(slices.Sorted(maps.Keys(cs.byHost)), slices.Sorted(maps.Keys(cs.tooOld))...))
}

// distinct returns the claims of some hosts. Most of a fleet holds the same few.
func (cs *Claims) distinct(hosts []route.HostID) (claims []route.Checkpoint) {
	seen := map[route.Checkpoint]bool{}
	for _, host := range hosts {
		for _, held := range []map[route.HostID]route.Checkpoint{cs.byHost, cs.tooOld} {
			c, open := held[host]
			if open && !seen[c] {
				seen[c] = true
				claims = append(claims, c)
			}
		}
	}
	return claims
}
