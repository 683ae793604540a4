package intent

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestTheRevisionRisesWithAllThatCouldEndAToken(t *testing.T) {
	s, now := New(), time.Unix(1e9, 0)
	token := func(name string, g *api.Grant) {
		t.Helper()
		if g != nil {
			g.SHA256 = fmt.Sprintf("%x", HashOf(name))
		}
		if reply := s.Apply(Command{At: now, By: HashOf("admin"), Seed: true, Token: &TokenOp{Name: name, Grant: g}}); reply.Problem != nil {
			t.Fatal(reply.Problem)
		}
	}
	var last uint64
	expect := func(what string, rises bool) {
		t.Helper()
		if got := s.Revision().Number; got < last || got > last != rises {
			t.Errorf("%s took the revision from %d to %d", what, last, got)
		}
		last = s.Revision().Number
	}

	token("reader", &api.Grant{Role: api.Reader})
	first, _ := s.Revision().Unrevoked()
	token("invitation", &api.Grant{Role: api.Invited, Joins: "host", TTLSeconds: 60})
	token("invitation", nil)
	expect("a new token, or an invitation,", false)
	token("reader", nil)
	expect("a revocation", true)

	now = now.Add(2 * tokenAfterlife)
	token("other", &api.Grant{Role: api.Reader}) // which forgets the first
	token("reader", &api.Grant{Role: api.Reader})
	if left, _ := s.Revision().Unrevoked(); len(left) != 3 || slices.Contains(left, first[1]) {
		t.Errorf("a later token with the same secret passes for %q: %q", first[1], left)
	}

	var saved bytes.Buffer
	s.Snapshot().WriteTo(&saved)
	s, err := Restore(&saved)
	if err != nil {
		t.Fatal(err)
	}
	expect("a snapshot", false)
	s.Apply(Command{At: now, Claim: &route.Checkpoint{Seq: 99, Branch: 7}})
	expect("a halt", true)
	if _, known := s.Revision().Unrevoked(); known {
		t.Error("a cluster that has lost writes vouches for its tokens")
	}
	s.BeginEpoch(1)
	expect("an epoch", true)
}
