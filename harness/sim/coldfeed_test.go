package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// The image is late, and hosts that are slow to announce would keep the feed cold beyond the 3 s.
func TestAColdFeedAfterALateImageDoesNotHoldUpAStop(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r, stopped := w.reflectors[0], w.truth.addresses[len(w.truth.addresses)-1]
		w.wholeHistory = true
		for _, h := range w.hosts {
			w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: h.name, Host: "host-2"})
			w.commit(api.Op{Verb: api.Move, Tenant: "quiet", VM: h.name, Host: h.name})
		}
		w.run(convergeWithin)
		r.kill()
		w.cut(w.hosts[0].node, r.node)
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
		w.startWithLateImage(r)
		w.run(1900 * time.Millisecond)
		for i, h := range w.hosts[2:] {
			h.frozenUntil = w.now + time.Duration(900+200*i)*time.Millisecond
		}
		w.run(1200 * time.Millisecond)
		w.neverDelivers(stopped, w.hosts[1:2])
	})
}
