package intent

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func keyed(key string, op api.Op) api.Op {
	op.Key = key
	return op
}

// Bug 530.
func TestAMillionWritesEndAKeyOnlyAtLevel10(t *testing.T) {
	for at, doneAgain := range map[level.Level]bool{level.L10: true, level.L11: false} {
		s := cluster(2, "10.0.0.0/16")
		raise(s, at)
		do(s, start(1, 1))
		first := do(s, keyed("once", move(1, 2)))
		for key := range uint64(keysAtLevel10 + 1) {
			s.keep(key, 0, receipt{seq: 1, host: 1})
		}
		if again := do(s, keyed("once", move(1, 2))); (again.VM.Seq != first.VM.Seq) != doneAgain {
			t.Errorf("at level %d, the move got seq %d, and its repeat %d", at, first.VM.Seq, again.VM.Seq)
		}
	}
}

// fillRoom has a token's scope take all that a factor of its room allows, without the memory. It returns how much that is.
func fillRoom(s *State, secret string, factor int) int {
	s.authenticate(Command{At: epoch, By: HashOf(secret)})
	s.keep(s.lastKey, 0, receipt{seq: 1, host: 1})
	for s.receipts.hasRoom(s.keyScope(), factor) {
		s.receipts.weigh(s.keyScope(), 100)
	}
	return s.receipts.scopes[s.keyScope()].weight
}

func withAdminAndTenants(names ...string) *State {
	s := withTenants(names...)
	s.Apply(Command{At: epoch, Token: new(creation("admin", "admin", api.Grant{Role: api.Admin}))})
	raise(s, level.L11)
	return s
}

func TestEveryoneHasRoomWhateverOthersFill(t *testing.T) {
	const target = 3000*750 + 4000*60 // see keyroom.go
	s := withAdminAndTenants("red", "green", "blue")
	if held := fillRoom(s, "red", 1); held < target {
		t.Errorf("a tenant alone has room for %d keys", held)
	}
	if held := fillRoom(s, "admin", 1); held < target {
		t.Errorf("after a tenant's flood, the admins have room for %d keys", held)
	}
	if free := tenantKeyPool - s.receipts.pooled; free < target {
		t.Errorf("after those floods, the other tenants share room for %d keys", free)
	}
	fillRoom(s, "red", logLimitFactor)
	fillRoom(s, "green", logLimitFactor)
	if held := fillRoom(s, "blue", 1); held < assuredKeys {
		t.Errorf("with the pool used up, a tenant has room for %d keys", held)
	}
}

func TestAtItsLimitTheLogRefusesNewKeysAndDoesNothing(t *testing.T) {
	for _, full := range []string{"admin", "blue"} {
		s := withAdminAndTenants("blue")
		send := func(by string, ops ...api.Op) Reply {
			cmd := Command{At: epoch, By: HashOf(by)}
			for _, op := range ops {
				cmd.Ops = append(cmd.Ops, Op{Op: op})
			}
			MarkBatch(cmd.Ops)
			return viaLog(s, cmd)
		}
		first := send(full, keyed("first", start(1, 1)))
		fillRoom(s, full, logLimitFactor)
		before := written(s.Snapshot())
		if reply := send(full, start(2, 1), keyed("new", start(3, 1))); api.StatusOf(reply.Results[0].Err()) != http.StatusTooManyRequests {
			t.Errorf("%s: a new key got %+v", full, reply)
		}
		if again := send(full, keyed("first", start(1, 1))); !reflect.DeepEqual(again, first) {
			t.Errorf("%s: a repeat got %+v", full, again)
		}
		if !bytes.Equal(before, written(s.Snapshot())) {
			t.Errorf("%s: the state has changed", full)
		}
		other := map[string]string{"admin": "blue", "blue": "admin"}[full]
		if err := send(other, keyed("new", start(4, 1))).Results[0].Err(); err != nil {
			t.Errorf("while %s has no room, %s got %v", full, other, err)
		}
		if err := send(full, start(5, 1)).Results[0].Err(); err != nil {
			t.Errorf("%s: a write with no key got %v", full, err)
		}
	}
}

func TestAGoodTokenCanBeRevokedWithNoRoomForKeys(t *testing.T) {
	s := withAdminAndTenants("blue")
	fillRoom(s, "admin", logLimitFactor)
	revoke := func(key string) *api.Problem {
		return viaLog(s, Command{At: epoch, By: HashOf("admin"), Token: &TokenOp{Name: "blue", Key: key}}).Problem
	}
	if first, repeat, another := revoke("a"), revoke("a"), revoke("b"); first != nil || repeat != nil || another == nil {
		t.Errorf("the revocation got %v, its repeat %v, and one that ends no token %v", first, repeat, another)
	}
}

func TestReceiptsAgainstAList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := cluster(1, "10.0.0.0/16")
		s.addHost(host{name: "last", Host: route.Host{ID: route.MaxHost}})
		raise(s, rapid.SampledFrom([]level.Level{level.L10, level.L11}).Draw(t, "level"))
		var keys []uint64 // many of which share their low halves
		for i := range uint64(12) {
			keys = append(keys, i%4<<62|i/4)
		}
		var plain []receipt
		indexOf := func(key uint64) int { return slices.IndexFunc(plain, func(r receipt) bool { return r.key == key }) }

		t.Repeat(map[string]func(*rapid.T){
			"keep": func(t *rapid.T) {
				r := rapid.SampledFrom([]receipt{{}, {}, {refusal: invalid("no")}, {ofBatch: true}, {tenant: 7, bits: 16}, {host: 1}}).Draw(t, "kind")
				if r == (receipt{}) {
					r.seq = route.Seq(rapid.Uint64Range(1, uint64(route.MaxSeq)).Draw(t, "seq"))
					r.port = route.Port(rapid.Uint64Range(1, uint64(route.MaxSeq)).Draw(t, "port"))
					r.host = rapid.SampledFrom([]route.HostID{1, route.MaxHost}).Draw(t, "host")
					r.addr = rapid.Make[[4]byte]().Draw(t, "address")
					r.fed = rapid.Bool().Draw(t, "fed")
					if s.level >= level.L11 {
						r.mac = rapid.Make[route.MAC]().Draw(t, "mac")
					}
				}
				r.key = rapid.SampledFrom(keys).Draw(t, "key")
				r.request = rapid.Uint64().Draw(t, "request")
				if indexOf(r.key) < 0 {
					s.keep(r.key, r.request, r)
					r.number = s.LastKey()
					plain = append(plain, r)
				}
			},
			"forget": func(t *rapid.T) {
				through := rapid.Uint64Range(0, s.LastKey()).Draw(t, "through")
				s.forget(through)
				plain = slices.DeleteFunc(plain, func(r receipt) bool { return r.number <= through })
			},
			"restore":   func(*rapid.T) { s = restored(s) },
			"new epoch": func(*rapid.T) { s.BeginEpoch(min(s.Epoch()+1, route.MaxEpoch)) },
			"": func(t *rapid.T) {
				for _, key := range keys {
					got, found := s.receipts.find(adminScope, key)
					if i := indexOf(key); found != (i >= 0) || found && !reflect.DeepEqual(got, plain[i]) {
						t.Fatalf("key %x has %+v (%v), and the list is %+v", key, got, found, plain)
					}
				}
				s.author.Token = theServer
			},
		})
	})
}
