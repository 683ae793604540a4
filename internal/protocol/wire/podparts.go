package wire

import (
	"bytes"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

const (
	// podPartBytes fit in a datagram between hosts.
	podPartBytes = 1200
	// mostPodParts hold a pod with every second host that there can be.
	mostPodParts = 1024
)

// PodPart answers the Pong of a host that has no reflector, on the same path. Its pod may have edges that it can reach.
// The parts add up to the frame of a Pod.
type PodPart struct {
	Index uint32
	Last  bool
	Bytes []byte
}

func (*PodPart) kind() kind { return kindPodPart }
func (m *PodPart) fields(c *coder) {
	number(c, &m.Index, mostPodParts-1)
	c.bool(&m.Last)
	c.borrowed(&m.Bytes)
	c.require(len(m.Bytes) <= podPartBytes)
	if c.reading { // they outlive the frame
		m.Bytes = bytes.Clone(m.Bytes)
	}
}

// PodParts cuts a pod's statement into datagrams.
func PodParts(pod roster.Pod) (parts []Message) {
	pieces := slices.Collect(slices.Chunk(Encode(&Pod{Pod: pod}), podPartBytes))
	for i, piece := range pieces {
		parts = append(parts, &PodPart{Index: uint32(i), Last: i == len(pieces)-1, Bytes: piece})
	}
	return parts
}

// A PodJoiner undoes PodParts. Parts may come twice, out of order and from several hosts, and those that are lost come with the next pong's answer.
// Parts of two statements can mix until then, so the caller must check the signature. The zero value has no parts.
type PodJoiner struct {
	parts map[uint32]*PodPart
}

// Take returns the statement, if a part is the last of one whose other parts have come.
func (j *PodJoiner) Take(m *PodPart) (roster.Pod, bool) {
	if j.parts == nil {
		j.parts = map[uint32]*PodPart{}
	}
	j.parts[m.Index] = m
	if !m.Last {
		return roster.Pod{}, false
	}
	var frame []byte
	for i := range m.Index + 1 {
		if j.parts[i] == nil {
			return roster.Pod{}, false
		}
		frame = append(frame, j.parts[i].Bytes...)
	}
	if len(frame) < HeaderSize || !Holds[*Pod](frame) {
		return roster.Pod{}, false
	}
	whole, err := new(Decoder).Decode(frame)
	if err != nil {
		return roster.Pod{}, false
	}
	return whole.(*Pod).Pod, true
}
