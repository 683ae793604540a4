package traffic

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Bug 1806. To host-1's kernel, host-2 is still cut off.
func TestAVMWithNoAgentKeepsAPeerThatMovesToAHostWhichHasReturned(t *testing.T) {
	w := newWorld(t, 5)
	stayer, mover := w.start("blue/stayer", "host-1"), w.start("blue/mover", "host-3")
	w.behead("host-2")
	returner, err := w.client.Host(t.Context(), "host-2")
	w.must(err)
	w.within(patience, "host-1 checked the sources of host-2", func() bool { return strings.Contains(w.show("host-1"), fmt.Sprintf("peer %d is cut off", returner.ID)) })
	w.fault(lab.Kill, "host-1")
	w.fault(lab.Heal)
	w.within(patience, "host-2 was back", func() bool { return w.state("host-2") == api.Up && w.state("host-1") == api.Headless })
	w.within(patience, "host-2 took the peer", func() bool {
		_, err := w.client.Do(t.Context(), op(api.Move, Name(mover), "host-2"))
		return err == nil
	})
	mover = w.move(mover, "host-2")
	const failure = "does not reach"
	knownbug.Expect(t, knownbug.Bug{ID: "1806", Failure: failure}, func() error {
		if !w.pings(mover, stayer.Address) {
			return errors.New("the peer " + failure + " the VM")
		}
		return nil
	})
}
