// Package host is the agent that runs on every server: the sockets and timers
// around a speaker, a table and a data plane.
package host

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/dataplane"
	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/liveness"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
	"github.com/kestrel-mobile/perch/probe"
)

// Config describes a host.
type Config struct {
	Node      *node.Dir
	Dataplane dataplane.Kind
	Listen    netip.AddrPort // for packets; sessions are dialled from its IP
	Probe     netip.AddrPort
	Metrics   string // where to serve package monitor; nowhere if empty
	RunDir    string // in memory, where it outlasts the agent and not a boot; none if empty
	CacheDir  string // on disk, for a copy of the table; none if empty
	Timeline  int    // how many events to remember
	Logger    *slog.Logger
}

type agent struct {
	Config
	started time.Time
	plane   dataplane.Plane
	adrift  chan int            // wakes seekRoster, with the size of the fleet
	poll    chan int            // wakes pollRoster, likewise
	called  chan netip.AddrPort // and has it ask that server too
	edits   savedEdits

	mu        sync.Mutex
	table     *fib.Table
	speaker   *speaker.Speaker
	pinger    *speaker.Pinger
	podParts  wire.PodJoiner
	check     selfCheck
	signed    []byte // this host's address, once a credential has needed it
	floor     floorFile
	timeline  timeline
	outbox    session.Outbox
	feedWatch feedWatch
	heardAt   time.Duration // the last message from any reflector
	reachedAt time.Duration // the last dial that any reflector answered
	lost      bool          // the log has said that there has been none for long
}

// Run forwards packets until ctx ends.
func Run(ctx context.Context, config Config) error {
	id := config.Node.Identity
	members, _ := config.Node.Roster()
	self := route.HostID(id.ID)
	a := &agent{Config: config, started: time.Now(), adrift: make(chan int), poll: make(chan int), called: make(chan netip.AddrPort, 1), table: fib.New(self, rand.Uint64())}
	a.table.PortMask = route.NewPortMask(config.Node.ClusterID())
	a.speaker = speaker.New(self, a.table, members)
	a.speaker.Version = settings.Version()
	a.speaker.HoldPod(config.Node.StartingPods(config.Logger).Of(self))
	var err error
	if a.floor, err = openFloor(config.RunDir, ownerOf(config.Node, node.BootID())); err != nil {
		a.Logger.Warn("cannot note how far this host has come, so after a restart it will need a leader to get ready: see to --run-dir", "error", err)
	}
	a.speaker.Recall(a.floor.seq(), 0)
	a.speaker.RecallHistory(a.floor.history())
	a.table.RecallListedEpoch(a.floor.listedEpoch())
	if held := a.speaker.History(); held.Step() != 0 {
		a.Logger.Info("an earlier agent has run since the boot, and this one takes nothing older than what that held", "seq", held.Seq, "run-dir", config.RunDir)
	}
	a.edits.load(config.Node.Path, ownerOf(config.Node, ""))
	a.speaker.RecallSaved(a.edits.intact())
	if config.CacheDir != "" {
		cache := newCacheFile(config.CacheDir)
		a.readCache(cache)
		go a.keepCache(ctx, cache)
	}
	a.pinger = speaker.NewPinger(a.table, rand.Uint64, a.credential) // which is ChaCha8, and cannot be predicted
	a.check.tunnel = speaker.NewTunnelCheck(a.table, rand.Uint64)
	a.check.pairs = speaker.NewPairCheck(a.table, rand.Uint64)
	if config.Timeline > 0 {
		a.timeline.ring = make([]event, config.Timeline)
		a.table.Timeline = a.timeline.record
	}
	plane, err := dataplane.Open(config.Dataplane,
		dataplane.Config{Self: self, Listen: config.Listen, Probe: config.Probe, ProbeKey: config.Node.ProbeKey, Logger: config.Logger, NoProbe: a.takeCall}, a)
	if err != nil {
		return err
	}
	a.plane = plane
	defer plane.Close()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { monitor.Serve(ctx, config.Metrics, a, a.Logger) })
	dialer := session.Dialer{Credentials: config.Node.Credentials, From: config.Listen.Addr()}
	tasks.Go(func() { renew.Keep(ctx, config.Node, renew.Upstream(config.Node, dialer), a.Logger) })
	tasks.Go(func() { a.dial(ctx, dialer) })
	tasks.Go(func() { a.seekRoster(ctx, dialer) })
	tasks.Go(func() { a.pollRoster(ctx) })
	defer a.keepEdits(ctx)()
	go a.tellLibvirt(ctx)
	ticks := time.Tick(liveness.Keepalive)
	for n := id.ID; ; n++ { // from the id, so that the agents of a lab do not all tidy at once
		select {
		case <-ticks:
			a.step(a.tick)
			a.plane.Follow()
			if checked, ok := plane.(dataplane.Checked); ok {
				a.checkForwarding(checked)
			}
			if n%tidyEvery == 0 && a.loaded() {
				tidy()
			}
		case <-ctx.Done():
			return nil
		}
	}
}

func (a *agent) tick(now time.Duration) {
	a.speaker.SetExpiry(a.Node.Expires())
	a.speaker.Tick(now)
	a.checkLost(now)
	if a.speaker.Adrift() {
		select {
		case a.adrift <- a.table.FleetSize():
		default: // it is still trying
		}
		select {
		case a.poll <- a.table.FleetSize():
		default:
		}
	}
}

// step runs the protocol under the lock, and then sends what it queued.
func (a *agent) step(do func(now time.Duration)) {
	var few [5]*session.Conn // one for each reflector, so that a step allocates nothing
	a.mu.Lock()
	now := time.Since(a.started)
	held := a.speaker.History().Checkpoint
	do(now)
	// Both are noted before any packet can go by what it has learnt.
	if history := a.speaker.History(); history.Checkpoint != held {
		a.floor.setHistory(history)
	}
	if a.speaker.Ready() {
		a.floor.raise(a.table.Highest())
		a.floor.raiseListedEpoch(a.speaker.ListedEpoch())
	}
	a.feedWatch.update(a.speaker.Fed(now), a.speaker.HasFeed())
	conns := a.outbox.Take(few[:0])
	a.mu.Unlock()
	for _, conn := range conns {
		conn.Flush()
	}
}

// loaded reports whether the agent is ready, and its table has let go of the snapshot that it came in.
func (a *agent) loaded() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.speaker.Ready() && !a.table.Packed()
}

// answer replies to a control server's question, which a reflector has passed on.
func (a *agent) answer(q *wire.Query) *wire.Answer {
	answer := a.describe(q)
	if q.About == wire.AboutAddress {
		answer.Entry.Guest = a.guestDrops(q.Key)
	}
	if q.About == wire.AboutRoutes && len(wire.Encode(answer)) > wire.LargestAnswer { // the reflector would hang up
		answer.LeaveOutTable()
	}
	return answer
}

func (a *agent) describe(q *wire.Query) *wire.Answer {
	a.mu.Lock()
	defer a.mu.Unlock()
	var answer *wire.Answer
	switch q.About {
	case wire.AboutAddress:
		answer = &wire.Answer{Cursor: a.table.Cursor(), Entry: a.table.Entry(q.Key)}
		answer.Entry.Probe = a.Probe
		answer.Entry.StandIn = a.Dataplane == dataplane.KindUDP
	case wire.AboutTimeline:
		answer = &wire.Answer{Cursor: a.table.Cursor()}
		answer.First, answer.Events = a.timeline.after(q.After)
	default: // only these cost a pass over the table
		answer = a.table.Describe(q.About == wire.AboutRoutes)
	}
	answer.ID, answer.Reached, answer.Ready = q.ID, true, a.speaker.Ready()
	answer.Malformed, answer.Foreign = a.plane.Dropped()
	answer.Feed = a.speaker.Feed()
	answer.Edge = a.speaker.FeedEdge()
	answer.Clock = uint64(time.Now().UnixNano())
	return answer
}

// Locked implements dataplane.Agent.
func (a *agent) Locked(do func(*fib.Table, *speaker.Speaker, time.Duration)) {
	a.step(func(now time.Duration) { do(a.table, a.speaker, now) })
}

// Forward implements dataplane.Router.
func (a *agent) Forward(tenant route.TenantID, dst netip.Addr, slot route.Slot) fib.Decision {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.speaker.Ready() {
		return fib.Decision{Result: probe.NotReady}
	}
	return a.table.ForwardFlow(tenant, dst, slot)
}

// Receive implements dataplane.Router.
func (a *agent) Receive(tenant route.TenantID, dst netip.Addr, slot route.Slot, from netip.AddrPort, relayed bool) (fib.Decision, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.speaker.Ready() {
		return fib.Decision{Result: probe.NotReady}, true
	}
	sender, ok := a.table.HostAt(from)
	return a.table.ReceiveFlow(tenant, dst, slot, sender, relayed), ok && !a.table.MayBeLockedOut(sender)
}
