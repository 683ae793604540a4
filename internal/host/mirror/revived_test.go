package mirror

import (
	"errors"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// restoreToDeletedSet has a VM leave a combination after the backup, which is then deleted with its groups. It returns the steps that follow the restore.
func restoreToDeletedSet(t *testing.T, isWidenedFirst, isLevel12 bool) string {
	s := newGroupStory(t)
	s.world.table.ShareGiven()
	sets := []route.GroupSet{groupWith(1, 1), groupWith(2, 1), route.NewCombination(1, 3, []route.SetID{1, 2})}
	for _, set := range sets {
		s.putSet(set)
	}
	backup := s.seq
	s.putSet(groupWith(4, 1))
	s.run(1, 4, s.seq)
	if isWidenedFirst {
		s.putSet(groupWith(1, 9))
	}
	for _, set := range sets {
		set.Body = ""
		s.putSet(set)
	}
	s.Plan(0)
	seq, _ := route.Epoch(1).Start()
	list := wire.SignedAssign{To: self, Through: seq, AsOf: seq, Last: true,
		VMs: []route.VM{{Placement: route.Placement{Key: route.KeyOf(1, 1), Seq: seq, Host: self}, Port: 1, Groups: route.GroupsOf(3, false)}}}
	if isLevel12 {
		list.Rules = []route.Seq{backup}
	}
	s.world.table.Give(&list)
	return groupSteps(s.Plan(0))
}

// Bug 1572.
func TestARestoreRevivesADeletedSetOnlyAsTheBackupHasIt(t *testing.T) {
	if got := restoreToDeletedSet(t, false, true); !strings.HasPrefix(got, "sets 0:0 1:1 2:1 3:") || !strings.HasSuffix(got, "regroup 3") {
		t.Errorf("the steps are %q", got)
	}
	if got := restoreToDeletedSet(t, true, true); !strings.HasPrefix(got, "sets 0:0 2:1 3:1 ") {
		t.Errorf("with a group that was widened after the backup, the steps are %q", got)
	}
}

// Bug 1572.
func TestARestoreToLevel11RevivesADeletedSet(t *testing.T) {
	knownbug.Expect(t, knownbug.Bug{ID: "1572", Failure: "the port is closed"}, func() error {
		if !strings.Contains(restoreToDeletedSet(t, false, false), " 3:") {
			return errors.New("the port is closed")
		}
		return nil
	})
}
