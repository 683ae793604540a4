package kernel

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"testing"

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

// Linux walks a set from its start for each part of a listing. In parts of one page, the
// sets of 4,000 hosts that are cut off take 3 s to read: see BenchmarkAllOtherHostsAreCutOff.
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

// Bug 320. Another program deletes a rule of its own between two parts of the first listing.
func TestARuleThatAListingSkipsIsStillRead(t *testing.T) {
	t.Parallel()
	h := newSite(t, 1).hosts[0]
	var add []request
	for tenant := range route.TenantID(1000) {
		add = append(add, tenantRule(tenant+1).add())
	}
	must(t, h.kernel.routing.do(add...))
	h.sh("ip rule add priority 50 lookup 7")
	deleted := false
	rules, err := allOurRules(func() (rules []listedRule, _ error) {
		err := h.kernel.routing.dump(unix.RTM_GETRULE, ipv4Header(unix.SizeofRtMsg), func(b []byte) {
			if rules = append(rules, parseRule(b)); !deleted {
				deleted = true
				h.sh("ip rule del priority 50")
			}
		})
		return rules, err
	}, nil)
	must(t, err)
	if rules = slices.DeleteFunc(rules, func(l listedRule) bool { return l.vni == 0 }); len(rules) != len(add) {
		t.Errorf("%d of %d rules were read", len(rules), len(add))
	}
}

func TestAPortsRuleIsNotTakenForGoneThoughSeveralListingsSkipIt(t *testing.T) {
	w := mirror.Wiring{Port: 7, Tenant: blue, Addr: ip("10.0.0.1")}
	skips := 5
	rules, err := allOurRules(func() ([]listedRule, error) {
		if skips--; skips >= 0 {
			return nil, nil
		}
		return []listedRule{parseRule(portRule(w).body())}, nil
	}, map[sender]bool{senderOf(w): true})
	if err != nil || len(rules) != 1 || skips != -1 {
		t.Errorf("got %v, %v, after %d listings", rules, err, 5-skips)
	}
}
