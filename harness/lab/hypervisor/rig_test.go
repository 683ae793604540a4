package hypervisor_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/lab/hypervisor"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
)

func TestMain(m *testing.M) { labtest.Isolated(m) }

// The hosts that run VMs. There is also host-4, which does not.
var hosts = []string{"host-1", "host-2", "host-3"}

// A rig is a hypervisor that follows a lab of stand-ins. No agent runs in its
// namespaces, so all that happens there is its own doing.
type rig struct {
	testing.TB
	hypervisor.Client
	bin string
	lab *lab.Lab
	api *api.Client
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, Client: hypervisor.Client{Dir: t.TempDir()}, bin: labtest.Bin(t)}
	var err error
	r.lab, err = lab.Up(t.Context(), lab.Options{Hosts: 4, Reflectors: 1, Bin: r.bin})
	r.must(err)
	t.Cleanup(func() { r.must(r.lab.Down()) })
	r.api, err = r.lab.Client()
	r.must(err)
	_, err = r.api.PutTenant(t.Context(), "blue", "10.0.0.0/16")
	r.must(err)

	config := hypervisor.Config{
		Dir: r.Dir, Underlay: netip.MustParsePrefix("172.16.0.0/16"), Servers: len(r.lab.API),
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	config.API, err = r.lab.Client()
	r.must(err)
	for i, host := range hosts {
		config.Nodes = append(config.Nodes, hypervisor.Node{Name: host, Address: netip.AddrFrom4([4]byte{172, 16, 16, byte(i + 1)}), RunsVMs: true})
	}
	ended := make(chan error)
	go func() { ended <- hypervisor.Run(t.Context(), config) }()
	t.Cleanup(func() { r.must(<-ended) })
	r.eventually("the hypervisor listens", func() bool { return r.Release(t.Context(), "blue/none") == nil })
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain until %s", what)
		}
	}
}

// write starts, moves or stops a VM of blue, and does not wait for its port.
func (r *rig) write(verb api.Verb, name, host string) api.VM {
	r.Helper()
	results, err := r.api.Batch(r.Context(), []api.Op{{Verb: verb, Tenant: "blue", VM: name, Host: host}})
	r.must(err)
	r.must(results[0].Err())
	return results[0].VM.VM
}

// await returns once the VM's port is on its host and on no other.
func (r *rig) await(vm api.VM) api.VM {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
	defer cancel()
	r.must(r.Await(ctx, vm))
	if got := r.where(vm); got != vm.Host {
		r.Fatalf("the port of %s is on [%s], want %s", vm.Name, got, vm.Host)
	}
	return vm
}

// where names the hosts on which the VM's port is up.
func (r *rig) where(vm api.VM) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(hosts), func(host string) (absent bool) {
		r.inside(host, func() error {
			link, err := netlink.LinkByName(vm.Port)
			absent = err != nil || link.Attrs().Flags&net.FlagUp == 0
			return nil
		})
		return absent
	}), " ")
}

func (r *rig) inside(name string, f func() error) {
	r.Helper()
	namespace, err := r.Open(r.Context(), name)
	r.must(err)
	defer namespace.Close()
	r.must(namespace.Do(f))
}

var gateway = net.IPv4(169, 254, 0, 1)

// wire does the least of an agent's work: it lets the VM reach its own host.
func (r *rig) wire(vm api.VM) {
	r.Helper()
	r.inside(vm.Host, func() error {
		link, err := netlink.LinkByName(vm.Port)
		if err != nil {
			return err
		}
		return errors.Join(
			netlink.LinkSetHardwareAddr(link, net.HardwareAddr{6, 0, 0, 0, 0, 1}),
			netlink.AddrAdd(link, &netlink.Addr{IPNet: netlink.NewIPNet(gateway), Peer: netlink.NewIPNet(vm.Address.AsSlice())}))
	})
}
