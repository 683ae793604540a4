package writes

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// Bug 1443.
func TestABatchIsCutIntoOnlyAsManyStagesAsItHasTimeFor(t *testing.T) {
	for commit, want := range map[time.Duration]int{10 * time.Millisecond: mostStages, replica.RequestLimit / 3: 2} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), replica.RequestLimit)
			defer cancel()
			var s stages
			for ops := slices.Repeat([]intent.Op{{Op: api.Op{Verb: api.SetGroups}}}, 20); len(ops) > 0; time.Sleep(commit) {
				stage, _ := s.cut(ctx, ops)
				ops = ops[len(stage):]
			}
			if s.count != want || ctx.Err() != nil {
				t.Errorf("with commits of %v there were %d stages: %v", commit, s.count, ctx.Err())
			}
		})
	}
}

// Bug 1703.
func TestABatchWhoseFirstWaitRunsOutIsSavedInOneCommit(t *testing.T) {
	regroup := intent.Op{Op: api.Op{Verb: api.SetGroups, Tenant: "blue"}}
	ops := []intent.Op{regroup, regroup, regroup}
	if n := new(stages).nextWith(t.Context(), ops, func(context.Context, []intent.Op) {}); n != 1 {
		t.Errorf("after a quick wait, the stage has %d ops", n)
	}
	if n := new(stages).nextWith(t.Context(), ops, func(ctx context.Context, _ []intent.Op) { <-ctx.Done() }); n != len(ops) {
		t.Errorf("after a wait that ran out, the stage has %d ops", n)
	}
}
