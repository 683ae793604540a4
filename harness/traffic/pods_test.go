package traffic

import (
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Bugs 1255 and 1257.
func TestAHeadlessHostFindsTheEdgesOfItsNewPod(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 4, Pods: 2})
	client, server := w.start("blue/client", "host-1"), w.start("blue/server", "host-2")
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Cut, Nodes: []string{"host-1"}, From: []string{"reflectors", "edge-1..edge-3"}})
	w.must(err)
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-1") == api.Headless })

	_, err = w.client.SetPod(t.Context(), "host-1", "pod-2")
	w.must(err)
	w.within(withdrawal, "the host was up", func() bool { return w.state("host-1") == api.Up })
	server = w.move(server, "host-4")
	if fate := w.fate(client, server.Address); !w.pings(client, server.Address) {
		t.Errorf("a ping to a VM that has moved: %s", fate)
	}
}

// Bug 1465.
func TestAHostThatReachesNoServerFindsTheEdgesOfItsNewPod(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 4, Pods: 2})
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Cut, Nodes: []string{"host-1"}, From: []string{"reflectors", "control-1..control-3", "edge-1..edge-3"}})
	w.must(err)
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-1") == api.Headless })
	_, err = w.client.SetPod(t.Context(), "host-1", "pod-2")
	w.must(err)
	w.within(withdrawal, "the host was up", func() bool { return w.state("host-1") == api.Up })
}
