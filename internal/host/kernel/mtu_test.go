package kernel

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// expectTooBig fails unless one ICMP error has arrived, with right checksums, that gives this MTU. It returns the packet.
func (w wiretap) expectTooBig(mtu uint16) []byte {
	w.t.Helper()
	got := w.heard(unix.ETH_P_IP)
	for deadline := time.Now().Add(5 * time.Second); len(got) == 0 && time.Now().Before(deadline); {
		got = w.heard(unix.ETH_P_IP)
	}
	if len(got) != 1 {
		w.t.Fatalf("want one error, got %.64x", got)
	}
	header, icmp := got[0][:20], got[0][20:]
	if header[9] != unix.IPPROTO_ICMP || icmp[0] != 3 || icmp[1] != 4 || network.Uint16(icmp[6:]) != mtu || checksum(header) != 0xffff || checksum(icmp) != 0xffff {
		w.t.Fatalf("want an error with the MTU %d, got %x", mtu, got[0])
	}
	return got[0]
}

// Bug 20.
func TestAPacketThatIsTooBigIsAnsweredToItsSenderAlone(t *testing.T) {
	m := newAmbush(t)
	m.victim.listen(9) // or it would answer with an error
	m.taps["another tenant's VM with the sender's address"] = m.a.start(red, m.hostile.Addr.String()).tap("eth0")
	m.hostile.sh("ip link set eth0 mtu 1500")
	for _, flags := range []uint16{dontFragment, dontFragment | moreFragments} {
		p := packet{from: m.hostile.Addr, to: m.victim.Addr, fragment: flags, payload: padded(1465 - 28)}
		m.hostile.send(p)
		if quoted := m.taps["the sender"].expectTooBig(1464)[28:]; !slices.Equal(quoted[12:28], p.bytes()[12:28]) {
			t.Errorf("the error quotes %x", quoted)
		}
	}

	// There is no error about a later fragment, or about an error.
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr, fragment: dontFragment | 185, payload: padded(1465 - 28)})
	unreachable := packet{from: m.hostile.Addr, to: m.victim.Addr, fromPort: 3 << 8, fragment: dontFragment, payload: padded(1465 - 28)}.bytes()
	copy(unreachable[9:], []byte{unix.IPPROTO_ICMP, 0, 0})
	network.PutUint16(unreachable[10:], checksum(unreachable[:20]))
	m.hostile.tap("eth0").send(GatewayMAC, unix.ETH_P_IP, unreachable)
	for where, tap := range m.taps {
		if got := tap.heard(unix.ETH_P_IP); len(got) > 0 {
			t.Errorf("%s got %.64x", where, got)
		}
	}

	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr, payload: padded(1464 - 28)})
	m.taps["the victim"].expect(1, "the largest packet that fits must pass, and the VM")
}

// Bug 20. The guest leaves segmentation and checksums to its device.
func TestTCPFindsThePathMTU(t *testing.T) {
	t.Parallel()
	s := newSite(t, 2)
	client, server := s.hosts[0].start(blue, "10.0.0.1"), s.hosts[1].start(blue, "10.0.0.2")
	client.sh("ip link set eth0 mtu 1500")
	server.sh("ip link set eth0 mtu 1500")
	var listener net.Listener
	var out net.Conn
	must(t, server.Do(func() (err error) { listener, err = net.Listen("tcp4", ":9"); return err }))
	defer listener.Close()
	must(t, client.Do(func() (err error) { out, err = net.Dial("tcp4", "10.0.0.2:9"); return err }))
	defer out.Close()
	in, err := listener.Accept()
	must(t, err)
	defer in.Close()
	go out.Write(make([]byte, 1<<20))
	must(t, in.SetReadDeadline(time.Now().Add(10*time.Second)))
	_, err = io.ReadFull(in, make([]byte, 1<<20))
	must(t, err)
	mustContain(t, client.sh("ip route get %v", server.Addr), "mtu 1464")
}

func TestTheMTUFollowsTheRouteToEachHost(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
	client, near, far := a.start(blue, "10.0.0.1"), b.start(blue, "10.0.0.2"), c.start(blue, "10.0.0.3")
	near.listen(9) // or it would answer with an error
	atClient, atNear := client.tap("eth0"), near.tap("eth0")
	send := func(to *vm) {
		client.send(packet{from: client.Addr, to: to.Addr, fragment: dontFragment, payload: padded(1464 - 28)})
	}

	a.sh("ip route add %v dev eth0 mtu 1300", c.addr)
	a.poll()
	send(far)
	send(near)
	atClient.expectTooBig(1264)
	atNear.expect(1, "the VM on the other host")

	a.sh("ip link set eth0 mtu 1400")
	a.poll()
	send(near)
	atClient.expectTooBig(1364)
}
