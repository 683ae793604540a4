// Package kernel is the edge at which a host agent programs Linux. It decides
// nothing about routes: package mirror says what to do, and this package does
// it, reads back what is there, and watches for ports and for meddling.
//
// A packet from a VM passes the filter (ruleset.go), is led by a rule to its
// tenant's table (rules.go), and there finds a route (routes.go) to another
// port (ports.go) or into the tunnel (tunnel.go). docs/linux.md shows the same
// with the commands that an operator would use to look.
package kernel

import (
	"errors"
	"fmt"
	"log/slog"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// ours is the protocol number of our routes and rules, and the group of our
// device. What does not bear it is never changed, unless it is in a tenant's table or leads to one.
const ours = 112

// Config says where a host takes and sends its tunnelled packets.
type Config struct {
	Listen netip.AddrPort // IPv4; the port is the same on every host
	Logger *slog.Logger
}

// Kernel programs the network namespace that it was opened in. Its methods are
// for one goroutine, but any may receive from Events.
type Kernel struct {
	Config
	routing *socket
	filter  *filter
	watch   *watch

	// tunnel is the index of our device, or zero if none has been seen.
	tunnel int32
	// inCharge is set by Setup. Until then nothing is changed.
	inCharge bool
	// littered says that the last Read found scraps, and left them.
	littered bool
	// gated says that the kernel has taken a gate, and gateless that it lacks what one needs.
	gated, gateless bool
	// reported holds what the last Read warned of, so that the next does not repeat it.
	reported map[finding]bool
}

// Open connects to the kernel and begins to watch it. It changes nothing.
func Open(cfg Config) (*Kernel, error) {
	k, err := connect(cfg)
	if err != nil {
		return nil, err
	}
	if !k.filter.seesRoutes {
		k.Logger.Warn("this kernel lacks CONFIG_NFT_FIB_IPV4, so a guest's second interface can pass for another host: set rp_filter=1 on its bridge")
	}
	if !k.filter.seesRealms {
		k.Logger.Warn("this kernel lacks CONFIG_IP_ROUTE_CLASSID, so the filter cannot tell Perch's routes from others: add no route to a VM's port or to " + Tunnel)
	}
	if k.watch, err = startWatch(k.Listen.Addr(), k.routing.id, k.filter.id); err != nil {
		return nil, errors.Join(fmt.Errorf("watching the kernel: %w", err), k.Close())
	}
	return k, nil
}

func connect(cfg Config) (*Kernel, error) {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	routing, err := dial(unix.NETLINK_ROUTE)
	if err != nil {
		return nil, fmt.Errorf("cannot open a netlink socket (%w): allow the address family AF_NETLINK", err)
	}
	filter, err := dialFilter()
	if err != nil {
		return nil, errors.Join(fmt.Errorf("cannot reach nftables (%w): use a kernel with CONFIG_NF_TABLES", err), routing.Close())
	}
	return &Kernel{Config: cfg, routing: routing, filter: filter}, nil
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
	return errors.Join(k.routing.Close(), k.filter.Close())
}

// Events tells of ports that come and go, and of changes by others to what is ours.
func (k *Kernel) Events() <-chan Event { return k.watch.events }

// Setup makes or repairs what does not depend on the table, and reports whether
// an earlier Read must be repeated. It changes nothing that is right, and so costs
// no packet. The tunnel is made last, as it must not take packets before the filter
// and the rules are there to stop them.
func (k *Kernel) Setup() (changed bool, err error) {
	k.inCharge = true
	k.watch.drifted.Store(false)
	changed = k.littered
	for _, ensure := range []func() (bool, error){k.ensureFilter, k.ensureRules, k.ensureTunnel, k.portsAltered} {
		made, err := ensure()
		if changed = changed || made; err != nil {
			return changed, err
		}
	}
	if err := k.FollowUplinks(); err != nil {
		return changed, err
	}
	if err := errors.Join(checkSysctls()...); err != nil {
		return changed, fmt.Errorf("%w: %w", ErrSetting, err)
	}
	return changed, nil
}

// ErrSetting says that Setup has done all its work, and that a global setting is in the way.
var ErrSetting = errors.New("a setting of the host must be put back")

// Apply does steps in order, and returns once the kernel has them. A port that
// cannot be wired is named in refused, and holds up nothing. After any other
// failure, no step that had to wait for the failed one has been done. Ports are
// unwired even so: that can only lose packets, and a VM that has stopped must not send.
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
		steps = steps[n:]
	}
	return refused, err
}

// applyAlike does steps that have one Op, and need not wait for each other.
func (k *Kernel) applyAlike(steps []mirror.Step, refused map[route.Port]error) error {
	switch steps[0].Op {
	case mirror.Wire:
		k.wire(steps, refused)
		return nil
	case mirror.Unwire:
		var err error
		for _, s := range steps {
			err = errors.Join(err, k.unwire(s.Wiring))
		}
		return err
	case mirror.AddPeer, mirror.RemovePeer:
		return k.filter.changePeers(steps)
	case mirror.AddSource, mirror.RemoveSource:
		return k.filter.changeSources(steps)
	}
	return k.routing.doAll(func(yield func(request) bool) {
		for _, s := range steps {
			if !yield(k.requestFor(s)) {
				return
			}
		}
	})
}

func (k *Kernel) requestFor(s mirror.Step) request {
	switch s.Op {
	case mirror.SetRoute:
		return k.entryOf(s.Route).set()
	case mirror.DeleteRoute:
		return entry{place: placeOf(s.Route)}.remove()
	case mirror.OpenTenant:
		return tenantRule(s.Tenant).add()
	default:
		return tenantRule(s.Tenant).remove()
	}
}
