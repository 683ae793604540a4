package kernel

import (
	"fmt"
	"maps"
	"math/bits"
	"net/netip"
	"reflect"
	"testing"

	"github.com/google/nftables"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestAHostThatIsCutOffSendsOnlyForItsOwnVMs(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
	home, stopped, guest, gone := a.start(blue, "10.0.0.17"), a.start(blue, "10.0.0.18"), a.start(blue, "10.0.5.1"), a.start(blue, "10.0.5.2")
	namesake, elsewhere := a.start(red, "10.0.0.17"), c.start(blue, "10.0.0.18")
	a.point(blue, stopped.Addr, nil)
	near, far, redNear := b.start(blue, "10.0.1.1"), c.start(blue, "10.0.1.2"), b.start(red, "10.0.1.1")
	a.point(blue, far.Addr, b) // which relays
	taps := map[*vm]wiretap{near: near.tap("eth0"), far: far.tap("eth0"), redNear: redNear.tap("eth0")}
	arrive := func(want int, from *vm, to ...*vm) {
		t.Helper()
		for _, to := range to {
			from.send(packet{from: from.Addr, to: to.Addr})
			taps[to].expect(want, "from "+from.Addr.String()+", "+to.Addr.String())
		}
	}
	for to := range taps {
		to.listen(9) // or it would answer with an error
	}

	want := map[mirror.Source]bool{}
	change := func(op mirror.Op, kind mirror.SourceKind, prefix string) {
		source := mirror.Source{Kind: kind, Host: 1}
		if kind == mirror.Owns {
			source.Share = 2
		} else if kind != mirror.CutOff {
			source.Tenant, source.Prefix = blue, netip.MustParsePrefix(prefix)
		}
		if want[source] = true; op == mirror.RemoveSource {
			delete(want, source)
		}
		b.apply(mirror.Step{Op: op, Source: source})
		if got := b.read().Sources; !maps.Equal(got, want) {
			t.Fatalf("read back %v, not %v", got, want)
		}
	}
	b.apply(mirror.Step{Op: mirror.OpenTenant, Tenant: blue, Layout: mirror.Layout{CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 12}})
	change(mirror.AddSource, mirror.Owns, "") // which is 10.0.0.16/28
	change(mirror.AddSource, mirror.Runs, "10.0.5.1/32")
	change(mirror.AddSource, mirror.Left, "10.0.0.18/32")
	change(mirror.AddSource, mirror.CutOff, "")
	arrive(1, home, near, far)
	arrive(1, guest, near, far)
	arrive(0, stopped, near, far)
	arrive(0, gone, near, far)
	arrive(0, namesake, redNear)
	arrive(1, elsewhere, near)

	// Operators save the whole ruleset, and load it at the next boot.
	b.sh("nft list ruleset | unshare --net nft --file -")

	// Bug 1102. They also load it in place, with or without an agent.
	elements := func() (all [2]map[netip.Addr][]nftables.SetElement) {
		for i, set := range []*nftables.Set{peers, quotable} {
			var err error
			all[i], err = b.kernel.filter.byAddress(set)
			must(t, err)
		}
		return all
	}
	before := elements()
	for _, nft := range []string{"nft --json", "nft"} {
		b.sh("%s list ruleset >%s; nft flush ruleset; %[1]s -f %[2]s", nft, t.TempDir()+"/saved")
		if after := elements(); !reflect.DeepEqual(after, before) {
			t.Errorf("%s has saved %v, and loaded %v", nft, before, after)
		}
		arrive(1, home, near, far)
		arrive(0, stopped, near, far)
	}
	// This is what the filter of release 87a1b11d becomes when it is saved and loaded.
	b.sh("nft 'delete element ip perch peers { %v }; add element ip perch peers { %[1]v : 0x01000000 }; add element ip perch quotable { c000:201 }'", a.addr)
	arrive(1, home, near, far)
	arrive(0, stopped, near, far)
	b.setup()
	if after := elements(); !reflect.DeepEqual(after[1], before[1]) {
		t.Errorf("the agent has left %v quotable", after[1])
	}

	change(mirror.RemoveSource, mirror.CutOff, "")
	arrive(1, gone, near)
	arrive(1, namesake, redNear)
}

// Bug 1102. Turned round, these ids are the marks of a dry run, of a relayed packet, and of other hosts.
func TestASavedRulesetOfThePreviousReleaseTakesNoHostForAnother(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	a, b, c := s.hosts[0], s.hosts[1], s.hosts[2]
	running, stopped := a.start(blue, "10.0.0.1"), a.start(blue, "10.0.0.2")
	near, far := b.start(blue, "10.0.1.1"), c.start(blue, "10.0.1.2")
	a.point(blue, far.Addr, b) // which relays
	taps := map[*vm]wiretap{near: near.tap("eth0"), far: far.tap("eth0")}
	near.listen(9) // or they would answer with errors
	far.listen(9)
	for _, id := range []route.HostID{112, 128, 256, 512, 768, 1 << 16} {
		peer := mirror.Peer{Addr: a.addr, ID: id}
		b.apply(mirror.Step{Op: mirror.AddPeer, Peer: peer},
			mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.Runs, Host: id, Tenant: blue, Prefix: netip.PrefixFrom(running.Addr, 32)}},
			mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.CutOff, Host: id}})
		for _, mark := range []uint32{bits.ReverseBytes32(uint32(id)), uint32(id)} {
			b.sh("nft 'delete element ip perch peers { %v }; add element ip perch peers { %[1]v : %#x }'", a.addr, mark)
			for to, tap := range taps {
				stopped.send(packet{from: stopped.Addr, to: to.Addr})
				running.send(packet{from: running.Addr, to: to.Addr})
				running.send(packet{from: running.Addr, to: to.Addr})
				tap.expect(2, fmt.Sprintf("with the mark %#x for host %d, %v", mark, id, to.Addr))
			}
		}
		if !b.read().Peers[peer] {
			t.Errorf("host %d is not read back", id)
		}
		must(t, b.kernel.changePeerIDs([]mirror.Step{{Op: mirror.RemovePeer, Peer: peer}})) // as just after an upgrade
		if b.read().Peers[peer] {
			t.Errorf("host %d counts as whole, though only the filter has it", id)
		}
	}
}
