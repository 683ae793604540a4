package traffic

import (
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Bug 1706.
func TestAnUntrackedVMInItsFirstGroupAnswersOnlyByItsRulesOut(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/db", "in", "out")
	desk, upf := w.start("blue/desk", "host-1"), w.start("blue/upf", "host-2")
	db := w.start("blue/db", "host-3")
	w.converge(joinOp(db, "db"))
	w.within(convergence, "the open VM answered", func() bool { return w.pings(desk, upf.Address) })
	w.start("blue/bystander", "host-4")
	w.fault(lab.Kill, "host-4")
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-4") == api.Headless })
	for _, op := range []api.Op{w.groupOp("blue/upf", "in", "out to group db"), {Verb: api.SetGroups, Tenant: "blue", VM: "upf", Groups: api.ListOf("upf"), Untracked: true}} {
		_, err := w.client.Do(t.Context(), op)
		w.must(err)
	}
	w.within(convergence, "the VM no longer answered by no rule", func() bool { return !w.pings(desk, upf.Address) })
	w.within(convergence, "the VM answered by its rule out", func() bool { return w.pings(db, upf.Address) })
	for range 3 { // one lost ping would have ended the first wait too
		if w.pings(desk, upf.Address) {
			t.Fatal("the VM answered by no rule")
		}
	}
}

// Bug 1707. Every state allows the answers, first as replies and then by a rule.
func TestAVMThatBecomesUntrackedStillAnswersAHostWithNoAgent(t *testing.T) {
	w, client, server := withDB(t, "out")
	w.setGroup("blue/web", "in")
	w.fault(lab.Kill, "host-1")
	w.within(patience, "host-1 was headless", func() bool { return w.state("host-1") == api.Headless })
	w.saveUnconverged(w.groupOp("blue/web", "in", "out"))
	untrack := joinOp(server, "web")
	untrack.Untracked = true
	w.saveUnconverged(untrack)
	w.within(convergence, "the server answered", func() bool { return w.pings(client, server.Address) })
}
