package deploy_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/cli"
	"github.com/kestrel-mobile/perch/probe"
)

// A cloud is the orchestrator: it makes the load, knows from the answers where
// every VM is, and holds the hosts to that.
type cloud struct {
	*site
	client  *api.Client
	hosts   []string
	hostIDs map[string]uint32
	tenants map[string]uint32
	vms     map[[2]string]api.VM // by tenant and name
	used    map[place]bool       // ever
	written time.Time
}

type place struct {
	tenant  uint32
	address netip.Addr
}

func newCloud(s *site, hosts ...string) *cloud {
	c := &cloud{site: s, hosts: hosts, hostIDs: map[string]uint32{}, tenants: map[string]uint32{}, vms: map[[2]string]api.VM{}, used: map[place]bool{}}
	c.connect()
	for _, name := range hosts {
		h, err := c.client.Host(s.Context(), name)
		must(s.T, err)
		c.hostIDs[name] = h.ID
	}
	c.addTenant("red")
	c.addTenant("green")
	c.underLoad(func() {})
	return c
}

func (c *cloud) connect() {
	settings, err := cli.LoadSettings(c.path(desk, settingsFile))
	must(c.T, err)
	c.client, err = api.New(api.Config{Servers: settings.Servers, CA: []byte(settings.CA), Token: settings.Token})
	must(c.T, err)
	c.Cleanup(c.client.Close)
}

// Every tenant has the same addresses.
func (c *cloud) addTenant(name string) api.Tenant {
	tenant, err := c.client.PutTenant(c.Context(), name, "172.16.0.0/16")
	must(c.T, err)
	c.tenants[name] = tenant.ID
	return tenant
}

// write must succeed, with the client's own retries.
func (c *cloud) write(op api.Op) api.VM {
	result, err := c.client.Do(c.Context(), op)
	if c.written = time.Now(); err != nil {
		c.Errorf("%+v: %v", op, err)
		return api.VM{}
	}
	vm, name := result.VM.VM, [2]string{op.Tenant, op.VM}
	c.vms[name], c.used[place{c.tenants[vm.Tenant], vm.Address}] = vm, true
	if op.Verb == api.Stop {
		delete(c.vms, name)
	}
	return vm
}

// underLoad starts, moves and stops VMs during a stage, and for a little longer if that is short.
func (c *cloud) underLoad(stage func()) {
	ctx, end := context.WithCancel(c.Context())
	done := make(chan int, 1)
	go func() {
		n := 0
		for ; (ctx.Err() == nil || n < 100) && !c.Failed(); n++ {
			op := api.Op{Verb: api.Start, Tenant: []string{"red", "green"}[n%2], VM: fmt.Sprint("vm-", rand.IntN(20)), Host: c.hosts[rand.IntN(len(c.hosts))]}
			if vm, running := c.vms[[2]string{op.Tenant, op.VM}]; running {
				if op.Verb, op.IfMatch = api.Move, vm.Seq; rand.IntN(4) == 0 {
					op.Verb, op.Host = api.Stop, ""
				}
			}
			c.write(op)
			time.Sleep(3 * time.Millisecond)
		}
		done <- n
	}()
	defer func() {
		end()
		c.Logf("%d writes meanwhile", <-done)
	}()
	stage()
}

func (c *cloud) remember() map[[2]string]api.VM { return maps.Clone(c.vms) }

// goBackTo expects the VMs of an earlier time, each with a seq that is new.
func (c *cloud) goBackTo(vms map[[2]string]api.VM) {
	c.connect()
	var last uint64
	for _, vm := range c.vms {
		last = max(last, vm.Seq)
	}
	for name, want := range vms {
		vm, err := c.client.VM(c.Context(), want.Tenant, want.Name)
		if want.Seq = vm.Seq; err != nil || vm != want || vm.Seq <= last {
			c.Errorf("want %+v with a seq above %d; got %+v, %v", want, last, vm, err)
		}
		vms[name] = vm
	}
	c.vms = vms
}

// probe sends a packet from every host to every address that was ever used.
func (c *cloud) probe() {
	c.Helper()
	time.Sleep(time.Until(c.written.Add(3 * time.Second)))
	key, _ := hex.DecodeString(strings.TrimSpace(read(c.T, c.path("host-1", "node", "probe.key"))))
	prober, err := probe.NewClient(netip.Addr{}, key)
	must(c.T, err)
	defer prober.Close()
	running := map[place]api.VM{}
	for _, vm := range c.vms {
		running[place{c.tenants[vm.Tenant], vm.Address}] = vm
	}
	for _, from := range c.hosts {
		for to := range c.used {
			ctx, cancel := context.WithTimeout(c.Context(), 3*time.Second)
			path, err := prober.Trace(ctx, netip.MustParseAddrPort(c.address(from)+":4791"), to.tenant, to.address)
			cancel()
			must(c.T, err)
			end, vm := path[len(path)-1], running[to]
			right := end.Result != probe.Delivered
			if vm.Seq != 0 {
				right = end.Result == probe.Delivered && len(path) <= 2 && end.Host == c.hostIDs[vm.Host] && end.Tenant == to.tenant && end.Seq == vm.Seq
			}
			if !right {
				c.Fatalf("from %s to %v, which has %+v: %+v", from, to, vm, path)
			}
		}
	}
	c.Logf("%d probes were right, of which %d to running VMs", len(c.hosts)*len(c.used), len(c.hosts)*len(running))
}
