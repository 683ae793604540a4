package wire

import (
	"fmt"
	"math"

	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file has what nodes tell each other for an upgrade. Releases travel up to
// the control servers, and the cluster's level travels down to the hosts.

// MaxVersion bounds the bytes of Release.Version.
const MaxVersion = 64

// Release is the program that a node runs.
type Release struct {
	Version string      // for people
	Highest level.Level // that it can run at
}

// OwnRelease describes this program, given the name of its version.
func OwnRelease(version string) Release {
	return Release{version[:min(len(version), MaxVersion)], level.Highest}
}

// HostsOfRelease is part of a Report: hosts that run one release.
type HostsOfRelease struct {
	Release
	Hosts []route.HostID
}

// ClusterLevel goes from a control server to a reflector, and from there to its hosts: early
// in each session, and whenever it changes. It comes before any change that was made at that level.
type ClusterLevel struct {
	// Epoch is the one that the level holds in. Within an epoch the level never falls,
	// but a restore begins a new one at the level of its backup.
	Epoch route.Epoch
	Level level.Level
}

// After reports whether m is later news than o.
func (m ClusterLevel) After(o ClusterLevel) bool {
	return m.Epoch > o.Epoch || m.Epoch == o.Epoch && m.Level > o.Level
}

func (c *coder) release(r *Release) {
	c.string(&r.Version)
	number(c, &r.Highest, math.MaxUint8)
	c.require(len(r.Version) <= MaxVersion)
}

func (c *coder) hostsOfRelease(h *HostsOfRelease) {
	c.release(&h.Release)
	list(c, &h.Hosts, (*coder).hostID)
}

func (*ClusterLevel) kind() kind { return kindClusterLevel }
func (m *ClusterLevel) fields(c *coder) {
	number(c, &m.Epoch, route.MaxEpoch)
	number(c, &m.Level, math.MaxUint8)
}

// CanFollow returns nil if the node at the other end of a link can run at the cluster's level.
// The error is for the logs of both ends.
func CanFollow(link Link, cluster level.Level) error {
	if link.Level() >= cluster {
		return nil
	}
	return fmt.Errorf("release %s is too old: the cluster is at level %d, and that release runs at level %d at most. "+
		"Upgrade the node that runs it, and it will catch up", PeerRelease(link, Release{}).Version, cluster, link.Level())
}
