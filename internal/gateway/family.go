package gateway

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// A family is IPv4 or IPv6. A router can be lost for one and not the other, so each has a gateway of its own.
type family struct {
	number  int        // Linux's
	channel string     // BIRD's name for it
	master  string     // BIRD's main table
	suffix  string     // of the names of BIRD's protocols, and of files
	nextHop netip.Addr // every VM's gateway in Perch
}

var (
	ipv4 = family{unix.AF_INET, "ipv4", "master4", "", netip.MustParseAddr("169.254.0.1")}
	ipv6 = family{unix.AF_INET6, "ipv6", "master6", "6", netip.MustParseAddr("fe80::1")}
)

func pick[T any](f family, for4, for6 T) T {
	if f == ipv6 {
		return for6
	}
	return for4
}

func (f family) has(cidr netip.Prefix) bool { return cidr.Addr().Is6() == (f == ipv6) }
