package fib_test

import (
	"math/rand/v2"
	"net/netip"
	"runtime/debug"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/rib"
)

// BenchmarkLoad is what a host that starts does with the snapshot of an aged
// fleet of 4,000, in memory that the kernel has yet to give it.
func BenchmarkLoad(b *testing.B) {
	const hosts, routes, seqs = 4000, 85_000, 280_000
	image := &wire.Image{Seq: seqs}
	for id := range route.HostID(hosts) {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(id >> 8), byte(id)}), 4790)
		image.Objects = append(image.Objects, route.Host{ID: id + 1, Seq: 1, Addr: addr, Block: route.Share(id + 1)}.Object())
	}
	for range routes {
		key := route.KeyOf(1+rand.N(1+rand.N[route.TenantID](300)), rand.Uint32N(1<<16))
		image.Away = append(image.Away, route.VM{Placement: route.Placement{Key: key, Seq: 1 + rand.N[route.Seq](seqs), Host: 1 + rand.N[route.HostID](hosts)}})
	}
	source := rib.New(image, rand.Uint64())
	for _, p := range image.Away {
		source.Announce(p.Placement, 0)
	}
	frame := wire.Encode(source.Snapshot())

	for b.Loop() {
		b.StopTimer()
		debug.FreeOSMemory()
		b.StartTimer()
		m, err := new(wire.Decoder).Decode(frame)
		if err != nil {
			b.Fatal(err)
		}
		fib.New(1, rand.Uint64()).Apply(m.(*wire.Update))
	}
	b.ReportMetric(float64(len(frame)), "B/frame")
}
