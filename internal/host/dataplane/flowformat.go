package dataplane

import (
	"encoding/binary"
	"math/bits"

	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
)

// A flowFormat says how the flows in a handover's datagram are encoded. It must change with the layout of firewall.Flow.
type flowFormat [4]byte

var (
	plainFlows = flowFormat{'f', 'l', 'o', 1}
	// In packedFlows, a flow is 64 bits that say which of its bytes differ from those of the flow before, and then those bytes.
	packedFlows = flowFormat{'f', 'l', 'o', 2}
)

// formatAt returns the best that every host of a cluster reads.
func formatAt(cluster level.Level) flowFormat {
	if cluster >= level.L12 {
		return packedFlows
	}
	return plainFlows
}

// bodySize bounds the flows of one datagram, which then has about 1,250 bytes on the wire.
const bodySize = 16 * firewall.FlowSize

type encodedFlow = [firewall.FlowSize]byte

// encode returns the body of a datagram, with the record of an owner and as many of the flows as fit, and the rest of those.
func (f flowFormat) encode(owner firewall.Owner, flows []firewall.Flow) (body []byte, rest []firewall.Flow) {
	var last encodedFlow
	body = f.appendFlow(make([]byte, 0, bodySize+2*firewall.FlowSize), new(owner.Record()), &last)
	for i := range flows {
		longer := f.appendFlow(body, &flows[i], &last)
		if len(longer) > bodySize {
			return body, flows[i:]
		}
		body = longer
	}
	return body, nil
}

func (f flowFormat) appendFlow(body []byte, flow *firewall.Flow, last *encodedFlow) []byte {
	if f == plainFlows {
		return flow.AppendTo(body)
	}
	before, maskAt := *last, len(body)
	var mask uint64
	body = binary.BigEndian.AppendUint64(body, mask)
	for i, b := range flow.AppendTo(last[:0]) {
		if b != before[i] {
			mask |= 1 << i
			body = append(body, b)
		}
	}
	binary.BigEndian.PutUint64(body[maskAt:], mask)
	return body
}

// decode returns all that a body has, with the record of the owner. It ignores a last flow that is cut short.
func (f flowFormat) decode(body []byte) []firewall.Flow {
	const maskSize = 8
	flows := make([]firewall.Flow, 0, len(body)/(2*maskSize))
	var flow encodedFlow
	for len(body) >= maskSize {
		mask := ^uint64(0)
		if f == packedFlows {
			mask = binary.BigEndian.Uint64(body)
			body = body[maskSize:]
		}
		if len(body) < bits.OnesCount64(mask) {
			break
		}
		for ; mask != 0; mask &= mask - 1 {
			flow[bits.TrailingZeros64(mask)] = body[0]
			body = body[1:]
		}
		flows = append(flows, firewall.DecodeFlow(&flow))
	}
	return flows
}
