package renew

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
	"github.com/kestrel-mobile/perch/probe"
)

// A poll asks for the roster in one datagram, so that a whole fleet can ask every second: a handshake
// for each would swamp the control servers. It has the version that the host holds, and is signed with
// the probe key, so that no stranger is answered. A server answers only if it has a newer roster,
// with a frame of package wire. That needs no session, as the roster has a signature of its own.
const (
	pollMagic = "PRV1"
	pollSize  = len(pollMagic) + 8 + probe.TagSize
	// pollWait is over one tick of a host and under two, so it polls at every other.
	pollWait = 750 * time.Millisecond
	// mostPolled is room for a roster of over 100 members, past and present. A longer one comes in parts.
	mostPolled = 8 << 10
)

// A call tells a host to poll its sender. It is for one that knows none of today's control servers and reflectors,
// as after a restore. It has the form of a poll, with the sender's version, and goes to the port for probe requests.
const callMagic = "PRC1"

// CallEvery is how often a control server calls a host that is not up.
const CallEvery = 2 * time.Second

// MostPerRound is the largest fleet in which every host is polled or called in each round, and itself polls every second.
// In a larger one the hosts take turns, so that the control servers' work stays the same.
const MostPerRound = 4096

// PollEvery returns the least time between the polls of one host of a fleet, unless it is called.
func PollEvery(fleet int) time.Duration {
	return max(time.Duration(fleet)*time.Second/MostPerRound-time.Second, 0)
}

func signedVersion(magic string, version uint64, key []byte) []byte {
	text := binary.BigEndian.AppendUint64([]byte(magic), version)
	return append(text, probe.NewSigner(key).Tag(text)...)
}

func readVersion(magic string, datagram, key []byte) (version uint64, ok bool) {
	if len(datagram) != pollSize || !bytes.HasPrefix(datagram, []byte(magic)) || !probe.NewSigner(key).Signed(datagram) {
		return 0, false
	}
	return binary.BigEndian.Uint64(datagram[len(magic):]), true
}

func sendToHosts(conn *net.UDPConn, datagram []byte, hosts []netip.AddrPort) {
	for _, host := range hosts {
		_, _ = conn.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(host.Addr(), host.Port()+1)) // as if it were lost
	}
}

// Call calls hosts, given by their registered addresses, from the socket on which polls are answered.
func Call(conn *net.UDPConn, dir *node.Dir, hosts []netip.AddrPort) {
	known, _ := dir.Roster()
	sendToHosts(conn, signedVersion(callMagic, known.Version, dir.ProbeKey), hosts)
}

// ReadCall returns the version of the roster that a caller says it has.
func ReadCall(datagram []byte, dir *node.Dir) (version uint64, ok bool) {
	return readVersion(callMagic, datagram, dir.ProbeKey)
}

// AnswerPolls answers hosts until conn is closed.
func AnswerPolls(conn *net.UDPConn, dir *node.Dir, podOf PodOf) {
	in := make([]byte, podPollSize+1)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(in)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil && !AnswerPoll(conn, dir, in[:n], from) {
			answerPodPoll(conn, dir.ProbeKey, podOf, in[:n], from)
		}
	}
}

// AnswerPoll reports whether a datagram is a poll, and answers it if this node has a newer roster.
func AnswerPoll(conn *net.UDPConn, dir *node.Dir, datagram []byte, from netip.AddrPort) bool {
	version, ok := readVersion(pollMagic, datagram, dir.ProbeKey)
	if members, _ := dir.Roster(); ok && members.Version > version {
		send(conn, &wire.Roster{Roster: members}, from)
	}
	return ok
}

// PollHosts is Poll for a restore, which has only hosts left to ask. They are given by their registered addresses.
func PollHosts(ctx context.Context, hosts []netip.AddrPort, known uint64, key []byte, self *pki.Credentials) (newer roster.Roster, found bool) {
	return poll(ctx, netip.Addr{}, known, self, func(conn *net.UDPConn) { sendToHosts(conn, signedVersion(pollMagic, known, key), hosts) })
}

// A host may hold the roster of a restore that was given up. So a control server asks with a magic of its
// own, which a host answers only while the control servers of its roster are at work.
const servedMagic = "PRS1"

// PollServedHosts is PollHosts for that question. The source address is from, unless that is zero.
func PollServedHosts(ctx context.Context, from netip.Addr, hosts []netip.AddrPort, known uint64, key []byte, self *pki.Credentials) (newer roster.Roster, found bool) {
	return poll(ctx, from, known, self, func(conn *net.UDPConn) { sendToHosts(conn, signedVersion(servedMagic, known, key), hosts) })
}

// AnswerServedPoll reports whether a datagram is that question. It calls served for the host's roster, and whether its servers are at work.
func AnswerServedPoll(conn *net.UDPConn, key, datagram []byte, from netip.AddrPort, served func() (roster.Roster, bool)) bool {
	version, ok := readVersion(servedMagic, datagram, key)
	if !ok {
		return false
	}
	if members, atWork := served(); atWork && members.Version > version {
		send(conn, &wire.Roster{Roster: members}, from)
	}
	return true
}

func send(conn *net.UDPConn, m wire.Message, to netip.AddrPort) {
	for _, part := range split(wire.Encode(m)) {
		_, _ = conn.WriteToUDPAddrPort(part, to) // it is asked again
	}
}

// Poll asks every control server that a host knows, and any callers, for a newer roster, and returns
// the first whose signature is good. The source address is from, unless that is zero, or a server is of the other family.
func Poll(ctx context.Context, dir *node.Dir, from netip.Addr, callers ...netip.AddrPort) (newer roster.Roster, found bool) {
	known, _ := dir.Roster()
	question := signedVersion(pollMagic, known.Version, dir.ProbeKey)
	from = sourceFor(known.Controls, from)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return poll(ctx, from, known.Version, dir.Credentials, func(conn *net.UDPConn) {
		for _, caller := range callers {
			_, _ = conn.WriteToUDPAddrPort(question, caller)
		}
		sendToServers(ctx, conn, question, known.Controls, from)
	})
}

// sourceFor returns from, or the zero address if one of the servers is of the other family.
func sourceFor(servers roster.Members, from netip.Addr) netip.Addr {
	for _, server := range servers {
		if to, err := netip.ParseAddrPort(server.Addr); err == nil && !resolve.CanReach(from, to.Addr()) {
			return netip.Addr{}
		}
	}
	return from
}

func sendToServers(ctx context.Context, conn *net.UDPConn, datagram []byte, servers roster.Members, from netip.Addr) {
	for _, server := range servers {
		go func() { // a name may be slow to resolve
			if to, err := resolve.Addresses(ctx, server.Addr, from); err == nil {
				_, _ = conn.WriteToUDPAddrPort(datagram, preferIPv4(to))
			}
		}()
	}
}

func preferIPv4(all []netip.AddrPort) netip.AddrPort {
	return all[max(slices.IndexFunc(all, func(a netip.AddrPort) bool { return a.Addr().Is4() }), 0)]
}

func poll(ctx context.Context, from netip.Addr, known uint64, self *pki.Credentials, ask func(*net.UDPConn)) (newer roster.Roster, found bool) {
	found = gather(ctx, from, ask, func(m *wire.Roster) bool {
		if m.Roster.Version <= known || node.VerifyRoster(self, m.Roster) != nil {
			return false
		}
		newer = m.Roster
		return true
	})
	return newer, found
}

// gather reports whether an answer that would do came within pollWait.
func gather[M wire.Message](ctx context.Context, from netip.Addr, ask func(*net.UDPConn), willDo func(M) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, pollWait)
	defer cancel()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: from.AsSlice(), Zone: from.Zone()})
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	_ = conn.SetReadBuffer(maxRoster) // or as much as the system allows
	go ask(conn)                      // the answers of a whole fleet would overflow it meanwhile
	var parts joiner
	for in := make([]byte, mostPolled); ; {
		n, from, err := conn.ReadFromUDPAddrPort(in)
		if err != nil {
			return false
		}
		frame := parts.join(from, in[:n])
		if len(frame) == 0 || !wire.Holds[M](frame) {
			continue
		}
		if m, err := new(wire.Decoder).Decode(frame); err == nil && willDo(m.(M)) {
			return true
		}
	}
}
