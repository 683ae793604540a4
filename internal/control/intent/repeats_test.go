package intent

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func restored(s *State) *State { return must(Restore(bytes.NewReader(written(s.Snapshot())))) }

// Two attempts of one batch reach the log in slices, in any order, among other writes.
func TestAttemptsOfABatchGetOneAnswerAndDoItOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		draw := func(keys ...string) Op {
			vm, host := rapid.IntRange(1, 2).Draw(t, "vm"), rapid.IntRange(1, 3).Draw(t, "host")
			op := rapid.SampledFrom([]api.Op{
				start(vm, host), stop(vm), move(vm, host), putHost(host), {Verb: api.DeleteHost, Host: fmt.Sprint("host-", host)},
				{Verb: api.DeleteTenant, Tenant: "blue"}, {Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"},
			}).Draw(t, "op")
			op.Key = rapid.SampledFrom(keys).Draw(t, "key")
			return Op{Op: op}
		}
		s := cluster(2, "10.0.0.0/16")
		batch := make([]Op, rapid.IntRange(2, 8).Draw(t, "ops"))
		for i := range batch {
			batch[i] = draw(fmt.Sprint("k", i), fmt.Sprint("k", i), "shared")
		}
		MarkBatch(batch)

		var answers [2][]api.Result
		for len(answers[0])+len(answers[1]) < 2*len(batch) {
			attempt := rapid.IntRange(0, 1).Draw(t, "attempt")
			done := len(answers[attempt])
			if done == len(batch) {
				s.Apply(Command{Ops: []Op{draw("", "shared")}})
				attempt = 1 - attempt
				done = len(answers[attempt])
			}
			op, before := batch[done], s.Seq()
			op.HostDown = rapid.Bool().Draw(t, "down")
			answers[attempt] = append(answers[attempt], viaLog(s, Command{Ops: []Op{op}}).Results...)
			if done < len(answers[1-attempt]) && s.Seq() != before {
				t.Fatalf("the repeat of op %d made a change: %+v", done, op)
			}
			if rapid.Bool().Draw(t, "restore") {
				s = restored(s)
			}
		}
		if !reflect.DeepEqual(answers[0], answers[1]) {
			t.Fatalf("the attempts got %+v and %+v", answers[0], answers[1])
		}
	})
}

// Bug 340. Two batches have one key. Each has two attempts, and all reach the log in slices, in any order.
func TestOfTwoBatchesWithOneKeyOnlyOneSavesAnything(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := cluster(2, "10.0.0.0/16")
		var batches [2]Command
		for b := range batches {
			var requested []api.Op
			for i := range 2 + b + 2*rapid.IntRange(0, 1).Draw(t, "more") {
				vm := rapid.IntRange(1, 2).Draw(t, "vm")
				op := rapid.SampledFrom([]api.Op{start(vm, 1), stop(vm), move(vm, 2)}).Draw(t, "op")
				op.Key = fmt.Sprint("k\n", i)
				requested = append(requested, op)
				batches[b].Ops = append(batches[b].Ops, Op{Op: op})
			}
			MarkBatch(batches[b].Ops)
			batches[b].Batch = NewBatchKey("k", requested, requested)
		}
		var answers [4][]api.Result
		var saved [2]bool
		for left := []int{0, 1, 2, 3}; len(left) > 0; {
			i := rapid.IntRange(0, len(left)-1).Draw(t, "attempt")
			attempt, slice := left[i], batches[left[i]%2]
			if slice.Ops = slice.Ops[len(answers[attempt]):]; len(slice.Ops) == 1 {
				left = slices.Delete(left, i, i+1)
			}
			slice.Ops = slice.Ops[:1]
			result := viaLog(s, slice).Results[0]
			answers[attempt] = append(answers[attempt], result)
			saved[attempt%2] = saved[attempt%2] || result.Problem == nil
			if rapid.Bool().Draw(t, "restore") {
				s = restored(s)
			}
		}
		if saved[0] && saved[1] || !reflect.DeepEqual(answers[:2], answers[2:]) {
			t.Fatalf("the attempts got %+v", answers)
		}
	})
}

// keyedBatch returns a command with one op of a batch.
func keyedBatch(key string, op api.Op) Command {
	op.Key = "own"
	return Command{At: epoch, Batch: NewBatchKey(key, []api.Op{op}, []api.Op{op}), Ops: []Op{{Op: op}}}
}

func TestABatchStaysRefusedWhenTheKeyOfTheOtherWriteEnds(t *testing.T) {
	s, op := cluster(1, "10.0.0.0/16"), start(1, 1)
	op.Key = "k"
	do(s, op)
	other := s.LastKey()
	first := viaLog(s, keyedBatch("k", start(2, 1))).Results
	viaLog(s, Command{ForgetKeys: other})
	if again := viaLog(s, keyedBatch("k", start(2, 1))).Results; first[0].Problem == nil || !reflect.DeepEqual(again, first) {
		t.Errorf("the batch got %v, and its repeat %v", first[0].Err(), again[0].Err())
	}
}

func TestTheKeysOfBatchesAreBoundedAndEndNoOpsKey(t *testing.T) {
	s := withTenants("blue")
	cmd := keyedBatch("k", start(1, 1))
	cmd.By = HashOf("blue")
	first, token := s.Apply(cmd).Results, s.keyring.Find(cmd.By)
	if s.addsKeys(token, cmd.Batch, cmd.Ops) || !s.addsKeys(token, keyedBatch("new", start(1, 1)).Batch, cmd.Ops) {
		t.Error("a repeat needs room, or a new key for the same ops needs none")
	}
	s = restored(s)
	flood(s, "blue", keysAtLevel10, receipt{})
	if again := s.Apply(cmd).Results; !reflect.DeepEqual(again, first) {
		t.Errorf("after a million writes, the repeat got %v", again[0].Err())
	}
	s = withTenants("blue")
	flood(s, "blue", keysAtLevel10+10, receipt{ofBatch: true})
	if held := s.Counts().Keys; held != keysAtLevel10+1 {
		t.Errorf("%d keys of batches are held", held)
	}
}

// withTenants returns a state in which each name is a tenant, and the secret of its token.
func withTenants(names ...string) *State {
	s := cluster(1, "10.0.0.0/16")
	for _, name := range names {
		do(s, api.Op{Verb: api.PutTenant, Tenant: name, CIDR: "10.0.0.0/16"})
		s.Apply(Command{At: epoch, Token: new(creation(name, name, api.Grant{Role: api.OneTenant, Tenant: name}))})
	}
	return s
}

// flood saves keys for a tenant's token for as long as a server would let it, and returns how many.
func flood(s *State, name string, most int, r receipt) (saved int) {
	s.author.Token = s.keyring.Find(HashOf(name))
	for ; saved < most && s.HasRoomForKeys(s.author.Token); saved++ {
		s.keep(uint64(saved), 0, r)
	}
	return saved
}

func TestAFloodEndsNoKeysOfOthers(t *testing.T) {
	s := withTenants("blue", "red")
	var commands []Command
	var replies []Reply
	for i, by := range []Hash{HashOf("blue"), {}} { // a tenant and an admin
		op := start(i, 1)
		op.Key = "once"
		commands = append(commands, Command{At: epoch, By: by, Ops: []Op{{Op: op}}})
		replies = append(replies, s.Apply(commands[i]))
	}
	if saved := flood(s, "red", keysAtLevel10+10, receipt{}); saved != keysAtLevel10+10 {
		t.Errorf("a tenant that floods alone was refused after %d writes", saved)
	}
	for i, cmd := range commands {
		if again := s.Apply(cmd).Results; !reflect.DeepEqual(again, replies[i].Results) {
			t.Errorf("after another tenant's million writes, repeat %d got %v", i, again[0].Err())
		}
	}
}

func TestTenantsKeysTakeBoundedMemory(t *testing.T) {
	var names []string
	for i := range 20 {
		names = append(names, fmt.Sprint("t", i))
	}
	s, refused := withTenants(names...), receipt{refusal: invalid("%01000d", 0)}
	for _, name := range names {
		if saved := flood(s, name, keysAtLevel10, refused); saved*refused.weight() < assuredKeys {
			t.Errorf("%s had room for only %d keys", name, saved)
		}
	}
	if held := s.Counts().Keys * refused.weight(); held > tenantKeyPool+len(names)*assuredKeys {
		t.Errorf("the tenants hold as much as %d keys", held)
	}
	for s.HasKeysThrough(s.LastKey()) {
		s.Apply(Command{ForgetKeys: s.LastKey()})
	}
	if s.Counts().Keys != 0 || s.receipts.pooled != 0 {
		t.Errorf("%d keys are left, which weigh %d", s.Counts().Keys, s.receipts.pooled)
	}
}

func TestALostHistorysEndOfKeysEndsNoneOfTheNextEpoch(t *testing.T) {
	s, op := cluster(1, "10.0.0.0/16"), start(1, 1)
	lost := s.LastKey() + keysAtLevel10
	s.BeginEpoch(1)
	op.Key = "once"
	do(s, op)
	s.Apply(Command{ForgetKeys: lost})
	if err := do(s, op).Err(); err != nil {
		t.Errorf("the repeat got %v", err)
	}
}

func TestATokenPutAgainWithAnotherLifeIsNoRepeat(t *testing.T) {
	for _, first := range []uint32{0, 60, 1<<32 - 1} {
		for _, second := range []uint32{0, 60, 61, 1<<32 - 1} {
			s := New()
			put := func(at time.Time, ttl uint32) *api.Problem {
				return viaLog(s, Command{At: at, Token: new(creation("ci", "ci", api.Grant{Role: api.Reader, TTLSeconds: ttl}))}).Problem
			}
			put(epoch, first)
			s = restored(s)
			if problem := put(epoch.Add(time.Second), second); (problem == nil) != (first == second) {
				t.Errorf("ttl_seconds %d and then %d got %v", first, second, problem)
			}
		}
	}
}

func TestARevocationsKeyEndsLikeAnyOther(t *testing.T) {
	s := New()
	for _, secret := range []string{"monday", "tuesday"} {
		viaLog(s, Command{At: epoch, Token: new(creation("ci", secret, api.Grant{Role: api.Reader}))})
		reply := viaLog(s, Command{At: epoch, Token: &TokenOp{Name: "ci", Key: "nightly"}})
		if reply.Problem == nil && s.keyring.Find(HashOf(secret)).Good(epoch) {
			t.Errorf("the revocation of %s's token succeeded, and the token is good", secret)
		}
		viaLog(s, Command{ForgetKeys: s.LastKey()})
	}
}

func TestAHostsChosenIDLeavesIDsForJoining(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	for id := uint32(route.MaxHost); id > 2; id = id * 9 / 10 {
		do(s, api.Op{Verb: api.PutHost, Host: "typo", ID: id, Address: "192.0.2.9:1"})
		do(s, api.Op{Verb: api.DeleteHost, Host: "typo"})
	}
	if left := int(route.MaxHost) + 1 - int(s.hostIDs.next()); left < 100_000 {
		t.Fatalf("only %d ids are left for hosts that join", left)
	}
	s.SkipHosts(100_000)
	if err := do(s, api.Op{Verb: api.PutHost, Host: "next", ID: uint32(s.hostIDs.next()), Address: "192.0.2.9:1"}).Err(); err != nil {
		t.Errorf("counting up into the upper half got %v", err)
	}
}

func TestAnOverrideKeepsTheKeysOfTheWritesThatItKeeps(t *testing.T) {
	s := cluster(3, "10.0.0.0/16")
	do(s, start(1, 1))
	do(s, start(2, 1))
	keyed := []Op{{Op: move(1, 2)}, {Op: stop(2)}, {Op: start(3, 1)}, {Op: stop(4)}} // the last is refused
	for i := range keyed {
		keyed[i].Key = fmt.Sprint("job-", i)
	}
	MarkBatch(keyed)
	first := viaLog(s, Command{At: epoch, Ops: keyed}).Results
	for _, later := range []api.Op{move(1, 3), start(2, 2), start(4, 2)} {
		do(s, later)
	}

	s.BeginEpoch(1)
	s = restored(s)
	seq := s.Seq()
	if again := viaLog(s, Command{At: epoch, Ops: keyed}).Results; !reflect.DeepEqual(again, first) || s.Seq() != seq {
		t.Errorf("after an override, the repeats made %d changes, and got the first answers: %v", s.Seq()-seq, reflect.DeepEqual(again, first))
	}
	for range 30 {
		s.Apply(Command{Beat: s.LastKey(), ForgetKeys: s.ReachedAgo(10 * time.Minute).Key})
	}
	if left := s.Counts().Keys; left != 0 {
		t.Errorf("%d keys of the old epoch never end", left)
	}
}

func TestARepeatedRevocationSparesTheNextToken(t *testing.T) {
	revoked := func(s *State) { viaLog(s, Command{At: epoch, Token: &TokenOp{Name: "blue", Key: "earlier"}}) }
	for name, c := range map[string]struct {
		before func(*State)
		after  time.Duration
	}{
		"good":                  {func(*State) {}, 0},
		"revoked":               {revoked, 0},
		"revoked and forgotten": {revoked, 2 * tokenAfterlife},
		"its tenant deleted":    {func(s *State) { do(s, api.Op{Verb: api.DeleteTenant, Tenant: "blue"}) }, 0},
	} {
		s, at := withTenants("blue"), epoch.Add(c.after)
		c.before(s)
		revocation := Command{At: at, Token: &TokenOp{Name: "blue", Key: "rotate"}}
		first := viaLog(s, revocation)
		viaLog(s, Command{At: at, Token: new(creation("blue", "next", api.Grant{Role: api.Reader}))})
		s = restored(s)
		again := viaLog(s, revocation)
		if good := s.keyring.Find(HashOf("next")).Good(at); !good || first.Token == nil || !reflect.DeepEqual(again.Token, first.Token) {
			t.Errorf("%s: the next token is good: %v; the answers were %+v and %+v", name, good, first.Token, again.Token)
		}
	}
}

func TestATokensKeyIsLikeAnyOther(t *testing.T) {
	create := func(name string) Command {
		op := creation(name, name, api.Grant{Role: api.Reader})
		op.Key = "once"
		return Command{At: epoch, Token: &op}
	}
	revoke := func(name string) Command { return Command{At: epoch, Token: &TokenOp{Name: name, Key: "once"}} }
	op := start(1, 1)
	op.Key = "once"
	writes := []Command{create("a"), create("b"), revoke("red"), revoke("green"), {At: epoch, Ops: []Op{{Op: op}}}}
	for i, write := range writes {
		s := withTenants("red", "green")
		first := viaLog(s, write)
		viaLog(s, Command{At: epoch, Token: &TokenOp{Name: "a"}})
		for j, other := range writes {
			reply := viaLog(s, other)
			if len(reply.Results) > 0 {
				reply.Problem = reply.Results[0].Problem
			}
			if i == j && !reflect.DeepEqual(reply, first) {
				t.Errorf("the repeat of write %d got %+v, and not %+v", i, reply, first)
			} else if i != j && (reply.Problem == nil || reply.Problem.Code != api.CodeKeyReused) {
				t.Errorf("write %d, with the key of write %d, got %v", j, i, reply.Problem)
			}
		}
	}
}

// Bug 255. The proposer's state stands still, and has the name for a host that was removed.
func TestAVerdictOnAnEarlierHostRefusesNothing(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	do(s, api.Op{Verb: api.DeleteHost, Host: "host-2"})
	again := putHost(2)
	again.ID = 3
	do(s, again)
	for id, want := range map[route.HostID]int{2: 200, 3: 409} {
		if got := viaLog(s, Command{Ops: []Op{{Op: start(int(id), 2), HostDown: true, DownID: id}}}).Results[0]; got.Status != want {
			t.Errorf("with host %d down, a start on host 3 got %d", id, got.Status)
		}
	}
}
