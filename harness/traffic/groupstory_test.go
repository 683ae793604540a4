package traffic

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// Two tenants with the same addresses have connections open between all their VMs. Both ends of each go on sending while
// rules, groups, a prefix and the VMs' hosts change, and agents restart. Each packet is judged by a model that knows only the rules:
// none may arrive that every state of its lifetime forbids, and none may be lost that the states before and after a change both allow.
//
// The guests send and hear by raw sockets, and the headers are faulty. So their own stacks neither repeat nor answer anything.

var storySeed = flag.Uint64("story-seed", 1, "of the changes that security groups are put through under traffic")

const (
	storySteps = 90
	clientPort = 40000
	// udpLife is well within how long a host keeps a flow that the rules have stopped. Such flows are not judged after that.
	udpLife = 150 * time.Second
)

var (
	storyGroups = []string{"a", "b", "c"}
	serverPorts = []uint16{7001, 7002}
)

// A plainRule matches all in a field that is zero.
type plainRule struct {
	direction, protocol string
	port                uint16
	group               string
	addr                netip.Addr
}

func (r plainRule) String() string {
	text, peer := r.direction+" "+r.protocol, map[string]string{"in": " from ", "out": " to "}[r.direction]
	if r.port != 0 {
		text += fmt.Sprint(" ", r.port)
	}
	if r.group != "" {
		text += peer + "group " + r.group
	} else if r.addr.IsValid() {
		text += peer + netip.PrefixFrom(r.addr, r.addr.BitLen()).String()
	}
	return text
}

// A tenantState is never changed in place.
type tenantState struct {
	rules  map[string][]plainRule // of each group
	groups map[*guest][]string
	member *guest // of the service's prefix
}

func (s tenantState) String() string { return fmt.Sprint(s.rules, s.groups, s.member) }

func (s tenantState) allows(g *guest, direction, protocol string, port uint16, peer *guest, peerAddr netip.Addr) bool {
	matches := func(r plainRule) bool {
		return r.direction == direction && (r.protocol == "" || r.protocol == protocol) && (r.port == 0 || r.port == port) &&
			(r.group == "" || slices.Contains(s.groups[peer], r.group)) && (!r.addr.IsValid() || r.addr == peerAddr)
	}
	return len(s.groups[g]) == 0 || slices.ContainsFunc(s.groups[g], func(group string) bool { return slices.ContainsFunc(s.rules[group], matches) })
}

// receiver returns the guest that gets a packet, or nil if it is forbidden.
func (s tenantState) receiver(p storyPacket) *guest {
	client, server := p.client, p.server
	if server == nil {
		server = s.member
	}
	clientOpens := s.allows(client, "out", p.protocol, p.to.Port(), server, p.to.Addr())
	serverAccepts := s.allows(server, "in", p.protocol, p.to.Port(), client, p.from.Addr())
	if !p.isReply && clientOpens && serverAccepts {
		return server
	}
	leaves := serverAccepts || s.allows(server, "out", p.protocol, clientPort, client, p.from.Addr())
	enters := clientOpens || s.allows(client, "in", p.protocol, clientPort, server, p.to.Addr())
	if p.isReply && leaves && enters {
		return client
	}
	return nil
}

type guest struct {
	api.VM
	sockets map[string]*net.IPConn // by network, such as ip4:tcp
}

func (g *guest) String() string { return Name(g.VM) }

// A storyPacket is one of a flow's. Each for the service opens a connection of its own, and has no server.
type storyPacket struct {
	client, server *guest
	protocol       string
	from, to       netip.AddrPort // of the flow, also in a reply
	isReply, opens bool
}

func (p storyPacket) String() string {
	return fmt.Sprintf("%s from %v %v to %v %v (a reply: %v)", p.protocol, p.client, p.from, p.server, p.to, p.isReply)
}

func networkOf(addr netip.Addr, protocol string) string {
	if addr.Is4() {
		return "ip4:" + protocol
	}
	return "ip6:" + protocol
}

type sentPacket struct {
	storyPacket
	firstState int // that can have judged it
	arrived    bool
}

type groupStory struct {
	*world
	r       *rand.Rand
	guests  map[string][]*guest // by tenant
	packets []storyPacket       // one of each kind
	opened  time.Time

	mu        sync.Mutex
	states    []map[string]tenantState // the last is in force, or is being put in force
	changing  bool
	sent      []*sentPacket
	wrong     []string
	forbidden int
}

func TestPacketsFareAsInAPlainModelWhileGroupsChangeUnderTraffic(t *testing.T) {
	s := &groupStory{world: newWorld(t, 3), r: rand.New(rand.NewPCG(*storySeed, 46)), guests: map[string][]*guest{}}
	s.states = []map[string]tenantState{{"blue": s.startTenant("blue"), "red": s.startTenant("red")}}
	s.opened = time.Now()
	for _, p := range s.packets {
		p.opens = !p.isReply
		s.sendUntilItArrives(p)
	}
	owed := 0
	for step := range storySteps {
		owed += s.underTraffic(s.randomChange(step))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.Logf("of %d packets, %d were owed, and %d forbidden", len(s.sent), owed, s.forbidden)
	if len(s.wrong) > 0 || owed < len(s.sent)/20 || s.forbidden < len(s.sent)/20 {
		t.Errorf("%d packets arrived against the rules, such as %q", len(s.wrong), s.wrong[:min(len(s.wrong), 3)])
	}
}

func (s *groupStory) startTenant(tenant string) tenantState {
	s.settle(api.Op{Verb: api.PutTenant, Tenant: tenant, CIDR: "10.0.0.0/16", CIDR6: "fd00:b::/64"})
	for i := range 4 {
		start := api.Op{Verb: api.Start, Tenant: tenant, VM: fmt.Sprint("vm-", i), Host: fmt.Sprint("host-", i%3+1), Address: fmt.Sprint("10.0.200.", i+1)}
		g := &guest{s.settle(start).VM.VM, map[string]*net.IPConn{}}
		s.run(Name(g.VM), "ip address add %v dev lo", service)
		for _, network := range []string{"ip4:tcp", "ip4:udp", "ip6:tcp", "ip6:udp"} {
			s.listenRaw(g, network)
		}
		s.guests[tenant] = append(s.guests[tenant], g)
	}
	for _, client := range s.guests[tenant] {
		for _, server := range s.guests[tenant] {
			for _, protocol := range []string{"tcp", "udp"} {
				from, to, port := client.Address, server.Address, oneOf(s.r, serverPorts...)
				if s.r.IntN(2) == 0 {
					from, to = client.Address6, server.Address6
				}
				p := storyPacket{client: client, server: server, protocol: protocol, from: netip.AddrPortFrom(from, clientPort), to: netip.AddrPortFrom(to, port)}
				reply := p
				reply.isReply = true
				if client != server {
					s.packets = append(s.packets, p, reply)
				}
			}
		}
	}
	// The first two are its clients, and the others take turns as its member.
	for _, client := range s.guests[tenant][:2] {
		s.run(Name(client.VM), "ip address delete %v/32 dev lo", service)
		s.packets = append(s.packets, storyPacket{client: client, protocol: "tcp", opens: true, from: netip.AddrPortFrom(client.Address, clientPort), to: netip.AddrPortFrom(service, serverPorts[0])})
	}
	state := tenantState{map[string][]plainRule{}, map[*guest][]string{}, s.guests[tenant][2]}
	s.setPrefix(tenant+"/service", service.String()+"/32", state.member.Name)
	for _, group := range storyGroups {
		s.setGroup(tenant + "/" + group)
	}
	for _, group := range storyGroups {
		state.rules[group] = s.randomRules(tenant)
		s.settle(s.rulesOp(tenant, group, state.rules[group]))
	}
	return state
}

func oneOf[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func (s *groupStory) randomRules(tenant string) (rules []plainRule) {
	for range 2 + s.r.IntN(4) {
		rule := plainRule{direction: oneOf(s.r, "in", "out"), protocol: oneOf(s.r, "", "", "tcp", "udp")}
		if rule.protocol != "" {
			rule.port = oneOf(s.r, 0, oneOf(s.r, serverPorts...))
		}
		switch g := oneOf(s.r, s.guests[tenant]...); s.r.IntN(5) {
		case 0, 1:
			rule.group = oneOf(s.r, storyGroups...)
		case 2:
			rule.addr = oneOf(s.r, g.Address, g.Address6)
		}
		rules = append(rules, rule)
	}
	return rules
}

func (s *groupStory) rulesOp(tenant, group string, rules []plainRule) api.Op {
	var typed []string
	for _, rule := range rules {
		typed = append(typed, rule.String())
	}
	return s.groupOp(tenant+"/"+group, typed...)
}

// A storyChange is done once every host has it.
type storyChange struct {
	what   string
	next   map[string]tenantState
	do     func()
	excuse func(storyPacket) bool // for a packet that may be lost meanwhile
}

func (s *groupStory) randomChange(step int) storyChange {
	tenant := oneOf(s.r, "blue", "red")
	g, host := oneOf(s.r, s.guests[tenant]...), fmt.Sprint("host-", 1+s.r.IntN(3))
	c := storyChange{next: maps.Clone(s.states[len(s.states)-1]), excuse: func(storyPacket) bool { return false }}
	state := c.next[tenant]
	var write api.Op
	switch dice := s.r.IntN(10); {
	case step%15 == 14:
		c.what = "a restart of " + host
		c.do = func() {
			s.fault(lab.Restart, host)
			s.within(patience, host+" was up", func() bool { return s.ready(host) && s.state(host) == api.Up })
		}
		return c
	case dice < 4:
		state.groups = maps.Clone(state.groups)
		state.groups[g] = slices.DeleteFunc(slices.Clone(storyGroups), func(string) bool { return s.r.IntN(2) == 0 })
		write = api.Op{Verb: api.SetGroups, Tenant: tenant, VM: g.Name, Groups: api.ListOf(state.groups[g]...)}
	case dice < 7:
		group := oneOf(s.r, storyGroups...)
		state.rules = maps.Clone(state.rules)
		state.rules[group] = s.randomRules(tenant)
		write = s.rulesOp(tenant, group, state.rules[group])
	case dice < 9:
		write = op(api.Move, Name(g.VM), host)
		c.excuse = func(p storyPacket) bool {
			return p.client == g || p.server == g || p.server == nil && state.member == g
		} // its port is away for a moment
	default:
		state.member = oneOf(s.r, s.guests[tenant][2:]...)
		write = api.Op{Verb: api.PutPrefix, Tenant: tenant, Name: "service", CIDR: service.String() + "/32", Via: api.ListOf(state.member.Name)}
		c.excuse = func(p storyPacket) bool { return p.server == nil } // two hosts may each take the member to be on the other
	}
	c.next[tenant] = state
	c.what = fmt.Sprintf("step %d, %+v", step, write)
	c.do = func() { s.settle(write) }
	return c
}

// underTraffic makes a change while every flow sends, and returns how many packets were owed.
func (s *groupStory) underTraffic(c storyChange) (owed int) {
	before := s.states[len(s.states)-1]
	s.mu.Lock()
	s.states = append(s.states, c.next)
	s.changing = true
	s.mu.Unlock()

	var during []*sentPacket
	var sending sync.WaitGroup
	done := make(chan struct{})
	sending.Go(func() {
		// The pauses grow, so that a slow change fills no socket.
		for pause := time.Millisecond; ; pause += pause / 8 {
			for _, p := range s.livePackets() {
				during = append(during, s.send(p))
			}
			select {
			case <-done:
				return
			case <-time.After(pause):
			}
		}
	})
	func() {
		defer sending.Wait()
		defer close(done)
		c.do()
	}()
	s.mu.Lock()
	s.changing = false
	s.mu.Unlock()

	isAllowed := func(state map[string]tenantState, p storyPacket) bool {
		return state[p.client.Tenant].receiver(p) != nil
	}
	due := slices.DeleteFunc(during, func(p *sentPacket) bool {
		return c.excuse(p.storyPacket) || !isAllowed(before, p.storyPacket) || !isAllowed(c.next, p.storyPacket)
	})
	for _, p := range s.livePackets() {
		if isAllowed(c.next, p) && c.excuse(p) {
			s.sendUntilItArrives(p) // its flow may still be on its way
		} else if sent := s.send(p); isAllowed(c.next, p) {
			due = append(due, sent)
		}
	}
	for _, p := range due {
		if !s.arrives(p, patience) {
			s.Fatalf("in %s, this was lost: %v\nbefore: %+v\nafter: %+v", c.what, p, before[p.client.Tenant], c.next[p.client.Tenant])
		}
	}
	return len(due)
}

func (s *groupStory) livePackets() []storyPacket {
	return slices.DeleteFunc(slices.Clone(s.packets), func(p storyPacket) bool { return p.protocol == "udp" && time.Since(s.opened) > udpLife })
}

func (s *groupStory) arrives(p *sentPacket, limit time.Duration) bool {
	for deadline := time.Now().Add(limit); ; time.Sleep(time.Millisecond) {
		s.mu.Lock()
		arrived := p.arrived
		s.mu.Unlock()
		if arrived || time.Now().After(deadline) {
			return arrived
		}
	}
}

func (s *groupStory) sendUntilItArrives(p storyPacket) {
	s.Helper()
	s.within(patience, fmt.Sprint(p, " arrived"), func() bool { return s.arrives(s.send(p), silence) })
}

const storyHeaderSize = 20 // TCP's. For UDP the rest of it is payload.

func (s *groupStory) send(p storyPacket) *sentPacket {
	const syn, ack = 0x02, 0x10
	s.mu.Lock()
	sent := &sentPacket{storyPacket: p, firstState: len(s.states) - 1}
	if s.changing {
		sent.firstState--
	}
	if !slices.ContainsFunc(s.states[sent.firstState:], func(state map[string]tenantState) bool { return state[p.client.Tenant].receiver(p) != nil }) {
		s.forbidden++
	}
	data := strconv.AppendInt(make([]byte, storyHeaderSize), int64(len(s.sent)), 10)
	s.sent = append(s.sent, sent)
	s.mu.Unlock()

	sender, from, to := p.client, p.from, p.to
	if p.isReply {
		sender, from, to = p.server, p.to, p.from
	}
	binary.BigEndian.PutUint16(data, from.Port())
	binary.BigEndian.PutUint16(data[2:], to.Port())
	binary.BigEndian.PutUint16(data[4:], 0xffff) // no stack takes a datagram that is shorter than it says
	data[13] = ack                               // nor a segment whose header's size is zero
	if p.opens {
		data[13] = syn
	}
	_, _ = sender.sockets[networkOf(to.Addr(), p.protocol)].WriteToIP(data, &net.IPAddr{IP: to.Addr().AsSlice()}) // if it fails, the packet is lost
	return sent
}

func (s *groupStory) listenRaw(g *guest, network string) {
	s.must(s.lab.Inside(s.Context(), Name(g.VM), func() (err error) {
		g.sockets[network], err = net.ListenIP(network, nil)
		return err
	}))
	conn := g.sockets[network]
	s.Cleanup(func() { conn.Close() })
	raw, err := conn.SyscallConn()
	s.must(err)
	s.must(raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 16<<20) }))
	s.must(err)
	go func() {
		for data := make([]byte, 128); ; {
			n, _, err := conn.ReadFromIP(data)
			if err != nil {
				return
			}
			serial, _ := strconv.Atoi(string(data[min(n, storyHeaderSize):n]))
			s.heard(g, serial)
		}
	}()
}

func (s *groupStory) heard(g *guest, serial int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.sent[serial]
	p.arrived = true
	var states []tenantState
	for _, state := range s.states[p.firstState:] {
		states = append(states, state[p.client.Tenant])
	}
	if !slices.ContainsFunc(states, func(state tenantState) bool { return state.receiver(p.storyPacket) == g }) {
		s.wrong = append(s.wrong, fmt.Sprintf("%v got %v after %d changes, in the states %+v", g, p, p.firstState, states))
	}
}
