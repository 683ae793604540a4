package traffic

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/internal/node"
)

// Bug 1704.
func TestAnAgentsRestartKeepsTheTimesOfArrivals(t *testing.T) {
	w := newWorldOf(t, lab.Options{Hosts: 2})
	dir := filepath.Join(w.lab.Dir(), "nodes", "host-1")
	w.must(os.MkdirAll(filepath.Join(dir, node.LibvirtDir), 0o700))
	arrive := func(name string) (port string) {
		port = w.start(name, "host-1").Port
		w.within(withdrawal, "the arrival was saved", func() bool { return node.ReadAttachments(dir).Ports[port].At != 0 })
		return port
	}
	port := arrive("blue/first")
	before := node.ReadAttachments(dir).Ports[port]
	w.fault(lab.Restart, "host-1")
	w.must(w.lab.AwaitReady(t.Context(), w.lab.Node("host-1")))
	arrive("blue/second")
	if after := node.ReadAttachments(dir).Ports[port]; after != before {
		t.Errorf("the first arrival was %+v, and is now %+v", before, after)
	}
}
