package wire

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The expected values come from the code of 9c4be32, and must never be changed.
// If one differs, hosts reject what a reflector of the other release has signed.
func TestSignedBytesAreFrozen(t *testing.T) {
	assign := SignedAssign{
		To: 1, After: 2, Through: 3, AsOf: 4, Last: true, Certificate: []byte{5}, Signature: []byte{6},
		Tenants: []route.Tenant{{ID: 7, Seq: 8, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 9}},
		VMs:     []route.VM{{Placement: route.Placement{Key: route.KeyOf(7, 10), Seq: 11, Host: 1}, Port: 12}},
	}
	host := SignedHost{Host: route.Host{ID: 1, Seq: 2, Addr: netip.MustParseAddrPort("192.0.2.1:4790"), Block: 3}, Certificate: []byte{4}, Signature: []byte{5}}
	for _, c := range []struct{ what, got, want string }{
		{"an assignment's statement", fmt.Sprintf("%x", assign.Statement()), `250000001901020304010708050a0000001009018a8080380b010c010000`},
		{"a host's statement", fmt.Sprintf("%x", host.Statement()), `260000000c010206c0000201b612030000`},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s, and was %s", c.what, c.got, c.want)
		}
	}
}
