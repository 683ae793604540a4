package control

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/store"
)

// stopIfReplaced asks the hosts that no reflector reports whether a restore has taken this server's place, and reports
// whether one that the restored servers are serving proves it. They may be all that it reaches of the restored cluster. With a reflector that has not heard
// of the restore, it would go on confirming writes. The store stops as soon as the node has the roster.
func (s *server) stopIfReplaced(ctx context.Context) bool {
	hosts := s.unheardHosts()
	if len(hosts) == 0 {
		return false
	}
	own, _ := s.cfg.Node.Roster()
	lastOfEpoch := store.FirstOf(store.EpochOf(own.Version)+1) - 1
	later, found := renew.PollServedHosts(ctx, s.dialer.From, hosts, lastOfEpoch, s.cfg.Node.ProbeKey, s.cfg.Node.Credentials)
	if !found || !later.Removed(s.name) {
		return false
	}
	if err := s.cfg.Node.Offer(later); err != nil {
		s.cfg.Logger.Warn("cannot save the roster, so after a restart this server will have to be told again", "err", err)
	}
	return true
}
