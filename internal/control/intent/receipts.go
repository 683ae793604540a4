package intent

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"net/http"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// An idempotency key is remembered until the leader has seen it grow old (see
// Command.ForgetKeys), or until its own scope has saved a million later keys.
// Nothing that another scope writes can end it.
const maxKeys = 1_000_000

// The tenants' scopes share a pool of memory, counted in receipts. A tenant may take
// more while it holds less than is still free, so one alone can keep its million.
// It may always hold assuredKeys, which is six times the mean tenant's at the peak.
const (
	tenantKeyPool = 2_500_000
	assuredKeys   = 4_000
)

// mostForgotten bounds the keys that one command forgets, so that no write waits long for it.
const mostForgotten = 1 << 14

// A receipt is all of a write's answer that its request does not say. Millions
// are kept, so it is small.
type receipt struct {
	key, request uint64 // see digests
	number       uint64 // its place among all receipts: see State.LastKey

	refusal *api.Problem // if the write was an op of a batch, and was refused
	token   *api.Token   // if it created or revoked one; never changed

	seq    route.Seq
	port   route.Port
	addr   [4]byte // of the VM, or of the tenant's CIDR
	tenant route.TenantID
	host   route.HostID
	bits   uint8
	fed    bool

	ofBatch bool // it only says which batch the key stands for: see BatchKey
}

// weight is the memory that a receipt takes, in units of a plain one. Only the tenants' are weighed
// against a limit, and none of theirs holds a token.
func (r *receipt) weight() int {
	if r.refusal == nil {
		return 1
	}
	return 3 + len(r.refusal.Detail)/64
}

func tenantReceipt(t route.Tenant) receipt {
	return receipt{tenant: t.ID, addr: t.CIDR.Addr().As4(), bits: uint8(t.CIDR.Bits())}
}

// result makes the answer to a saved write. The first answer and every repeat
// of it come from here, and so cannot differ.
func (s *State) result(op api.Op, r receipt) api.Result {
	result := api.Result{Status: http.StatusOK}
	addr := netip.AddrFrom4(r.addr)
	switch op.Verb {
	case api.PutTenant, api.DeleteTenant:
		result.Tenant = &api.Tenant{Name: op.Tenant, ID: uint32(r.tenant), CIDR: netip.PrefixFrom(addr, int(r.bits))}
	case api.PutHost, api.DeleteHost:
		result.Host = new(s.hostWithID(r.host).document())
	case api.SetHostLimit, api.SetQuota, api.DeleteQuota:
		result.Limit = limitSetBy(op)
	default:
		v := api.VM{Tenant: op.Tenant, Name: op.VM, Address: addr, Host: s.hostWithID(r.host).name, Seq: uint64(r.seq)}
		port := s.PortMask.Flip(r.port)
		v.Port, v.MAC = port.Name(), port.MAC().String()
		result.VM = &api.Change{VM: v, Fed: r.fed}
	}
	return result
}

// keyScope gives the tokens of each tenant idempotency keys of their own, so that
// they can neither find nor use up another's. Admins share the scope zero.
func (s *State) keyScope() route.TenantID { return s.keyScopeOf(s.author.Token) }

func (s *State) keyScopeOf(token *Token) route.TenantID {
	if t := s.tenants[token.Tenant]; t != nil {
		return t.ID
	}
	return 0
}

// digests stands for an op's key, and for the whole op, by 64 bits each. If two
// keys should ever collide, the second write is refused as a reuse of the key:
// it does not get another's answer.
func digests(scope route.TenantID, op api.Op) (key, request uint64) {
	return digestsOf(scope, op.Key, encodeForDigest(128, func(c *coder) { c.op(&op) }))
}

// tokenDigests is digests for a TokenOp. It begins with an empty verb, as no valid op does.
func tokenDigests(scope route.TenantID, op TokenOp) (key, request uint64) {
	return digestsOf(scope, op.Key, encodeForDigest(256, func(c *coder) {
		text(c, new(""))
		c.tokenOp(&op)
	}))
}

// digestsOf overwrites the encoded request.
func digestsOf(scope route.TenantID, keyText string, encoded []byte) (key, request uint64) {
	requestSum := sha256.Sum256(encoded)
	keySum := sha256.Sum256(append(binary.AppendUvarint(encoded[:0], uint64(scope)), keyText...))
	return binary.BigEndian.Uint64(keySum[:]), binary.BigEndian.Uint64(requestSum[:])
}

// MarkBatch sets InBatch in the ops of a request that had two or more. It must be called before they are cut into slices.
func MarkBatch(ops []Op) {
	sum := sha256.Sum256(encodeForDigest(80*len(ops), func(c *coder) {
		for i := range ops {
			c.op(&ops[i].Op)
		}
	}))
	batch := binary.BigEndian.Uint64(sum[:]) >> 1
	for i := range ops {
		if ops[i].Key != "" {
			ops[i].InBatch = batch + uint64(i) + 1
		}
	}
}

// A BatchKey is the idempotency key of a whole batch. From the first op that the
// batch saves, the key is for no other write. Each slice of the batch carries it.
type BatchKey struct {
	Text    string
	Request uint64 // stands for the key and all of the batch's ops
}

// NewBatchKey takes all ops of a batch, and those of them that go to the log.
func NewBatchKey(key string, requested, valid []api.Op) *BatchKey {
	_, request := digestsOf(0, key, encodeForDigest(160*len(requested), func(c *coder) {
		text(c, new("")) // as no valid op begins
		text(c, new("")) // nor any TokenOp, which has a name
		text(c, &key)
		list(c, &requested, (*coder).op)
		list(c, &valid, (*coder).op)
	}))
	return &BatchKey{Text: key, Request: request}
}

// Refusal returns the answer to the whole batch if every op was refused for the batch's key, or else nil.
func (b *BatchKey) Refusal(results []api.Result) *api.Problem {
	if b == nil {
		return nil
	}
	reused := keyReused(b.Text)
	if slices.ContainsFunc(results, func(r api.Result) bool { return r.Problem == nil || r.Problem.Detail != reused.Detail }) {
		return nil
	}
	return reused
}

// applyInBatch is applyOnce for an op of a batch, whose key may be nil.
func (s *State) applyInBatch(batch *BatchKey, op Op, shareBits uint8) (receipt, *api.Problem) {
	if batch == nil {
		return s.applyOnce(op, shareBits)
	}
	scope := s.keyScope()
	// The batch stays refused when the other write's key ends. Its repeat could otherwise save an op behind later ones.
	if problem := cmp.Or(s.receipts.refusal(scope, op.InBatch), s.receipts.refusal(scope, batch.Request)); problem != nil {
		return receipt{}, problem
	}
	key, _ := digestsOf(scope, batch.Text, nil)
	owner, taken := s.receipts.find(scope, key)
	if taken && owner.request != batch.Request {
		problem := keyReused(batch.Text)
		s.keep(batch.Request, 0, receipt{refusal: problem})
		return receipt{}, problem
	}
	r, problem := s.applyOnce(op, shareBits)
	if problem == nil && !taken {
		s.keep(key, batch.Request, receipt{ofBatch: true})
	}
	return r, problem
}

// LastKey returns the number of the latest idempotency key. The numbers only rise, also across epochs.
func (s *State) LastKey() uint64 { return s.lastKey }

// HasKeysThrough reports whether any key up to that number is still remembered.
func (s *State) HasKeysThrough(number uint64) bool {
	for _, scope := range s.receipts.scopes {
		if scope.oldest().number <= number {
			return true
		}
	}
	return false
}

// HasRoomForKeys reports whether a token's writes may add idempotency keys at any rate. The
// server that takes a request asks this, so that a refusal is for the whole request.
func (s *State) HasRoomForKeys(token *Token) bool {
	t := s.tenants[token.Tenant]
	if t == nil || s.receipts.scopes[t.ID] == nil {
		return true
	}
	held := s.receipts.scopes[t.ID].weight
	return held < assuredKeys || held < tenantKeyPool-s.receipts.tenantsWeight
}

// AddsKeys reports whether any of a token's ops has a key that has no answer yet, or would take
// its batch's key, which may be nil. If none does, the request is a repeat, and needs no room.
func (s *State) AddsKeys(token *Token, batch *BatchKey, ops []Op) bool {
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

func keyReused(key string) *api.Problem {
	return Refusal(http.StatusUnprocessableEntity, api.CodeKeyReused, "the idempotency key %q has saved a different request: use a new key for each write", key)
}

// keep remembers an answer under a key of the author's scope.
func (s *State) keep(key, request uint64, r receipt) {
	s.lastKey++
	r.key = key
	r.request = request
	r.number = s.lastKey
	s.receipts.add(s.keyScope(), r)
}

// receipts remembers the answers that were given under a key.
type receipts struct {
	scopes        map[route.TenantID]*scopeReceipts // none is empty
	tenantsWeight int                               // of all scopes but the admins'
}

type scopeReceipts struct {
	queue[receipt]                   // oldest first
	byKey          map[uint64]uint64 // the number of each receipt in the queue
	weight         int
	mostKeys       int // that byKey has held
	batches        int // receipts that are ofBatch. They have a million of their own, so that they end no op's key
}

func (scope *scopeReceipts) oldest() *receipt { return scope.at(scope.first) }

func newReceipts() receipts { return receipts{scopes: map[route.TenantID]*scopeReceipts{}} }

func (rs *receipts) len() (n int) {
	for _, scope := range rs.scopes {
		n += scope.len()
	}
	return n
}

func (rs *receipts) find(id route.TenantID, key uint64) (receipt, bool) {
	if scope := rs.scopes[id]; scope != nil {
		if i, ok := scope.byKey[key]; ok {
			return *scope.at(i), true
		}
	}
	return receipt{}, false
}

// refusal returns the refusal that is remembered under a digest, or nil.
func (rs *receipts) refusal(id route.TenantID, digest uint64) *api.Problem {
	r, _ := rs.find(id, digest)
	return r.refusal
}

func (rs *receipts) add(id route.TenantID, r receipt) {
	scope := rs.scopes[id]
	if scope == nil {
		scope = &scopeReceipts{byKey: map[uint64]uint64{}}
		rs.scopes[id] = scope
	}
	scope.byKey[r.key] = scope.next
	scope.push(r)
	scope.mostKeys = max(scope.mostKeys, scope.len())
	rs.weigh(id, r.weight())
	if r.ofBatch {
		scope.batches++
	}
	for max(scope.batches, scope.len()-scope.batches) > maxKeys+1 {
		rs.forgetOldest(id)
	}
}

func (rs *receipts) weigh(id route.TenantID, change int) {
	rs.scopes[id].weight += change
	if id != 0 {
		rs.tenantsWeight += change
	}
}

// forgetThrough forgets the keys up to a number, or as many of them as one command may.
func (rs *receipts) forgetThrough(number uint64) {
	left := mostForgotten
	for _, id := range slices.Sorted(maps.Keys(rs.scopes)) {
		scope := rs.scopes[id]
		for ; left > 0 && scope.len() > 0 && scope.oldest().number <= number; left-- {
			rs.forgetOldest(id)
		}
	}
}

func (rs *receipts) forgetOldest(id route.TenantID) {
	scope := rs.scopes[id]
	rs.weigh(id, -scope.oldest().weight())
	delete(scope.byKey, scope.oldest().key)
	if scope.oldest().ofBatch {
		scope.batches--
	}
	scope.pop()
	if scope.len() == 0 {
		delete(rs.scopes, id)
	} else if scope.mostKeys > assuredKeys && scope.len() < scope.mostKeys/8 {
		// A map never shrinks, so each tenant would keep the memory of its largest flood.
		scope.byKey = maps.Collect(maps.All(scope.byKey))
		scope.mostKeys = scope.len()
	}
}

// view returns each scope's receipts as they are now, for reading while the state goes on.
func (rs *receipts) view() map[route.TenantID]queue[receipt] {
	views := make(map[route.TenantID]queue[receipt], len(rs.scopes))
	for id, scope := range rs.scopes {
		views[id] = scope.view()
	}
	return views
}
