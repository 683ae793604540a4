// Package kernel is the edge at which a host agent programs Linux. It decides
// nothing about routes: package mirror says what to do, and this package does
// it, reads back what is there, and watches for ports and for changes by others.
//
// The eBPF program of package forward carries tenants' packets. This package attaches it (program.go)
// to each port (ports.go) and to the tunnel (tunnel.go), and fills its maps (tables.go). The tunnel's own
// packets are the host's, and an nftables filter (ruleset.go) guards those. See also docs/linux.md.
package kernel

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// ours is the protocol number of our rules, and the group of our tunnel.
const ours = 112

// Config says where a host takes and sends its tunnelled packets.
type Config struct {
	Listen netip.AddrPort // IPv4; the port is the same on every host
	Logger *slog.Logger
	// WiringTime, unless zero, is how long one Prepare, or one Apply, goes on with ports. Apply refuses the rest with ErrNoTime.
	WiringTime time.Duration

	pins pins // PinDir unless set
}

// Kernel programs the network namespace that it was opened in, and must be called from within that.
// Its methods are for one goroutine, but any may call Counters or receive from Events. See also YieldWith.
type Kernel struct {
	Config
	routing *socket
	lookups *socket // only for the questions that Linux answers without its lock on devices
	filter  *filter
	watch   *watch
	*program

	// BeforeWiring, if set, is called by Apply for each port that it is about to wire. An error refuses that port.
	BeforeWiring func(mirror.Wiring) error

	// inCharge is set by Setup. Until then nothing is changed, but for ports that appear.
	inCharge bool
	// foundDrift says that there is drift that Poll has yet to report.
	foundDrift bool

	wired     map[route.Port]wiredPort   // as the maps have them
	guarded   map[route.Port]guardedPort // the ports to which this agent has attached the program
	postponed map[route.Port]bool        // those that wait their turn; see guardSoon
	unfit     map[route.Port]error       // why the last Prepare could not guard a port
	guarding  time.Duration              // spent in guardSoon since the last Poll
	crowded   map[int32]device           // those on which other tools' programs have yet to be detached; see thinOut
	// portsUnsure says that the last listing of devices was interrupted, and may have missed a port.
	portsUnsure bool
	unguarded   []int32 // the ports that the last Poll found without the program
	// advertised is when every port last got a router advertisement.
	advertised time.Time
	// noGuard says that the last Poll did not find the guard.
	noGuard atomic.Bool
}

// Open connects to the kernel, loads the program, and begins to watch. It changes nothing that a packet meets.
func Open(cfg Config) (*Kernel, error) {
	k, err := connect(cfg)
	if err != nil {
		return nil, err
	}
	if !k.filter.seesRoutes {
		k.Logger.Warn("this kernel lacks CONFIG_NFT_FIB_IPV4, so a guest's second interface can pass for another host: set rp_filter=1 on its bridge")
	}
	if k.watch, err = startWatch(k.Listen.Addr(), k.routing.id, k.filter.id); err != nil {
		return nil, errors.Join(fmt.Errorf("watching the kernel: %w", err), k.Close())
	}
	if err := k.openMaps(); err != nil {
		return nil, errors.Join(err, k.Close())
	}
	if err := k.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("the kernel refuses Perch's eBPF program: %w", err), k.Close())
	}
	return k, nil
}

func connect(cfg Config) (*Kernel, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.pins == "" {
		cfg.pins = PinDir
	}
	routing, err := dial(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("cannot open a netlink socket (%w): allow the address family AF_NETLINK", err)
	}
	filter, err := dialFilter()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot reach nftables (%w): use a kernel with CONFIG_NF_TABLES", err), routing.Close())
	}
	lookups, err := dial(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, errors.Join(err, routing.Close(), filter.Close())
	}
	return &Kernel{
		Config: cfg, routing: routing, lookups: lookups, filter: filter, program: new(program), unfit: map[route.Port]error{},
		wired: map[route.Port]wiredPort{}, guarded: map[route.Port]guardedPort{}, postponed: map[route.Port]bool{}, crowded: map[int32]device{},
	}, nil
}

// CloseAllPorts makes the filter and the rules, and nothing else. It is for a boot, before
// VMs can start: it needs no network, and from then on a port passes nothing until it is wired.
func CloseAllPorts(cfg Config) error {
	if !cfg.Listen.Addr().Is4() {
		return fmt.Errorf("the Linux data plane cannot listen on %v: give this host's IPv4 address in the underlay", cfg.Listen.Addr())
	}
	k, err := connect(cfg)
	if err != nil {
		return err
	}
	defer k.Close()
	if err := k.filter.permitted(); err != nil {
		return err
	}
	if errors.Is(k.checkRouting(), errSkippedARelease) { // That release's filter closes ports too, and its running VMs need it.
		return nil
	}
	if _, err := k.ensureFilter(); err != nil {
		return err
	}
	_, err = k.ensureRules()
	return err
}

// Close leaves the kernel as it is, and forwarding.
func (k *Kernel) Close() error {
	if k.watch != nil {
		k.watch.stop()
	}
	return errors.Join(k.routing.Close(), k.lookups.Close(), k.filter.Close(), k.program.close())
}

// Events tells of ports that come and go, and of changes by others to what is ours.
func (k *Kernel) Events() <-chan Event { return k.watch.events }

// Setup makes or repairs what does not depend on the table, and reports whether an earlier Read must be repeated.
// It costs no packet: it changes nothing that is right, and replaces an earlier agent's program in one step.
func (k *Kernel) Setup() (changed bool, err error) {
	k.inCharge = true
	k.guarding = 0
	k.watch.drifted.Store(false)
	if err := errors.Join(k.settings.load(), k.detours.load(), k.tags.load()); err != nil {
		return false, err
	}
	for _, ensure := range []func() (bool, error){k.ensureFilter, k.ensureRules, k.ensureTunnel, k.ensurePorts, k.sweepRules} {
		made, err := ensure()
		changed = changed || made
		if err != nil {
			return changed, err
		}
	}
	return changed, errors.Join(k.setTags(), k.ensurePins(), k.ensureMTUs(), k.filter.sweepQuotable(), k.FollowUplinks())
}

// Poll is to be called every second, after Setup and Read. It sees to what Linux sends no notice of, and reports whether Setup is due.
func (k *Kernel) Poll() (drift bool, err error) {
	err = k.PollMaps() // before any yield, in which it may be called again
	k.guardPostponed()
	k.noGuard.Store(!k.filter.guarded())
	if !k.inCharge {
		return false, nil
	}
	tunnel := k.settings.entries[0].Tunnel
	if k.lacksProgram(tunnel) || k.lacksInspector(tunnel) || k.shutOut(tunnel) || k.pollPorts() {
		k.foundDrift = true
	}
	err = errors.Join(err, k.pollCrowded(), k.pollMTUs(), k.pollAdvertisements())
	drift = k.foundDrift
	k.foundDrift = false
	return drift, err
}

// PollMaps is the part of Poll that audits the maps and frees old rules. It does not take Linux's lock on devices.
// The next Poll to return reports any drift that it finds.
func (k *Kernel) PollMaps() error {
	if !k.inCharge {
		return nil
	}
	k.foundDrift = k.foundDrift || slices.ContainsFunc(k.tables.all(), anyAudited.drifted)
	return k.policies.collect(k.wired)
}

// Drifted reports whether Setup is due, though the Event or the Poll that says so may be yet to come.
func (k *Kernel) Drifted() bool { return k.foundDrift || k.watch.drifted.Load() }

// ErrNoTime says that nothing is wrong with a port, and that the next Apply may wire it.
var ErrNoTime = errors.New("other ports have taken the time for wiring")

// Prepare must come before Apply, which wires only ports that have the program. It attaches that to the ports which the steps wire.
func (k *Kernel) Prepare(steps []mirror.Step) {
	clear(k.unfit)
	began := time.Now()
	for _, s := range steps {
		if s.Op != mirror.Wire {
			continue
		}
		if err := k.prepare(s.Wiring.Port); err != nil {
			k.unfit[s.Wiring.Port] = err
		}
		if k.outOfTime(began) {
			return
		}
	}
}

func (k *Kernel) outOfTime(began time.Time) bool {
	return k.WiringTime > 0 && time.Since(began) > k.WiringTime
}

// Apply does steps in order, and returns once the kernel has them. A port that
// cannot be wired is named in refused, and holds up nothing. After any other
// failure, no step that had to wait for the failed one has been done. Ports are
// unwired even so: that can only lose packets, and a VM that has stopped must not send.
// So are those whose security groups could not be brought up to date.
func (k *Kernel) Apply(steps []mirror.Step) (refused map[route.Port]error, err error) {
	refused = make(map[route.Port]error)
	for len(steps) > 0 {
		n := 1
		for n < len(steps) && steps[n].Alongside(steps[n-1]) {
			n++
		}
		if err == nil || steps[0].Op == mirror.Unwire {
			err = errors.Join(err, k.applyAlike(steps[:n], refused))
		}
		if err != nil {
			err = errors.Join(err, k.closeUnenforced(steps[:n]))
		}
		steps = steps[n:]
	}
	return refused, err
}

// applyAlike does steps that have one Op, and need not wait for each other.
func (k *Kernel) applyAlike(steps []mirror.Step, refused map[route.Port]error) (err error) {
	switch steps[0].Op {
	case mirror.Wire:
		began := time.Now()
		for i, s := range steps {
			if i > 0 && k.outOfTime(began) {
				refused[s.Wiring.Port] = ErrNoTime
			} else if err := k.wire(s.Wiring, s.Groups); err != nil {
				refused[s.Wiring.Port] = err
			}
		}
		err = k.setTags()
	case mirror.Unwire:
		for _, s := range steps {
			if port := k.wired[s.Wiring.Port]; port.Wiring == s.Wiring {
				err = errors.Join(err, k.unwire(port))
			}
		}
		err = errors.Join(err, k.setTags())
	case mirror.SetIPv6:
		err = k.setIPv6(steps)
	case mirror.SetGroupSets:
		for _, s := range steps {
			err = errors.Join(err, k.noteDepartures(s.Tenant, *s.GroupSets))
		}
		err = errors.Join(err, k.tables.apply(steps))
	case mirror.Regroup:
		for _, s := range steps {
			err = errors.Join(err, k.regroup(s.Wiring, s.Groups))
		}
	case mirror.AddPeer, mirror.RemovePeer:
		err = errors.Join(k.changePeerIDs(steps), k.filter.changePeers(steps), k.changeMTUs(steps))
	default:
		err = k.tables.apply(steps)
	}
	return err
}
