package kernel

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A host of a large fleet has a VM each of 30 tenants, and each tenant a block on every host.
const (
	tenantsOnHost     = 30
	fleet             = 4000
	exceptionsATenant = 667
)

func fullTable() (steps []mirror.Step) {
	for tenant := range route.TenantID(tenantsOnHost) {
		for i := range exceptionsATenant + fleet {
			host := i * 7 % fleet
			r := mirror.Route{Tenant: tenant + 1, Layer: mirror.Exception, Via: netip.AddrFrom4([4]byte{172, 16, byte(host >> 8), byte(host)})}
			r.Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 2), byte(i<<6 + 1)}), 32)
			if block := i - exceptionsATenant; block >= 0 {
				r.Layer, r.Prefix = mirror.Block, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, byte(block >> 4), byte(block << 4)}), 28)
			}
			steps = append(steps, mirror.Step{Op: mirror.SetRoute, Route: r})
		}
	}
	return steps
}

// kernelMiB is the whole machine's, so it is only as exact as the machine is quiet.
func kernelMiB(b *testing.B) (total float64) {
	text, err := os.ReadFile("/proc/meminfo")
	must(b, err)
	for line := range strings.Lines(string(text)) {
		var name string
		var kib float64
		if fmt.Sscan(line, &name, &kib); name == "SUnreclaim:" || name == "Percpu:" {
			total += kib / 1024
		}
	}
	return total
}

// timed reports how long f takes, in a unit such as "ms/load".
func timed(b *testing.B, unit string, times int, f func(i int)) {
	start := time.Now()
	for i := range times {
		f(i)
	}
	b.ReportMetric(time.Since(start).Seconds()*1000/float64(times), unit)
}

// Run it with -benchtime 1x.
func BenchmarkFullSize(b *testing.B) {
	steps := fullTable()
	lastTenant := len(steps) - exceptionsATenant - fleet
	for b.Loop() {
		h := newSite(b, 1).hosts[0]
		v, before := h.plug(blue, "10.0.0.2"), kernelMiB(b)
		timed(b, "ms/29-tenants", 1, func(int) { h.apply(steps[:lastTenant]...) })
		timed(b, "ms/30th-tenant", 1, func(int) { h.apply(steps[lastTenant:]...) })
		b.ReportMetric(kernelMiB(b)-before, "kernel-MiB")
		timed(b, "ms/move", 1000, func(i int) {
			moved := steps[i%exceptionsATenant]
			moved.Route.Via = steps[i+1].Route.Via
			h.apply(moved)
		})
		timed(b, "ms/wire", 1, func(int) { h.apply(mirror.Step{Op: mirror.Wire, Wiring: v.Wiring}) })
		timed(b, "ms/setup", 1, func(int) { h.setup() })
		timed(b, "ms/read", 1, func(int) { h.read() })
		timed(b, "ms/unwire", 1, func(int) { h.apply(mirror.Step{Op: mirror.Unwire, Wiring: v.Wiring}) })
		timed(b, "ms/remove", 1, func(int) { must(b, h.Do(Remove)) })
	}
}

// BenchmarkAllOtherHostsAreCutOff is the most that the filter can be told of such hosts. Run it with -benchtime 1x.
func BenchmarkAllOtherHostsAreCutOff(b *testing.B) {
	var add, remove []mirror.Step
	for i, s := range fullTable() {
		if s.Route.Layer == mirror.Block {
			source := mirror.Source{Kind: mirror.Runs, Host: route.HostID(i%fleet + 1), Tenant: s.Route.Tenant, Prefix: s.Route.Prefix}
			add, remove = append(add, mirror.Step{Op: mirror.AddSource, Source: source}), append(remove, mirror.Step{Op: mirror.RemoveSource, Source: source})
		}
	}
	for b.Loop() {
		h := newSite(b, 1).hosts[0]
		timed(b, "ms/add", 1, func(int) { h.apply(add...) })
		timed(b, "ms/read", 1, func(int) { h.read() })
		timed(b, "ms/remove", 1, func(int) { h.apply(remove...) })
	}
}

// BenchmarkStream times one TCP stream between two hosts with 30 VMs each, whose
// rules come last. It does so by turns with the filter and without it.
func BenchmarkStream(b *testing.B) {
	var streams [2]func() time.Duration
	for i := range streams {
		s := newSite(b, 2)
		var client, server *vm
		for tenant := range route.TenantID(tenantsOnHost) {
			client, server = s.hosts[0].start(tenant+1, "10.0.0.1"), s.hosts[1].start(tenant+1, "10.0.0.2")
		}
		for _, h := range s.hosts[:2*i] {
			h.sh(unfiltered)
		}
		streams[i] = stream(b, client, server)
	}
	var took [2]time.Duration
	for b.Loop() {
		for i, send := range streams {
			took[i] += send()
		}
	}
	for i, unit := range []string{"Gbit/s-filtered", "Gbit/s-bare"} {
		b.ReportMetric(float64(b.N)*burst*8/float64(took[i]), unit)
	}
}

const burst = 32 << 20

// stream connects two VMs, and returns a function that sends one burst.
func stream(b *testing.B, client, server *vm) func() time.Duration {
	var listener net.Listener
	var out net.Conn
	must(b, server.Do(func() (err error) { listener, err = net.Listen("tcp4", ":9"); return err }))
	defer listener.Close()
	must(b, client.Do(func() (err error) { out, err = net.Dial("tcp4", "10.0.0.2:9"); return err }))
	in, err := listener.Accept()
	must(b, err)
	b.Cleanup(func() { out.Close(); in.Close() })
	sent, got := make([]byte, burst), make([]byte, burst)
	return func() time.Duration {
		start := time.Now()
		go out.Write(sent)
		_, err := io.ReadFull(in, got)
		must(b, err)
		return time.Since(start)
	}
}
