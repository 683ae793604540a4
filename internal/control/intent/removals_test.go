package intent

import (
	"bytes"
	"fmt"
	"net/netip"
	"strings"
	"testing"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The work is not timed: the VMs are hidden, so a removal that goes over them gets the wrong answer.
func TestRemovingHostsDoesNotGoOverAllVMsForEach(t *testing.T) {
	s := cluster(3, "10.0.0.0/16")
	do(s, start(1, 1))
	do(s, start(2, 2))
	remove := func(host int) api.Op { return api.Op{Verb: api.DeleteHost, Host: fmt.Sprint("host-", host)} }
	if err := do(s, remove(1)).Err(); err == nil || !strings.Contains(err.Error(), "(1, such as vm-1 of tenant blue)") {
		t.Errorf("the removal of a host with a VM got %v", err)
	}

	// Within that command, the next refusal uses what the first one found.
	vms := s.vms
	s.vms = btree.NewG(2, func(a, b vm) bool { return a.name < b.name })
	if _, problem := s.deleteHost("host-2"); problem == nil || len(s.vmOnHost) != 2 {
		t.Errorf("the second removal went over the VMs again, and got %v", problem)
	}
	s.vms = vms
	if err := do(s, remove(3)).Err(); err != nil || s.vmOnHost != nil {
		t.Errorf("the removal of an empty host got %v, or went over the VMs", err)
	}
}

func TestDeletingATenantLeavesTheHistoryToOthers(t *testing.T) {
	s := cluster(1, "10.0.0.0/8")
	op, addr := start(1, 1), netip.MustParseAddr("10.100.0.0")
	for range route.HistoryLimit + 10 { // each address is outside the host's block, and so leaves a marker
		addr = addr.Next()
		op.Address = addr.String()
		s.Apply(Command{Ops: []Op{{Op: op}, {Op: stop(1)}}})
	}
	cursor := s.Seq() - 100
	do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"})
	do(s, api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/8"})
	replica := restored(s)
	if _, _, problem := replica.Records(theServer, "", cursor, 1); problem != nil {
		t.Fatalf("a stream that was 100 changes behind got %v", problem)
	}
	if _, ok := s.Since(cursor, 1); ok || len(s.Snapshot().Image().History) != route.HistoryLimit {
		t.Error("a reflector is sent more changes than its history holds")
	}

	for _, state := range []*State{s, replica} {
		do(state, start(1, 1))
		for range route.HistoryLimit {
			do(state, move(1, 1))
		}
		if state.history.len() != route.HistoryLimit {
			t.Errorf("the history stays at %d changes", state.history.len())
		}
	}
	if !bytes.Equal(written(s.Snapshot()), written(replica.Snapshot())) {
		t.Error("the replica differs")
	}
}
