package hypervisor

import (
	"fmt"
	"hash/crc32"
	"net/netip"

	"github.com/vishvananda/netlink"
)

// uplinkName names the one device that a lab has in the caller's namespace.
func uplinkName(underlay netip.Prefix) string {
	first := underlay.Addr().As4()
	return fmt.Sprintf("lab-%d-%d", first[0], first[1])
}

// uplinkAlias tells it from the device of a later lab with the same addresses.
func uplinkAlias(dir string) string {
	return fmt.Sprintf("perch lab %08x", crc32.ChecksumIEEE([]byte(dir)))
}

// RemoveUplink takes the lab in dir out of the caller's namespace. That happens
// by itself when the router's namespace ends, but not at once.
func RemoveUplink(underlay netip.Prefix, dir string) error {
	link, err := netlink.LinkByName(uplinkName(underlay))
	if err == nil && link.Attrs().Alias == uplinkAlias(dir) {
		err = netlink.LinkDel(link)
	}
	if unlessGone(err) != nil {
		return fmt.Errorf("removing the device %s: %w", uplinkName(underlay), err)
	}
	return nil
}
