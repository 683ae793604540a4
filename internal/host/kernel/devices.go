package kernel

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"golang.org/x/sys/unix"
)

// setting is one of net.ipv4.conf.DEVICE, by its number in linux/ip.h.
type setting uint16

const (
	forwarding  setting = 1
	proxyARP    setting = 3
	rpFilter    setting = 8
	arpFilter   setting = 13
	noXfrm      setting = 15
	noPolicy    setting = 16
	arpIgnore   setting = 19
	arpNotify   setting = 22
	acceptLocal setting = 23
)

// settings are those of the tunnel and of every wired port. No global one is changed.
var settings = map[setting]uint32{
	forwarding:  1,
	rpFilter:    0, // the way back is in a table that the check would not find
	acceptLocal: 1, // a tenant may use an address that is also the host's
	arpNotify:   1, // see wire
	noXfrm:      1, // the host's IPsec policies are about its own networks, whose addresses a tenant may use too
	noPolicy:    1,
	proxyARP:    0,
	arpFilter:   0,
	arpIgnore:   0,
}

// device is a network device, as the kernel lists it.
type device struct {
	index    int32
	name     string
	up       bool
	noARP    bool
	enslaved bool // to a bridge or the like, which takes its packets before routing sees them
	group    uint32
	mac      net.HardwareAddr
	kind     string
	details  attributes // of that kind
	conf     []byte     // every setting, in order
}

func parseDevice(b []byte) device {
	attrs := parse(slices.Clone(b[unix.SizeofIfInfomsg:]))
	info := attrs.nested(unix.IFLA_LINKINFO)
	return device{
		index:    int32(native.Uint32(b[4:])),
		name:     attrs.text(unix.IFLA_IFNAME),
		up:       native.Uint32(b[8:])&unix.IFF_UP != 0,
		noARP:    native.Uint32(b[8:])&unix.IFF_NOARP != 0,
		enslaved: attrs.number(unix.IFLA_MASTER) != 0,
		group:    attrs.number(unix.IFLA_GROUP),
		mac:      attrs.bytes(unix.IFLA_ADDRESS),
		kind:     info.text(unix.IFLA_INFO_KIND),
		details:  info.nested(unix.IFLA_INFO_DATA),
		conf:     attrs.nested(unix.IFLA_AF_SPEC).nested(unix.AF_INET).bytes(unix.IFLA_INET_CONF),
	}
}

// usable reports whether packets can be routed through d.
func (d device) usable() bool { return d.up && !d.enslaved }

// configured reports whether d has our settings.
func (d device) configured() bool {
	for s, want := range settings {
		if !d.isSet(s, want) {
			return false
		}
	}
	return true
}

func (d device) isSet(s setting, value uint32) bool {
	return len(d.conf) >= 4*int(s) && native.Uint32(d.conf[4*(s-1):]) == value
}

func (d device) configure(values map[setting]uint32) request {
	var conf attributes
	for s, value := range values {
		conf = append(conf, numberAttr(uint16(s), value))
	}
	return d.change(0, attributes{nestedAttr(unix.IFLA_AF_SPEC, nestedAttr(unix.AF_INET, nestedAttr(unix.IFLA_INET_CONF, conf...)))})
}

// change raises flags and sets attributes.
func (d device) change(flags uint32, attrs attributes) request {
	return request{kind: unix.RTM_SETLINK, body: body(deviceHeader(d.index, flags), attrs...), about: d}
}

// allowARP undoes "ip link set arp off". Linux then flushes the device's neighbours.
func (d device) allowARP() request {
	header := deviceHeader(d.index, 0)
	native.PutUint32(header[12:], unix.IFF_NOARP) // which flags change
	return request{kind: unix.RTM_SETLINK, body: header, about: d}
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

// devices returns every device, by its index.
func (s *socket) devices() (map[int32]device, error) {
	devices := make(map[int32]device)
	return devices, s.dump(unix.RTM_GETLINK, deviceHeader(0, 0), func(b []byte) {
		d := parseDevice(b)
		devices[d.index] = d
	})
}
