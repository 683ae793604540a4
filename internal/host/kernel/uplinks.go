package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// uplinks has the names of the devices by which the main table leads to the underlay, at any metric.
// The filter takes tunnelled packets from those too: the fabric may use a backup link that this host does not prefer.
var uplinks = &nftables.Set{ID: 20, Table: ipTable, Name: "uplinks", KeyType: nftables.TypeIFName, KeyByteOrder: binaryutil.NativeEndian}

var fromUplink = phrase{inputName(1), &expr.Lookup{SourceRegister: 1, SetName: uplinks.Name}}

// guestKinds are the kinds of device behind which guests' second interfaces sit. Such a device is never a backup uplink.
var guestKinds = []string{"bridge", "openvswitch", "tun"}

// An underlayRoute is a unicast route of the main table to a network that has this host's address.
type underlayRoute struct {
	bits    int
	devices []int32
}

func parseUnderlayRoute(b []byte, self netip.Addr) (r underlayRoute, ok bool) {
	family, bits, table, kind := b[0], int(b[1]), b[4], b[7]
	if family != unix.AF_INET || table != unix.RT_TABLE_MAIN || kind != unix.RTN_UNICAST || bits == self.BitLen() {
		return r, false
	}
	attrs := parse(b[unix.SizeofRtMsg:])
	if bits > 0 && !netip.PrefixFrom(attrs.addr(unix.RTA_DST), bits).Contains(self) {
		return r, false
	}
	r = underlayRoute{bits, []int32{int32(attrs.number(unix.RTA_OIF))}}
	for hops := attrs.bytes(unix.RTA_MULTIPATH); len(hops) >= unix.SizeofRtNexthop; hops = hops[native.Uint16(hops):] {
		r.devices = append(r.devices, int32(native.Uint32(hops[4:])))
	}
	return r, true
}

// findUplinks goes by the longest prefix that has the host's address. So a host with a
// subnet for the underlay takes no tunnelled packet from the network of its default route.
func (k *Kernel) findUplinks() (map[string]bool, error) {
	byBits, longest := map[int][]int32{}, 0
	err := k.routing.dumpMainTable(func(b []byte) {
		if r, ok := parseUnderlayRoute(b, k.Listen.Addr()); ok {
			byBits[r.bits] = append(byBits[r.bits], r.devices...)
			longest = max(longest, r.bits)
		}
	})
	if err != nil {
		return nil, err
	}
	devices, err := k.routing.devices()
	names := map[string]bool{}
	for _, index := range byBits[longest] {
		d, exists := devices[index]
		if exists && !slices.Contains(guestKinds, d.kind) {
			names[d.name] = true
		}
	}
	return names, err
}

// dumpMainTable has Linux leave out the other tables, which it does only for a socket that asks for strict checks.
func (s *socket) dumpMainTable(each func(body []byte)) error {
	header := ipv4Header(unix.SizeofRtMsg)
	header[4] = unix.RT_TABLE_MAIN
	err := cmp.Or(s.SetOption(netlink.GetStrictCheck, true), s.dump(unix.RTM_GETROUTE, header, each))
	if errors.Is(err, unix.ENOENT) { // the table has never had a route
		err = nil
	}
	return cmp.Or(s.SetOption(netlink.GetStrictCheck, false), err)
}

// FollowUplinks brings the filter's set of uplinks up to the host's routes, in one transaction.
func (k *Kernel) FollowUplinks() error {
	want, err := k.findUplinks()
	if err != nil {
		return fmt.Errorf("finding the uplinks: %w", err)
	}
	elements, err := k.filter.elements(uplinks)
	have := map[string]bool{}
	for _, e := range elements {
		have[unix.ByteSliceToString(e.Key)] = true
	}
	if err != nil || maps.Equal(have, want) {
		return err
	}
	k.filter.nft.FlushSet(uplinks)
	for device := range want {
		err = cmp.Or(err, k.filter.add(uplinks, nftables.SetElement{Key: name(device)}))
	}
	return about("uplinks", cmp.Or(err, k.filter.commit()))
}
