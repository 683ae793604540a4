package lab

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
)

// An addressRange is the L of 127.L.0.0/16, in which each node of a lab has an
// address of its own.
type addressRange = byte

const (
	rangeCount = 254 // 127.0 is the machine's, and 127.255 has its broadcast address
	// firstHostBlock is the third byte of the first hosts' addresses.
	firstHostBlock = 16
	// mostHosts is as many as there are addresses for.
	mostHosts = (256-firstHostBlock)*256 - 1
)

func loopbackRange(r addressRange) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{127, r}), 16)
}

// addressIn returns a node's address in a lab's /16, such as 127.L.16.7 for host-7.
func addressIn(addresses netip.Prefix, role string, id int) string {
	first := addresses.Addr().As4()
	block := map[string]int{Control: 0, Reflector: 1, Edge: 3, Host: firstHostBlock}[role] // the hypervisor has block 2
	return fmt.Sprintf("%d.%d.%d.%d", first[0], first[1], block+id/256, id%256)
}

// claimLoopback returns a free range, cleared of the cuts of any dead lab.
func claimLoopback(dir string) (addresses netip.Prefix, release func(), err error) {
	r, release, err := claimRange(dir)
	if err != nil {
		return addresses, nil, err
	}
	if err := unlessNoFirewall(removeTables(tablePrefix(r))); err != nil {
		release()
		return addresses, nil, err
	}
	return loopbackRange(r), release, nil
}

// claimRange finds a range that no other lab in this network namespace has,
// and keeps others from it until release is called or the process ends. After
// that, the sockets of the lab's nodes keep them from it.
//
// The search starts from the lab's directory, so that a lab tends to get the
// same addresses again, and is unlikely to lose them while all its nodes are dead.
func claimRange(dir string) (r addressRange, release func(), err error) {
	if lo, err := net.InterfaceByName("lo"); err == nil && lo.Flags&net.FlagUp == 0 {
		return 0, nil, errors.New("the loopback interface is down, as in a new network namespace; run 'ip link set lo up'")
	}
	for i := range uint32(rangeCount) {
		r = addressRange(1 + (hashOf(dir)%rangeCount+i)%rangeCount)
		// An abstract socket is a lock that is shared by all users, belongs to the
		// network namespace as the addresses do, and cannot be left behind.
		lock, err := net.Listen("unix", fmt.Sprintf("@perch-lab-%d", r))
		if err != nil {
			continue
		}
		if !inUse(r) {
			return r, func() { lock.Close() }, nil
		}
		lock.Close()
	}
	return 0, nil, errors.New("every range of loopback addresses is taken; take a lab down first")
}

// inUse reports whether any socket waits for packets on an address of the range.
func inUse(r addressRange) bool {
	// A line is "slot: ADDRESS:PORT peer state ...", and these are the states of
	// a listening TCP socket and of an unconnected UDP one.
	for table, waiting := range map[string]string{"/proc/net/tcp": "0A", "/proc/net/udp": "07"} {
		data, _ := os.ReadFile(table)
		for line := range strings.Lines(string(data)) {
			fields := strings.Fields(line)
			if len(fields) < 4 || fields[3] != waiting {
				continue
			}
			hex, _, _ := strings.Cut(fields[1], ":")
			number, _ := strconv.ParseUint(hex, 16, 32)
			if ip := binary.NativeEndian.AppendUint32(nil, uint32(number)); ip[0] == 127 && ip[1] == r {
				return true
			}
		}
	}
	return false
}

func hashOf(dir string) uint32 { return crc32.ChecksumIEEE([]byte(dir)) }
