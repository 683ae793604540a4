package dataplane

import (
	"errors"
	"fmt"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/probe"
)

// linux is the plane in which the kernel forwards.
type linux struct {
	*follower
	probes      *tunnelProbes
	counters    func() (kernel.Counters, error)
	attachments func() map[string]node.Attachment
	lacksGuard  func() bool
	*guests
}

func openLinux(config Config, agent Agent) (Plane, error) {
	settings := kernel.Config{Listen: config.Listen, Logger: config.Logger, WiringTime: wiringTime}
	if err := kernel.Check(settings); err != nil {
		return nil, fmt.Errorf("%w\nFor a stand-in that carries no VM's packets and needs none of this, give --dataplane udp", err)
	}
	// The probes' port comes first: a second agent must fail before it touches the kernel.
	probes, err := openTunnelProbes(config, agent)
	if err != nil {
		return nil, err
	}
	k, err := kernel.Open(settings)
	if err != nil {
		probes.Close()
		return nil, err
	}
	keeper := keepFlows(k, config, agent, probes.tunnel.Send)
	probes.handovers = keeper.handovers
	f := follow(keeper, agent, config.Logger, &probes.ready)
	keeper.start(f.Follow)
	probes.start(f.status)
	return &linux{f, probes, k.Counters, k.Attachments, k.LacksGuard, &guests{read: k.Counters}}, nil
}

// Close leaves the kernel forwarding by the routes that it has.
func (l *linux) Close() error { return errors.Join(l.probes.Close(), l.follower.Close()) }

func (l *linux) Ping(pings []speaker.AddressedPing) {
	signer := probe.NewSigner(l.probes.ProbeKey)
	cluster := l.probes.agent.Level()
	for _, ping := range pings {
		for _, p := range pingPackets(cluster, signer, ping.Messages()...) {
			if ping.Large {
				p = p.paddedTo(min(l.probes.tunnel.MTUTo(ping.Addr.Addr()), largePing))
			}
			l.probes.counts.noteSend(l.probes.tunnel.Send(ping.Addr.Addr(), p))
		}
	}
}

func (l *linux) Dropped() (malformed, foreign uint64) {
	return l.probes.malformed.Load(), l.probes.foreign.Load()
}

func (l *linux) Metrics(p *monitor.Page) {
	s := l.status()
	p.Gauge("perch_host_kernel_tenants", "Tenants that have a table in the kernel.", float64(s.tenants))
	p.Gauge("perch_host_kernel_routes", "Blocks, exceptions and prefixes in the kernel.", float64(s.routes))
	p.Gauge("perch_host_unwired_vms", "VMs of this host whose ports are missing, down or refused.", float64(s.unwired))
	p.Counter("perch_host_kernel_steps_total", "Changes made to the kernel.", float64(s.steps))
	p.Counter("perch_host_kernel_repairs_total", "Times that something else touched the rules, or what is ours in the kernel.", float64(s.repairs))
	p.Counter("perch_host_kernel_errors_total", "Times that the kernel refused.", float64(s.errors))
	if counters, err := l.counters(); err != nil {
		l.log.Warn("cannot read the ports' counters", "error", err)
	} else {
		addCounters(p, counters)
	}
}
