package lab

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// claimUnderlay is claimRange for a lab with the Linux data plane. It finds a
// private /16 that overlaps no route of this network namespace. Once the lab
// runs, its own route keeps others from it.
func claimUnderlay(dir string) (underlay netip.Prefix, release func(), err error) {
	taken, err := routedPrefixes()
	if err != nil {
		return underlay, nil, fmt.Errorf("reading this machine's routes: %w", err)
	}
	// Tenants are most often in 10.0.0.0/8. That comes last, so that a capture shows at a glance whose an address is.
	for _, pool := range []struct{ first, second, count byte }{{172, 16, 16}, {10, 128, 128}} {
		for i := range uint32(pool.count) {
			second := pool.second + byte((hashOf(dir)+i)%uint32(pool.count))
			underlay = netip.PrefixFrom(netip.AddrFrom4([4]byte{pool.first, second}), 16)
			if slices.ContainsFunc(taken, underlay.Overlaps) {
				continue
			}
			if lock, err := net.Listen("unix", "@perch-lab-"+underlay.String()); err == nil {
				return underlay, func() { lock.Close() }, nil
			}
		}
	}
	return underlay, nil, errors.New("this machine has routes into every /16 of 172.16.0.0/12 and 10.128.0.0/9; " +
		"take a lab down, or give this one a network of its own, with 'sudo unshare -nm'")
}

// routedPrefixes returns the destinations and gateways in every routing table.
// It leaves out default routes, and the halves of one that VPNs install.
func routedPrefixes() ([]netip.Prefix, error) {
	routes, err := netlink.RouteListFiltered(unix.AF_INET, &netlink.Route{Table: unix.RT_TABLE_UNSPEC}, netlink.RT_FILTER_TABLE)
	var prefixes []netip.Prefix
	for _, route := range routes {
		if to, err := netip.ParsePrefix(route.Dst.String()); err == nil && to.Bits() >= 8 {
			prefixes = append(prefixes, to)
		}
		if gateway, ok := netip.AddrFromSlice(route.Gw.To4()); ok {
			prefixes = append(prefixes, netip.PrefixFrom(gateway, 32))
		}
	}
	if errors.Is(err, netlink.ErrDumpInterrupted) {
		return routedPrefixes()
	}
	return prefixes, err
}
