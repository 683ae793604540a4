package kernel

import (
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file keeps forward.Maps.PeerIDs: the few peers whose ids a saved ruleset of release 87a1b11d turns into another valid mark.

// listedID returns what the map must have for a peer, or zero if it must have nothing.
func listedID(p mirror.Peer) route.HostID {
	if forward.TurnsIntoAnotherMark(p.ID) {
		return p.ID
	}
	return 0
}

// changePeerIDs follows steps that add or remove peers.
func (k *Kernel) changePeerIDs(steps []mirror.Step) (err error) {
	for _, s := range steps {
		key := forward.WholeKey[forward.Addr](s.Peer.Addr.As4())
		if s.Op == mirror.AddPeer && listedID(s.Peer) != 0 {
			err = k.peerIDs.put(key, s.Peer.ID)
		} else {
			err = k.peerIDs.remove(key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readPeerIDs has a peer added again if the map is wrong about it.
func (k *Kernel) readPeerIDs(s *mirror.State) error {
	err := k.peerIDs.load()
	for p, whole := range s.Peers {
		s.Peers[p] = whole && k.peerIDs.entries[forward.WholeKey[forward.Addr](p.Addr.As4())] == listedID(p)
	}
	return err
}
