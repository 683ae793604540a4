package kernel

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A virtioVM is a wired tap to which the test writes frames, as QEMU does for a guest.
type virtioVM struct {
	mirror.Wiring
	tap *os.File
}

// offload is what a guest leaves to its host: a struct virtio_net_hdr. Its offsets count from the start of the frame.
type offload struct {
	flags, segmentation                            uint8
	headers, segmentSize, checksumFrom, checksumAt uint16
}

func (h *host) startVirtio(tenant route.TenantID, addr string) virtioVM {
	h.lastPort++
	v := virtioVM{Wiring: mirror.Wiring{Port: h.lastPort, Tenant: tenant, Addr: ip(addr), MAC: route.MAC(h.lastPort.MAC())}}
	must(h.t, h.Do(func() error {
		request, unnamed := unix.NewIfreq(v.Port.Name())
		fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
		if err := errors.Join(unnamed, err); err != nil {
			return err
		}
		v.tap = os.NewFile(uintptr(fd), v.Port.Name())
		request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
		return unix.IoctlIfreq(fd, unix.TUNSETIFF, request)
	}))
	h.t.Cleanup(func() { v.tap.Close() })
	h.sh("ip link set %v up", v.Port)
	h.apply(mirror.Step{Op: mirror.Wire, Wiring: v.Wiring})
	return v
}

func (v virtioVM) send(o offload, ip []byte) error {
	header := []byte{o.flags, o.segmentation}
	for _, n := range []uint16{o.headers, o.segmentSize, o.checksumFrom, o.checksumAt} {
		header = native.AppendUint16(header, n)
	}
	etherType := map[byte]uint16{4: unix.ETH_P_IP, 6: unix.ETH_P_IPV6}[ip[0]>>4]
	_, err := v.tap.Write(slices.Concat(header, GatewayMAC, v.MAC[:], port(etherType), ip))
	return err
}

// Bug 620. A guest may say where its host is to write a checksum. That is written as the packet leaves, after every check of the program's.
func TestAChecksumThatIsLeftToTheHostCannotChangeTheSource(t *testing.T) {
	const ethernet, lowHalfOfSource = 14, 14
	m := newAmbush(t)
	m.victim.listen(9) // or it would answer with an error
	m.a.leaveNoChecksumToTheDevice("eth0")
	guest, pretended := m.a.startVirtio(blue, "10.0.0.5"), ip("10.0.0.77")

	for _, validFor := range []netip.Addr{pretended, guest.Addr} {
		b := packet{from: validFor, to: m.victim.Addr, payload: padded(20)}.bytes()
		copy(b[12:], guest.Addr.AsSlice())
		// The last two bytes make the checksum come out as the low half of the pretended address.
		network.PutUint16(b[len(b)-2:], checksum(slices.Concat(b[lowHalfOfSource:], pretended.AsSlice()[2:])))
		err := guest.send(offload{flags: unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, checksumFrom: ethernet + lowHalfOfSource}, b)
		if !errors.Is(err, unix.EINVAL) { // Linux 6.12 takes such a frame, and 7.3 refuses it
			must(t, err)
		}
		m.taps["the victim"].expect(0, "with a header that is valid for "+validFor.String()+", the victim")
	}
	honest := packet{from: guest.Addr, to: m.victim.Addr}.bytes()
	spoilt := slices.Clone(honest)
	spoilt[11]++
	must(t, errors.Join(guest.send(offload{}, spoilt), guest.send(offload{}, honest)))
	m.taps["the victim"].expect(1, "of an invalid header and a valid one, the victim")
}

// Bug 624. A guest with an MTU of 1,500 leaves it to the host to cut a send into datagrams, as QUIC does.
func TestDatagramsThatAreJustTooBigAreAnswered(t *testing.T) {
	const ethernet, segment = 14, 1440 // with its headers, 4 bytes too many
	m := newAmbush(t)
	guest := m.a.startVirtio(blue, "10.0.0.5")
	m.victim.listen(9)                                // or it would answer with an error
	for i, flags := range []uint16{dontFragment, 0} { // a socket with default settings sets none
		must(t, guest.send(offload{unix.VIRTIO_NET_HDR_F_NEEDS_CSUM, unix.VIRTIO_NET_HDR_GSO_UDP_L4, ethernet + 28, segment, ethernet + 20, 6},
			packet{from: guest.Addr, to: m.victim.Addr, fragment: flags, payload: padded(3 * segment)}.bytes()))
		m.nothingArrives()
		if c := m.a.counters().Ports[guest.Port]; c.Drops[forward.TooBig] != uint64(i+1) || c.Drops[forward.NoMemory] != 0 || c.LastSize != segment+28 {
			t.Errorf("with the flags %#x, the port's counters are %+v", flags, c)
		}
	}
}

// leaveNoChecksumToTheDevice is "ethtool -K DEVICE tx off". A veth would pass a packet on with its checksum still to be written, as no cable does.
func (m machine) leaveNoChecksumToTheDevice(device string) {
	request := struct {
		name    [unix.IFNAMSIZ]byte
		command *[2]uint32
		_       [16]byte
	}{name: [unix.IFNAMSIZ]byte(name(device)), command: &[2]uint32{unix.ETHTOOL_STXCSUM, 0}}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(m.tap(device).fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request))); errno != 0 {
		m.t.Fatal(errno)
	}
}
