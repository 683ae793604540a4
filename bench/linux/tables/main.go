// Tables measures how fast a host's kernel takes routes and ports, and the memory that routes cost it.
// It needs root, and works in a network namespace of its own.
//
// It uses only what package kernel had in the previous release too, so that compare.sh can build it against both.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

const (
	tenants = 30
	hosts   = 4000
	// part is about how many routes an agent gives the kernel at a time.
	part = 4096
)

var routes = flag.Int("routes", 1_000_000, "how many routes to load")

func main() {
	log.SetFlags(0)
	flag.Parse()
	runtime.LockOSThread()
	must(unix.Unshare(unix.CLONE_NEWNET))
	must(sh("ip link set lo up; ip link add eth0 up type veth; ip address add 192.0.2.1/24 dev eth0; echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter"))
	k, err := kernel.Open(kernel.Config{Listen: netip.MustParseAddrPort("192.0.2.1:4790")})
	must(err)
	defer k.Close()
	go func() {
		for range k.Events() {
		}
	}()
	_, err = k.Setup()
	must(err)

	var firstPorts, wirings []float64 // in milliseconds
	for i := range tenants {
		load, wiring := timeFirstPort(k, route.TenantID(1+tenants+i))
		firstPorts = append(firstPorts, 1000*(load+wiring).Seconds())
		wirings = append(wirings, 1000*wiring.Seconds())
	}
	slices.Sort(firstPorts)
	slices.Sort(wirings)

	var steps []mirror.Step
	for i := range tenants {
		steps = append(steps, table(route.TenantID(1+i), (*routes+i)/tenants)...)
	}
	before := kernelMemory()
	load := apply(k, steps)
	memory := kernelMemory() - before

	began := time.Now()
	state, err := k.Read()
	must(err)
	if want := *routes + tenants*hosts; len(state.Routes) != want {
		log.Fatalf("the kernel has %d routes of %d", len(state.Routes), want)
	}
	fmt.Printf("%d routes: %.2f s, %d MiB, read back in %.2f s; a first port with %d routes: median %.1f ms, most %.1f; the port alone: median %.1f ms\n",
		*routes, load.Seconds(), memory, time.Since(began).Seconds(), hosts, firstPorts[tenants/2], firstPorts[tenants-1], wirings[tenants/2])
}

// table fills and opens a tenant's table. Its routes are exceptions at scattered addresses, the kind that no data plane can merge or share.
func table(tenant route.TenantID, size int) (steps []mirror.Step) {
	for i := range size {
		offset, host := i*40503, i*7%hosts // an odd factor gives no address twice
		addr := netip.AddrFrom4([4]byte{10, byte(offset >> 16), byte(offset >> 8), byte(offset)})
		via := netip.AddrFrom4([4]byte{198, 18, byte(host >> 8), byte(host)})
		steps = append(steps, mirror.Step{Op: mirror.SetRoute, Route: mirror.Route{Tenant: tenant, Layer: mirror.Exception, Prefix: netip.PrefixFrom(addr, 32), Via: via}})
	}
	return append(steps, mirror.Step{Op: mirror.OpenTenant, Tenant: tenant})
}

func timeFirstPort(k *kernel.Kernel, tenant route.TenantID) (load, wire time.Duration) {
	wiring := mirror.Wiring{Port: route.Port(tenant), Tenant: tenant, Addr: netip.MustParseAddr("10.0.0.1")}
	must(sh(fmt.Sprintf("ip tuntap add %s mode tap; ip link set %[1]s up", wiring.Port.Name())))
	return apply(k, table(tenant, hosts)), apply(k, []mirror.Step{{Op: mirror.Wire, Wiring: wiring}})
}

func apply(k *kernel.Kernel, steps []mirror.Step) time.Duration {
	runtime.GC()
	began := time.Now()
	for some := range slices.Chunk(steps, part) {
		k.Prepare(some)
		refused, err := k.Apply(some)
		for _, why := range refused {
			err = errors.Join(err, why)
		}
		must(err)
	}
	return time.Since(began)
}

// kernelMemory returns the MiB that the whole machine's kernel has allocated, once that stands still. So it is true only on an idle machine.
func kernelMemory() (mib int) {
	for range 30 {
		time.Sleep(time.Second)
		text, err := os.ReadFile("/proc/meminfo")
		must(err)
		var total int
		for line := range strings.Lines(string(text)) {
			var name string
			var kib int
			_, err := fmt.Sscan(line, &name, &kib)
			if err == nil && slices.Contains([]string{"SUnreclaim:", "Percpu:", "VmallocUsed:"}, name) {
				total += kib
			}
		}
		if total>>10 == mib {
			return mib
		}
		mib = total >> 10
	}
	log.Print("the kernel's memory does not stand still, so its figure is wrong")
	return mib
}

func sh(script string) error {
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", script, err, output)
	}
	return nil
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
