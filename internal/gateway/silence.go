package gateway

import (
	"context"
	"time"
)

// A peer is another VM that has been heard to run a gateway. It is kept on disk until that VM is stopped,
// so that its silence means the same to a process that has never heard it.
type peer struct {
	Demoted  bool               // for its present silence
	Removals map[string]removal // by prefix, until it is back there
}

// canHear reports whether the other gateways' messages would arrive, for all that this one knows.
func (g *gateway) canHear() bool { return g.peers != nil && !g.isCutOff() }

// isSilent reports whether a peer has said nothing for so long that it is thought to hang, or to have ended.
func (g *gateway) isSilent(vm string) bool {
	return g.tenant.Peers[vm] != nil && g.canHear() && min(time.Since(g.deafAt), time.Since(g.heardAt[g.tenant.Gateways[vm]])) >= silence
}

// isLeaving reports whether a peer should be in no exit. One that has left the first and ended can no longer ask for that.
func (g *gateway) isLeaving(vm string) bool {
	return g.requests[g.tenant.Gateways[vm]] == leave || g.isSilent(vm) && !g.tenant.lists(vm)
}

// demoteSilentPeers makes a standby of each member of the first exit that has fallen silent, if this gateway is a member too.
//
// Silence proves nothing: only its service may have ended, or the way between the two. So it is not taken out, and can still pass on
// what its router sends. And it is demoted only once for each silence, so that one that is well can put itself back for good.
func (g *gateway) demoteSilentPeers(ctx context.Context) error {
	if g.stale || !g.isInside() || roleIn(g.tenant.Exits[0], g.VM) != member {
		return nil
	}
	for name, p := range g.tenant.Peers {
		if p.Demoted || !g.isSilent(name) {
			continue
		}
		if err := g.setRoles(ctx, name, roleChange{0, min(standby, roleIn(g.tenant.Exits[0], name))}); err != nil {
			return err
		}
		p.Demoted = true
		g.unsaved = true
	}
	return nil
}
