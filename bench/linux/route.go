package main

import (
	"bytes"
	"context"
	"fmt"
	"net/netip"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/traffic"
)

// awaitRoute returns when the subject's kernel would tunnel one VM's packets
// for another to a host or, if none is named, would forward them at all.
func (f *fleet) awaitRoute(ctx context.Context, from, to api.VM, host string) (at time.Time, err error) {
	var via []byte
	if host != "" {
		via = netip.MustParseAddr(f.Node(host).IP).AsSlice()
	}
	err = f.Inside(ctx, subject, func() (err error) {
		var port netlink.Link
		at, err = await(ctx, fmt.Sprintf("%s had the route to %s", subject, traffic.Name(to)), 250*time.Microsecond, func() bool {
			if port == nil {
				if port, _ = netlink.LinkByName(from.Port); port == nil {
					return false
				}
			}
			answer, err := routeGet(port.Attrs().Index, from.Address, to.Address)
			return err == nil && bytes.Contains(answer, via)
		})
		return err
	})
	return at, err
}

// routeGet is "ip route get", without the millisecond that it takes to start a
// program. It returns the raw answer, as the library cannot read a tunnel's address.
func routeGet(port int, from, to netip.Addr) ([]byte, error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETROUTE, 0)
	request.AddData(&nl.RtMsg{RtMsg: unix.RtMsg{Family: unix.AF_INET, Dst_len: 32, Src_len: 32}})
	request.AddData(nl.NewRtAttr(unix.RTA_DST, to.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_SRC, from.AsSlice()))
	request.AddData(nl.NewRtAttr(unix.RTA_IIF, nl.Uint32Attr(uint32(port))))
	request.AddData(nl.NewRtAttr(unix.RTA_MARK, nl.Uint32Attr(0x70000000))) // as the filter marks a packet from a port
	answers, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWROUTE)
	return bytes.Join(answers, nil), err
}
