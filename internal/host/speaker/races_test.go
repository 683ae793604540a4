package speaker

import (
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/harness/scripttest"
	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// All of the tenant's first 4,096 addresses are in host 1's block.
var blue = route.Tenant{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 4}

// A script is host 2 of four, with the reflectors 1 and 2. It prefers reflector 1.
// Each VM is named by the seq that placed it, which is also its port and the offset of its address.
type script struct {
	*Speaker
	now        time.Duration
	sent       []string
	checkpoint Checkpoint
}

// TestRaces plays each file in testdata. A line is a step and, after an arrow, the
// step's answer and all that the host sends for it. R is a reflector, and each VM a seq.
//
//	Sessions:
//	  connect R    disconnect R    arriving R    roster R VERSION R...    history R SEQ BRANCH...
//	  keepalive R CURSOR DUE INTENT [current]    confirmed R SEQ
//	  report R HOST... [unsound] [partial] [uninformed]
//	VMs and routes:
//	  greet R THROUGH VM...    run R VM    stop R SEQ VM    leave R SEQ VM    snapshot R TO
//	  update R FROM TO VM... [confirm] [backup]    pending routes to host 3, or with [announced] their confirmations
//	  excuse R VERSION VM...
//	The host:
//	  boot (to ready, with both sessions)    wait MS    idle MS (with keepalives)    tick    expires SECONDS
//	  recall SEQ    kernel    checkpoint    applied VM... (those with no port)    assume HOST...
//	Questions:
//	  ready    feed    packet VM
func TestRaces(t *testing.T) {
	scripttest.Run(t, func(*testing.T) func(string) string { return newScript().do })
}

func newScript() *script {
	return &script{Speaker: New(2, fib.New(2, 0), rosterOf(0, 1, 2)), now: time.Minute}
}

func rosterOf(version route.Seq, ids ...route.Seq) roster.Roster {
	r := roster.Roster{Version: uint64(version)}
	for _, id := range ids {
		r.Reflectors = append(r.Reflectors, roster.Member{ID: uint32(id), Name: fmt.Sprint(id)})
	}
	return r
}

// do plays steps, which semicolons separate, and returns what came of the last.
func (s *script) do(steps string) string {
	for step := range strings.SplitSeq(steps, ";") {
		s.sent = nil
		s.play(strings.Fields(step))
	}
	if len(s.sent) == 0 {
		return "nothing"
	}
	return strings.Join(s.sent, ", ")
}

func (s *script) say(format string, args ...any) {
	s.sent = append(s.sent, fmt.Sprintf(format, args...))
}

func keyOf(vm route.Seq) route.Key { return route.KeyOf(blue.ID, uint32(vm)) }

func hostsOf(ids []route.Seq) (hosts route.HostSet) {
	for _, id := range ids {
		hosts.Add(route.HostID(id))
	}
	return hosts
}

func (s *script) play(words []string) {
	var n []route.Seq
	for _, word := range words {
		if x, err := strconv.Atoi(word); err == nil {
			n = append(n, route.Seq(x))
		}
	}
	switch words[0] {
	case "boot":
		s.do("connect 1; connect 2; greet 1 1; greet 2 1; keepalive 1 1 0 1; keepalive 2 1 0 1; confirmed 1 1; snapshot 1 1; report 1 1 2 3 4; report 2 1 2 3 4")
	case "connect":
		s.Connect(uint32(n[0]), link{s, n[0]}, s.now)
	case "disconnect":
		s.Disconnect(uint32(n[0]), s.now)
	case "arriving":
		s.Arriving(uint32(n[0]), 0, s.now)
	case "recall":
		s.Recall(n[0], s.now)
	case "wait":
		s.now += time.Duration(n[0]) * time.Millisecond
	case "idle":
		for range n[0] {
			s.now += time.Millisecond
			for i, session := range s.sessions {
				if session != nil {
					s.Receive(s.roster.Reflectors[i].ID, new(session.latest), s.now)
				}
			}
		}
	case "tick":
		s.Tick(s.now)
	case "expires":
		s.SetExpiry(time.Unix(int64(n[0]), 0))
	case "kernel":
		s.Defer()
	case "checkpoint":
		s.checkpoint = s.Checkpoint()
	case "applied":
		s.Applied(s.checkpoint, func(p route.Port) bool { return !slices.Contains(n, route.Seq(p)) })
	case "assume":
		s.Assume(hostsOf(n), nil)
	case "ready":
		s.say("%v", s.Ready())
	case "feed":
		s.say("%q of %d", s.Feed(), s.Sessions())
	case "packet":
		if d := s.table.Forward(blue.ID, blue.Addr(keyOf(n[0]))); d.Next != 0 {
			s.say("to %d", d.Next)
		} else {
			s.say("%v", d.Result)
		}
	default:
		if err := s.Receive(uint32(n[0]), message(words, n[1:]), s.now); err != nil {
			s.say("error")
		}
	}
}

func message(words []string, n []route.Seq) wire.Message {
	flag := func(name string) bool { return slices.Contains(words, name) }
	assign := func(action wire.Action, seq, vm route.Seq) wire.Assignment {
		return wire.Assignment{Key: keyOf(vm), Seq: seq, Action: action, Port: route.Port(vm)}
	}
	switch words[0] {
	case "roster":
		return &wire.Roster{Roster: rosterOf(n[0], n[1:]...)}
	case "history": // each branch has ten seqs
		m := &wire.Checkpoint{Checkpoint: route.Checkpoint{Seq: n[0], Branch: uint64(n[len(n)-1])}}
		for i, id := range n[1:] {
			m.Branches = append(m.Branches, route.Branch{ID: uint64(id), After: route.Seq(10 * i)})
		}
		return m
	case "keepalive":
		return &wire.Keepalive{Cursor: n[0], Due: n[1], Intent: n[2], Current: flag("current")}
	case "confirmed":
		return &wire.Confirmed{Seq: n[0]}
	case "report":
		return &wire.Verdicts{Sound: !flag("unsound"), Informed: !flag("uninformed"), Complete: !flag("partial"), Up: hostsOf(n)}
	case "greet":
		m := &wire.Assign{Through: n[0], Greeting: true, Whole: true, Block: 2}
		for _, vm := range n[1:] {
			m.VMs = append(m.VMs, assign(wire.Run, vm, vm))
		}
		return m
	case "run", "leave", "stop":
		action := wire.Action(slices.Index([]string{"run", "leave", "stop"}, words[0]))
		return &wire.Assign{Through: n[0], VMs: []wire.Assignment{assign(action, n[0], n[len(n)-1])}}
	case "snapshot":
		u := &wire.Update{To: n[0], Snapshot: true, Objects: route.ObjectsOf([]route.Tenant{blue}, nil)}
		for h := range route.HostID(4) {
			u.Objects = append(u.Objects, route.Host{ID: h + 1, Seq: 1, Addr: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(h+1)), Block: route.Share(h + 1)}.Object())
		}
		return u
	case "update":
		u := &wire.Update{From: n[0], To: n[1], Confirm: flag("confirm"), Backup: flag("backup")}
		for _, vm := range n[2:] {
			r := route.Route{Key: keyOf(vm), Seq: vm, Host: 3, State: route.Owed}
			if flag("announced") {
				r = r.Confirmed()
			}
			u.Routes.Add(r)
		}
		return u
	case "excuse":
		return &wire.Update{Excuses: &wire.SeqChanges{Version: uint64(n[0]), Whole: true, Add: n[1:]}}
	}
	panic("no such step: " + words[0])
}

// A link notes in a few words what the host sends to one reflector.
type link struct {
	*script
	reflector route.Seq
}

func (l link) Backlog() int     { return 0 }
func (link) Level() level.Level { return level.Highest }
func (l link) Abort(error)      { l.say("%d: hang up", l.reflector) }

func (l link) Queue(frame []byte) {
	m, err := new(wire.Decoder).Decode(frame)
	if err != nil {
		panic(err)
	}
	l.say("%d: %s", l.reflector, describe(m))
}

func describe(m wire.Message) string {
	when := func(set bool, text string) string { return map[bool]string{true: text}[set] }
	switch m := m.(type) {
	case *wire.Open:
		return fmt.Sprint("open ", m.Cursor)
	case *wire.Progress:
		return fmt.Sprintf("progress %d/%d", m.Settled, m.Cursor) + when(!m.Ready, " not ready") + when(m.Excuses != 0, fmt.Sprint(" by ", m.Excuses))
	case *wire.Announce:
		return "announce " + seqsOf(m.Routes) + when(len(m.Withdrawn) > 0, " withdraw "+seqsOf(m.Withdrawn)) + when(m.Greeting && m.Block == 2, " and block")
	case *wire.Subscribe:
		return when(m.On, fmt.Sprint("subscribe ", m.Cursor)) + when(!m.On, "unsubscribe")
	case *wire.Refresh:
		if m.Summary {
			return "refresh by summary"
		}
		return "refresh " + seqsOf(m.Pending) + when(m.Excused, " excused") + when(m.Snapshot, " or a snapshot")
	case *wire.Ports:
		return fmt.Sprint("no port ", m.Unwired)
	}
	return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T", m), "*wire."))
}

func seqsOf(placements []route.Placement) string {
	if len(placements) > 9 {
		return fmt.Sprint(len(placements), " routes")
	}
	var seqs []route.Seq
	for _, p := range placements {
		seqs = append(seqs, p.Seq)
	}
	return fmt.Sprint(seqs)
}
