package route

import (
	"crypto/sha256"
	"encoding/binary"
	"net"
	"strconv"
	"strings"
)

// Port names the network device through which a VM is attached to its host. It
// is the seq of the VM's start, unless an admin named it. So it survives moves and
// restores and is never chosen twice: a tap that outlives its VM cannot get the
// packets of the next one with that name or address. Zero is no port.
type Port Seq

// A PortMask keeps one cluster's ports from having the names of another's, whose seqs are the same: the guests of
// an earlier cluster may still run on its hosts. Ports are masked only where they get names, in the API and for a kernel.
type PortMask Port

// NewPortMask returns the mask of the cluster that has a random id.
func NewPortMask(cluster uint64) PortMask { return PortMask(Seq(cluster) & MaxSeq) }

// Flip masks a port, or unmasks one. Only zero becomes zero.
func (m PortMask) Flip(p Port) Port {
	if p == 0 || p == Port(m) {
		return p
	}
	return p ^ Port(m)
}

// PortPrefix begins the name of every port.
const PortPrefix = "perch-"

// portDigits of base 32 hold any seq, and fill the 15 characters that Linux allows a device.
const portDigits = 9

// Name returns the name of the port's device, on whichever host it is.
func (p Port) Name() string {
	digits := strconv.FormatUint(uint64(p), 32)
	return PortPrefix + strings.Repeat("0", portDigits-len(digits)) + digits
}

func (p Port) String() string { return p.Name() }

// PortNamed undoes Name. It reports false for a name that no port has.
func PortNamed(name string) (Port, bool) {
	n, err := strconv.ParseUint(strings.TrimPrefix(name, PortPrefix), 32, 64)
	if err != nil || n == 0 || n > uint64(MaxSeq) || Port(n).Name() != name {
		return 0, false
	}
	return Port(n), true
}

// MAC returns the default address of the VM's own end of the port. The low half of its
// first byte is always 2, for a locally administered unicast address, and the
// other 44 bits are the port.
func (p Port) MAC() net.HardwareAddr {
	return net.HardwareAddr{byte(p>>40)<<4 | 2, byte(p >> 32), byte(p >> 24), byte(p >> 16), byte(p >> 8), byte(p)}
}

// VM is a placement, with the port that it is reached through.
type VM struct {
	Placement
	Port   Port
	MAC    MAC // zero unless its start named one
	Groups Groups
	// Started is the seq of its start, if that named its port. Otherwise it is zero, and the port is that seq.
	Started Seq
}

// A Census is a digest of the VMs on one host, by their addresses, ports and groups, in any order.
// Unlike their seqs, those stay the same in a new epoch.
type Census uint64

// Add counts one more VM.
func (c *Census) Add(k Key, p Port, groups Groups) {
	var vm [16]byte
	binary.BigEndian.PutUint64(vm[:], uint64(k))
	binary.BigEndian.PutUint64(vm[8:], uint64(p))
	sum := sha256.Sum256(vm[:])
	if groups != 0 { // a VM in no group counts as it does in the last release
		sum = sha256.Sum256(binary.BigEndian.AppendUint16(vm[:], uint16(groups)))
	}
	*c += Census(binary.BigEndian.Uint64(sum[:]))
}
