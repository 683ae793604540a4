package renew

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/roster"
	"github.com/kestrel-mobile/perch/internal/wire"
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
	// mostPolled is room for a roster of over 100 members, past and present. A longer one takes AskRoster.
	mostPolled = 8 << 10
)

// A call tells a host to poll its sender. It is for one that knows none of today's control servers and reflectors,
// as after a restore. It has the form of a poll, with the sender's version, and goes to the port for probe requests.
const callMagic = "PRC1"

// CallEvery is how often a control server calls a host that is not up.
const CallEvery = 2 * time.Second

func signedVersion(magic string, dir *node.Dir) []byte {
	known, _ := dir.Roster()
	text := binary.BigEndian.AppendUint64([]byte(magic), known.Version)
	return append(text, probe.NewSigner(dir.ProbeKey).Tag(text)...)
}

// Call calls hosts, given by their registered addresses, from the socket on which polls are answered.
func Call(conn *net.UDPConn, dir *node.Dir, hosts []netip.AddrPort) {
	call := signedVersion(callMagic, dir)
	for _, host := range hosts {
		_, _ = conn.WriteToUDPAddrPort(call, netip.AddrPortFrom(host.Addr(), host.Port()+1)) // it is called again
	}
}

// ReadCall returns the version of the roster that a caller says it has.
func ReadCall(datagram []byte, dir *node.Dir) (version uint64, ok bool) {
	if len(datagram) != pollSize || !bytes.HasPrefix(datagram, []byte(callMagic)) || !probe.NewSigner(dir.ProbeKey).Signed(datagram) {
		return 0, false
	}
	return binary.BigEndian.Uint64(datagram[len(callMagic):]), true
}

// AnswerPolls answers hosts until conn is closed.
func AnswerPolls(conn *net.UDPConn, dir *node.Dir) {
	signer := probe.NewSigner(dir.ProbeKey)
	in := make([]byte, pollSize+1)
	for {
		n, from, err := conn.ReadFromUDPAddrPort(in)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil || n != pollSize || !bytes.HasPrefix(in, []byte(pollMagic)) {
			continue
		}
		if members, _ := dir.Roster(); members.Version > binary.BigEndian.Uint64(in[len(pollMagic):]) && signer.Signed(in[:n]) {
			_, _ = conn.WriteToUDPAddrPort(wire.Encode(&wire.Roster{Roster: members}), from) // the host polls again
		}
	}
}

// Poll asks every control server that a host knows, and any callers, for a newer roster, and returns
// the first whose signature is good. The source address is from, unless that is zero.
func Poll(ctx context.Context, dir *node.Dir, from netip.Addr, callers ...netip.AddrPort) (newer roster.Roster, found bool) {
	ctx, cancel := context.WithTimeout(ctx, pollWait)
	defer cancel()
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: from.AsSlice(), Zone: from.Zone()})
	if err != nil {
		return newer, false
	}
	context.AfterFunc(ctx, func() { conn.Close() })

	known, _ := dir.Roster()
	poll := signedVersion(pollMagic, dir)
	for _, caller := range callers {
		_, _ = conn.WriteToUDPAddrPort(poll, caller)
	}
	for _, server := range known.Controls {
		go func() { // a name may be slow to resolve
			if to, err := net.ResolveUDPAddr("udp", server.Addr); err == nil {
				_, _ = conn.WriteToUDP(poll, to)
			}
		}()
	}
	for in := make([]byte, mostPolled); ; {
		n, err := conn.Read(in)
		if err != nil {
			return newer, false
		} else if !wire.Holds[*wire.Roster](in) {
			continue
		}
		if m, err := new(wire.Decoder).Decode(in[:n]); err == nil {
			if offer := m.(*wire.Roster).Roster; offer.Version > known.Version && dir.VerifyRoster(offer) == nil {
				return offer, true
			}
		}
	}
}
