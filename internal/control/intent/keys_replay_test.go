package intent

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
)

// The sum is what this test printed with the source of 9c4be32. It covers every reply, and the
// snapshots, of a log in which keys of every kind end by their age and by a million later ones.
func TestKeysOfLevel10ReplayAsInTheFirstRelease(t *testing.T) {
	const want = "b466f0aaeed4535fed0bb8c64f70f5c88da673bffbc9275600a7b3cfa01ffbd1"
	s, sum := withTenants("blue"), sha256.New()
	send := func(cmd Command) {
		cmd.At = epoch
		sum.Write(s.Apply(cmd).Encode())
	}
	writeOfEveryKind := func(n int) {
		key := fmt.Sprint("key-", n)
		requested := []api.Op{start(n, 1), move(n, 1), stop(n + 1), stop(n), putHost(1), {Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/8"}}
		var ops []Op
		for i := range requested {
			requested[i].Key = fmt.Sprint(key, "\n", i)
			ops = append(ops, Op{Op: requested[i]})
		}
		MarkBatch(ops)
		send(Command{Batch: NewBatchKey(key, requested, requested), Ops: ops})
		send(Command{Batch: NewBatchKey(key, requested, requested), Ops: ops, By: HashOf("blue")})
		token := creation("reader", "reader", api.Grant{Role: api.Reader})
		token.Key = "token-" + key
		send(Command{Token: &token})
	}
	for n := range 300 {
		writeOfEveryKind(n)
	}
	for key := range uint64(999_000) { // which ends over half of the admins' keys above
		s.keep(key, 0, receipt{seq: 1, port: 1, host: 1})
	}
	for n := range 300 {
		writeOfEveryKind(299 - n)
	}
	sum.Write(written(s.Snapshot()))
	send(Command{ForgetKeys: s.LastKey() - 500})
	writeOfEveryKind(0)
	sum.Write(written(s.Snapshot()))
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
		t.Errorf("the sum is %s", got)
	}
}
