package traffic

import (
	"fmt"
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
	findsItsNewPod(t, func(*world) {})
}

// Bug 1701.
func TestARestartedAgentThatReachesNoServerFindsItsNewPod(t *testing.T) {
	findsItsNewPod(t, func(w *world) {
		_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Restart, Nodes: []string{"host-1"}})
		w.must(err)
	})
}

// Bug 1701. The hosts of two pods have joined side by side.
func TestAHostIsBroughtAPodThatFitsNoDatagram(t *testing.T) {
	findsItsNewPod(t, func(w *world) {
		var ops []api.Op
		for i := range 700 {
			ops = append(ops, api.Op{Verb: api.PutHost, Host: fmt.Sprint("off-", i), ID: uint32(100 + 2*i), Address: fmt.Sprintf("127.9.%d.%d:4790", i/250, i%250+1), Pod: "pod-2"})
		}
		results, err := w.client.Batch(t.Context(), ops)
		w.must(err)
		for _, r := range results {
			if r.Problem != nil {
				t.Fatal(r.Problem)
			}
		}
	})
}

func findsItsNewPod(t *testing.T, duringTheCut func(*world)) {
	w := newWorldOf(t, lab.Options{Hosts: 4, Pods: 2})
	_, err := w.lab.Apply(t.Context(), lab.Fault{Op: lab.Cut, Nodes: []string{"host-1"}, From: []string{"reflectors", "control-1..control-3", "edge-1..edge-3"}})
	w.must(err)
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-1") == api.Headless })
	duringTheCut(w)
	_, err = w.client.SetPod(t.Context(), "host-1", "pod-2")
	w.must(err)
	w.within(withdrawal, "the host was up", func() bool { return w.state("host-1") == api.Up })
}
