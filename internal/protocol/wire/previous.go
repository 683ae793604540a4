package wire

import "github.com/kestrel-mobile/perch/internal/protocol/level"

// This file is all that lets a node have sessions with the previous release.
// When level.Highest rises, give each protocol a new name, and move the present ones here.

// PreviousRelease is the only other release that this one has sessions with.
var PreviousRelease = Release{Version: "87a1b11d", Highest: level.L11}

// previousProtocols has the previous release's name for each protocol.
var previousProtocols = map[string]string{
	HostProtocol:    "perch-host/12",
	PeerProtocol:    "perch-peer/8",
	ControlProtocol: "perch-control/10",
	EdgeProtocol:    "perch-edge/1",
}

// Versions returns the names by which a protocol is spoken, oldest first.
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
			return PreviousRelease.Highest
		}
	}
	return level.Highest
}

// PeerRelease returns the release at the other end of a link, given what its Open has said, if anything.
func PeerRelease(link Link, named Release) Release {
	if named == (Release{}) && link.Level() == PreviousRelease.Highest {
		return PreviousRelease
	}
	return Release{named.Version, max(named.Highest, link.Level())}
}
