package dataplane

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/fib"
	"github.com/kestrel-mobile/perch/internal/kernel"
	"github.com/kestrel-mobile/perch/internal/monitor"
	"github.com/kestrel-mobile/perch/internal/route"
	"github.com/kestrel-mobile/perch/internal/speaker"
	"github.com/kestrel-mobile/perch/probe"
)

// probeOffset is how far above the tunnel's port agents pass probes among themselves.
const probeOffset = 3

// linux is the plane in which the kernel forwards. Probes cannot go that way,
// as each host on their path reports, so they go by the table that it mirrors.
type linux struct {
	*follower
	probes *UDP
}

func openLinux(config Config, agent Agent) (Plane, error) {
	settings := kernel.Config{Listen: config.Listen, Logger: config.Logger}
	if err := kernel.Check(settings); err != nil {
		return nil, err
	}
	// The probes' ports come first: a second agent must fail before it touches the kernel.
	router := &probeRouter{Agent: agent}
	config.Listen = shift(config.Listen, probeOffset)
	probes, err := ListenUDP(config, router)
	if err != nil {
		return nil, err
	}
	k, err := kernel.Open(settings)
	if err != nil {
		probes.Close()
		return nil, err
	}
	return &linux{follow(k, agent, config.Logger, &router.ready), probes}, nil
}

// Close leaves the kernel forwarding by the routes that it has.
func (l *linux) Close() error { return errors.Join(l.probes.Close(), l.follower.Close()) }

func (l *linux) Dropped() (malformed, foreign uint64) { return l.probes.Dropped() }

func (l *linux) Metrics(p *monitor.Page) {
	s := l.status()
	p.Gauge("perch_host_kernel_tenants", "Tenants that have a table in the kernel.", float64(s.tenants))
	p.Gauge("perch_host_kernel_routes", "Blocks and exceptions in the kernel.", float64(s.routes))
	p.Gauge("perch_host_unwired_vms", "VMs of this host whose ports are missing, down or refused.", float64(s.unwired))
	p.Counter("perch_host_kernel_steps_total", "Changes made to the kernel.", float64(s.steps))
	p.Counter("perch_host_kernel_repairs_total", "Times that something else touched the rules, or what is ours in the kernel.", float64(s.repairs))
	p.Counter("perch_host_kernel_errors_total", "Times that the kernel refused.", float64(s.errors))
}

// A probeRouter routes probes between ports that are probeOffset above those in the table.
type probeRouter struct {
	Agent
	ready atomic.Bool // the kernel has caught up with the table since the agent started
}

func (r *probeRouter) Forward(tenant route.TenantID, dst netip.Addr) fib.Decision {
	return r.amend(r.Agent.Forward(tenant, dst))
}

func (r *probeRouter) Receive(tenant route.TenantID, dst netip.Addr, from netip.AddrPort, relayed bool) (fib.Decision, bool) {
	d, member := r.Agent.Receive(tenant, dst, shift(from, -probeOffset), relayed)
	return r.amend(d), member
}

func (r *probeRouter) amend(d fib.Decision) fib.Decision {
	if !r.ready.Load() {
		return fib.Decision{Result: probe.NotReady}
	}
	if d.Result == probe.Delivered {
		r.Locked(func(_ *fib.Table, s *speaker.Speaker, _ time.Duration) {
			if s.Unwired(d.Seq) {
				d.Result = probe.NoSuchVM
			}
		})
	}
	d.Addr = shift(d.Addr, probeOffset)
	return d
}

func shift(addr netip.AddrPort, by int) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr(), uint16(int(addr.Port())+by))
}
