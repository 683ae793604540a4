package speaker

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Pinger pings other hosts for a reflector that does not hear them (liveness, rule 10).
// It is not safe for concurrent use.
type Pinger struct {
	table      *fib.Table
	token      func() uint64
	credential func() *wire.Credential
	waiting    map[uint64]awaitedPong // by token; nil while there are none
	echoes     map[uint64]*PingRound  // the pings that no kernel has echoed yet, likewise
}

type awaitedPong struct {
	round *PingRound
	host  route.HostID
	page  int // how many pongs the host has sent before it, in this round
}

// A PingRound is the work on one request.
type PingRound struct {
	Pings []AddressedPing // for the caller to send

	id      uint64
	sender  []wire.SignedHost // see wire.PingRequest
	pods    []roster.Pod      // likewise
	reached []wire.Reached    // since the last result
	echoed  route.HostSet     // the hosts whose kernels have echoed the ping
	spoken  route.HostSet     // those for which a result has had a ready agent's pong, or the echo
	further []uint64          // the tokens of the pings that have asked for further pages
	waited  time.Duration     // at the last result
}

// An AddressedPing is a ping, and the tunnel of the host that it is for.
type AddressedPing struct {
	wire.Ping
	Addr    netip.AddrPort
	Assigns []wire.SignedAssign // to send first, each in a packet of its own
	Groups  []wire.SignedGroups // likewise
	Large   bool                // the ping is to be padded to the size of a guest's largest packets
}

// Messages returns all that is to be sent, in order.
func (p *AddressedPing) Messages() (all []wire.Message) {
	for i := range p.Assigns {
		all = append(all, &p.Assigns[i])
	}
	for i := range p.Groups {
		all = append(all, &p.Groups[i])
	}
	return append(all, &p.Ping)
}

// NewPinger returns a pinger. No other host must be able to predict what token returns.
// The credential is this host's own.
func NewPinger(table *fib.Table, token func() uint64, credential func() *wire.Credential) *Pinger {
	return &Pinger{table: table, token: token, credential: credential}
}

// Begin starts a round. The caller sends its pings, and calls Result liveness.PingWait later.
func (p *Pinger) Begin(m *wire.PingRequest) *PingRound {
	if p.waiting == nil {
		p.waiting = map[uint64]awaitedPong{}
	}
	if p.echoes == nil {
		p.echoes = map[uint64]*PingRound{}
	}
	round := &PingRound{id: m.ID, sender: m.Sender, pods: m.Pods}
	assigns := map[route.HostID][]wire.SignedAssign{}
	for _, a := range m.Assigns {
		assigns[a.To] = append(assigns[a.To], a)
	}
	groups := map[route.HostID][]wire.SignedGroups{}
	for _, g := range m.Groups {
		groups[g.To] = append(groups[g.To], g)
	}
	from := map[route.HostID]route.Seq{}
	for _, page := range m.Pages {
		from[page.Host] = page.From
	}
	for _, h := range m.Hosts {
		addr, known := p.table.AddrOf(h)
		if known {
			ping := wire.Ping{Token: p.token(), To: h, From: from[h]}
			p.waiting[ping.Token] = awaitedPong{round: round, host: h}
			p.echoes[ping.Token] = round
			round.Pings = append(round.Pings, AddressedPing{Ping: ping, Addr: addr, Assigns: assigns[h], Groups: groups[h]})
		}
	}
	return round
}

// Take notes a pong, if it answers a ping that is still awaited. It returns what to send
// back, if hosts have joined, gone or returned, and the sender has not heard of it.
func (p *Pinger) Take(m *wire.Pong) (replies []wire.Message) {
	awaited, ok := p.waiting[m.Token]
	if !ok || awaited.host != m.Host {
		return nil
	}
	delete(p.waiting, m.Token)
	if awaited.page > 0 {
		return p.takePage(awaited, m.Reached)
	}
	awaited.round.reached = append(awaited.round.reached, m.Reached)
	for _, pod := range awaited.round.pods {
		if !m.HasReport && pod.Hosts.Has(m.Host) {
			replies = append(replies, wire.PodParts(pod)...)
		}
	}
	if !m.Ready {
		return replies
	}
	replies = append(replies, p.askForRest(awaited, m.Unwired)...)
	if p.table.NewTo(m.Cursor) {
		for i := range awaited.round.sender {
			replies = append(replies, &awaited.round.sender[i])
		}
		replies = append(replies, p.credential())
	}
	for hosts := range slices.Chunk(p.table.JoinedAfter(m.Cursor), wire.MostIntroduced) {
		replies = append(replies, &wire.Introduction{Hosts: hosts})
	}
	if m.Cursor.Epoch() > p.table.Cursor().Epoch() { // this table may still believe in hosts that have long gone
		return replies
	}
	if !m.HasReport {
		replies = append(replies, p.table.TellUp(m.Up)...)
	}
	return append(replies, p.table.TellHosted(m)...)
}

// askForRest returns another ping, if a pong had no room for all its host's VMs that have no port.
func (p *Pinger) askForRest(last awaitedPong, unwired wire.Spans) []wire.Message {
	if last.page++; unwired.Rest() == 0 || last.page == wire.MostPages {
		return nil
	}
	ping := &wire.Ping{Token: p.token(), To: last.host, From: unwired.Rest()}
	p.waiting[ping.Token], last.round.further = last, append(last.round.further, ping.Token)
	return []wire.Message{ping}
}

// takePage joins the answer to such a ping to the first pong, if that is yet to be reported and is about the same VMs.
func (p *Pinger) takePage(awaited awaitedPong, page wire.Reached) []wire.Message {
	for i := range awaited.round.reached {
		first := &awaited.round.reached[i]
		if first.Host == page.Host && page.Ready && first.Cursor == page.Cursor && first.Given == page.Given && first.Holds == page.Holds {
			first.Unwired = first.Unwired.Intersection(page.Unwired)
			return p.askForRest(awaited, page.Unwired)
		}
	}
	return nil
}

// Result returns what to tell the reflector now, which may be nil, and how long to
// wait before the next call. That is zero once the round is over.
func (p *Pinger) Result(round *PingRound) (result *wire.PingResult, again time.Duration) {
	first := round.waited == 0
	round.waited += nextWait(round.waited)
	round.countEchoes()
	if first || len(round.reached) > 0 {
		result = &wire.PingResult{ID: round.id, Waited: round.waited, Reached: round.reached}
		round.reached = nil
	}
	for _, token := range round.further { // the reflector asks for what has not come yet
		delete(p.waiting, token)
	}
	round.further = nil
	for _, ping := range round.Pings {
		_, awaited := p.waiting[ping.Token]
		if awaited && round.waited < liveness.PongLimit {
			return result, nextWait(round.waited)
		}
		delete(p.waiting, ping.Token)
	}
	if len(p.waiting) == 0 {
		p.waiting = nil // a map never shrinks
	}
	p.forgetEchoes(round)
	return result, 0
}

// nextWait is short for as long as a late pong can still keep its host from being found unreachable.
func nextWait(waited time.Duration) time.Duration {
	if waited < 4*liveness.PingWait {
		return liveness.PingWait
	}
	return waited
}

// Pong returns the answer to another host's ping. It is nil if the
// ping is for a host that had this address before.
func (s *Speaker) Pong(m *wire.Ping) *wire.Pong {
	if m.To != s.self {
		return nil
	}
	self := wire.Reached{Host: s.self, Ready: s.ready, Cursor: s.table.Cursor(), Holds: s.history.Checkpoint}
	self.Given, self.AsOf = s.table.Given()
	self.Renewed = s.table.Renewed()
	self.Groups = s.table.BroughtGroups()
	for k, port := range s.table.Ports() {
		self.Census.Add(k, port, s.table.Groups(k))
	}
	if s.kernel != nil {
		if self.Given != s.kernel.given {
			self.Census.Add(0, 0, 0) // the kernel has yet to follow the table, so this must match no intent
		}
		self.Given, self.AsOf = s.kernel.given, s.kernel.asOf
		self.Renewed = s.kernel.renewed
		self.Ready = s.kernel.applied.Ready
		self.Cursor = s.kernel.applied.Cursor
		self.Unwired = s.kernel.gaps.Page(m.From) // the cursor stands for announcements
	}
	pong := &wire.Pong{Token: m.Token, Reached: self, Up: s.table.UpDigest(), HasReport: s.hasSoundReport()}
	if self.Ready {
		pong.Hosted = s.table.HostedDigest(s.self)
	}
	return pong
}

// Lacks reports whether an assignment that has come from an address is worth the time to check its signature.
func (s *Speaker) Lacks(m *wire.SignedAssign, from netip.AddrPort) bool {
	_, known := s.table.HostAt(from)
	return known && s.ready && s.table.Lacks(m)
}

// Give takes such an assignment, once it is known which reflector signed it.
func (s *Speaker) Give(m *wire.SignedAssign, reflector uint32) {
	if s.index(reflector) != none {
		s.table.Give(m)
	}
}

// OfferGroups is Lacks for a part of security groups.
func (s *Speaker) OfferGroups(m *wire.SignedGroups, from netip.AddrPort) bool {
	_, known := s.table.HostAt(from)
	return known && s.ready && s.table.OfferGroups(m)
}

// TakeGroups is Give for such a part.
func (s *Speaker) TakeGroups(m *wire.SignedGroups, reflector uint32) {
	if s.index(reflector) != none {
		s.table.TakeGroups(m, reflector)
	}
}

// Meet takes an introduction, if it comes from a host whose packets are taken, and no reflector keeps the table current.
func (s *Speaker) Meet(m *wire.Introduction, from netip.AddrPort, now time.Duration) {
	if _, known := s.table.HostAt(from); known && s.ready && !s.knowsEveryHost(now) {
		s.table.Welcome(m.Hosts)
	}
}

// NeedsCredential reports whether it is worth the time to check one that comes from an address.
func (s *Speaker) NeedsCredential(from netip.AddrPort, now time.Duration) bool {
	_, known := s.table.HostAt(from)
	return !known && s.ready && !s.knowsEveryHost(now)
}

// MeetStranger takes a host that has proved its id and its address. One that was removed has a good certificate
// too. But no id is used twice, so one above all that this host has heard of was issued since.
func (s *Speaker) MeetStranger(id route.HostID, from netip.AddrPort, now time.Duration) {
	if last := s.history.LastHost; last != 0 && id > last && s.NeedsCredential(from, now) {
		s.table.Welcome([]route.Host{{ID: id, Seq: route.MaxSeq, Addr: from}})
	}
}

// MeetSigned takes a host that a reflector has signed for, and that sends from its own address. The table
// takes it only if it joined after the cursor, so it is none whose removal this host has heard of.
// The reflector must be in the roster, or have an id above all that the roster knows, and so have been added since.
func (s *Speaker) MeetSigned(h route.Host, reflector uint32, from netip.AddrPort, now time.Duration) {
	isNotOlder := func(m roster.Member) bool { return m.ID >= reflector }
	addedSince := !slices.ContainsFunc(slices.Concat(s.roster.Reflectors, s.roster.RemovedReflectors), isNotOlder)
	if h.Addr == from && (s.index(reflector) != none || addedSince) && s.NeedsCredential(from, now) {
		s.table.Welcome([]route.Host{h})
	}
}

// HearUp takes the word of a host whose packets are taken, unless a reflector says who is up.
func (s *Speaker) HearUp(m *wire.HostsUp, from netip.AddrPort) {
	if _, known := s.table.HostAt(from); known && s.ready && !s.hasSoundReport() {
		s.table.HearUp(m)
	}
}

func (s *Speaker) hasSoundReport() bool {
	return slices.ContainsFunc(s.verdicts, func(v *wire.Verdicts) bool { return v != nil && v.Sound })
}

// HearHosted takes the word of a host whose packets are taken, unless a reflector keeps the table current.
func (s *Speaker) HearHosted(m *wire.HostedPrefixes, from netip.AddrPort, now time.Duration) {
	if _, known := s.table.HostAt(from); known && s.ready && !s.knowsEveryHost(now) {
		s.table.HearHosted(m)
	}
}

func (s *Speaker) knowsEveryHost(now time.Duration) bool {
	return s.Fed(now) && s.table.Cursor() >= s.feedReached()
}
