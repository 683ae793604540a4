package kernel

import (
	"maps"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/google/nftables"
	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Linux resizes a set in the background after a large change, and a listing that meets that is wrong.
func TestPeersAreReadWholeJustAfterTheyChange(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	var add, remove []mirror.Step
	want := map[mirror.Peer]bool{}
	for i := range 3100 { // just over the three quarters of 4,096 at which a set grows
		p := mirror.Peer{Addr: netip.AddrFrom4([4]byte{172, 16, byte(i >> 8), byte(i)}), ID: route.HostID(i + 1)}
		want[p] = true
		add, remove = append(add, mirror.Step{Op: mirror.AddPeer, Peer: p}), append(remove, mirror.Step{Op: mirror.RemovePeer, Peer: p})
	}
	for round := range 20 {
		h.apply(add...)
		got, err := h.kernel.filter.peers()
		if must(t, err); !maps.Equal(got, want) {
			maps.DeleteFunc(got, func(_ mirror.Peer, whole bool) bool { return !whole })
			t.Fatalf("round %d: only %d of %d peers were read whole", round, len(got), len(want))
		}
		h.apply(remove...)
	}
}

// The test above meets a resize only by chance.
func TestAListingWithAnElementTwiceIsNotBelieved(t *testing.T) {
	one, two := nftables.SetElement{Key: []byte{1}}, nftables.SetElement{Key: []byte{2}}
	listings := [][]nftables.SetElement{{one, one}, {one, two}}
	got, err := wholeListing(func() (next []nftables.SetElement, _ error) {
		next, listings = listings[0], listings[1:]
		return next, nil
	})
	if err != nil || !reflect.DeepEqual(got, []nftables.SetElement{one, two}) {
		t.Errorf("got %v, %v", got, err)
	}
}

// Linux walks a set from its start for each part of a listing.
func TestListingsComeInLargeParts(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	h.open()
	const listRules = unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_GETRULE
	_, err := h.kernel.filter.Send(netlink.Message{Header: netlink.Header{Type: listRules, Flags: netlink.Request | netlink.Dump}, Data: make([]byte, 4)})
	must(t, err)
	var size int
	must(t, h.kernel.filter.call(func(fd int) (err error) { size, err = unix.Read(fd, h.kernel.filter.in); return err }))
	if size <= 8<<10 {
		t.Errorf("the first part has %d bytes", size)
	}
}

// A device comes or goes during every listing, so that none is whole.
func TestListingsThatAreAllInterruptedStillHaveThePorts(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	steps, listed, made := h.crowd(100), map[route.Port]bool{}, 0
	whole, err := h.kernel.routing.list(unix.RTM_GETLINK, deviceHeader(0, 0), func(b []byte) {
		if d := parseDevice(b); d.name == "lo" {
			made++
			h.sh("ip tuntap add job%d mode tap", made)
		} else if p, ok := d.port(); ok {
			listed[p] = true
		}
	})
	if err != nil || whole || len(listed) != len(steps) {
		t.Errorf("%d of %d ports were listed; whole: %v; %v", len(listed), len(steps), whole, err)
	}
}

func TestAPortThatAListingMissedIsFound(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	missed := h.plug(blue, "10.0.0.1") // and its Event is not followed
	h.kernel.portsUnsure = true
	if first, second := h.poll(), h.poll(); first || !second {
		t.Errorf("the first poll says %v, and the second %v", first, second)
	}
	h.setup()
	if h.poll() || len(h.programsOn(missed.Port.Name())) != 1 {
		t.Error("the port is still unguarded")
	}
}

// Bug 626. Linux loads the modules that a transaction needs within the call that sends it.
func TestATransactionMayTakeLongToSend(t *testing.T) {
	t.Parallel()
	f := newSite(t, 1).hosts[0].kernel.filter
	held := make(chan struct{})
	go f.raw.Write(func(uintptr) bool {
		close(held)
		time.Sleep(5500 * time.Millisecond)
		return true
	})
	<-held
	f.nft.AddTable(ipTable)
	must(t, f.commit())
}
