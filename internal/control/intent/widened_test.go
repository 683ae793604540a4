package intent

import (
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Bug 1573.
func TestAWaitForAWiderRuleOutlastsAFinishAndARestore(t *testing.T) {
	s := withVMs(2)
	raise(s, level.L11)
	do(s, setGroup("edited"))
	do(s, setGroup("wide", api.Rule{Direction: "out"}))
	do(s, setGroup("closed"))
	do(s, inGroups(start(9, 1), "closed", "edited", "wide"))
	do(s, setGroup("edited", api.Rule{Direction: "out"}))
	edit := s.Seq()
	receiversNeed := func(group string) route.Seq { return s.needsOfRules(s.tenants["blue"], group, edit)[anyVM] }
	raise(s, level.L12)
	if edited, wide := receiversNeed("edited"), receiversNeed("wide"); edited != edit || wide != 0 {
		t.Errorf("after the finish receivers need seq %d for an edit at %d, and %d for a group with none", edited, edit, wide)
	}
	s.BeginRestoredEpoch(1)
	if wide, closed := receiversNeed("wide"), receiversNeed("closed"); wide.Epoch() != 1 || closed != 0 {
		t.Errorf("after the restore they need seq %d for a group that lets all out, and %d for one that lets nothing out", wide, closed)
	}
}
