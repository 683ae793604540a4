package kernel

import (
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/mirror"
)

// An option turns a route into the requests that set it.
type option func(mirror.Route) []request

func variedMetric(k *Kernel) option {
	return func(r mirror.Route) []request { return []request{k.entryOf(r).set()} }
}

func oneMetric(k *Kernel) option {
	return func(r mirror.Route) []request {
		e := k.entryOf(r)
		e.metric -= e.metric % band
		return []request{e.set()}
	}
}

// nexthopObjects makes one object for each tenant and host, which routes name by its id.
func nexthopObjects(k *Kernel) option {
	type pair struct {
		vni uint64
		to  netip.Addr
	}
	const rtaNexthopID = 30
	ids := map[pair]uint32{}
	return func(r mirror.Route) (requests []request) {
		e := k.entryOf(r)
		id := ids[pair{e.vni, e.to}]
		if id == 0 {
			id = uint32(len(ids) + 1)
			ids[pair{e.vni, e.to}] = id
			requests = append(requests, request{kind: unix.RTM_NEWNEXTHOP, flags: unix.NLM_F_CREATE, about: e,
				body: body([]byte{unix.AF_INET, 0, ours, 0, 0, 0, 0, 0}, numberAttr(unix.NHA_ID, id), numberAttr(unix.NHA_OIF, uint32(e.device)),
					bytesAttr(unix.NHA_ENCAP_TYPE, ipEncap.Data),
					nestedAttr(unix.NHA_ENCAP, tunnelIDAttr(encapID, e.vni), addrAttr(encapDst, e.to), addrAttr(encapSrc, e.from)))})
		}
		e.metric, e.device, e.to = e.metric-e.metric%band, 0, netip.Addr{}
		set := e.set()
		set.body = body(set.body, numberAttr(rtaNexthopID, id))
		return append(requests, set)
	}
}

func BenchmarkOptions(b *testing.B) {
	steps := fullTable()
	for _, c := range []struct {
		name   string
		option func(*Kernel) option
		batch  int
	}{{"varied-metric", variedMetric, batchSize}, {"varied-metric-singly", variedMetric, 1}, {"nexthop-objects", nexthopObjects, batchSize}, {"one-metric", oneMetric, batchSize}} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				h := newSite(b, 1).hosts[0]
				requestsFor, before, start := c.option(h.kernel), kernelMiB(b), time.Now()
				var batch []request
				loaded := 0
				for ; loaded < len(steps) && time.Since(start) < 5*time.Second; loaded++ {
					if batch = append(batch, requestsFor(steps[loaded].Route)...); len(batch) >= c.batch {
						must(b, h.kernel.routing.do(batch...))
						batch = nil
					}
				}
				must(b, h.kernel.routing.do(batch...))
				b.ReportMetric(time.Since(start).Seconds()*1000, "ms/load")
				b.ReportMetric(float64(loaded), "routes")
				b.ReportMetric(kernelMiB(b)-before, "kernel-MiB")
				timed(b, "ms/move", 100, func(i int) {
					moved := steps[i].Route
					moved.Via = steps[i+1].Route.Via
					must(b, h.kernel.routing.do(requestsFor(moved)...))
				})
				if c.name == "nexthop-objects" {
					// Each object that goes while a route uses it makes Linux walk every table, under the lock
					// that all namespaces share. So the routes must go before the device does.
					defer func() {
						var all []request
						must(b, h.kernel.routing.entries(func(e entry) { all = append(all, entry{place: e.place}.remove()) }))
						must(b, h.kernel.routing.do(all...))
					}()
					timed(b, "ms/delete-object", 20, func(i int) {
						must(b, h.kernel.routing.do(request{kind: unix.RTM_DELNEXTHOP, body: body(make([]byte, 8), numberAttr(unix.NHA_ID, uint32(i+1)))}))
					})
				}
			}
		})
	}
}
