package kernel

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// device is a network device, as the kernel lists it.
type device struct {
	index    int32
	name     string
	up       bool
	mtu      uint32
	enslaved bool // to a bridge or the like
	group    uint32
	mac      net.HardwareAddr
	qdisc    string // the kind at its root
	kind     string
	details  attributes // of that kind

	carrier    bool
	protoDown  bool   // another program has taken its carrier away
	carrierUps uint32 // how often it has gained one
}

func parseDevice(b []byte) device {
	attrs := parse(slices.Clone(b[unix.SizeofIfInfomsg:]))
	info := attrs.nested(unix.IFLA_LINKINFO)
	return device{
		index:    int32(native.Uint32(b[4:])),
		name:     attrs.text(unix.IFLA_IFNAME),
		up:       native.Uint32(b[8:])&unix.IFF_UP != 0,
		mtu:      attrs.number(unix.IFLA_MTU),
		enslaved: attrs.number(unix.IFLA_MASTER) != 0,
		group:    attrs.number(unix.IFLA_GROUP),
		mac:      attrs.bytes(unix.IFLA_ADDRESS),
		qdisc:    attrs.text(unix.IFLA_QDISC),
		kind:     info.text(unix.IFLA_INFO_KIND),
		details:  info.nested(unix.IFLA_INFO_DATA),

		carrier:    slices.Equal(attrs.bytes(unix.IFLA_CARRIER), []byte{1}),
		protoDown:  slices.Equal(attrs.bytes(unix.IFLA_PROTO_DOWN), []byte{1}),
		carrierUps: attrs.number(unix.IFLA_CARRIER_UP_COUNT),
	}
}

// usable reports whether d can be a wired port, or the tunnel.
func (d device) usable() bool { return d.up && !d.enslaved }

// change raises flags and sets attributes.
func (d device) change(flags uint32, attrs attributes) request {
	return request{kind: unix.RTM_SETLINK, body: body(deviceHeader(d.index, flags), attrs...), about: d}
}

func (d device) remove() request {
	return request{kind: unix.RTM_DELLINK, body: deviceHeader(d.index, 0), moot: []unix.Errno{unix.ENODEV}, about: d}
}

func (d device) String() string { return "device " + d.name }

func deviceHeader(index int32, flags uint32) []byte {
	header := native.AppendUint32(make([]byte, 4), uint32(index))
	return native.AppendUint32(native.AppendUint32(header, flags), flags)
}

// device returns the device of a name. If there is none, its index is zero.
func (s *socket) device(name string) (device, error) {
	b, err := s.get(unix.RTM_GETLINK, body(deviceHeader(0, 0), textAttr(unix.IFLA_IFNAME, name)))
	switch {
	case errors.Is(err, unix.ENODEV):
		return device{name: name}, nil
	case err != nil:
		return device{}, fmt.Errorf("looking for device %s: %w", name, err)
	}
	return parseDevice(b), nil
}

// deviceAt returns the device with an index.
func (s *socket) deviceAt(index int32) (device, error) {
	b, err := s.get(unix.RTM_GETLINK, deviceHeader(index, 0))
	if err != nil {
		return device{}, err
	}
	return parseDevice(b), nil
}

// glimpse returns the name and MTU of a device, and whether it is up, or zero if it has gone.
// It asks by ioctl, since netlink would wait for Linux's lock on devices. It is safe for concurrent use.
func (s *socket) glimpse(index int32) (d device) {
	_ = s.call(func(fd int) error { // it fails only after Close
		var named unix.Ifreq
		named.SetUint32(uint32(index))
		if unix.IoctlIfreq(fd, unix.SIOCGIFNAME, &named) != nil {
			return nil
		}
		flags, mtu := named, named
		if unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, &flags) == nil && unix.IoctlIfreq(fd, unix.SIOCGIFMTU, &mtu) == nil {
			d = device{index: index, name: named.Name(), up: flags.Uint16()&unix.IFF_UP != 0, mtu: mtu.Uint32()}
		}
		return nil
	})
	return d
}

// devices returns every device, by its index.
func (s *socket) devices() (map[int32]device, error) {
	devices, _, err := s.listDevices()
	return devices, err
}

// listDevices also reports whether the listing was whole; see list.
func (s *socket) listDevices() (devices map[int32]device, whole bool, err error) {
	devices = make(map[int32]device)
	whole, err = s.list(unix.RTM_GETLINK, deviceHeader(0, 0), func(b []byte) {
		d := parseDevice(b)
		devices[d.index] = d
	})
	return devices, whole, err
}
