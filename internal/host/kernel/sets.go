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

// sender is a port, and the one source address that the filter takes from it.
type sender struct {
	device string
	addr   netip.Addr
}

func senderOf(w mirror.Wiring) sender { return sender{w.Port.Name(), w.Addr} }

func (s sender) element() nftables.SetElement {
	return nftables.SetElement{Key: append(name(s.device), s.addr.AsSlice()...)}
}

func (f *filter) admit(s sender) error {
	return about(s.device, cmp.Or(f.add(wired, s.element()), f.add(wiredARP, s.element()), f.commit()))
}

func (f *filter) bar(s sender) error {
	return about(s.device, cmp.Or(f.remove(wired, s.element()), f.remove(wiredARP, s.element()), f.commit()))
}

// senders returns who is in either set of wired ports, and whether in both.
func (f *filter) senders() (map[sender]bool, error) {
	senders := make(map[sender]bool)
	for _, set := range []*nftables.Set{wired, wiredARP} {
		elements, err := f.elements(set)
		if err != nil {
			return nil, err
		}
		for _, e := range elements {
			s := sender{unix.ByteSliceToString(e.Key), netip.AddrFrom4([4]byte(e.Key[unix.IFNAMSIZ:]))}
			_, senders[s] = senders[s]
		}
	}
	return senders, nil
}

// peers returns who is in the map of peers or the set of origins, and whether in both and quotable.
func (f *filter) peers() (map[mirror.Peer]bool, error) {
	found := make(map[mirror.Peer]bool)
	for _, set := range []*nftables.Set{peers, origins} {
		elements, err := f.elements(set)
		if err != nil {
			return nil, err
		}
		for _, e := range elements {
			pair := slices.Concat(e.Key, e.Val)
			p := mirror.Peer{Addr: netip.AddrFrom4([4]byte(pair)), ID: route.HostID(native.Uint32(pair[4:]))}
			_, found[p] = found[p]
		}
	}
	quotableAt, err := f.byAddress(quotable)
	for p, whole := range found {
		found[p] = whole && len(quotableAt[p.Addr]) > 0
	}
	return found, err
}

// changePeers does steps that add or remove peers. An element of a map cannot be
// replaced, and an origin cannot be named without its id, so it reads them first.
func (f *filter) changePeers(steps []mirror.Step) error {
	peersAt, err := f.byAddress(peers)
	if err != nil {
		return err
	}
	originsAt, err := f.byAddress(origins)
	if err != nil {
		return err
	}
	for steps := range slices.Chunk(steps, peersAtOnce) {
		var oldPeers, oldOrigins, newPeers, newOrigins, oldQuotable, newQuotable []nftables.SetElement
		for _, s := range steps {
			oldPeers, oldOrigins = append(oldPeers, peersAt[s.Peer.Addr]...), append(oldOrigins, originsAt[s.Peer.Addr]...)
			if s.Op == mirror.AddPeer {
				newPeers, newOrigins = append(newPeers, peerElement(s.Peer)), append(newOrigins, originElement(s.Peer))
				newQuotable = append(newQuotable, nftables.SetElement{Key: s.Peer.Addr.AsSlice()})
			} else {
				oldQuotable = append(oldQuotable, nftables.SetElement{Key: s.Peer.Addr.AsSlice()})
			}
		}
		err := cmp.Or(f.remove(peers, oldPeers...), f.remove(origins, oldOrigins...), f.add(peers, newPeers...), f.add(origins, newOrigins...),
			f.remove(quotable, oldQuotable...), f.add(quotable, newQuotable...), f.commit())
		if err != nil {
			return about("peers", err)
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

func originElement(p mirror.Peer) nftables.SetElement {
	return nftables.SetElement{Key: native.AppendUint32(p.Addr.AsSlice(), uint32(p.ID))}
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
