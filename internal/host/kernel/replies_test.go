package kernel

import (
	"errors"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestAHeadlessHostTakesNoUntrackedPacketForAReply(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {{Direction: route.In}}, 2: {allOut}}
	server := s.add(0, 1)
	server.untracked = true
	client := s.add(1, 2)
	c := talk{s, client, server, message{from: client.at(4, 5000), to: server.at(4, 53), protocol: policy.UDP}}
	c.asks(true, "by the first rules")
	c.answers(false, "by the first rules")

	hosts, members := s.hosts, s.members
	s.hosts, s.members = hosts[:1], members[:1]
	s.rules = modelRules{1: {{Direction: route.In}, allOut}, 2: {}}
	s.enforce()
	s.hosts, s.members = hosts, members
	knownbug.Expect(t, knownbug.Bug{ID: "1707", Failure: "every state forbids"}, func() error {
		if s.arrives(server, client, c.request.reversed().whole(s.payload())) {
			return errors.New("a packet arrived that every state forbids")
		}
		return nil
	})
}

func TestAFurtherPathComesUpUnderARuleOutToAGroup(t *testing.T) {
	t.Parallel()
	const heartbeat, heartbeatAck = 4, 5
	s := newSecuredSite(t, 2)
	s.rules = modelRules{1: {allOut}, 2: {{Direction: route.In, Group: 1}, {Direction: route.Out, Group: 1}}}
	client, server := s.add(0, 1), s.add(1, 2)
	request := message{from: client.at(4, 40000), to: server.at(4, 38412), protocol: policy.SCTP, chunk: heartbeat}
	s.expect(true, "the client's heartbeat", client, server, request.whole(s.payload()))
	answer := request.reversed()
	answer.chunk = heartbeatAck
	knownbug.Expect(t, knownbug.Bug{ID: "1708", Failure: "was dropped"}, func() error {
		if !s.arrives(server, client, answer.whole(s.payload())) {
			return errors.New("the heartbeat's answer was dropped")
		}
		return nil
	})
}
