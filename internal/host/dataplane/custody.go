package dataplane

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/kernel/firewall"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/probe"
)

// This file keeps each port's flows with the VM that they belong to. It goes by state, which is in the kernel (firewall.Owner):
// flows whose VM is not here are owed to the host that its route leads to, however late that comes and whichever agent sees it.

const (
	// confirmationDelay bounds how long the old host keeps from confirming a move until the flows have arrived.
	confirmationDelay = 20 * time.Millisecond
	// keepUnclaimed is how long flows are kept that no host takes. A host cannot tell a VM that has stopped from one that is parked, or whose port is late.
	keepUnclaimed = time.Hour
	// acceptFor is how long after a VM's arrival its flows are taken, unless the last of them has come.
	// A stolen host could otherwise plant one at any time.
	acceptFor = 10 * time.Minute

	sweepEvery = time.Minute
)

// A resident is a VM that gets its packets on this host.
type resident struct {
	firewall.VM
	groups route.Groups
	epoch  route.Epoch // of its last change
	isNew  bool        // that was its start, so it has not run anywhere else
}

// A holding is the flows that the kernel has for one port.
type holding struct {
	resident           // as it last was
	left     time.Time // when the VM was first missed; zero while it is here
	// mayHaveMoved is true if the VM's route has led to another host since it was last here, or if an earlier agent left the flows.
	mayHaveMoved bool

	sendingTo netip.Addr
	stop      context.CancelFunc // ends that sending
}

// A flowKeeper is a kernel whose flows follow their VMs.
type flowKeeper struct {
	*kernel.Kernel
	*handovers
	agent        Agent
	foundInFleet sync.Map // from a sender's address to the time at which the table last had it

	// The follower's goroutine sets these in NoteVMs, for the plan that it then applies.
	planned  map[route.Port]resident
	movedTo  map[firewall.VM]netip.Addr // of holdings whose VMs are not planned
	portMask route.PortMask
	// followsPrevious holds for the first plan after an upgrade. Owners may be left from before a way back, and have missed flows since.
	followsPrevious bool

	mu       sync.RWMutex // read-locked during an import, so no flow comes after its VM's have been sent on
	holdings map[route.Port]*holding
}

func keepFlows(k *kernel.Kernel, config Config, agent Agent, send func(netip.Addr, []byte) error) *flowKeeper {
	f := &flowKeeper{Kernel: k, agent: agent, followsPrevious: k.IsUpgrading(), holdings: map[route.Port]*holding{}}
	f.handovers = newHandovers(config, send, f.take)
	k.BeforeWiring = f.arrive
	return f
}

// start begins the upkeep. It calls wake when NoteVMs has more to look at.
func (f *flowKeeper) start(wake func()) {
	f.running.Go(func() {
		for more := true; more; more = sleep(f.ctx, sweepEvery) {
			err := f.review()
			wake()
			if err := errors.Join(err, f.SweepFlows()); err != nil {
				f.config.Logger.Warn("cannot free the memory of flows that have ended", "error", err)
			}
		}
	})
}

func (f *flowKeeper) Close() error {
	f.handovers.close()
	return f.Kernel.Close()
}

// review takes on the flows that an earlier agent has left, and gives up those that no host will want.
func (f *flowKeeper) review() error {
	began := time.Now()
	owners, err := f.Flows().Owners()
	f.mu.Lock()
	defer f.mu.Unlock()
	for vm, flows := range owners {
		h := f.holdings[vm.Port]
		if h == nil {
			if owner, still := f.Flows().Owner(vm.Port); still {
				f.holdings[vm.Port] = &holding{resident: resident{VM: owner.VM}, mayHaveMoved: true}
			}
		} else if away := began.Sub(h.left); h.VM == vm && !h.left.IsZero() && (away > keepUnclaimed || away > sweepEvery && flows == 0) {
			err = errors.Join(err, f.release(h))
		}
	}
	return err
}

func (f *flowKeeper) release(h *holding) error {
	h.stopSending()
	delete(f.holdings, h.Port)
	return f.Flows().Disown(h.Port)
}

func (h *holding) stopSending() {
	if h.stop != nil {
		h.stop()
	}
	h.sendingTo = netip.Addr{}
}

// NoteVMs is called under the agent's lock, with the table that the next plan is made from.
func (f *flowKeeper) NoteVMs(table *fib.Table) {
	f.planned = make(map[route.Port]resident, len(f.planned))
	f.movedTo = map[firewall.VM]netip.Addr{}
	f.portMask = table.PortMask
	for k, port := range table.Ports() {
		if tenant, known := table.Tenant(k.Tenant()); known {
			started, placed := table.Started(k)
			vm := firewall.VM{Port: table.PortMask.Flip(port), Tenant: tenant.ID, Addr: tenant.Addr(k).As4(), Started: started}
			f.planned[vm.Port] = resident{vm, table.Groups(k), placed.Epoch(), placed == cmp.Or(started, route.Seq(port))}
		}
	}
	f.mu.RLock()
	defer f.mu.RUnlock()
	for port, h := range f.holdings {
		if f.planned[port].VM == h.VM {
			continue
		}
		if where := table.Forward(h.Tenant, netip.AddrFrom4(h.Addr)); where.Result == probe.Forwarded {
			f.movedTo[h.VM] = where.Addr.Addr()
		}
	}
}

// arrive gives a port that is about to be wired to its VM.
func (f *flowKeeper) arrive(w mirror.Wiring) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.own(f.planned[w.Port], true)
}

// takeOver returns the next owner of a port's flows, and whether those that it has are another VM's. If there is no owner, last is zero.
// If stayed, the VM has run on no other host since last was written: it was parked, or its port was down.
func (vm resident) takeOver(last firewall.Owner, arrives, stayed bool) (next firewall.Owner, areAnothers bool) {
	switch {
	case last.VM == vm.VM:
		next = last
	case last.Port == 0: // the previous release noted no owners, and only a start that names a port can follow another VM there
		areAnothers = arrives && vm.Started != 0
		next.HasAll = arrives && vm.isNew
	case last.Tenant == vm.Tenant && last.Addr == vm.Addr && last.Epoch < vm.Started.Epoch(): // a restore has lost the VM, and this start brings its guest back
	default:
		areAnothers = true
		next.HasAll = vm.isNew
	}
	next.VM = vm.VM
	next.Epoch = vm.epoch
	if (arrives || areAnothers) && !vm.isNew {
		stayed = stayed && last.VM == vm.VM
		next.HasAll = stayed && last.HasAll
		next.HandedOver = stayed && last.AwaitsNone()
		next.AcceptFor(acceptFor) // even if it stayed, as the feed may have passed over a short move
	}
	next.HasAll = next.HasAll && !vm.groups.Untracked()
	return next, areAnothers
}

// own makes a VM the owner of its port's flows, having deleted any that are another VM's.
func (f *flowKeeper) own(vm resident, arrives bool) error {
	last, _ := f.Flows().Owner(vm.Port)
	last.HasAll = last.HasAll && !f.followsPrevious
	h := f.holdings[vm.Port]
	owner, areAnothers := vm.takeOver(last, arrives, h != nil && !h.mayHaveMoved)
	if areAnothers {
		if err := f.Flows().Clear(vm.Port); err != nil {
			return err
		}
	}
	if err := f.Flows().SetOwner(owner); err != nil {
		return err
	}
	if h != nil {
		h.stopSending()
	}
	f.holdings[vm.Port] = &holding{resident: vm}
	return nil
}

// FollowVMs is called once the kernel has the plan, with the ports that are then wired.
func (f *flowKeeper) FollowVMs(wired map[route.Port]bool) error {
	awaited, err := f.compare(wired)
	deadline := time.Now().Add(confirmationDelay)
	for _, done := range awaited {
		select {
		case <-done:
		case <-time.After(time.Until(deadline)):
		}
	}
	return err
}

// compare returns the ends of the handovers that it has begun for VMs in groups. An open VM gets its replies without its flows.
func (f *flowKeeper) compare(wired map[route.Port]bool) (awaited []<-chan struct{}, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for port, vm := range f.planned {
		h := f.holdings[port]
		if wired[f.portMask.Flip(port)] && (h == nil || h.resident != vm || !h.left.IsZero()) {
			err = errors.Join(err, f.own(vm, false))
		}
	}
	f.followsPrevious = false
	for port, h := range f.holdings {
		if f.planned[port].VM != h.VM && h.left.IsZero() {
			h.left = time.Now()
		}
		if to := f.movedTo[h.VM]; to != h.sendingTo {
			h.stopSending()
			if !to.IsValid() {
				continue
			}
			if done := f.sendOn(h, to); h.groups != 0 {
				awaited = append(awaited, done)
			}
		}
	}
	return awaited, err
}

// sendOn begins to hand a holding over, and releases it once a host has all.
func (f *flowKeeper) sendOn(h *holding, to netip.Addr) <-chan struct{} {
	ctx, stop := context.WithCancel(f.ctx)
	h.sendingTo, h.stop = to, stop
	h.mayHaveMoved = true
	vm, done := h.VM, make(chan struct{})
	f.running.Go(func() {
		defer close(done)
		defer stop()
		owner, _ := f.Flows().Owner(vm.Port)
		owner.VM = vm
		owner.HandedOver = owner.AwaitsNone()
		flows, err := f.Flows().Export(vm.Port)
		if err == nil {
			err = f.handOver(ctx, to, formatAt(f.agent.Level()), owner, flows)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		if err := errors.Join(err, f.release(h)); err != nil && len(flows) > 0 {
			f.config.Logger.Warn("cannot hand over the flows of a VM that has left. If it has moved, it gets no replies in a flow until it next sends", "port", vm.Port.Name(), "to", to, "error", err)
		}
	})
	return done
}

// take imports flows, if they are from a host of the fleet, and for a VM that has just come here.
func (f *flowKeeper) take(p parcel) (taken bool) {
	if !f.isOfFleet(p.from) {
		return false
	}
	if !f.importFlows(p) {
		return false
	}
	if !p.isLast() {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	owner, expected := f.expects(p)
	owner.HasAll = owner.HasAll || p.owner.HasAll && expected && !f.holdings[owner.Port].groups.Untracked()
	owner.HandedOver = owner.HandedOver || p.owner.HandedOver
	owner.AcceptFor(stragglersTime)
	return expected && f.Flows().SetOwner(owner) == nil
}

// isOfFleet asks the table about a host only ten times a second, or the importers would spend half their time queueing for the agent's lock.
func (f *flowKeeper) isOfFleet(host netip.AddrPort) (is bool) {
	if at, found := f.foundInFleet.Load(host); found && time.Since(at.(time.Time)) < time.Second/10 {
		return true
	}
	f.agent.Locked(func(table *fib.Table, _ *speaker.Speaker, _ time.Duration) { _, is = table.HostAt(host) })
	if is {
		f.foundInFleet.Store(host, time.Now())
	}
	return is
}

// stragglersTime is acceptFor once one host has sent all that it had. After quick moves, another may have more.
const stragglersTime = 15 * time.Second

func (f *flowKeeper) importFlows(p parcel) (imported bool) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	_, expected := f.expects(p)
	return expected && f.Flows().Import(p.head.Port, p.flows) == nil
}

func (f *flowKeeper) expects(p parcel) (owner firewall.Owner, expected bool) {
	h := f.holdings[p.head.Port]
	if h == nil || !h.left.IsZero() || h.Tenant != p.head.Tenant || h.Addr != p.head.Addr || p.namesOwner && p.owner.VM != h.VM {
		return owner, false
	}
	owner, _ = f.Flows().Owner(h.Port)
	return owner, owner.Accepts()
}
