package intent

import (
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// This file applies a batch whose ops are all saved, or else none. Like a single write,
// such a batch leaves no trace if it is refused, so its repeat is tried afresh.

// applyAtomically applies a command's ops in order, and takes them all back if one is refused.
// Limits are judged only at the end, so two full hosts can swap VMs.
func (s *State) applyAtomically(cmd Command) []api.Result {
	batchKey, batchIsNew, problem := s.findBatchKey(cmd.Batch)
	if problem != nil {
		return slices.Repeat([]api.Result{{Status: problem.Status, Problem: problem}}, len(cmd.Ops))
	}

	s.setSavepoint(cmd.Ops)
	receipts, refused, problem := s.tryAll(cmd)
	if problem != nil {
		s.rollBack()
		return s.AtomicRefusal(s.author.Token, cmd.Ops, refused, problem)
	}
	s.endBatch()
	s.releaseSavepoint()
	if batchIsNew {
		s.keep(batchKey, cmd.Batch.Request, receipt{ofBatch: true})
	}
	results := make([]api.Result, len(cmd.Ops))
	for i, op := range cmd.Ops {
		results[i] = s.result(op.Op, receipts[i])
	}
	return results
}

// ForAtomic returns the key for the same ops as an atomic batch, which is a different request.
func (b BatchKey) ForAtomic() *BatchKey { return &BatchKey{Text: b.Text, Request: ^b.Request} }

// findBatchKey returns the digest of a batch's key, which may be nil, and whether that has no receipt yet.
func (s *State) findBatchKey(batch *BatchKey) (key uint64, isNew bool, _ *api.Problem) {
	if batch == nil {
		return 0, false, nil
	}
	key, _ = digestsOf(s.keyScope(), batch.Text, nil)
	owner, taken := s.receipts.find(s.keyScope(), key)
	if taken && owner.request != batch.Request {
		return 0, false, keyReused(batch.Text)
	}
	return key, !taken, nil
}

// tryAll returns each op's receipt, or else the index of an op that is refused.
func (s *State) tryAll(cmd Command) (receipts []receipt, refused int, _ *api.Problem) {
	s.savepoint.overdrawn = map[*tenant]bool{}
	keys := map[string]bool{}
	for i, op := range cmd.Ops {
		if op.Key != "" && keys[op.Key] { // the first one's receipt is not kept until the end
			return nil, i, Refusal(http.StatusUnprocessableEntity, api.CodeKeyReused, "two ops of the batch have the idempotency key %q: give each its own", op.Key)
		}
		keys[op.Key] = true
		op.InBatch = 0
		r, problem := s.applyOnce(op, cmd.ShareBits)
		if problem != nil {
			return nil, i, problem
		}
		receipts = append(receipts, r)
	}
	for i, op := range slices.Backward(cmd.Ops) {
		if problem := s.checkLimitsAfterAll(op, receipts[i]); problem != nil {
			return nil, i, problem
		}
	}
	return receipts, 0, nil
}

// checkLimitsAfterAll refuses an op if the whole batch has added to a host or a tenant of the op, and left it over a limit.
func (s *State) checkLimitsAfterAll(op Op, r receipt) *api.Problem {
	if op.Verb == api.Start || op.Verb == api.Move {
		before, changed := s.savepoint.vmsOnHost[r.host]
		if now := s.vmsOnHost[r.host]; changed && now > max(before, s.hostLimitFor(op)) {
			return conflict(api.CodeHostFull, "the batch would leave host %s with %d VMs, and the limit on a host is %d: choose another host, or ask an admin to raise the limit",
				s.HostName(r.host), now, s.hostLimitFor(op))
		}
	}
	t := s.tenants[op.Tenant]
	before, changed := s.savepoint.usage[t]
	if s.savepoint.overdrawn[t] && (op.Verb == api.PutGroup || !op.Groups.IsZero()) {
		delete(s.savepoint.overdrawn, t)
		if problem := s.checkOverdrawnGroups(t, before.security); problem != nil {
			return problem
		}
	}
	switch {
	case changed && op.Verb == api.Start && t.quota != nil && t.vms > max(before.vms, int(*t.quota)):
		return conflict(api.CodeOverQuota, "the batch would leave tenant %s with %d VMs, and its quota is %d: stop a VM, or ask an admin to raise the quota", t.name, t.vms, *t.quota)
	case changed && op.Verb == api.PutPrefix:
		return s.checkPrefixLimits(t, before, t.usage)
	}
	return nil
}

// AtomicRefusal returns the results of an atomic batch of which one op was refused.
// The ops that an earlier request has saved get the answers that they got then.
func (s *State) AtomicRefusal(by *Token, ops []Op, refused int, problem *api.Problem) []api.Result {
	aborted := Refusal(http.StatusFailedDependency, api.CodeAborted, "the batch is atomic and its ops[%d] was refused, so nothing was saved: mend that op, and send the batch again", refused)
	results := slices.Repeat([]api.Result{{Status: aborted.Status, Problem: aborted}}, len(ops))
	for i, op := range ops {
		if op.Key == "" {
			continue
		}
		scope := s.keyScopeOf(by)
		key, request := digests(scope, op.Op)
		if r, seen := s.receipts.find(scope, key); seen && r.request == request {
			results[i] = s.result(op.Op, r)
		}
	}
	results[refused] = api.Result{Status: problem.Status, Problem: problem}
	return results
}
