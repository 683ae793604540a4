package route

import (
	"fmt"
	"net/netip"
	"testing"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, the tables of two releases seem to differ.
func TestDigestsAreFrozen(t *testing.T) {
	key := KeyOf(300, 70_000)
	var vacant Vacancies
	vacant.Add(key)
	var census Census
	census.Add(key, 9, 0)
	tenant := Tenant{ID: 300, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/8"), ShareBits: 12}
	host := Host{ID: 4, Seq: 2, Addr: netip.MustParseAddrPort("192.0.2.4:4790"), Block: 5}
	for _, c := range []struct{ what, got, want string }{
		{"an exception's digest", fmt.Sprint(Route{Key: key, Seq: 3, Host: 4}.Digest()), `15237224392780442038`},
		{"a marker's digest", fmt.Sprint(Route{Key: key, Seq: 3, State: Marker}.Digest()), `5706340974601968098`},
		{"a vacancy's digest", fmt.Sprint(vacant.Digest()), `13253445224264125719`},
		{"a tenant's digest", fmt.Sprint(tenant.Digest()), `13436757727818881525`},
		{"a host's digest", fmt.Sprint(host.Digest()), `5282361167576648155`},
		{"a census", fmt.Sprint(census), `4711937117304387437`},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s, and was %s", c.what, c.got, c.want)
		}
	}
}
