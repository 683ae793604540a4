package kernel

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// peersAtOnce keeps a transaction within what a socket sends by default.
const peersAtOnce = 500

// peers returns who is in the map of peers, and whether in quotable too.
func (f *filter) peers() (map[mirror.Peer]bool, error) {
	elements, err := f.elements(peers)
	if err != nil {
		return nil, err
	}
	quotableAt, err := f.byAddress(quotable)
	found := make(map[mirror.Peer]bool)
	for _, e := range elements {
		p := mirror.Peer{Addr: netip.AddrFrom4([4]byte(e.Key)), ID: route.HostID(native.Uint32(e.Val))}
		found[p] = len(quotableAt[p.Addr]) > 0
	}
	return found, err
}

// changePeers does steps that add or remove peers. An element of a map cannot be replaced, so it reads them first.
func (f *filter) changePeers(steps []mirror.Step) error {
	peersAt, err := f.byAddress(peers)
	if err != nil {
		return err
	}
	for steps := range slices.Chunk(steps, peersAtOnce) {
		var oldPeers, newPeers, oldQuotable, newQuotable []nftables.SetElement
		for _, s := range steps {
			oldPeers = append(oldPeers, peersAt[s.Peer.Addr]...)
			if s.Op == mirror.AddPeer {
				newPeers = append(newPeers, peerElement(s.Peer))
				newQuotable = append(newQuotable, nftables.SetElement{Key: s.Peer.Addr.AsSlice()})
			} else {
				oldQuotable = append(oldQuotable, nftables.SetElement{Key: s.Peer.Addr.AsSlice()})
			}
		}
		err := cmp.Or(f.remove(peers, oldPeers...), f.add(peers, newPeers...), f.remove(quotable, oldQuotable...), f.add(quotable, newQuotable...), f.commit())
		if err != nil {
			return about("peers", err)
		}
	}
	return nil
}

// sweepQuotable removes the addresses that are no peer's, as a saved ruleset may have brought.
func (f *filter) sweepQuotable() error {
	peersAt, err := f.byAddress(peers)
	listed, failed := f.elements(quotable)
	if err := cmp.Or(err, failed); err != nil {
		return err
	}
	strays := slices.DeleteFunc(listed, func(e nftables.SetElement) bool { return peersAt[netip.AddrFrom4([4]byte(e.Key))] != nil })
	for strays := range slices.Chunk(strays, peersAtOnce) {
		if err := cmp.Or(f.remove(quotable, strays...), f.commit()); err != nil {
			return about(quotable.Name, err)
		}
	}
	return nil
}

func (f *filter) byAddress(set *nftables.Set) (map[netip.Addr][]nftables.SetElement, error) {
	elements, err := f.elements(set)
	at := make(map[netip.Addr][]nftables.SetElement)
	for _, e := range elements {
		addr := netip.AddrFrom4([4]byte(e.Key))
		at[addr] = append(at[addr], e)
	}
	return at, err
}

func peerElement(p mirror.Peer) nftables.SetElement {
	return nftables.SetElement{Key: p.Addr.AsSlice(), Val: native.AppendUint32(nil, uint32(p.ID))}
}

func (f *filter) add(set *nftables.Set, elements ...nftables.SetElement) error {
	if len(elements) == 0 {
		return nil
	}
	return f.nft.SetAddElements(set, elements)
}

// remove adds the elements first, so that it is no error if they are not there.
func (f *filter) remove(set *nftables.Set, elements ...nftables.SetElement) error {
	if len(elements) == 0 {
		return nil
	}
	return cmp.Or(f.nft.SetAddElements(set, elements), f.nft.SetDeleteElements(set, elements))
}

// elements returns none for a set that is missing or of another type, which Setup will make anew.
func (f *filter) elements(set *nftables.Set) ([]nftables.SetElement, error) {
	listed, err := f.nft.GetSetByName(set.Table, set.Name)
	if errno, failed := errors.AsType[unix.Errno](err); failed && errno != unix.ENOENT {
		return nil, about(set.Name, err)
	}
	if err != nil || listed.KeyType.Name != set.KeyType.Name || listed.DataType.Name != set.DataType.Name {
		return nil, nil
	}
	elements, err := wholeListing(func() ([]nftables.SetElement, error) { return f.nft.GetSetElements(set) })
	return elements, about(set.Name, err)
}

var errChanging = errors.New("the set kept changing while it was listed")

// wholeListing lists a set until no element comes twice. Linux resizes a set in the background, and does not
// say if that fell within a listing. It resumes a listing by position, so one that has skipped some elements has others twice.
func wholeListing(list func() ([]nftables.SetElement, error)) ([]nftables.SetElement, error) {
	for range 10 {
		elements, err := list()
		keys := make(map[string]bool, len(elements))
		for _, e := range elements {
			keys[string(e.Key)] = true
		}
		if err != nil || len(keys) == len(elements) {
			return elements, err
		}
	}
	return nil, errChanging
}

func about(what string, err error) error {
	if err != nil {
		return fmt.Errorf("%s in the nftables table %s: %w", what, tableName, err)
	}
	return nil
}
