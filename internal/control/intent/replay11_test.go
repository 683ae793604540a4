package intent

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The expected sum comes from the code of 87a1b11d, and neither it nor the commands may ever be changed.
// If it differs, a server of that release and one of this would make different states of the same log,
// or give different answers. Put the new behaviour behind s.level.
func TestTheRulesOfLevel11AreFrozen(t *testing.T) {
	const want = "049d1123f21fcc3b0b84c20fe2eaa8a5a3b4b00775201959551f0080109d6107"
	sum := sha256.New()
	saved, refused := map[api.Verb]int{}, map[string]int{}
	for seed := range uint64(30) {
		s := New()
		maker := commandMaker{Rand: rand.New(rand.NewPCG(seed, 11)), now: time.UnixMilli(1_800_000_000_000)}
		s.Apply(Command{At: maker.now, Raise: level.L11})
		for i := range 2000 {
			cmd := must(DecodeCommand(maker.commandOfLevel11(s).Encode()))
			cmd.Term = uint64(1 + i/100)
			reply := must(DecodeReply(s.Apply(cmd).Encode()))
			if reply.Problem != nil {
				reply.Problem.Detail = "" // it is for people, and may be reworded
			}
			for j, r := range reply.Results {
				if r.Problem != nil {
					r.Problem.Detail = ""
					refused[r.Problem.Code]++
				} else if j < len(cmd.Ops) {
					saved[cmd.Ops[j].Verb]++
				}
			}
			at := s.Lineage()
			fmt.Fprintln(sum, reply.Encode(), uint64(at.Step()), at.Branch, at.Sum, at.LastHost, s.LastKey(), s.Revision().Number)

			if i%250 == 249 {
				s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
				sum.Write(written(s.Snapshot().WithoutPast()))
			}
			if s.Halted() != nil && maker.oneIn(3) {
				s.BeginEpoch(s.Epoch() + 1)
			}
		}
	}
	for verb, added := range verbsAdded {
		if added == level.L11 && saved[verb] < 10 {
			t.Errorf("only %d ops of the verb %s were saved", saved[verb], verb)
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
		t.Errorf("the sum is %s, and was %s. Saved were %v, and the refusals were %v", got, want, saved, refused)
	}
}

func (m *commandMaker) commandOfLevel11(s *State) Command {
	if m.oneIn(2) {
		return m.command(s)
	}
	cmd := Command{At: m.now, ShareBits: 2, LastBeat: s.Beats() + 2}
	if m.oneIn(8) {
		cmd.By = HashOf(m.name("secret-", 12))
	}
	switch kind := m.IntN(100); {
	case kind < 2:
		grant := api.Grant{Role: api.OneHost, Node: m.name("host-", 6), SHA256: api.HashSecret(m.name("secret-", 12))}
		cmd.Token = &TokenOp{Name: m.name("token-", 8), Grant: &grant}
	case kind < 4:
		cmd.Absence.Number = s.absence.Number + 1
		if m.oneIn(2) {
			cmd.Absence.Hosts.Add(route.HostID(1 + m.IntN(40)))
		}
	default:
		for range 1 + m.IntN(3) {
			cmd.Ops = append(cmd.Ops, Op{Op: m.opOfLevel11(), HostDown: m.oneIn(20)})
		}
		if len(cmd.Ops) > 1 {
			MarkBatch(cmd.Ops)
			cmd.Atomic = m.oneIn(3)
		}
		m.written = append(m.written, cmd)
	}
	return cmd
}

func (m *commandMaker) names(prefix string, of int) api.List {
	var names []string
	for range m.IntN(3) {
		names = append(names, m.name(prefix, of))
	}
	return api.ListOf(names...)
}

func (m *commandMaker) opOfLevel11() (op api.Op) {
	tenant, vm, host, group := m.name("tenant-", 3), m.name("vm-", 12), m.name("host-", 6), m.name("group-", 4)
	switch kind, n := m.IntN(100), m.IntN(4); {
	case kind < 2:
		op = api.Op{Verb: api.PutTenant, Tenant: tenant, CIDR: fmt.Sprint("10.0.0.0/", 27+n), CIDR6: "fd00:1::/64"}
	case kind < 4:
		op = api.Op{Verb: api.Drain, Host: host}
	case kind < 10:
		op = api.Op{Verb: api.Undrain, Host: host}
	case kind < 14:
		op = api.Op{Verb: api.PutEdge, Edge: fmt.Sprint("edge-", n), ID: uint32(1 + m.IntN(60)), Address: fmt.Sprintf("192.0.2.10%d:7403", n),
			Pod: m.name("pod-", 2), Reflector: m.name("reflector-", 2)}
	case kind < 16:
		op = api.Op{Verb: api.DeleteEdge, Edge: fmt.Sprint("edge-", n)}
	case kind < 19:
		op = api.Op{Verb: api.SetPod, Host: host, Pod: m.name("pod-", 2)}
	case kind < 25:
		op = api.Op{Verb: api.Park, Tenant: tenant, VM: vm}
	case kind < 37:
		op = api.Op{Verb: api.PutPrefix, Tenant: tenant, Name: fmt.Sprint("prefix-", n), CIDR: fmt.Sprintf("100.64.%d.0/24", n), Via: m.names("vm-", 12), Standby: m.names("vm-", 12)}
	case kind < 39:
		op = api.Op{Verb: api.DeletePrefix, Tenant: tenant, Name: fmt.Sprint("prefix-", n)}
	case kind < 41:
		op = api.Op{Verb: api.PutDHCP, Tenant: tenant, DNS: m.names("192.0.2.", 9)}
	case kind < 43:
		op = api.Op{Verb: api.DeleteDHCP, Tenant: tenant}
	case kind < 55:
		rules := []api.Rule{{Direction: "out"}, {Direction: "in", Protocol: "tcp", Ports: m.name("80-9", 9)}, {Direction: "in", Group: m.name("group-", 4)}}
		op = api.Op{Verb: api.PutGroup, Tenant: tenant, Name: group, Rules: api.RulesOf(rules[:n]...)}
	case kind < 60:
		op = api.Op{Verb: api.DeleteGroup, Tenant: tenant, Name: group}
	case kind < 78:
		op = api.Op{Verb: api.SetGroups, Tenant: tenant, VM: vm, Groups: m.names("group-", 4), Untracked: m.oneIn(5)}
	case kind < 83:
		op = api.Op{Verb: api.Start, Tenant: tenant, VM: vm, Host: host, MAC: m.name("52:54:00:00:00:0", 9)}
	case kind < 85:
		op = api.Op{Verb: api.Start, Tenant: tenant, VM: vm, Host: host, Port: m.name("perch-7ogep7pd", 4)}
	default:
		op = api.Op{Verb: api.Start, Tenant: tenant, VM: vm, Host: host, Groups: m.names("group-", 4)}
	}
	if m.oneIn(2) {
		op.Key = m.name("key-", 500)
	}
	return op
}
