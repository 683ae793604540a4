package sim

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

// In these cases there are more holes than a keepalive lists.

// stopAndBury stops the VM on host-1, and then 300 on host-2. Neither host hears of it.
func (w *world) stopAndBury() (stopped *address) {
	stopped = w.truth.addresses[len(w.truth.addresses)-1]
	w.wholeHistory, w.truth.steady = true, true
	for _, h := range w.hosts[:2] {
		h.touched = true
		for _, r := range w.reflectors {
			w.cut(h.node, r.node)
		}
	}
	w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "at-home"})
	for range 300 {
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "brief", Host: "host-2"})
		w.commit(api.Op{Verb: api.Stop, Tenant: "quiet", VM: "brief"})
	}
	return stopped
}

func TestAStopBehindHundredsOfOthersEndsDeliveryAfterAReflectorsRestart(t *testing.T) {
	t.Parallel()
	playCase(t, 1, func(w *world) {
		r := w.reflectors[0]
		r.kill()
		stopped := w.stopAndBury()
		w.run(withdrawWithin)
		r.start()
		w.run(convergeWithin)
		w.neverDelivers(stopped, w.hosts[2:])
	})
}

// Nobody is called down meanwhile, and each reflector in turn reads the other's list.
func TestAStopBehindHundredsOfOthersStaysInForceWhileReflectorsRestart(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stopped := w.stopAndBury()
		for i := range 6 {
			w.after(time.Duration(i)*1800*time.Millisecond, w.reflectors[i%2].start)
		}
		w.run(convergeWithin)
		w.neverDelivers(stopped, w.hosts[2:])
	})
}

func TestAHoleThatTheListHadNoRoomForClosesWhenItsHostConfirms(t *testing.T) {
	t.Parallel()
	playCase(t, 2, func(w *world) {
		stopped := w.stopAndBury()
		w.commit(api.Op{Verb: api.Start, Tenant: "quiet", VM: "again", Host: "host-1", Address: stopped.ip.String()})
		w.run(withdrawWithin)
		delete(w.cuts, [2]*node{w.hosts[0].node, w.reflectors[0].node})
		w.run(convergeWithin)
		w.checkConnected()
	})
}
