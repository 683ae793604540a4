package control

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/rollback"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/store"
)

func TestOnlyTheFirstBranchOfALogRaisesItsLevel(t *testing.T) {
	firstReleasesBranch := intent.Command{At: time.Now(), Branch: &intent.NewBranch{ID: 1}}.Encode()
	for name, c := range map[string]struct {
		unheard [][]byte
		want    level.Level
	}{
		"a new cluster":                   {nil, level.Highest},
		"an empty disk in an old cluster": {[][]byte{firstReleasesBranch}, level.L10},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigWithNoSockets(t, 0)
			r.log.unheard = c.unheard
			checked := rollback.New(r.log, r.checkConfig(func() uint64 { return 0 }))
			r.log.failAfter(1, store.ErrNoMajority) // a proposal would succeed, and a barrier fails
			if checked.BeginBranch(t.Context(), false) {
				t.Fatal("it began a branch without knowing whether the log is empty")
			}
			r.log.failAfter(0, nil)
			if !checked.BeginBranch(t.Context(), false) || r.machine.Level() != c.want {
				t.Errorf("the cluster is at level %d, and should be at %d", r.machine.Level(), c.want)
			}
		})
	}
}
