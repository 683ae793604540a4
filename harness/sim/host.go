package sim

import (
	"net/netip"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A host drives a speaker and a table, as package host does.
type host struct {
	*node
	id      route.HostID
	table   *fib.Table
	speaker *speaker.Speaker
	pinger  *speaker.Pinger
	askedBy uint32  // the reflector whose request for pings came last
	liar    bool    // it says that it has reached every host that it is asked to ping
	kernel  *kernel // nil for a stand-in

	memory route.Seq     // the highest that it has acted on since its machine booted
	held   route.Lineage // and the history
	caches [][]byte      // every state that its file has been in, if the world has disks
	pod    roster.Pod    // on its disk
	phase  time.Duration // sets its clock for redialling apart from those of other hosts
	asked  int           // control servers, for the roster

	removed bool
	touched bool              // by a fault, ever
	reached map[route.Key]int // the furthest it has been in each address's history, in any life
	// carriedOut is the seq up to which it has had every change to its VMs, in any life.
	carriedOut route.Seq
	// given has the last VM that helpers brought it for an address. That takes the packets of any earlier one.
	given map[route.Key]route.Seq

	reinstalls *host // the removed host whose address it has, if any
}

func (h *host) boot() {
	h.table = fib.New(h.id, h.Uint64())
	h.speaker = speaker.New(h.id, h.table, h.listed())
	h.phase = h.upTo(time.Hour)
	h.speaker.Recall(h.memory, h.now)
	h.speaker.RecallHistory(h.held)
	h.useDisk()
	h.pinger = speaker.NewPinger(h.table, h.pingRandom.Uint64, func() *wire.Credential { return new(wire.Credential) })
	if h.kernel != nil {
		h.kernel.busy = false
		h.speaker.Defer()
	}
	if h.groups != nil {
		h.readFirewall()
	}
	h.every(liveness.Keepalive, func() { h.speaker.Tick(h.now); h.program(); h.seekRoster() })
	h.speaker.HoldPod(h.pod)
	h.followRoster()
	h.followPod()
}

// seekRoster tries one control server at each tick, as a host of a small fleet does.
func (h *host) seekRoster() {
	if !h.speaker.Adrift() {
		return
	}
	known := h.listed().Controls
	c := h.everyControl[known[h.asked%len(known)].ID-1]
	if h.asked++; h.linked(h.node, c.node) && h.now >= c.frozenUntil {
		h.speaker.SetRoster(c.listed(), h.now)
		h.saveRoster()
	}
}

func (h *host) saveRoster() {
	if members := h.speaker.Roster(); members.Version > h.listed().Version {
		h.logf("%s has roster %d", h.name, members.Version)
		h.rosters = append(h.rosters, members)
		h.later(h.delay(), h.followRoster)
	}
}

// reboot is start, and a host also loses its memory.
func (n *node) reboot() {
	for _, h := range n.hosts {
		if h.node == n {
			h.memory, h.held = 0, route.Lineage{}
		}
	}
	n.start()
}

func (h *host) address() netip.AddrPort {
	if h.reinstalls != nil {
		return h.reinstalls.address()
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2 + byte(h.id>>8), byte(h.id)}), 4790)
}

func (h *host) followRoster() {
	for _, m := range h.listed().Reflectors {
		r := h.everyReflector[m.ID-1]
		if h.plainDials {
			h.dialPlainly(r)
		} else {
			h.keep(listener{r.node, &r.handshakes}, &directPath{host: h, to: r})
		}
	}
}

// serve runs a session with a reflector, through the edge with an id or speaker.Direct.
// If the host has one by another path, that goes on until a message has come by this one.
func (h *host) serve(reflector, edge uint32, e *end) handler {
	link := &announcer{end: e, host: h}
	proved := !h.speaker.HasSession(reflector)
	if proved {
		h.speaker.ConnectVia(reflector, edge, link, h.now)
	} else {
		h.later(liveness.Silence, func() {
			if !proved && !link.retired {
				e.Abort(nil)
			}
		})
	}
	var seen [][]byte // what may come a second time, out of order
	take := func(m wire.Message) {
		if !h.speaker.Uses(reflector, link) {
			return
		}
		forwarded := h.forwardedAddresses(m)
		if err := h.speaker.Receive(reflector, m, h.now); err != nil && !e.closed {
			h.failf("%s: %v", h.name, err)
		}
		h.carriedOut = max(h.carriedOut, h.table.Assigned(), h.table.Cursor())
		if h.held = h.speaker.History(); h.speaker.Ready() {
			h.memory = max(h.memory, h.table.Highest())
		}
		h.checkStillForwarded(forwarded)
		h.checkHost(h, m)
		h.program()
		h.saveRoster()
		h.savePod()
	}
	return handler{
		ended: func() {
			link.retired = true
			if h.speaker.Uses(reflector, link) {
				h.speaker.Disconnect(reflector, h.now)
			}
		},
		receive: func(m wire.Message, frame []byte) {
			if !proved {
				proved = true
				h.speaker.ConnectVia(reflector, edge, link, h.now)
			}
			if request, ok := m.(*wire.PingRequest); ok {
				h.ping(link, reflector, request)
				return
			}
			take(m)
			switch m.(type) {
			case *wire.Update, *wire.Assign:
				seen = append(seen, frame)
				if h.IntN(8) == 0 {
					again, _ := new(wire.Decoder).Decode(seen[h.IntN(len(seen))])
					take(again)
				}
			}
		},
	}
}

// An announcer is a host's link for one session. It lets the checks see what the host announces.
type announcer struct {
	*end
	host    *host
	retired bool // the session has ended, though a connection to an edge may go on
}

func (a *announcer) Queue(frame []byte) {
	if a.retired {
		return
	}
	m, _ := new(wire.Decoder).Decode(frame)
	switch m := m.(type) {
	case *wire.Announce:
		for _, p := range m.Routes {
			a.host.truth.announced[p] = true
			a.host.checkAnnounced(p)
		}
	case *wire.Refresh:
		a.host.refreshes++
	}
	a.end.Queue(frame)
}
