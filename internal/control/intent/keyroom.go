package intent

import (
	"net/http"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file bounds the memory of idempotency keys. It does so by refusing writes: only its age
// ends a key (see Command.ForgetKeys). Room is counted in receipts of VMs' changes.
//
// A key lasts for up to 750 s. So 3,000 writes a second leave 2,250,000 keys, and each
// minute at 7,000 a second adds 240,000. The admins, or any one tenant, may make all of those.
const (
	adminKeyRoom = 4_000_000
	// A tenant always has room for assuredKeys. Beyond those it may take from the tenants'
	// pool while it holds less than is still free there, so one alone gets half.
	assuredKeys   = 4_000
	tenantKeyPool = 6_000_000

	// The server that takes a request refuses it if there is no room, since the log sees a batch only in slices.
	// A server that is far behind cannot tell. So the log has a limit too, which is this many times the room.
	logLimitFactor = 2
)

// weight is the memory that a receipt takes, in units of one that is about a VM.
func (r *receipt) weight() int {
	const unit = 64 // bytes
	switch {
	case r.ofVM():
		return 1 + r.groups.names.Size()/unit
	case r.refusal != nil:
		return 4 + len(r.refusal.Detail)/unit
	case r.token != nil:
		return 8
	}
	return 3
}

// pooled returns how much of the pool a tenant's scope takes.
func (scope *scopeReceipts) pooled() int { return max(0, scope.weight-assuredKeys) }

// hasRoom reports whether a scope holds less than its room, multiplied by a factor.
func (rs *receipts) hasRoom(id route.TenantID, factor int) bool {
	switch scope := rs.scopes[id]; {
	case scope == nil:
		return true
	case id == adminScope:
		return scope.weight < factor*adminKeyRoom
	default:
		return scope.weight < max(factor*assuredKeys, factor*tenantKeyPool-rs.pooled)
	}
}

// HasRoomForKeys reports whether a token's writes may add idempotency keys at any rate.
func (s *State) HasRoomForKeys(token *Token) bool { return s.receipts.hasRoom(s.keyScopeOf(token), 1) }

// CheckRoomForKeys refuses a token's request if it would add idempotency keys, and there is no room. batch may be nil.
func (s *State) CheckRoomForKeys(token *Token, batch *BatchKey, ops []Op) *api.Problem {
	if s.HasRoomForKeys(token) || !s.addsKeys(token, batch, ops) {
		return nil
	}
	return noRoomForKeys(token)
}

// checkLogLimit is CheckRoomForKeys for the command that is being applied.
func (s *State) checkLogLimit(cmd Command) *api.Problem {
	if s.level < level.L11 || s.receipts.hasRoom(s.keyScope(), logLimitFactor) {
		return nil
	}
	if s.addsKeys(s.author.Token, cmd.Batch, cmd.Ops) || cmd.Token != nil && s.tokenOpNeedsRoom(*cmd.Token) {
		return noRoomForKeys(s.author.Token)
	}
	return nil
}

// addsKeys reports whether any of a token's ops has a key that has no answer yet, or would take
// its batch's key, which may be nil. If none does, the request is a repeat, and needs no room.
func (s *State) addsKeys(token *Token, batch *BatchKey, ops []Op) bool {
	scope := s.keyScopeOf(token)
	answered := func(key, request uint64) bool {
		r, seen := s.receipts.find(scope, key)
		return seen && r.request == request
	}
	newBatch := false
	if batch != nil {
		if s.receipts.refusal(scope, batch.Request) != nil {
			return false
		}
		key, _ := digestsOf(scope, batch.Text, nil)
		newBatch = !answered(key, batch.Request)
	}
	return slices.ContainsFunc(ops, func(op Op) bool {
		return op.Key != "" && s.receipts.refusal(scope, op.InBatch) == nil && (newBatch || !answered(digests(scope, op.Op)))
	})
}

// IsRepeat reports whether all of a token's ops have keys, and the answers for those. batch may be nil.
func (s *State) IsRepeat(token *Token, batch *BatchKey, ops []Op) bool {
	return !slices.ContainsFunc(ops, func(op Op) bool { return op.Key == "" }) && !s.addsKeys(token, batch, ops)
}

// tokenOpNeedsRoom is false for a repeat. It is also false for the revocation
// of a good token, since a flood must not keep out the write that would end it.
func (s *State) tokenOpNeedsRoom(op TokenOp) bool {
	key, _ := tokenDigests(s.keyScope(), op)
	_, answered := s.receipts.find(s.keyScope(), key)
	endsToken := op.Grant == nil && s.keyring.last(func(t *Token) bool { return t.Name == op.Name && t.Good(s.author.at) }) != nil
	return op.Key != "" && !answered && !endsToken
}

func noRoomForKeys(token *Token) *api.Problem {
	whose := "the admins' tokens"
	if token.Role == api.OneTenant {
		whose = "the tokens of tenant " + token.Tenant
	} else if token.Role == api.OneHost {
		whose = "the tokens of host " + token.Node
	}
	return Refusal(http.StatusTooManyRequests, api.CodeOverloaded,
		"%s have no room for more idempotency keys, so nothing was saved: send it again later, as each key makes room about 12 minutes after its write", whose)
}
