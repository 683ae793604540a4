package renew

import (
	"context"
	"net"
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A restore asks the hosts whether they hold an edit that no reflector has noted. The question has the form
// of a poll, with a [route.Checkpoint.Edition]. A host that holds a later one answers with its checkpoint.
const editsMagic = "PRE1"

// ReadEditsPoll returns the edition that a restore knows of.
func ReadEditsPoll(datagram, key []byte) (edition uint64, ok bool) {
	return readVersion(editsMagic, datagram, key)
}

// HostsHoldEditsAfter reports whether some host proves that there was an edition after the known one.
// It asks three times, as a single host may be all that knows.
func HostsHoldEditsAfter(ctx context.Context, hosts []netip.AddrPort, known uint64, key []byte, prover lineage.Prover) bool {
	ask := func(conn *net.UDPConn) {
		for range 3 {
			sendToHosts(conn, signedVersion(editsMagic, known, key), hosts)
			time.Sleep(pollWait / 4)
		}
	}
	return len(hosts) > 0 && gather(ctx, netip.Addr{}, ask, func(m *wire.Checkpoint) bool {
		return m.Edition() > known && m.Proof == prover.Proof(m.Checkpoint)
	})
}

// AnswerEditsPoll answers a restore that knows of an edition, if the host holds a later one.
func AnswerEditsPoll(conn *net.UDPConn, known uint64, held route.Checkpoint, from netip.AddrPort) {
	if held.Edition() > known {
		// A restore has no use for the anchor, and that of 87a1b11d cannot read it.
		held.Anchor = route.Anchor{}
		_, _ = conn.WriteToUDPAddrPort(wire.Encode(&wire.Checkpoint{Checkpoint: held}), from) // it is asked again
	}
}
