package wire

import "github.com/kestrel-mobile/perch/internal/protocol/level"

// This file is all that lets a node have sessions with the first release. When level.Oldest
// rises above 10, replace its names with those of the release that is then the previous one.

// FirstRelease is the release of a node that names none.
var FirstRelease = Release{Version: "9c4be32", Highest: level.L10}

// previousProtocols has the previous release's name for each protocol.
var previousProtocols = map[string]string{
	HostProtocol:    "perch-host/11",
	PeerProtocol:    "perch-peer/7",
	ControlProtocol: "perch-control/9",
}

// Versions returns the names by which a protocol is spoken, oldest first. A dialer offers them in that
// order, because a reflector of level 10 lines a caller up as a host only if its own name comes first.
func Versions(protocol string) []string {
	if previous, ok := previousProtocols[protocol]; ok {
		return []string{previous, protocol}
	}
	return []string{protocol}
}

// ProtocolLevel returns the highest level that both ends of a session know, if they have agreed on this name.
func ProtocolLevel(name string) level.Level {
	for _, previous := range previousProtocols {
		if name == previous {
			return level.L10
		}
	}
	return level.Highest
}

// PeerRelease returns the release at the other end of a link, given what its Open has said, if anything.
func PeerRelease(link Link, named Release) Release {
	if link.Level() == FirstRelease.Highest {
		return FirstRelease
	}
	return Release{named.Version, max(named.Highest, link.Level())}
}
