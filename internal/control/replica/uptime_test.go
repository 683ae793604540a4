package replica

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/intent"
)

// If every server was frozen, a repeat can wait in the leader's own queue.
func TestALongFreezeAgesNoKey(t *testing.T) {
	var u Uptime
	began := time.Now()
	u.Note(intent.Progress{Seq: 7, Key: 3}, began, time.Hour)
	u.Note(intent.Progress{Seq: 7, Key: 3}, began.Add(20*time.Minute), time.Hour)
	if old := u.ReachedBy(began.Add(time.Minute)); old != (intent.Progress{}) {
		t.Errorf("just after the thaw, %+v counts as old", old)
	}
}
