package kernel

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/policy"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file sends real packets between a host that has a change and one that lacks it. The change can be of anything that
// decides a flow between two VMs: the rules of both, their groups and their tracking. Each cell of that table has a UDP port of its own.

var cellsPerChange = flag.Int("cells", 100, "how many changes of rules to try with each change of two VMs' groups; 65536 is all")

const (
	older, newer         = 0, 1 // the states
	theClient, theServer = 0, 1 // the VMs, and their hosts
)

// A scope is whom a VM's rule for one direction allows.
type scope string

const noPeer, otherGroup, peersGroup, anyPeer scope = "nobody", "another group", "group", "anybody"

// The table does not have these. The first has no port, so only a single cell can have it.
const anyPeerAndProtocol, serversFirstGroup scope = "anybody, by any protocol", "the server's first group"

// A stance is all that one state says of one VM.
type stance struct {
	groups  route.Groups
	in, out scope
}

func (v stance) String() string {
	return fmt.Sprintf("{set %d, untracked %v, in from %s, out to %s}", v.groups.Set(), v.groups.Untracked(), v.in, v.out)
}

func (v stance) allows(rule scope, peer stance) bool {
	return v.groups == 0 || rule == anyPeer || rule == peersGroup && peer.groups != 0
}

// stances are by VM.
type stances [2]stance

// The next two methods are the whole model.

func (s stances) allowRequest() bool {
	client, server := s[theClient], s[theServer]
	return client.allows(client.out, server) && server.allows(server.in, client)
}

// allowAnswer is told which ports have seen a request.
func (s stances) allowAnswer(asked [2]bool) bool {
	client, server := s[theClient], s[theServer]
	leaves := server.allows(server.out, client) || asked[theServer] && !server.groups.Untracked() && server.allows(server.in, client)
	enters := client.allows(client.in, server) || asked[theClient] && !client.groups.Untracked() && client.allows(client.out, server)
	return leaves && enters
}

// mayPassRequest is told which ports may take the request for an answer, as the first packet that they tracked was the server's.
func (s stances) mayPassRequest(reversed [2]bool) bool {
	return stances{s[theServer], s[theClient]}.allowAnswer([2]bool{reversed[theServer], reversed[theClient]})
}

// A cell has the older and the newer state.
type cell [2]stances

// regroupings returns the older and newer groups that a VM can have: open, tracked or untracked, in the same set or another.
func regroupings(vm int) (all [][2]route.Groups) {
	first, second := route.SetID(1+vm), route.SetID(3+vm)
	for _, from := range []route.Groups{0, route.GroupsOf(first, false), route.GroupsOf(first, true)} {
		for _, to := range []route.Groups{0, route.GroupsOf(second, false), route.GroupsOf(second, true)} {
			all = append(all, [2]route.Groups{from, to})
		}
		if from != 0 {
			all = append(all, [2]route.Groups{from, from}, [2]route.Groups{from, route.GroupsOf(first, !from.Untracked())})
		}
	}
	return all
}

// cellsOf returns every change of rules that can go with a change of groups.
func cellsOf(client, server [2]route.Groups) []cell {
	cells := []cell{{}}
	for vm, regrouping := range [][2]route.Groups{client, server} {
		for state, groups := range regrouping {
			scopes := []scope{anyPeer, peersGroup, otherGroup, noPeer}
			if groups == 0 {
				scopes = scopes[:1]
			}
			var more []cell
			for _, c := range cells {
				for n := range len(scopes) * len(scopes) {
					c[state][vm] = stance{groups, scopes[n/len(scopes)], scopes[n%len(scopes)]}
					more = append(more, c)
				}
			}
			cells = more
		}
	}
	return cells
}

// give has a VM's host enforce one state of some cells. A VM whose groups change goes on sending its older label.
func (s *securedSite) give(vm, state int, cells []cell) {
	tenant := route.Tenant{ID: blue, CIDR: securedNetworks[0]}
	sets := mirror.GroupSets{}
	var labels []route.Label
	for owner, m := range s.members {
		for _, of := range []int{older, state} { // a set that its VM has left keeps its rules
			sets[cells[0][of][owner].groups.Set()] = mirror.GroupSet{Policy: policy.Policy{Rules: rulesOf(cells, of, owner), Networks: securedNetworks}}
		}
		if from, to := cells[0][older][owner].groups, cells[0][state][owner].groups; from != to {
			key, _ := tenant.Key(m.Addr)
			labels = append(labels, route.Label{Key: key, Set: to, Sent: from, Read: []route.SetID{from.Set()}, WasUntracked: from.Untracked()})
		}
	}
	sets[0] = mirror.GroupSet{Policy: policy.Policy{Relabellings: mirror.RelabellingsOf(tenant, labels, nil)}}
	m := s.members[vm]
	m.host.apply(mirror.Step{Op: mirror.SetGroupSets, Tenant: blue, GroupSets: &sets}, mirror.Step{Op: mirror.Regroup, Wiring: m.Wiring, Groups: cells[0][state][vm].groups})
}

func rulesOf(cells []cell, state, vm int) (rules []route.Rule) {
	for i, c := range cells {
		rules = append(rules, c[state].rulesOf(vm, route.PortRange{First: uint16(1 + i), Last: uint16(1 + i)})...)
	}
	return rules
}

func (s stances) rulesOf(vm int, ports route.PortRange) (rules []route.Rule) {
	const emptyGroup = 9
	for d, whom := range []scope{route.In: s[vm].in, route.Out: s[vm].out} {
		rule := route.Rule{Direction: route.Direction(d), Ports: ports}
		if whom == peersGroup {
			rule.Group = cmp.Or(s[1-vm].groups.Set(), emptyGroup)
		} else if whom == otherGroup {
			rule.Group = emptyGroup
		} else if whom == serversFirstGroup {
			rule.Group = 1 + theServer
		} else if whom == anyPeerAndProtocol {
			rule.Ports = route.PortRange{}
		}
		if whom != noPeer {
			rules = append(rules, rule)
		}
	}
	return rules
}

const (
	unasked      = "a packet that nobody asked for"
	vainAnswer   = "an answer to a request that was dropped"
	lateAnswer   = "a late answer"
	promptAnswer = "an answer"
	finalRequest = "a request after the change"
	finalAnswer  = "an answer after the change"
)

// A miss is a packet that fared otherwise than both states say.
type miss struct {
	cell
	behind  int // the VM whose host has the older state
	packet  string
	arrived bool
}

// play sends each cell's packets. If wasOpen, each flow has begun in a still earlier state, which allowed all.
func (s *securedSite) play(cells []cell, behind int, wasOpen bool) (misses []miss) {
	client, server := s.members[theClient], s.members[theServer]
	send := func(from, to *member, i int) bool {
		return s.arrives(from, to, message{from: from.at(4, uint16(1+i)), to: to.at(4, uint16(1+i)), protocol: policy.UDP}.whole(s.payload()))
	}
	s.loseFlows(client, server)
	var hadFlow, isTracked [2]bool
	stateOf := [2]int{newer, newer}
	stateOf[behind] = older
	for vm, m := range s.members {
		wasTracked := !cells[0][older][vm].groups.Untracked()
		hadFlow[vm] = wasOpen && wasTracked
		isTracked[vm] = !cells[0][stateOf[vm]][vm].groups.Untracked()
		must(s.t, m.host.kernel.Flows().SetOwner(firewall.Owner{VM: firewall.VM{Port: m.Port}, HasAll: wasTracked && isTracked[vm]}))
	}
	if wasOpen {
		var wide cell
		for vm, v := range cells[0][older] {
			wide[older][vm] = stance{v.groups, anyPeer, anyPeer}
		}
		for vm := range s.members {
			s.give(vm, older, slices.Repeat([]cell{wide}, len(cells)))
		}
		for i := range cells {
			if !send(client, server, i) || !send(server, client, i) {
				s.t.Fatalf("a flow did not begin under %v", wide[older])
			}
		}
	}

	for vm, state := range stateOf {
		s.give(vm, state, cells)
	}
	check := func(c cell, packet string, arrived, may, must bool) {
		if arrived && !may || !arrived && must {
			misses = append(misses, miss{c, behind, packet, arrived})
		}
	}
	mayBeReversed := map[int][2]bool{} // by cell whose request has arrived, the ports to which the server may be the flow's opener
	for i, c := range cells {
		answer := func(packet string, arrived bool, asked, hasFlow [2]bool) {
			check(c, packet, arrived, c[older].allowAnswer(asked) || c[newer].allowAnswer(asked), c[older].allowAnswer(hasFlow) && c[newer].allowAnswer(hasFlow))
		}
		var reversed [2]bool
		if wasOpen {
			answer(lateAnswer, send(server, client, i), [2]bool{true, true}, hadFlow)
			reversed = [2]bool{!hadFlow[theClient], !hadFlow[theServer]}
		} else {
			stray := message{from: server.at(4, 60000), to: client.at(4, uint16(1+i)), protocol: policy.UDP}
			answer(unasked, s.arrives(server, client, stray.whole(s.payload())), [2]bool{}, [2]bool{})
		}
		arrived := send(client, server, i)
		check(c, "a request", arrived, c[older].mayPassRequest(reversed) || c[newer].mayPassRequest(reversed), c[older].allowRequest() && c[newer].allowRequest())
		if arrived {
			answer(promptAnswer, send(server, client, i), [2]bool{true, true}, [2]bool{!reversed[theClient], !reversed[theServer]})
			// The answer has opened the flow in a state that forbids the request, and has a rule in for the server.
			at := c[stateOf[theClient]]
			reversed[theClient] = reversed[theClient] || !at.allowRequest() && at[theClient].allows(at[theClient].in, at[theServer])
			mayBeReversed[i] = reversed
		} else if !wasOpen {
			// A narrower rule in is confirmed once the server's host has it. So one of the rules there must name the client.
			now, peer := c[stateOf[theServer]][theServer], c[stateOf[theServer]][theClient]
			isNamed := behind == theServer || now.allows(now.in, peer) || now.out == anyPeer
			answer(vainAnswer, send(server, client, i), [2]bool{true, isNamed}, [2]bool{})
		}
	}

	s.give(behind, newer, cells)
	for i, reversed := range mayBeReversed {
		c := cells[i]
		hasFlow := [2]bool{isTracked[theClient] && !reversed[theClient], isTracked[theServer] && !reversed[theServer]}
		check(c, finalRequest, send(client, server, i), c[newer].mayPassRequest(reversed), c[newer].allowRequest())
		check(c, finalAnswer, send(server, client, i), c[newer].allowAnswer([2]bool{true, true}), c[newer].allowAnswer(hasFlow))
	}
	return misses
}

// isBug1800 reports whether an answer was dropped because the server's host could not call it a reply.
func (m miss) isBug1800() bool {
	atClient, atServer := m.cell[m.behind], m.cell[1-m.behind]
	if m.packet == finalAnswer {
		atClient, atServer = m.cell[newer], m.cell[newer]
	}
	hasNoFlow := atClient[theClient].groups.Untracked() || m.packet == lateAnswer && m.cell[older][theClient].groups.Untracked()
	server := atServer[theServer]
	isSilent := m.packet == lateAnswer || m.packet == finalAnswer && !atClient.allowRequest()
	hasRegrouped := isSilent && atServer[theClient].groups != m.cell[older][theClient].groups
	isUnvouched := server.groups.Untracked() || server.in == peersGroup && hasRegrouped ||
		server.out == peersGroup && !server.allows(server.in, atServer[theClient])
	needsFlow := !atClient[theServer].allows(atClient[theServer].out, atClient[theClient])
	return !m.arrived && (isSilent || m.packet == promptAnswer) && hasNoFlow && isUnvouched && needsFlow
}

// isBug1808 reports whether an untracked server's unsettled answer has taken over the flow of a client, which has then lost a rule.
func (m miss) isBug1808() bool {
	client, server := m.cell[m.behind][theClient], m.cell[1-m.behind][theServer]
	isTakenOver := server.groups.Untracked() && server.out == peersGroup && !client.groups.Untracked() && client.allows(client.in, m.cell[m.behind][theServer])
	final := m.cell[newer]
	isLetIn := final[theServer].allows(final[theServer].in, final[theClient])
	return isTakenOver && (m.packet == finalRequest && m.arrived && isLetIn || m.packet == finalAnswer && !m.arrived)
}

// Bugs 1706, 1707, 1801 and 1905.
func TestBetweenTwoStatesPacketsFareAsBothSay(t *testing.T) {
	t.Parallel()
	s := newSecuredSite(t, 2)
	s.add(theClient)
	s.add(theServer)
	random := rand.New(rand.NewPCG(1, 1))
	var misses []miss
	for _, client := range regroupings(theClient) {
		for _, server := range regroupings(theServer) {
			for behind := range s.hosts {
				cells := cellsOf(client, server)
				random.Shuffle(len(cells), func(i, j int) { cells[i], cells[j] = cells[j], cells[i] })
				for some := range slices.Chunk(cells[:min(len(cells), *cellsPerChange)], 500) {
					misses = slices.Concat(misses, s.play(some, behind, false), s.play(some, behind, true))
				}
			}
		}
	}
	// expect takes a known bug's misses out.
	expect := func(isKnown func(miss) bool) func() error {
		before := len(misses)
		misses = slices.DeleteFunc(misses, isKnown)
		known := before - len(misses)
		return func() error {
			if known > 0 {
				return fmt.Errorf("%d packets fared otherwise", known)
			}
			return nil
		}
	}
	knownbug.Expect(t, knownbug.Bug{ID: "1800", Failure: "fared otherwise"}, expect(miss.isBug1800))
	knownbug.Expect(t, knownbug.Bug{ID: "1808", Failure: "fared otherwise"}, expect(miss.isBug1808))
	for _, m := range misses[:min(len(misses), 10)] {
		t.Errorf("one of %d: with host %d behind, %s arrived is %v\nolder: %v\nnewer: %v", len(misses), m.behind, m.packet, m.arrived, m.cell[older], m.cell[newer])
	}
}
