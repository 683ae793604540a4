package intent

import (
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/route"
)

// An idempotency key is remembered for ten minutes, or until a million later
// writes have saved theirs. The extra seconds cover the time from a write's
// proposal to its answer, and clocks that differ.
const (
	keyLifetime = 10*time.Minute + 30*time.Second
	maxKeys     = 1_000_000
)

// A receipt is all of a saved write's answer that its request does not say. A
// million are kept, so it is small and has no pointers.
type receipt struct {
	key, request uint64 // see digests
	at           instant

	seq    route.Seq
	port   route.Port
	addr   [4]byte // of the VM, or of the tenant's CIDR
	tenant route.TenantID
	host   route.HostID
	bits   uint8
	fed    bool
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
		v.Port, v.MAC = r.port.Name(), r.port.MAC().String()
		result.VM = &api.Change{VM: v, Fed: r.fed}
	}
	return result
}

// keyScope gives the tokens of each tenant idempotency keys of their own, so that
// they can neither find nor use up another's. Admins share the scope zero.
func (s *State) keyScope() route.TenantID {
	if t := s.tenants[s.author.Tenant]; t != nil {
		return t.ID
	}
	return 0
}

// digests stands for an op's key, and for the whole op, by 64 bits each. If two
// keys should ever collide, the second write is refused as a reuse of the key:
// it does not get another's answer.
func digests(scope route.TenantID, op api.Op) (key, request uint64) {
	c := coder{buf: make([]byte, 0, 128)}
	c.op(&op)
	requestSum := sha256.Sum256(c.buf)
	keySum := sha256.Sum256(append(binary.AppendUvarint(c.buf[:0], uint64(scope)), op.Key...))
	return binary.BigEndian.Uint64(keySum[:]), binary.BigEndian.Uint64(requestSum[:])
}

// receipts remembers the writes that were saved under a key.
type receipts struct {
	queue[receipt]                   // oldest first
	byKey          map[uint64]uint64 // the number of each receipt in the queue
}

func (rs *receipts) find(key uint64) (receipt, bool) {
	if i, ok := rs.byKey[key]; ok {
		return *rs.at(i), true
	}
	return receipt{}, false
}

func (rs *receipts) add(r receipt) {
	rs.byKey[r.key] = rs.next
	if rs.push(r); rs.len() > maxKeys+1 {
		rs.forgetOldest()
	}
}

// expire forgets old keys, but no more at a time than a few batches add: after
// a quiet spell, one write must not pay for a million.
func (rs *receipts) expire(now instant) {
	for range 2 * api.MaxBatch {
		if rs.len() == 0 || now-rs.at(rs.first).at <= instant(keyLifetime.Milliseconds()) {
			return
		}
		rs.forgetOldest()
	}
}

func (rs *receipts) forgetOldest() {
	delete(rs.byKey, rs.at(rs.first).key)
	rs.pop()
}
