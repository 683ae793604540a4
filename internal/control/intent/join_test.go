package intent

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

func TestInvitations(t *testing.T) {
	s := cluster(2, "10.0.0.0/16")
	for secret, grant := range map[string]api.Grant{
		"hosts": {Joins: "host"}, "seven": {Joins: "host", Node: "host-7"}, "one": {Joins: "reflector"}, "two": {Joins: "reflector"},
	} {
		grant.Role, grant.TTLSeconds, grant.SHA256 = api.Invited, 60, api.HashSecret(secret)
		s.Apply(Command{At: epoch, Token: &TokenOp{Name: secret, Grant: &grant}})
	}
	for i, step := range []struct {
		remove, secret, name, key string
		shows, gets               uint32
		code                      string
	}{
		{secret: "hosts", name: "host-1", key: "a", code: api.CodeExists},
		{secret: "hosts", name: "host-3", key: "a", gets: 3},
		{secret: "hosts", name: "host-3", key: "a", gets: 3},
		{secret: "hosts", name: "host-3", key: "b", code: api.CodeExists},
		{secret: "seven", name: "host-4", key: "b", code: api.CodeForbidden},
		{secret: "seven", name: "host-7", key: "b", gets: 4},
		// Neither its invitation nor its certificate lets a removed host back in, and its id is spent.
		{remove: "host-7", secret: "seven", name: "host-7", key: "b", code: api.CodeForbidden},
		{secret: "hosts", name: "host-7", key: "b", shows: 4, code: api.CodeForbidden},
		{secret: "hosts", name: "host-7", key: "c", gets: 5},
		{secret: "hosts", name: "host-7", key: "b", shows: 4, code: api.CodeForbidden},
		// A host that was registered by hand is known by its certificate alone.
		{secret: "hosts", name: "host-1", key: "d", shows: 1, gets: 1},
		{secret: "one", name: "reflector-1", key: "e"},
		{secret: "one", name: "reflector-1", key: "e"},
		{secret: "one", name: "reflector-2", key: "e", code: api.CodeForbidden},
		{secret: "one", name: "reflector-1", key: "f", code: api.CodeForbidden},
		{secret: "two", name: "reflector-1", key: "f", code: api.CodeExists},
		{secret: "two", name: "reflector-2", key: "f"},
		{secret: "wrong", name: "host-8", key: "g", code: api.CodeUnauthorized},
	} {
		if step.remove != "" {
			do(s, api.Op{Verb: api.DeleteHost, Host: step.remove})
		}
		s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
		join := Join{Name: step.name, Address: fmt.Sprint("192.0.2.1:", step.name[len(step.name)-1:]), Key: HashOf(step.key), ID: step.shows}
		cmd := must(DecodeCommand(Command{At: epoch, By: HashOf(step.secret), Join: &join}.Encode()))
		reply := must(DecodeReply(s.Apply(cmd).Encode()))
		var id uint32
		if reply.Host != nil {
			id = reply.Host.ID
		}
		if err := (api.Result{Problem: reply.Problem}).Err(); api.CodeOf(err) != step.code || id != step.gets {
			t.Errorf("step %d, %+v: got id %d, %v", i, step, id, err)
		}
	}
}

// The roster may have taken the repeat, and the invitation would then serve two nodes.
func TestAJoinIsWithdrawnOnlyIfItWasNotRepeated(t *testing.T) {
	for joins, isFree := range map[int]bool{1: true, 2: false} {
		s := cluster(2, "10.0.0.0/16")
		s.Apply(Command{Raise: level.L12})
		grant := api.Grant{Role: api.Invited, Joins: "reflector", TTLSeconds: 60, SHA256: api.HashSecret("one")}
		s.Apply(Command{At: epoch, Token: &TokenOp{Name: "one", Grant: &grant}})
		join := func(key string, withdraw bool) *api.Problem {
			return s.Apply(Command{At: epoch, By: HashOf("one"), Join: &Join{Name: "r", Key: HashOf(key), Withdraw: withdraw}}).Problem
		}
		for range joins {
			join("a", false)
		}
		if join("b", true); join("b", false) == nil {
			t.Fatal("another key has withdrawn the join")
		}
		join("a", true)
		if problem := join("b", false); (problem == nil) != isFree {
			t.Errorf("after %d joins and a withdrawal, another key got %v", joins, problem)
		}
	}
}
