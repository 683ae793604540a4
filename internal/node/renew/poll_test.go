package renew

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

func TestAPollBringsOnlyANewerSignedRosterAndOnlyToTheCluster(t *testing.T) {
	authority := must(pki.NewAuthority())
	open := func(t *testing.T, members roster.Roster, key string) *node.Dir {
		path, credentials := t.TempDir(), must(authority.Issue(pki.Identity{Role: pki.Host, Name: "host-1", ID: 1}))
		if err := node.Create(path, node.Contents{Credentials: credentials, Roster: members, ProbeKey: []byte(key), Address: "127.0.0.1:4790"}); err != nil {
			t.Fatal(err)
		}
		return must(node.Open(path, pki.Host))
	}
	for _, c := range []struct {
		name    string
		version uint64
		signer  *pki.Authority
		key     string
		found   bool
		removed int
	}{
		{"newer", 2, authority, "key", true, 0},
		{"the same", 1, authority, "key", false, 0},
		{"forged", 2, must(pki.NewAuthority()), "key", false, 0},
		{"a stranger asks", 2, authority, "another", false, 0},
		{"too long for a datagram", 2, authority, "key", true, 3000}, // bug 284
		{"long and forged", 2, must(pki.NewAuthority()), "key", false, 300},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			conn := must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
			defer conn.Close()
			members := roster.Roster{Version: 1, Controls: roster.Members{
				{Name: "dead", ID: 1, Addr: "127.0.0.1:1"}, {Name: "running", ID: 2, Addr: conn.LocalAddr().String()}}}
			host := open(t, members, c.key)
			members.Version = c.version
			for id := range uint32(c.removed) {
				members.RemovedControls = append(members.RemovedControls, roster.Member{Name: fmt.Sprint("control-", id), ID: 3 + id, Addr: "192.0.2.1:7401"})
			}
			go AnswerPolls(conn, open(t, node.SignRoster(c.signer, members), "key"), nil)

			got, found := Poll(t.Context(), host, netip.Addr{})
			for began := time.Now(); c.found && !found && time.Since(began) < time.Minute; { // as a host does
				got, found = Poll(t.Context(), host, netip.Addr{})
			}
			if found != c.found || found && got.Version != c.version {
				t.Errorf("found: %v, version %d", found, got.Version)
			}
		})
	}
}
