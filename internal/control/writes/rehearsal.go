package writes

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// setPatience is how long a change of a VM's groups waits for the hosts to have its new set. One that is dying must not hold it up for longer.
const setPatience = time.Second

// publishSets lets the hosts hear of the sets of groups that ops put running VMs in, before those ops are saved. See intent/rehearsal.go.
func (w *Writer) publishSets(ctx context.Context, by Author, ops []intent.Op, atomic bool) {
	var needed route.Seq
	var rehearse []intent.Op
	w.machine.Read(func(state *intent.State) { needed, rehearse = state.Unprepared(ops, atomic) })
	if needed == 0 && len(rehearse) == 0 {
		return
	}
	limited, cancel := context.WithTimeout(ctx, setPatience)
	defer cancel()
	if len(rehearse) > 0 {
		reply, err := w.Propose(limited, by, intent.Command{Ops: rehearse, Atomic: atomic, Rehearsal: true})
		if err != nil { // the write itself will meet the same failure, and report it
			return
		}
		needed = max(needed, reply.Seq)
	}
	w.fleet.Await(limited, needed)
}
