package kernel

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// The program answers a packet that is too big for the underlay, and cannot ask Linux for a route's MTU.
// So the agent asks, for each peer, and keeps the answers in a map.

const (
	// tunnelOverhead is the outer IPv4, UDP and VXLAN-GPE headers.
	tunnelOverhead = 20 + 8 + 8
	// noLimit is the MTU for a peer to which there is no route.
	noLimit = math.MaxUint16
	// peersPerPoll is how many peers Poll asks about. If one has changed, it asks about all.
	peersPerPoll = 64
)

// mtuTo returns the largest packet of a tenant's that the host's route to a peer takes. deviceMTUs is a cache.
func (k *Kernel) mtuTo(peer forward.Addr, deviceMTUs map[int32]uint32) uint32 {
	header := [unix.SizeofRtMsg]byte{0: unix.AF_INET, 1: 32, 2: 32}
	answer, err := k.lookups.get(unix.RTM_GETROUTE, body(header[:], bytesAttr(unix.RTA_DST, peer[:]), addrAttr(unix.RTA_SRC, k.Listen.Addr())))
	if err != nil {
		return noLimit
	}
	attrs := parse(answer[unix.SizeofRtMsg:])
	index := int32(attrs.number(unix.RTA_OIF))
	if deviceMTUs[index] == 0 {
		deviceMTUs[index] = k.lookups.glimpse(index).mtu // if it has gone, so has the route
	}
	mtu := cmp.Or(attrs.nested(unix.RTA_METRICS).number(unix.RTAX_MTU), deviceMTUs[index])
	if mtu <= tunnelOverhead {
		return noLimit
	}
	return min(mtu-tunnelOverhead, noLimit)
}

type mtuKey = forward.Whole[forward.Addr]

func mtuKeyOf(peer netip.Addr) mtuKey { return forward.WholeKey[forward.Addr](peer.As4()) }

// setMTUs asks about some peers, and brings the maps up to the answers.
func (k *Kernel) setMTUs(peers []mtuKey) error {
	deviceMTUs := map[int32]uint32{}
	for _, peer := range peers {
		if err := k.mtus.put(peer, k.mtuTo(peer.Key, deviceMTUs)); err != nil {
			return err
		}
	}
	return k.changeSettings(func(s *forward.Settings) {
		s.LeastMTU = noLimit
		for _, mtu := range k.mtus.entries {
			s.LeastMTU = min(s.LeastMTU, mtu)
		}
	})
}

// changeMTUs follows steps that add peers, or steps that remove them.
func (k *Kernel) changeMTUs(steps []mirror.Step) error {
	var peers []mtuKey
	for _, s := range steps {
		peers = append(peers, mtuKeyOf(s.Peer.Addr))
	}
	if steps[0].Op == mirror.AddPeer {
		return k.setMTUs(peers)
	}
	return errors.Join(k.mtus.remove(peers...), k.setMTUs(nil))
}

// ensureMTUs has the map hold just the filter's peers.
func (k *Kernel) ensureMTUs() error {
	listed, err := k.filter.byAddress(peers)
	if err != nil {
		return err
	}
	wanted := map[mtuKey]bool{}
	for peer := range listed {
		wanted[mtuKeyOf(peer)] = true
	}
	_, err = k.mtus.sweep(func(peer mtuKey, _ uint32) bool { return !wanted[peer] })
	return errors.Join(err, k.setMTUs(slices.Collect(maps.Keys(wanted))))
}

func (k *Kernel) pollMTUs() error {
	deviceMTUs, asked := map[int32]uint32{}, 0
	for peer, mtu := range k.mtus.entries { // from a random start
		if k.mtuTo(peer.Key, deviceMTUs) != mtu {
			return k.setMTUs(slices.Collect(maps.Keys(k.mtus.entries)))
		}
		if asked++; asked == peersPerPoll {
			break
		}
	}
	return nil
}
