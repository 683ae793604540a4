package renew

import (
	"bytes"
	"encoding/binary"
	"net/netip"
)

// A roster lists every member that was ever removed, so the answer to a poll can outgrow a datagram.
// Then it goes in parts. Each has the size of the whole and its own offset. If one is lost, the host polls again.
const (
	partMagic  = "PRP1"
	partHeader = len(partMagic) + 4 + 4
	// mostJoined bounds the bytes that one poll takes in, as parts have no signature of their own.
	mostJoined = 16 * maxRoster
)

// split returns the datagrams of a frame.
func split(frame []byte) (parts [][]byte) {
	if len(frame) <= mostPolled {
		return [][]byte{frame}
	}
	const step = mostPolled - partHeader
	for at := 0; at < len(frame); at += step {
		part := binary.BigEndian.AppendUint32([]byte(partMagic), uint32(len(frame)))
		part = binary.BigEndian.AppendUint32(part, uint32(at))
		parts = append(parts, append(part, frame[at:min(at+step, len(frame))]...))
	}
	return parts
}

// A joiner puts together the parts that each sender sends in order.
type joiner struct {
	begun map[netip.AddrPort][]byte
	taken int
}

// join returns the frame that a datagram is or completes, or nil.
func (j *joiner) join(from netip.AddrPort, datagram []byte) []byte {
	if len(datagram) < partHeader || !bytes.HasPrefix(datagram, []byte(partMagic)) {
		return datagram
	}
	size, at := binary.BigEndian.Uint32(datagram[len(partMagic):]), binary.BigEndian.Uint32(datagram[len(partMagic)+4:])
	frame := j.begun[from]
	if int(at) != len(frame) || j.taken >= mostJoined {
		return nil
	}
	j.taken += mostPolled
	if frame = append(frame, datagram[partHeader:]...); len(frame) >= int(size) {
		delete(j.begun, from)
		return frame
	}
	if j.begun == nil {
		j.begun = map[netip.AddrPort][]byte{}
	}
	j.begun[from] = frame
	return nil
}
