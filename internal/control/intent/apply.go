package intent

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/ticket"
)

// A Command is one entry of the log. All that the proposer knows and the state
// does not, such as the time, travels in it.
type Command struct {
	At        time.Time
	ShareBits uint8 // the proposer's setting; the first tenant or host fixes it for good
	Ops       []Op
	Batch     *BatchKey // of the request that Ops are from, if it has one
	Atomic    bool      // the ops are all saved, or none is: see atomic.go
	Rehearsal bool      // the ops are not saved, but the combinations that they need are: see grouporder.go
	Token     *TokenOp
	Join      *Join
	Branch    *NewBranch
	// Claim is a checkpoint that some node holds, whose proof the proposer has checked.
	Claim *route.Checkpoint
	// Members says that the roster has changed. That is the store's, but the hosts must be able to show its loss.
	Members bool
	// Raise, unless it is zero, is a level that the cluster is to be at from now on. A lower one than its own changes nothing.
	Raise level.Level

	// By is the token that asks, or zero for the server itself. Seed says that it is
	// from the proposer's node directory, and so an admin's unless the state knows it.
	By   Hash
	Seed bool

	// Absence, unless its number is zero, is the leader's next decision on which hosts are absent.
	Absence route.Absence
	// Away, if not nil, names the control servers and reflectors that the leader cannot reach: see oldsums.go.
	Away *[]string

	// Headless has the hosts that the proposer holds to be so, if some op changes a prefix. Unlike Op.HostDown,
	// it does not depend on the proposer's copy of the prefix, which may be out of date.
	Headless route.HostSet
	// Down likewise has those that it knows to be down. From level 12, any other absent host may be headless.
	Down route.HostSet

	// Release lists changes that their blocks' hosts have confirmed: see release.go.
	Release []route.Placement
	// Labels lists the addresses whose labels every host has, each with the seq of that label: see labels.go.
	Labels []route.Placement
	// ForgetKeys ends the idempotency keys up to this number, which was State.LastKey
	// long enough ago. The log's beats measure that time: At says nothing of ages,
	// since the servers' clocks need not agree.
	ForgetKeys uint64
	// Beat asks for a beat of the log's clock: see beats.go. It is what State.LastKey was at least BeatEvery ago.
	Beat uint64
	// LastBeat, unless it is zero, is a little above the beats that the log had when the request was sent, or less.
	// No key that has ended by that beat was still owed to the request.
	LastBeat uint64

	// Term is the Raft term of the entry. It is not encoded: whoever applies the entry sets it.
	Term uint64
}

// An Op is a client's write.
type Op struct {
	api.Op
	// HostDown says that the proposer knew the op's host to be down or headless, before the log did; or,
	// for a change of a prefix, one of its MisledHosts to be headless. It is weighed here, last, so that it cannot hide the answer owed to a repeat.
	HostDown bool
	// DownID, unless zero, is the host that it meant. A proposer that is behind may know an earlier one of that name.
	DownID route.HostID
	// InBatch stands for the whole batch that the op came in, and its place there.
	// It is zero for an op that came alone, or has no key. See MarkBatch.
	InBatch uint64

	// Work is what the op may cost beyond an ordinary one. It is not encoded: each server sets it, by State.Weigh.
	Work Work
	// Ticket is the one for the op's VM that a request with a host's token has shown. The proposer has checked its signature.
	Ticket ticket.Ticket
	// HeldUpMillis is for how long the guest had been on its host when that host's token asked for a move or a start.
	HeldUpMillis uint32
	// Reach is for a change of rules or of a VM's groups: see State.SetReach.
	Reach Reach
	// ReturnsInGroups is not encoded, and only makes a write wait: see State.MarkReturns.
	ReturnsInGroups bool
}

// A Reply answers a Command.
type Reply struct {
	Seq     route.Seq // no change that the results speak of comes after this one
	Results []api.Result
	Beats   uint64 // that the log has had

	// These answer a TokenOp or a Join.
	Token   *api.Token
	Host    *api.Registration
	Problem *api.Problem
}

// Apply carries out a command. An op that is refused changes nothing.
func (s *State) Apply(cmd Command) Reply {
	before := s.step()
	reply := s.applyCommand(cmd)
	s.addSums(cmd, s.step()-before)
	reply.Beats = s.beatCount
	return reply
}

func (s *State) applyCommand(cmd Command) Reply {
	founding := s.IsBlank()
	s.now = max(s.now, instantOf(cmd.At))
	s.forget(cmd.ForgetKeys)
	s.beat(cmd.Beat)
	s.vmOnHost = nil
	s.widenings = nil
	s.ownsHosts = false
	s.headless = cmd.Headless
	s.down = cmd.Down
	defer func() { s.headless, s.down = nil, nil }()
	results := make([]api.Result, len(cmd.Ops))
	s.applyLineage(cmd)
	problem := cmp.Or(s.authenticate(cmd), s.Halted(), s.tooLate(cmd), s.checkLevelOf(cmd), s.checkLogLimit(cmd))
	if problem != nil {
		for i := range results {
			results[i] = api.Result{Status: problem.Status, Problem: problem}
		}
		return Reply{Seq: s.Seq(), Results: results, Problem: problem}
	}
	s.raise(cmd.Raise, founding)
	s.decideAbsence(cmd.Absence)
	if cmd.Away != nil {
		s.setAwayMembers(*cmd.Away)
	}
	keyring := s.keyring
	switch {
	case cmd.Rehearsal:
		s.rehearse(cmd)
	case cmd.Atomic:
		results = s.applyAtomically(cmd)
	default:
		s.applyEach(cmd, results)
	}
	for _, p := range cmd.Release {
		s.release(p)
	}
	for _, p := range cmd.Labels {
		s.settleLabel(p)
	}
	reply := Reply{Seq: s.Seq(), Results: results}
	if cmd.Token != nil {
		reply.Token, reply.Problem = s.applyTokenOp(*cmd.Token)
	}
	if cmd.Join != nil {
		reply.Host, reply.Problem = s.join(*cmd.Join, cmd.ShareBits)
		reply.Seq = s.Seq()
	}
	if s.keyring != keyring || cmd.Members {
		s.edits++
	}
	return reply
}

// applyEach saves or refuses each op by itself.
func (s *State) applyEach(cmd Command, results []api.Result) {
	for i, op := range cmd.Ops {
		if r, problem := s.applyInBatch(cmd.Batch, op, cmd.ShareBits); problem != nil {
			results[i] = api.Result{Status: problem.Status, Problem: problem}
		} else {
			results[i] = s.result(op.Op, r)
		}
	}
}

// applyOnce applies an op, unless its key says that it has been.
func (s *State) applyOnce(op Op, shareBits uint8) (receipt, *api.Problem) {
	if problem := cmp.Or(s.permits(op.Op), Validate(op.Op)); problem != nil {
		return receipt{}, problem
	}
	apply := func() (receipt, *api.Problem) { return s.apply(op, shareBits) }
	if op.Key == "" {
		return apply()
	}
	key, request := digests(s.keyScope(), op.Op)
	if op.InBatch == 0 {
		return s.applyUnderKey(op.Key, key, request, apply)
	}
	// The ops after a refused one may be saved. If a repeat of the batch tried the
	// refused op afresh, it would run behind them, and could undo them.
	if problem := s.receipts.refusal(s.keyScope(), op.InBatch); problem != nil {
		return receipt{}, problem
	}
	r, problem := s.applyUnderKey(op.Key, key, request, apply)
	if problem != nil {
		s.keep(op.InBatch, 0, receipt{refusal: problem})
	}
	return r, problem
}

// permits is Token.Permits for the command's author. Receipts keep refusals, so at level 10 those have that release's words.
func (s *State) permits(op api.Op) *api.Problem {
	problem := s.author.Permits(op)
	if problem != nil && s.level < level.L11 {
		problem.Detail = strings.Replace(problem.Detail, tenantsMay, "start, move and stop its VMs", 1)
	}
	return problem
}

// applyUnderKey calls apply, unless the key has a receipt. Every write with a key comes through here.
func (s *State) applyUnderKey(keyText string, key, request uint64, apply func() (receipt, *api.Problem)) (receipt, *api.Problem) {
	if r, seen := s.receipts.find(s.keyScope(), key); seen && r.request == request {
		return r, nil
	} else if seen {
		return receipt{}, keyReused(keyText)
	}
	r, problem := apply()
	if problem == nil {
		s.keep(key, request, r)
	}
	return r, problem
}

// apply takes only valid ops, so what it parses cannot fail to parse.
func (s *State) apply(op Op, shareBits uint8) (receipt, *api.Problem) {
	if problem := cmp.Or(s.checkMeantForHost(op), s.checkSeqsLeft(op.Verb)); problem != nil {
		return receipt{}, problem
	}
	switch op.Verb {
	case api.PutTenant:
		s.fixShareBits(shareBits)
		return s.putTenant(op.Tenant, netip.MustParsePrefix(op.CIDR), op.CIDR6)
	case api.PutHost:
		s.fixShareBits(shareBits)
		return s.putHostInPod(op.Host, route.HostID(op.ID), netip.MustParseAddrPort(op.Address), op.Pod)
	case api.SetPod:
		return s.setPod(op.Host, op.Pod)
	case api.PutEdge:
		return s.putEdge(op.Pod, roster.Edge{Name: op.Edge, ID: op.ID, Addr: op.Address, Reflector: op.Reflector})
	case api.DeleteEdge:
		return s.deleteEdge(op.Edge)
	case api.DeleteHost:
		return s.deleteHost(op.Host)
	case api.Drain, api.Undrain:
		return s.setDrained(op.Host, op.Verb == api.Drain)
	case api.SetHostLimit:
		s.vmsPerHost = op.MaxVMs
		s.edits++
		return receipt{}, nil
	}
	t, problem := s.tenantNamed(op.Tenant)
	if problem != nil {
		return receipt{}, problem
	}
	s.noteTenant(t)
	switch op.Verb {
	case api.DeleteTenant:
		return s.deleteTenant(t)
	case api.SetQuota, api.DeleteQuota:
		t.quota = limitSetBy(op.Op).MaxVMs
		s.edits++
		return receipt{}, nil
	case api.Start:
		if op.Ticket.Port != 0 {
			return s.startLostVM(t, op)
		}
		return s.start(t, op)
	case api.Move:
		return s.move(t, op)
	case api.Park:
		return s.park(t, op)
	case api.PutPrefix:
		return s.putPrefix(t, op)
	case api.DeletePrefix:
		return s.deletePrefix(t, op)
	case api.PutGroup:
		return s.putGroup(t, op)
	case api.DeleteGroup:
		return s.deleteGroup(t, op)
	case api.SetGroups:
		return s.setGroups(t, op)
	case api.PutDHCP, api.DeleteDHCP:
		return receipt{}, s.putDHCP(t, dhcpSetBy(op.Op).DNS)
	default:
		return s.stop(t, op)
	}
}

func (s *State) fixShareBits(bits uint8) {
	if s.shareBits == 0 {
		s.shareBits = min(max(bits, 1), route.MaxShareBits)
	}
}

func (s *State) putTenant(name string, cidr netip.Prefix, cidr6 string) (receipt, *api.Problem) {
	if problem := s.ensureTenant(name, cidr); problem != nil {
		return receipt{}, problem
	}
	t := s.tenants[name]
	if problem := s.putIPv6(t, cidr6); problem != nil {
		return receipt{}, problem
	}
	return s.tenantReceipt(t), nil
}

func (s *State) ensureTenant(name string, cidr netip.Prefix) *api.Problem {
	if t := s.tenants[name]; t != nil && t.CIDR == cidr {
		return nil
	} else if t != nil {
		return conflict(api.CodeExists, "tenant %s exists with %s, and a CIDR cannot change: use another name, or delete the tenant first", name, t.CIDR)
	}
	id, ok := s.tenantIDs.issue(s.Epoch(), s.now)
	if !ok {
		return conflict(api.CodeFull, "this epoch's tenant ids are used up, and none is used twice: use a tenant that exists, or begin a new epoch with a backup and a restore")
	}
	t := route.Tenant{ID: id, Seq: s.nextSeq(), CIDR: cidr, ShareBits: s.shareBits}
	s.addTenant(name, t)
	s.emit(t.Object().Change())
	return nil
}

// deleteTenant releases the tenant's markers after its deletion, not before:
// once no table knows the tenant, there is no block for a release to uncover.
func (s *State) deleteTenant(t *tenant) (receipt, *api.Problem) {
	if t.vms > 0 {
		return receipt{}, conflict(api.CodeNotEmpty, "tenant %s still runs VMs (%d): stop them first", t.name, t.vms)
	}
	for _, p := range slices.Collect(s.prefixes.ofTenant(t, "")) {
		s.dropPrefix(t, p)
	}
	s.dropGroups(t)
	s.setDHCP(t, nil)
	deleted := s.tenantReceipt(t)
	s.setIPv6(t, route.IPv6{})
	s.emit(route.Tenant{ID: t.ID, Seq: s.nextSeq()}.Object().Change())
	var keys []route.Key
	s.markers.AscendRange(marker{key: route.KeyOf(t.ID, 0)}, marker{key: route.KeyOf(t.ID+1, 0)}, func(m marker) bool {
		keys = append(keys, m.key)
		return true
	})
	for _, key := range keys {
		s.removeMarker(t, key)
		s.emitBulkRelease(key)
	}
	s.releaseUnconfirmed(func(p route.Placement) bool { return p.Key.Tenant() == t.ID })
	s.removeTenant(t)
	s.revoke(func(token *Token) bool { return token.Tenant == t.name }) // the next tenant of that name may be a stranger
	return deleted, nil
}
