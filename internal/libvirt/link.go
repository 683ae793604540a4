package libvirt

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// A link is the device of a port. The zero link stands for none.
type link struct {
	index      int32
	carrier    bool   // some guest on this machine is attached to it
	carrierUps uint32 // how often a guest has attached
}

// linkNamed asks for the carrier itself. The flag IFF_RUNNING follows that up to a second later.
func linkNamed(port string) (l link, err error) {
	request := nl.NewNetlinkRequest(unix.RTM_GETLINK, unix.NLM_F_ACK)
	request.AddData(nl.NewIfInfomsg(unix.AF_UNSPEC))
	request.AddData(nl.NewRtAttr(unix.IFLA_IFNAME, nl.ZeroTerminated(port)))
	answers, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWLINK)
	if errors.Is(err, unix.ENODEV) || errors.Is(err, unix.ERANGE) || err == nil && len(answers) == 0 { // ERANGE: no device has so long a name
		return l, nil
	} else if err != nil {
		return l, fmt.Errorf("reading the device %s: %w", port, err)
	}
	l.index = nl.DeserializeIfInfomsg(answers[0]).Index
	attributes, err := nl.ParseRouteAttr(answers[0][unix.SizeofIfInfomsg:])
	for _, a := range attributes {
		switch a.Attr.Type {
		case unix.IFLA_CARRIER:
			l.carrier = a.Value[0] != 0
		case unix.IFLA_CARRIER_UP_COUNT:
			l.carrierUps = nl.NativeEndian().Uint32(a.Value)
		}
	}
	return l, err
}
