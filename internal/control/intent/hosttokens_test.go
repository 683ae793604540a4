package intent

import (
	"bytes"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

func clusterWithHostsToken() (s *State, asHost func(*State, api.Op, ticket.Ticket) error) {
	s = cluster(2, "10.0.0.0/16")
	s.Apply(Command{At: epoch, Raise: level.L12})
	s.Apply(Command{At: epoch, Token: &TokenOp{Name: "libvirt", Grant: &api.Grant{Role: api.OneHost, Node: "host-1", SHA256: api.HashSecret("secret")}}})
	return s, func(s *State, op api.Op, shown ticket.Ticket) error {
		cmd := must(DecodeCommand(Command{At: epoch, By: HashOf("secret"), Ops: []Op{{Op: op, Ticket: shown}}}.Encode()))
		return s.Apply(cmd).Results[0].Err()
	}
}

func TestASnapshotKeepsTheHostThatAVMWasParkedOn(t *testing.T) {
	s, asHost := clusterWithHostsToken()
	for _, id := range []int{1, 2} {
		do(s, api.Op{Verb: api.Park, Tenant: "blue", VM: do(s, start(id, id)).VM.Name})
	}
	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	for vm, want := range map[string]string{"vm-1": "", "vm-2": api.CodeForbidden} {
		if err := asHost(s, api.Op{Verb: api.Move, Tenant: "blue", VM: vm, Host: "host-1"}, ticket.Ticket{}); api.CodeOf(err) != want {
			t.Errorf("the move of %s got %v", vm, err)
		}
	}
}

func TestATicketStopsOnlyAVMThatItOutlived(t *testing.T) {
	s, asHost := clusterWithHostsToken()
	deploy := func() (again api.Op, issued ticket.Ticket) {
		do(s, api.Op{Verb: api.Stop, Tenant: "blue", VM: "vm-1"})
		again = start(1, 1)
		again.Port = do(s, start(1, 2)).VM.Port
		_, issued = s.Placement("blue", "vm-1", epoch)
		return again, issued
	}
	first, firstTicket := deploy()
	deploy()
	backup := written(s.Snapshot())
	third, thirdTicket := deploy()
	s = must(Restore(bytes.NewReader(backup)))
	s.BeginRestoredEpoch(1)

	before := written(s.Snapshot())
	if err := asHost(s, first, firstTicket); api.CodeOf(err) != api.CodeExists {
		t.Errorf("the start of an earlier VM got %v", err)
	}
	inNoGroup := third
	inNoGroup.Groups = api.ListOf("none")
	if err := asHost(s, inNoGroup, thirdTicket); api.CodeOf(err) != api.CodeNoGroup {
		t.Errorf("a start in a missing group got %v", err)
	}
	if !bytes.Equal(before, written(s.Snapshot())) {
		t.Error("a refused start has changed the state")
	}
	if err := asHost(s, third, thirdTicket); err != nil {
		t.Errorf("the start of a later VM got %v", err)
	}
}

// Bug 1193.
func TestOnlyAVMFromBeforeLevel12IsOpenToHosts(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	s.Apply(Command{At: epoch, Raise: level.L11})
	s.Apply(Command{At: epoch, Token: &TokenOp{Name: "libvirt", Grant: &api.Grant{Role: api.OneHost, Node: "host-1", SHA256: api.HashSecret("secret")}}})
	do(s, start(1, 2))
	do(s, start(2, 2))
	s.Apply(Command{At: epoch, Raise: level.L12})
	do(s, start(3, 2))
	_, asHost := clusterWithHostsToken()
	move := func(vm, host string) api.Op { return api.Op{Verb: api.Move, Tenant: "blue", VM: vm, Host: host} }
	_, issued := s.Placement("blue", "vm-2", epoch)
	if err := asHost(s, move("vm-2", "host-1"), issued); err != nil {
		t.Fatal(err)
	}
	do(s, move("vm-2", "host-2"))
	s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
	for vm, want := range map[string]string{"vm-1": "", "vm-2": api.CodeForbidden, "vm-3": api.CodeForbidden} {
		if err := asHost(s, move(vm, "host-1"), ticket.Ticket{}); api.CodeOf(err) != want {
			t.Errorf("the move of %s got %v", vm, err)
		}
	}
}
