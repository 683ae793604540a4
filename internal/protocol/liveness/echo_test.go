package liveness

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestASlowAgentsPongsCountAfterItsKernelsEchoes(t *testing.T) {
	var r Reachability
	r.watch(route.HostSet{0b10}, 5)
	pong := wire.Reached{Host: 1, Ready: true, Cursor: 9}
	for i, step := range []struct {
		said   wire.Reached
		helper route.HostID
		want   route.Seq
	}{{wire.EchoOf(1), 2, 0}, {wire.EchoOf(1), 3, 0}, {pong, 2, 0}, {pong, 3, 9}} {
		if cursor, _ := r.Reached(step.said, step.helper, time.Second); cursor != step.want {
			t.Errorf("step %d confirms the cursor %d", i, cursor)
		}
	}
}
