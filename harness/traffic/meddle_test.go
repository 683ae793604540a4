package traffic

import (
	"net/netip"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// meddle changes what a host's kernel holds, behind the back of its agent. It uses the
// agent's own code, so tests use it only to do harm, and never to see what happens.
func (w *world) meddle(host string, steps ...mirror.Step) {
	w.Helper()
	w.must(w.lab.Inside(w.Context(), host, func() error {
		k, err := kernel.Open(kernel.Config{Listen: netip.AddrPortFrom(w.ip(host), tunnelPort)})
		if err != nil {
			return err
		}
		defer k.Close()
		if _, err := k.Read(); err != nil {
			return err
		}
		_, err = k.Apply(steps)
		return err
	}))
}

// exception is the route of a VM's address to a host.
func (w *world) exception(vm api.VM, host string) mirror.Route {
	return mirror.Route{Tenant: route.TenantID(w.ids[vm.Tenant]), Layer: mirror.Exception, Prefix: netip.PrefixFrom(vm.Address, 32), Via: w.ip(host)}
}

// misroute has one host's kernel send a VM's packets to another.
func (w *world) misroute(host string, vm api.VM, to string) {
	w.Helper()
	w.meddle(host, mirror.Step{Op: mirror.SetRoute, Route: w.exception(vm, to)})
}
