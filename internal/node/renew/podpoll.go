package renew

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/probe"
)

// A host hears of its pod from the reflectors. One that reaches none polls the control servers for it, as it does for the roster,
// since the edges of a new pod may be its only way to them. A server answers only with a newer statement that has other edges.
const (
	podPollMagic = "PRP1"
	podPollSize  = len(podPollMagic) + 4 + 8 + 8 + probe.TagSize
)

// PodOf returns the signed statement of the pod that lists a host, or the zero one.
type PodOf func(route.HostID) roster.Pod

// A podPoll names a host, and the statement that it holds.
type podPoll struct {
	Host    uint32
	Version uint64
	Edges   uint64 // roster.Pod.EdgesDigest
}

// PollPod asks every control server that a host knows for its pod, and returns the first newer statement whose signature is good.
func PollPod(ctx context.Context, dir *node.Dir, from netip.Addr) (newer roster.Pod, found bool) {
	held := dir.Pod()
	question, _ := binary.Append([]byte(podPollMagic), binary.BigEndian, podPoll{dir.ID, held.Version, held.EdgesDigest()}) // its size is fixed
	question = append(question, probe.NewSigner(dir.ProbeKey).Tag(question)...)
	known, _ := dir.Roster()
	from = sourceFor(known.Controls, from)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ask := func(conn *net.UDPConn) { sendToServers(ctx, conn, question, known.Controls, from) }
	found = gather(ctx, from, ask, func(m *wire.Pod) bool {
		if m.Version <= held.Version || node.VerifyPod(dir.Credentials, m.Pod) != nil {
			return false
		}
		newer = m.Pod
		return true
	})
	return newer, found
}

func answerPodPoll(conn *net.UDPConn, key []byte, podOf PodOf, datagram []byte, from netip.AddrPort) {
	if len(datagram) != podPollSize || !bytes.HasPrefix(datagram, []byte(podPollMagic)) || !probe.NewSigner(key).Signed(datagram) {
		return
	}
	var held podPoll
	_, _ = binary.Decode(datagram[len(podPollMagic):], binary.BigEndian, &held) // the length has been checked
	if pod := podOf(route.HostID(held.Host)); pod.Version > held.Version && pod.EdgesDigest() != held.Edges {
		send(conn, &wire.Pod{Pod: pod}, from)
	}
}
