// Package gateway runs in a VM that joins a tenant to a router. Linux forwards the packets there, and a stock BIRD speaks BGP.
// This package gives them the tenant's routes, and keeps the VM in the prefixes that lead out for just as long as it can carry packets.
// It knows the cluster only by the API. See docs/gateway.md.
//
// To announce takes evidence: a router, and a VM that is placed and listed. To leave takes none. And it changes only what it owns.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
)

const (
	// tick is how often BIRD is asked whether it has a router.
	tick = 200 * time.Millisecond
	// patience bounds each exchange with BIRD or the API, so that neither keeps the gateway from seeing to the other.
	patience = 2 * time.Second
	// drainPatience outlasts the 3 s in which every host learns of a change, and routerDelay is what a router gets to follow a withdrawal.
	drainPatience, routerDelay = 4 * time.Second, time.Second
	// rereadEvery is for a change that the stream of changes has not told of.
	rereadEvery = time.Minute
)

// Config says which VM this is, and where its BIRD is.
type Config struct {
	Tenant, VM string
	Prefix     string // the name of the prefix that leads out
	Prefix6    string // likewise for IPv6, which is carried only while that prefix exists
	Standby    bool   // the VM joins the prefix's standbys, and not its members
	BirdSocket string
	RoutesFile string // which BIRD's configuration includes
	StateDir   string // for what it last knew of the tenant
	Logger     *slog.Logger
}

func (c Config) role() role {
	if c.Standby {
		return standby
	}
	return member
}

// A gateway carries one family. It belongs to the goroutine that calls step.
type gateway struct {
	Config
	family family
	client *api.Client
	bird   *bird

	deadline *time.Timer // of the step, until its first read has ended: see withPatience

	tenant  tenant // as last read, perhaps by an earlier process; zero until then
	stale   bool   // it may have changed since
	memory  memory
	unsaved bool // memory may lack the latest tenant

	device   int   // the index of the VM's interface, or 0 if that cannot carry packets
	noDevice error // why not
	// foundAt is the VM's address when an interface here last had it.
	foundAt netip.Addr

	forwarded, announced table
	holes                holes
	rescanDue            bool // BIRD may have missed a change of announced

	peers    *peers                   // nil while there is no device
	requests map[netip.Addr]word      // each gateway's last stay or leave, until it has been told that it is out
	heardAt  map[netip.Addr]time.Time // when each last said either
	deafAt   time.Time                // when this gateway last could not have heard them

	host      ownHost
	port      ownPort
	foreign   foreigners
	inwardVMs map[string]bool // those of the inward prefixes and of any inside them, at the last read

	hadRouter bool
	trouble   string // what the log last said was wrong
}

// Run returns once ctx has ended and the gateway has tried to hand its traffic to the others.
// The client's connections should have AvoidTenant.
func Run(ctx context.Context, client *api.Client, config Config) error {
	if err := mayChangeRoutes(); err != nil {
		return err
	}
	b := &bird{socket: config.BirdSocket, file: config.RoutesFile}
	if err := b.writeFile(); err != nil {
		return fmt.Errorf("writing the file for BIRD, which --routes-file names: %w", err)
	}
	config6 := config
	config6.Prefix = config.Prefix6
	config6.Logger = config.Logger.With("family", "IPv6")
	changed4, changed6 := newNotices(), newNotices()
	var running sync.WaitGroup
	var err4, err6 error
	running.Go(func() { watch(ctx, client, config, changed4, changed6) })
	running.Go(func() { err4 = newGateway(client, b, config, ipv4).run(ctx, changed4) })
	running.Go(func() { err6 = newGateway(client, b, config6, ipv6).run(ctx, changed6) })
	running.Wait()
	return errors.Join(err4, err6)
}

func newGateway(client *api.Client, b *bird, config Config, f family) *gateway {
	g := &gateway{Config: config, family: f, client: client, bird: b, stale: true, deafAt: time.Now(),
		requests: map[netip.Addr]word{}, heardAt: map[netip.Addr]time.Time{},
		foreign:   foreigners{claims: map[netip.Addr]string{}},
		memory:    memory{file: filepath.Join(config.StateDir, "tenant"+f.suffix+".json"), owner: config.Tenant + "/" + config.VM + " in " + config.Prefix},
		forwarded: table{id: forwardingTable, family: f, nextHop: f.nextHop},
		holes:     holes{routes: table{id: forwardingTable, family: f, throws: true}},
		announced: table{id: announcedTable, family: f},
	}
	var err error
	if g.tenant, err = g.memory.load(); err != nil {
		g.Logger.Warn("starting with no memory of the tenant", "because", err)
	}
	return g
}

func (g *gateway) run(ctx context.Context, changed notices) error {
	defer func() { g.peers.close() }()
	ticks, rereads := time.Tick(tick), time.Tick(rereadEvery)
	for {
		hasRouter, err := g.bird.hasRouter(g.family)
		g.noteRouter(hasRouter)
		limit := out
		if hasRouter {
			limit = member
		}
		if g.isIdle() {
			err = nil
		}
		g.report(errors.Join(err, g.step(limit), g.unfit()))
		select {
		case <-changed.stale:
			g.stale = true
		case <-rereads:
			clear(g.foreign.claims)
			g.stale = true
		case <-ticks:
		case <-ctx.Done():
			return g.stop()
		}
		for range len(changed.vms) {
			g.noteVM(<-changed.vms)
		}
	}
}

// noteVM takes another VM's park, return or stop. A read would miss a stop if the VM has started again at its address.
func (g *gateway) noteVM(n vmNotice) {
	endsGateway := n.stopped && (g.tenant.Gateways[n.name].IsValid() || g.tenant.Foreign[n.name].IsValid())
	if endsGateway {
		delete(g.tenant.Gateways, n.name)
		delete(g.tenant.Peers, n.name)
		delete(g.tenant.Foreign, n.name)
	}
	g.stale = g.stale || endsGateway || g.inwardVMs[n.name]
}

// isIdle reports whether this is the gateway for IPv6, and the tenant is not known to want one.
func (g *gateway) isIdle() bool { return g.family == ipv6 && len(g.tenant.Exits) == 0 }

// refresh reads the tenant if it may have changed.
func (g *gateway) refresh(ctx context.Context) (err error) {
	if g.stale {
		err = g.read(ctx)
		g.stale = err != nil
		g.findDevice()
	}
	g.deadline = nil
	return err
}

// withPatience returns the context of a step. A read of the tenant takes several requests, so each answer to the step's first read renews its time.
func (g *gateway) withPatience() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(context.Background())
	deadline := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	g.deadline = deadline
	return ctx, func() {
		deadline.Stop()
		cancel(nil)
	}
}

func (g *gateway) noteAnswer() {
	if g.deadline != nil {
		g.deadline.Reset(patience)
	}
}

func (g *gateway) readVM(ctx context.Context, name string) (api.VM, error) {
	defer g.noteAnswer()
	return g.client.VM(ctx, g.Tenant, name)
}

// notices carry what the stream of changes has said to one family's gateway.
type notices struct {
	stale chan struct{} // the tenant must be read again
	vms   chan vmNotice
}

// A vmNotice says that a VM was parked, brought back or stopped. That matters only for a gateway, or a VM in a prefix.
type vmNotice struct {
	name    string
	stopped bool
}

func newNotices() notices { return notices{make(chan struct{}, 1), make(chan vmNotice, 256)} }

func (n notices) noteStale() {
	select {
	case n.stale <- struct{}{}:
	default:
	}
}

func (n notices) noteVM(vm vmNotice) {
	select {
	case n.vms <- vm:
	default:
		n.noteStale()
	}
}

// watch says when the tenant's prefixes, their VMs, or this VM may have changed.
func watch(ctx context.Context, client *api.Client, config Config, changed ...notices) {
	notify := func() {
		for _, n := range changed {
			n.noteStale()
		}
	}
	for ctx.Err() == nil {
		// Whatever ends the stream also fails the reads, which are logged.
		_ = client.Watch(ctx, api.Watch{Tenant: config.Tenant, Connected: func(string, uint64) { notify() }, Change: func(r api.Record) error {
			if r.Verb == api.PutPrefix || r.Verb == api.DeletePrefix || r.VM == config.VM {
				notify()
			} else if r.Verb == api.Stop || r.Verb == api.Park || r.Verb == api.Move && r.From == "" {
				for _, n := range changed {
					n.noteVM(vmNotice{r.VM, r.Verb == api.Stop})
				}
			}
			return nil
		}})
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

// step brings the prefixes and the routes in line with what the gateway can carry. It takes no greater role than limit.
func (g *gateway) step(limit role) error {
	ctx, cancel := g.withPatience()
	defer cancel()
	g.findDevice()
	if !g.canHear() {
		g.deafAt = time.Now()
	}
	notListening := g.talkToPeers(g.fitFor(limit))
	err := g.followAPI(ctx, limit)
	if !g.stale {
		err = errors.Join(err, g.checkHost(ctx), g.answerPeers(ctx), g.demoteSilentPeers(ctx))
	}
	return errors.Join(notListening, err, g.checkPort(), g.setRoutes(limit == member), g.save())
}

// findDevice looks for the VM's interface.
func (g *gateway) findDevice() {
	self, exists := g.tenant.Gateways[g.VM]
	g.device = 0
	g.noDevice = nil
	if exists {
		g.device, g.noDevice = deviceWith(self)
	}
	if !exists || g.device != 0 || errors.Is(g.noDevice, errDeviceDown) {
		g.foundAt = self
	}
}

// isInside is false until an interface has had the VM's address. This may be the wrong machine, so it then changes no prefix.
func (g *gateway) isInside() bool { return g.foundAt.IsValid() && g.foundAt == g.tenant.Gateways[g.VM] }

// fitFor returns the limit, or out if the VM has no interface to carry packets by.
func (g *gateway) fitFor(limit role) role {
	if g.device == 0 {
		return out
	}
	return limit
}

// unfit says what keeps the VM from carrying packets, apart from its router.
func (g *gateway) unfit() error {
	_, exists := g.tenant.Gateways[g.VM]
	switch {
	case len(g.tenant.Exits) > 0 && !exists:
		return fmt.Errorf("there is no VM %s/%s", g.Tenant, g.VM)
	case g.tenant.Parked:
		return fmt.Errorf("the VM %s/%s is parked", g.Tenant, g.VM)
	case g.host.down:
		return fmt.Errorf("the host of the VM %s/%s is down: other hosts do not reach it", g.Tenant, g.VM)
	case g.port.unwired:
		return fmt.Errorf("the host does not answer for %v: the VM %s/%s may have been parked or stopped", g.family.nextHop, g.Tenant, g.VM)
	}
	return g.noDevice
}

// isCutOff reports whether the VM is known to get none of the tenant's packets, though it may be in the exits.
func (g *gateway) isCutOff() bool { return g.tenant.Parked || g.host.down || g.port.unwired }

func (g *gateway) save() (err error) {
	if g.unsaved {
		err = g.memory.save(g.tenant)
		g.unsaved = err != nil
	}
	return err
}

// talkToPeers tells the other gateways whether this one can carry packets.
func (g *gateway) talkToPeers(limit role) (err error) {
	self := g.tenant.Gateways[g.VM]
	if g.peers != nil && (g.peers.self != self || g.peers.device != g.device) {
		g.peers.close()
		g.peers = nil
	}
	if g.peers == nil && g.device != 0 {
		g.peers, err = listenToPeers(self, g.device, g.Prefix)
	}
	state := stay
	if limit == out {
		state = leave
	}
	g.peers.tell(state, append(g.others(), g.foreign.toTell...))
	return err
}

// others returns the addresses of the other gateways.
func (g *gateway) others() []netip.Addr {
	self := g.tenant.Gateways[g.VM]
	return slices.DeleteFunc(slices.Collect(maps.Values(g.tenant.Gateways)), func(addr netip.Addr) bool { return addr == self })
}

// hearPeers takes in what the other gateways have said.
func (g *gateway) hearPeers() {
	others := g.others()
	for _, m := range g.peers.hear() {
		switch {
		case m.word == claim:
			g.hearClaim(m)
		case !slices.Contains(others, m.from): // it has been stopped since
		case m.word == stay || m.word == leave:
			g.hearState(m)
		case m.word == removed:
			g.hearRemoval(m.place)
		case m.word == gone:
			g.hearDeparture(m)
		case m.word == left && g.tenant.lists(g.VM):
			g.tenant.Exits[0] = with(g.tenant.Exits[0], g.VM, out)
			g.unsaved = true
			g.stale = true
		}
	}
	maps.DeleteFunc(g.requests, func(addr netip.Addr, _ word) bool { return !slices.Contains(others, addr) })
	maps.DeleteFunc(g.heardAt, func(addr netip.Addr, _ time.Time) bool { return !slices.Contains(others, addr) })
}

// hearState takes in another gateway's stay or leave.
func (g *gateway) hearState(m message) {
	g.requests[m.from] = m.word
	g.heardAt[m.from] = time.Now()
	g.host.notePeer(m.from)
	for name, addr := range g.tenant.Gateways {
		if addr != m.from {
			continue
		}
		if p := g.tenant.Peers[name]; p == nil {
			g.tenant.Peers[name] = &peer{Removals: map[string]removal{}}
			g.unsaved = true
			g.stale = true // its prefixes are exits now
		} else if p.Demoted {
			p.Demoted = false
			g.unsaved = true
		}
		g.tellRemovals(name)
	}
}

// setRoutes routes the tenant's addresses to it and, if the gateway may, has BIRD announce them.
func (g *gateway) setRoutes(hasRouter bool) error {
	var all, served, holes []netip.Prefix
	if g.device != 0 {
		all, served = g.tenant.routes()
		holes = g.tenant.Holes
	}
	noHoles := g.holes.set(g.device, holes, g.tenant.Nested)
	_, notForwarded := g.forwarded.set(g.device, all)
	// Perch drops what a VM that is not in the prefix sends from outside, so only one that is may draw the router's packets.
	if !hasRouter || !g.tenant.lists(g.VM) || g.isCutOff() {
		served = nil
	}
	g.announced.setLastResort(g.mayBeCutOff())
	changed, notAnnounced := g.announced.set(g.device, served)
	if changed || g.rescanDue {
		g.rescanDue = g.bird.rescan(g.family) != nil // hasRouter reports what is wrong with BIRD
	}
	return errors.Join(noHoles, notForwarded, notAnnounced)
}

// stop loses no packet. The gateway first withdraws its routes and becomes a standby. As that it still
// carries what the router and other hosts send before they have heard, which once it is out would be dropped.
func (g *gateway) stop() error {
	if len(g.tenant.Exits) == 0 {
		return nil
	}
	if g.hadRouter && g.tenant.lists(g.VM) {
		err := g.drain()
		if err == nil {
			err = g.leaveUnaided()
		}
		g.report(err)
	}
	g.stale = true
	return errors.Join(g.step(out), g.dropIdleRoutes())
}

// dropIdleRoutes removes the routes of prefixes if the VM is in no exit, and so forwards nothing.
// They would go stale, and the next process may be of release 87a1b11d, which never removes them.
func (g *gateway) dropIdleRoutes() error {
	if g.device == 0 || slices.ContainsFunc(g.tenant.Exits, func(p api.Prefix) bool { return roleIn(p, g.VM) != out }) {
		return nil
	}
	_, err := g.forwarded.set(g.device, []netip.Prefix{g.tenant.CIDR})
	return errors.Join(err, g.holes.set(g.device, nil, false))
}

// leaveUnaided comes before the others are asked, since this process will not be there to hear what they took it out of.
func (g *gateway) leaveUnaided() error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return g.followAPI(ctx, out)
}

func (g *gateway) drain() error {
	ctx, cancel := context.WithTimeout(context.Background(), drainPatience)
	defer cancel()
	defer func(client *api.Client) { g.client = client }(g.client)
	g.client = g.client.Converged()
	err := errors.Join(g.setRoutes(false), g.followAPI(ctx, standby))
	g.bird.awaitWithdrawal(ctx, g.family) // thousands of routes take it a scan of the table
	time.Sleep(routerDelay)
	return err
}

func (g *gateway) noteRouter(has bool) {
	if has && !g.hadRouter {
		g.Logger.Info("a router gives BIRD routes")
	} else if !has && g.hadRouter {
		g.Logger.Warn("no router gives BIRD routes any more, so this gateway leaves the prefix")
	}
	g.hadRouter = has
}

// report logs a trouble once, however long it lasts.
func (g *gateway) report(err error) {
	trouble := ""
	if err != nil {
		trouble = err.Error()
	} else if !g.hadRouter && !g.isIdle() {
		trouble = "no BGP session has brought a route that BIRD can use: see 'birdc show protocols all' and 'birdc show route'"
	}
	if trouble != "" && trouble != g.trouble {
		g.Logger.Warn("waiting", "because", trouble)
	}
	g.trouble = trouble
}
