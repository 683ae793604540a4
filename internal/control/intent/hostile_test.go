package intent

import (
	"bytes"
	"math"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A server stops at what it cannot read, and every server has the same log. So
// whatever a caller sends, the command, its reply, the snapshot after it and the
// reflectors' copy must all be readable.
func TestNoCallerCanWriteWhatCannotBeRead(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := cluster(2, "10.0.0.0/24")
		for range rapid.IntRange(20, 60).Draw(t, "commands") {
			before := s.Seq()
			cmd := must(DecodeCommand(drawExtremeCommand(t).Encode()))
			must(DecodeReply(s.Apply(cmd).Encode()))

			changes, _ := s.Since(before, 100)
			must(new(wire.Decoder).Decode(wire.Encode(&wire.Changes{Changes: changes})))
			must(new(wire.Decoder).Decode(wire.Encode(s.Snapshot().Image())))
			s = must(Restore(bytes.NewReader(written(s.Snapshot()))))
		}
	})
}

// drawExtremeCommand draws values at the edges of what is valid, and past them.
func drawExtremeCommand(t *rapid.T) Command {
	name := func(usual ...string) string {
		return rapid.SampledFrom(append(usual, strings.Repeat("x", 63), "", "\x1b[2J\xff")).Draw(t, "name")
	}
	pick := func(from ...string) string { return rapid.SampledFrom(from).Draw(t, "text") }
	id := rapid.SampledFrom([]uint32{0, 3, 4, uint32(route.MaxHost), uint32(route.MaxHost) + 1, math.MaxUint32}).Draw(t, "id")
	hostAddress := pick("192.0.2.9:1", "[2001:db8::1]:65535", "255.255.255.255:1", "[fe80::1%eth0]:1", "[::ffff:192.0.2.1]:1", "")
	cmd := Command{At: epoch, ShareBits: 12}
	op := api.Op{Key: pick("", "", "k", "\xff", strings.Repeat("k", 255))}
	switch op.Verb = api.Verb(pick("put_tenant", "delete_tenant", "put_host", "delete_host", "start", "start", "move", "stop", "invite", "join")); op.Verb {
	case api.PutTenant:
		op.Tenant = name("blue", "red")
		op.CIDR = pick("0.0.0.0/8", "255.0.0.0/8", "255.255.255.248/29", "10.0.0.0/8", "::/8", "::ffff:10.0.0.0/112")
	case api.DeleteTenant:
		op.Tenant = name("blue", "red")
	case api.PutHost:
		op.Host = name("host-1", "host-3")
		op.ID = id
		op.Address = hostAddress
	case api.DeleteHost:
		op.Host = name("host-1", "host-3")
	case api.Start, api.Move, api.Stop:
		op.Tenant = pick("blue", "red")
		op.VM = name("web")
		if op.Verb != api.Stop {
			op.Host = pick("host-1", "host-2", "host-3")
		}
		if op.Verb == api.Start {
			op.Address = pick("", "", "0.0.0.1", "10.255.255.254", "255.255.255.254", "10.0.0.255", "::1")
		}
	case "invite":
		ttl := rapid.SampledFrom([]uint32{0, 60, math.MaxUint32}).Draw(t, "ttl")
		role := api.Role(pick(string(api.Invited), string(api.Admin)))
		cmd.Token = &TokenOp{Name: name("guest"), Grant: &api.Grant{Role: role, Joins: pick("host", "reflector", ""), TTLSeconds: ttl, SHA256: api.HashSecret("guest")}}
		return cmd
	default:
		cmd.At = epoch.Add(time.Second)
		cmd.By = HashOf("guest")
		cmd.Join = &Join{Name: name("host-1", "host-3"), Address: hostAddress, Key: HashOf(pick("a", "b")), ID: id}
		return cmd
	}
	cmd.Ops = []Op{{Op: op}}
	return cmd
}
