package intent

import (
	"bytes"
	"fmt"
	"net/http"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const someMask = route.PortMask(0xabc_1234_5678)

// twoTenants returns a state at level 11 with two hosts, and the tenants blue and red, which are also the secrets of their tokens.
func twoTenants() *State {
	s := withAdminAndTenants("blue", "red")
	do(s, putHost(2))
	s.PortMask = someMask
	return s
}

func fromBackup(backup []byte, epoch route.Epoch) *State {
	s := must(Restore(bytes.NewReader(backup)))
	s.BeginRestoredEpoch(epoch)
	s.PortMask = someMask
	return s
}

func startWith(tenant string, vm int, port, mac string) api.Op {
	op := start(vm, 1)
	op.Tenant, op.Port, op.MAC = tenant, port, mac
	return op
}

// Bug 531.
func TestAVMThatARestoreLostGetsItsPortAndMACBack(t *testing.T) {
	s := twoTenants()
	backup := written(s.Snapshot().WithoutPast())
	lost := []*api.Change{do(s, startWith("blue", 0, "", "")).VM, do(s, startWith("blue", 1, "", "52:54:00:12:34:56")).VM}
	s = fromBackup(backup, 1)
	for i, was := range lost {
		after := s.Seq()
		answers := []api.VM{viaLog(s, Command{Ops: []Op{{Op: startWith("blue", i, was.Port, was.MAC)}}}).Results[0].VM.VM}
		s = restored(s)
		s.PortMask = someMask
		read, _ := s.VM("blue", was.Name)
		answers = append(answers, read, do(s, move(i, 2)).VM.VM, do(s, stop(i)).VM.VM)
		records, _, _ := s.Records(theServer, "", after, 10)
		for _, r := range records {
			answers = append(answers, api.VM{Port: r.Port, MAC: r.MAC})
		}
		changes, _ := s.Since(after, 10)
		for _, c := range changes {
			answers = append(answers, api.VM{Port: someMask.Flip(c.Port).Name(), MAC: someMask.GuestMAC(c.Port, c.MAC).String()})
		}
		for n, got := range answers {
			if got.Port != was.Port || got.MAC != was.MAC || len(answers) != 10 {
				t.Errorf("answer %d of %d has %s with %s, and the guest %s with %s", n, len(answers), got.Port, got.MAC, was.Port, was.MAC)
			}
		}
	}
}

func TestABackupOfLevel10TakesNamedPortsOnceTheLevelIsRaised(t *testing.T) {
	s := cluster(1, "10.0.0.0/16")
	s.PortMask = someMask
	backup := written(s.Snapshot().WithoutPast())
	lost := do(s, start(1, 1)).VM
	s = fromBackup(backup, 1)
	if err := do(s, startWith("blue", 1, lost.Port, "")).Err(); api.CodeOf(err) != api.CodeUpgradeUnfinished {
		t.Errorf("at level 10, got %v", err)
	}
	raise(s, level.L11)
	if r := do(s, startWith("blue", 1, lost.Port, "")); r.VM == nil || r.VM.Port != lost.Port || r.VM.MAC != lost.MAC {
		t.Errorf("got %+v, %v", r.VM, r.Err())
	}
}

// Starts name ports that are in use, were in use, were lost, or are about to be chosen.
func TestNoPortIsSharedOrPassesToAnotherTenant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := twoTenants()
		backup := written(s.Snapshot().WithoutPast())
		named := []string{""}
		owners := map[string]string{} // in this epoch
		apply := func(t *rapid.T, op api.Op) *api.Change {
			op.Tenant = rapid.SampledFrom([]string{"blue", "red"}).Draw(t, "tenant")
			op.VM = fmt.Sprint("vm-", rapid.IntRange(1, 3).Draw(t, "vm"))
			restarted := restored(s)
			restarted.PortMask = someMask
			r := do(s, op)
			if other := do(restarted, op); !reflect.DeepEqual(r, other) {
				t.Fatalf("a server answers %+v, and one that has restarted %+v", r, other)
			}
			return r.VM
		}
		startOn := func(t *rapid.T, port string) {
			v := apply(t, startWith("", 0, port, ""))
			if v == nil {
				return
			}
			if owner, used := owners[v.Port]; used && (owner != v.Tenant || port == "") || port != "" && v.Port != port {
				t.Fatalf("a start that named %q got %+v, whose port was tenant %q's", port, v, owner)
			}
			owners[v.Port] = v.Tenant
			named = append(named, v.Port)
		}
		t.Repeat(map[string]func(*rapid.T){
			"start":       func(t *rapid.T) { startOn(t, "") },
			"start again": func(t *rapid.T) { startOn(t, rapid.SampledFrom(named).Draw(t, "port")) },
			"start ahead": func(t *rapid.T) {
				startOn(t, someMask.Flip(route.Port(s.Seq())+route.Port(rapid.IntRange(1, 4).Draw(t, "ahead"))).Name())
			},
			"move": func(t *rapid.T) {
				if v := apply(t, move(0, 2)); v != nil && v.Port == someMask.Flip(route.Port(v.Seq)).Name() {
					t.Fatalf("reflectors would take %+v never to have moved", v)
				}
			},
			"stop":    func(t *rapid.T) { apply(t, stop(0)) },
			"back up": func(*rapid.T) { backup = written(s.Snapshot().WithoutPast()) },
			"restore": func(t *rapid.T) {
				if s.Epoch() < route.MaxEpoch && rapid.IntRange(0, 3).Draw(t, "seldom") == 2 {
					s = fromBackup(backup, s.Epoch()+1)
					clear(owners)
				}
			},
			"": func(t *rapid.T) {
				seen := map[route.Port]bool{}
				for name, v := range s.Placements() {
					if seen[v.Port] {
						t.Fatalf("%s shares its port", name)
					}
					seen[v.Port] = true
					_, owners[someMask.Flip(v.Port).Name()] = s.TenantByID(v.Key.Tenant())
				}
			},
		})
	})
}

func TestWhoMayNameThePortOfAStoppedVM(t *testing.T) {
	s := twoTenants()
	older := do(s, start(1, 1)).VM.Port
	s.BeginEpoch(1)
	chosen := do(s, start(2, 1)).VM.Port
	expect := func(when, tenant, port, code string) {
		t.Helper()
		if err := do(s, startWith(tenant, 9, port, "")).Err(); api.CodeOf(err) != code {
			t.Errorf("%s, %s named %s and got %v", when, tenant, port, err)
		}
		do(s, api.Op{Verb: api.Stop, Tenant: tenant, VM: "vm-9"})
	}
	for i, port := range []string{older, chosen} {
		expect("while its VM runs", "blue", port, api.CodePortTaken)
		do(s, stop(i+1))
		expect("after the stop", "red", port, api.CodePortTaken)
		expect("after the stop", "blue", port, "")
	}
	do(s, start(3, 1))
	for range route.HistoryLimit {
		s.emitEvent(skipped, 0)
	}
	if len(s.ports.lastStop) != 0 {
		t.Errorf("stops outlast the history: %v", s.ports.lastStop)
	}
	s = restored(s)
	s.PortMask = someMask
	expect("long after the stop", "red", older, api.CodePortTaken)
	expect("long after the stop", "red", chosen, api.CodePortTaken)
	expect("long after the stop", "blue", older, "")
}

func TestATenantsTokenMayNameAMACButNoPort(t *testing.T) {
	s := twoTenants()
	ops := []Op{{Op: startWith("blue", 1, "", "52:54:00:12:34:56")}, {Op: startWith("blue", 2, "perch-7ogep7pd6", "")}}
	results := viaLog(s, Command{At: epoch, By: HashOf("blue"), Ops: ops}).Results
	if results[0].Status != http.StatusOK || results[1].Status != http.StatusForbidden {
		t.Errorf("the MAC got %v, and the port %v", results[0].Err(), results[1].Err())
	}
}

func TestMACsAndPortsAsPeopleTypeThem(t *testing.T) {
	for _, typed := range []string{"52:54:00:AB:CD:EF", "52-54-00-ab-CD-ef", "5254.00ab.cdef", "525400ABCDEF"} {
		if r := do(twoTenants(), startWith("blue", 1, "", typed)); r.VM == nil || r.VM.MAC != "52:54:00:ab:cd:ef" {
			t.Errorf("%s got %+v, %v", typed, r.VM, r.Err())
		}
	}
	for _, c := range []struct{ port, mac, cause string }{
		{"", "00:00:00:00:00:00", "all zeros"},
		{"", "01:00:5e:00:00:01", "multicast"},
		{"", "FF-FF-FF-FF-FF-FF", "broadcast"},
		{"", route.GatewayMAC.String(), "gateway"},
		{"", "52:54:00:12:34", "six pairs"},
		{"", "52:54:00:12:34:56:78:9a", "six pairs"},
		{"", "52:54:00:12:34:56\r", `56\r"`},
		{"tap0", "", "not the name of a port"},
		{"perch-000000000", "", "not the name of a port"},
		{"perch-vvvvvvvvv", "", "not the name of a port"},
	} {
		err := do(twoTenants(), startWith("blue", 1, c.port, c.mac)).Err()
		if api.StatusOf(err) != http.StatusUnprocessableEntity || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("port %q with MAC %q got %v", c.port, c.mac, err)
		}
	}
}
