package intent

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The expected sum comes from the code of 9c4be32, and neither it nor the commands may ever be changed.
// If it differs, a server of that release and one of this would make different states of the same log,
// or give different answers. Put the new behaviour behind s.level.
func TestTheRulesOfLevel10AreFrozen(t *testing.T) {
	const want = "6cf04498b0d22b40431171e0310794e443cdc8d8fa1d5e81e5dd30868f6d38e4"
	sum := sha256.New()
	outcomes := map[string]int{}
	for seed := range uint64(40) {
		s := New()
		maker := commandMaker{Rand: rand.New(rand.NewPCG(seed, 0)), now: time.UnixMilli(1_800_000_000_000)}
		for i := range 1000 {
			cmd := must(DecodeCommand(maker.command(s).Encode()))
			cmd.Term = uint64(1 + i/100)
			reply := must(DecodeReply(s.Apply(cmd).Encode()))
			problems := []*api.Problem{reply.Problem}
			for _, r := range reply.Results {
				problems = append(problems, r.Problem)
			}
			for _, problem := range problems {
				if problem != nil {
					problem.Detail = "" // it is for people, and may be reworded
					outcomes[problem.Code]++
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
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
		t.Errorf("the sum is %s, and was %s. The refusals were %v", got, want, outcomes)
	}
}

// A commandMaker draws every kind of command of level 10. It uses few names, so that they often meet.
type commandMaker struct {
	*rand.Rand
	now     time.Time
	written []Command // with ops, and so worth repeating
}

func (m *commandMaker) oneIn(n int) bool { return m.IntN(n) == 0 }

func (m *commandMaker) name(prefix string, of int) string { return fmt.Sprint(prefix, m.IntN(of)) }

func (m *commandMaker) command(s *State) Command {
	m.now = m.now.Add(time.Duration(m.IntN(300)) * time.Second)
	cmd := Command{At: m.now, ShareBits: 2}
	if m.oneIn(8) {
		cmd.By = HashOf(m.name("secret-", 12))
		cmd.Seed = m.oneIn(30)
	}
	switch kind := m.IntN(100); {
	case kind < 6:
		cmd.Token = m.tokenOp()
	case kind < 10:
		n := m.IntN(8)
		cmd.By = HashOf(m.name("secret-", 12))
		cmd.Join = &Join{Name: fmt.Sprint("host-", n), Address: fmt.Sprintf("192.0.2.%d:4790", n), Key: HashOf(m.name("key-", 2))}
	case kind < 16:
		settled := func(h route.HostID) route.Seq { return s.Seq() - min(s.Seq(), route.Seq(h%4)) }
		cmd.Release = append(s.Confirmations(settled, 2), s.DueMarkers(s.Seq(), settled, 2)...)
	case kind < 20:
		cmd.Beat = s.LastKey()
		cmd.ForgetKeys = s.ReachedAgo(3 * BeatEvery).Key
	case kind < 21:
		cmd.Branch = &NewBranch{ID: m.Uint64(), SkipIDs: m.oneIn(4)}
	case kind < 22 && m.oneIn(5):
		cmd.Claim = new(s.Lineage().Checkpoint)
		cmd.Claim.Edits++
	case kind < 22:
		cmd.Members = true
	case kind < 35 && len(m.written) > 0:
		return m.written[max(0, len(m.written)-1-m.IntN(80))]
	default:
		m.addOps(&cmd, s)
		m.written = append(m.written, cmd)
	}
	return cmd
}

func (m *commandMaker) addOps(cmd *Command, s *State) {
	cmd.LastBeat = s.Beats() + 2
	requested := make([]api.Op, 1+m.IntN(3))
	for i := range requested {
		requested[i] = m.op(s)
		cmd.Ops = append(cmd.Ops, Op{Op: requested[i], HostDown: m.oneIn(20)})
	}
	if len(requested) > 1 {
		MarkBatch(cmd.Ops)
	}
	if m.oneIn(5) {
		cmd.Batch = NewBatchKey(m.name("key-", 500), requested, requested)
	}
}

func (m *commandMaker) op(s *State) (op api.Op) {
	tenant, vm, host := m.name("tenant-", 3), m.name("vm-", 12), m.IntN(6)
	hostName := fmt.Sprint("host-", host)
	switch kind := m.IntN(100); {
	case kind < 6:
		op = api.Op{Verb: api.PutTenant, Tenant: tenant, CIDR: fmt.Sprint("10.0.0.0/", 27+m.IntN(4))}
	case kind < 9:
		op = api.Op{Verb: api.DeleteTenant, Tenant: tenant}
	case kind < 18:
		op = api.Op{Verb: api.PutHost, Host: hostName, ID: uint32(m.IntN(40)), Address: fmt.Sprintf("192.0.2.%d:4790", host)}
	case kind < 21:
		op = api.Op{Verb: api.DeleteHost, Host: hostName}
	case kind < 22:
		op = api.Op{Verb: api.SetHostLimit, MaxVMs: uint32(m.IntN(12))}
	case kind < 23:
		op = api.Op{Verb: api.SetQuota, Tenant: tenant, MaxVMs: uint32(m.IntN(12))}
	case kind < 25:
		op = api.Op{Verb: api.DeleteQuota, Tenant: tenant}
	case kind < 30:
		op = api.Op{Verb: api.Start, Tenant: tenant, VM: vm, Host: hostName, Address: m.name("10.0.0.", 20)}
	case kind < 55:
		op = api.Op{Verb: api.Start, Tenant: tenant, VM: vm, Host: hostName}
	case kind < 58:
		op = api.Op{Verb: api.Move, Tenant: tenant, VM: vm, Host: hostName, IfMatch: uint64(s.Seq())}
	case kind < 78:
		op = api.Op{Verb: api.Move, Tenant: tenant, VM: vm, Host: hostName}
	default:
		op = api.Op{Verb: api.Stop, Tenant: tenant, VM: vm}
	}
	if m.oneIn(2) {
		op.Key = m.name("key-", 500)
	}
	return op
}

func (m *commandMaker) tokenOp() *TokenOp {
	op := &TokenOp{Name: m.name("token-", 8)}
	if m.oneIn(2) {
		op.Key = m.name("key-", 500)
	}
	if m.oneIn(5) {
		return op
	}
	grants := []api.Grant{
		{Role: api.Admin}, {Role: api.Reader, TTLSeconds: 3600}, {Role: api.OneTenant, Tenant: "tenant-0"},
		{Role: api.Invited, Joins: "host", TTLSeconds: 100_000}, {Role: api.Invited, Joins: "reflector", TTLSeconds: 100_000},
	}
	op.Grant = &grants[m.IntN(len(grants))]
	op.Grant.SHA256 = api.HashSecret(m.name("secret-", 12))
	return op
}
