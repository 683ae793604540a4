package membership

import (
	"context"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/store"
)

// StopIfReplaced asks the hosts that no reflector reports whether a restored cluster has replaced this server, and
// reports whether one proves it. Those hosts may be all that this server reaches of that cluster, and with a reflector
// that has not heard of the restore it would go on confirming writes. The store stops once the node has the newer roster.
func (reg *Registrar) StopIfReplaced(ctx context.Context) bool {
	hosts := reg.unheardHosts()
	if len(hosts) == 0 {
		return false
	}
	own, _ := reg.node.Roster()
	lastOfEpoch := store.FirstOf(store.EpochOf(own.Version)+1) - 1
	later, found := renew.PollServedHosts(ctx, reg.dialer.From, hosts, lastOfEpoch, reg.node.ProbeKey, reg.node.Credentials)
	if !found || !later.Removed(reg.node.Name) {
		return false
	}
	if err := reg.node.Offer(later); err != nil {
		reg.logger.Warn("cannot save the roster, so after a restart this server will have to be told again", "err", err)
	}
	return true
}

// HostsWithOldRosters returns the addresses of the hosts that may know none of today's control servers.
func (reg *Registrar) HostsWithOldRosters() []netip.AddrPort {
	if members, _ := reg.node.Roster(); len(members.RemovedControls) == 0 {
		return nil
	}
	return reg.unheardHosts()
}

func (reg *Registrar) unheardHosts() []netip.AddrPort {
	return reg.fleet.UnheardHosts(reg.machine.Registrations())
}
