package traffic

import (
	"errors"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

func TestAnUntrackedVMInItsFirstGroupAnswersOnlyByItsRulesOut(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/db", "in")
	desk, upf := w.start("blue/desk", "host-1"), w.start("blue/upf", "host-2")
	w.start("blue/bystander", "host-4")
	w.fault(lab.Kill, "host-4")
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-4") == api.Headless })
	for _, op := range []api.Op{w.groupOp("blue/upf", "in", "out to group db"), {Verb: api.SetGroups, Tenant: "blue", VM: "upf", Groups: api.ListOf("upf"), Untracked: true}} {
		_, err := w.client.Do(t.Context(), op)
		w.must(err)
	}
	time.Sleep(convergence)
	knownbug.Expect(t, knownbug.Bug{ID: "1706", Failure: "by no rule"}, func() error {
		if w.pings(desk, upf.Address) {
			return errors.New("the VM answered by no rule")
		}
		return nil
	})
}
