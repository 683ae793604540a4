package intent

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, an upgraded cluster halts as rolled back, a repeat of a write
// gets key_reused or is done again, or a restore revokes tokens that are good.
func TestHashedBytesAreFrozen(t *testing.T) {
	at := time.UnixMilli(1_800_000_000_000)
	op := api.Op{Verb: api.Start, Tenant: "blue", CIDR: "10.0.0.0/16", VM: "web", Host: "host-1", ID: 2, Address: "10.0.0.3", MaxVMs: 4, Key: "key", IfMatch: 5}
	token := TokenOp{Name: "ci", Key: "key", Grant: &api.Grant{Role: api.OneTenant, Tenant: "blue", Joins: "host", Node: "host-1", SHA256: "ab", TTLSeconds: 6}}
	batch := []Op{{Op: op}, {Op: api.Op{Verb: api.Stop, Key: "other"}}}
	MarkBatch(batch)
	everyField := Command{
		At: at, ShareBits: 12, Ops: []Op{{Op: op, HostDown: true, DownID: 7, InBatch: 8}}, Batch: &BatchKey{Text: "batch", Request: 9}, Token: &token,
		Join: &Join{Name: "host-2", Address: "192.0.2.2:4790", Key: HashOf("key"), ID: 10}, Branch: &NewBranch{ID: 11, SkipIDs: true},
		Claim: &route.Checkpoint{Seq: 12, Edits: 13, Branch: 14, Term: 15, LastHost: 16, Sum: 17, Proof: 18}, Members: true, By: HashOf("secret"), Seed: true,
		Release: []route.Placement{{Key: 19, Seq: 20, Host: 21}}, ForgetKeys: 22, Beat: 23, LastBeat: 24,
	}
	s := New()
	s.Apply(Command{At: at, Term: 2, Branch: &NewBranch{ID: 3}})
	for _, name := range []string{"blue", "red"} {
		s.Apply(Command{At: at, Term: 2, ShareBits: 12, Ops: []Op{{Op: api.Op{Verb: api.PutTenant, Tenant: name, CIDR: "10.0.0.0/16"}}}})
	}
	held := Token{Hash: HashOf("secret"), Token: api.Token{Name: "ci", Role: api.OneTenant, Tenant: "blue", Created: at}}
	for _, c := range []struct{ what, got, want string }{
		{"a command", fmt.Sprintf("%x", HashOf(string(everyField.Encode()))), `a11b4df64ce7997e68a757a7fe1bc1719d89e562fd2611b3a78207abeade8582`},
		{"a checkpoint's sum", fmt.Sprint(s.Lineage().Sum), `2964913301`},
		{"an epoch's branch", fmt.Sprint(s.branchOfEpoch(1)), `8573287260376867002`},
		{"an op's digests", fmt.Sprint(digests(300, op)), `8744883241668044116 8598981719328234320`},
		{"a token op's digests", fmt.Sprint(tokenDigests(0, token)), `18273265946978639621 4867336255784681213`},
		{"a batch's marks", fmt.Sprint(batch[0].InBatch, batch[1].InBatch), `6016748701579264843 6016748701579264844`},
		{"a batch's key", fmt.Sprint(NewBatchKey("batch", []api.Op{op, {}}, []api.Op{op}).Request), `5224411654984677165`},
		{"the refusal that BatchKey.Refusal looks for", keyReused("key").Detail, `the idempotency key "key" has saved a different request: use a new key for each write`},
		{"a token's identity", held.identity(), `2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b "ci" "tenant" "blue" 1800000000000`},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s, and was %s", c.what, c.got, c.want)
		}
	}
}
