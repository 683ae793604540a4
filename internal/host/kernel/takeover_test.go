package kernel

import (
	"net/netip"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

// legacyHost has one of everything that the last release made, and returns what that stands for.
// Package traffic has the test with that release's own agent, and with packets.
func legacyHost(t *testing.T) (*host, *mirror.State) {
	h := newSite(t, 0).newHost(1)
	return h, h.runLastRelease(h.plug(blue, "10.0.0.1"))
}

func (h *host) runLastRelease(v *vm) *mirror.State {
	h.sh(`PORT=%v; ours='table 100000001 proto 112'; via='encap ip id 1 dst 192.0.2.2 dev perch0'
		ip link add perch0 up group 112 type vxlan external gpe nolearning dstport 4790 srcport 49152 65535
		ip link set $PORT address %v; ip addr add %v/32 dev $PORT scope link; ip neigh add 10.0.0.1 lladdr %v dev $PORT
		tc qdisc add dev $PORT ingress; tc filter add dev $PORT ingress pref 112 handle 112 bpf da bytecode '1,6 0 0 4294967295'
		ip rule add priority 0 iif perch0 protocol 112 goto 1; ip rule add priority 1 protocol 112 nop
		ip rule add priority 101 iif $PORT from 10.0.0.1 fwmark 0x70000000 protocol 112 lookup 100000001
		ip rule add priority 102 iif perch0 tun_id 1 protocol 112 lookup 100000001; ip rule add priority 103 iif perch0 protocol 112 blackhole
		ip route add 10.0.0.1 dev $PORT metric 10000000 $ours; ip route add blackhole 10.0.0.1 metric 20000000 $ours
		ip route add 10.0.0.2 $via metric 29999998 $ours; ip route add blackhole 10.0.0.20/30 metric 29999999 $ours
		ip route add 10.0.0.16/28 $via metric 30000000 $ours
		nft 'add table perch; add chain perch from-port; add rule perch from-port drop; add set perch cut-off { type mark; elements = { 2 }; }
			add set perch runs { type mark . classid . ipv4_addr . ipv4_addr; elements = { 2 . 1:0 . 10.0.0.16 . 10.0.0.31 }; }'`,
		v.Port, GatewayMAC, Gateway, v.MAC)

	want, other := mirror.NewState(), ip("192.0.2.2")
	want.Ports[v.Port], want.Wirings[v.Wiring], want.Tenants[blue] = true, true, true
	for prefix, r := range map[string]mirror.Route{
		"10.0.0.1/32": {Layer: mirror.Exception}, "10.0.0.2/32": {Layer: mirror.Exception, Via: other},
		"10.0.0.20/30": {Layer: mirror.Vacancy}, "10.0.0.16/28": {Layer: mirror.Block, Via: other},
	} {
		r.Tenant, r.Prefix = blue, netip.MustParsePrefix(prefix)
		want.Routes[r] = true
	}
	want.Sources[mirror.Source{Kind: mirror.CutOff, Host: 2}] = true
	want.Sources[mirror.Source{Kind: mirror.Runs, Host: 2, Tenant: blue, Prefix: netip.MustParsePrefix("10.0.0.16/28")}] = true
	return want
}

func TestATakeoverKeepsAllThatTheLastReleaseKnew(t *testing.T) {
	t.Parallel()
	for name, diedAfter := range map[string]func(k *Kernel) (bool, error){
		"nothing":   func(*Kernel) (bool, error) { return false, nil },
		"attaching": (*Kernel).takeOver,
		"the routes": func(k *Kernel) (bool, error) {
			k.takeOver()
			k.ensureFilter()
			return true, k.removeLegacy()
		},
	} {
		t.Run("if an agent died after "+name, func(t *testing.T) {
			t.Parallel()
			h, want := legacyHost(t)
			h.open()
			must(t, h.Do(func() error { _, err := diedAfter(h.kernel); return err }))
			h.open()
			h.setup()
			if got := h.read(); !reflect.DeepEqual(got, want) {
				t.Errorf("the maps have %+v, and not %+v", got, want)
			}
			for len(h.kernel.teardown) > 0 {
				h.poll()
			}
			left := h.everything() + h.sh("tc filter show dev %v ingress", h.lastPort)
			for _, trace := range []string{"100000001", "iif perch", Gateway.String() + "/32", "PERMANENT", "from-port", "cut-off", "pref 112", detourPrefix + "4"} {
				if strings.Contains(left, trace) {
					t.Errorf("%q is left in:\n%s", trace, left)
				}
			}
		})
	}
}

// An upgrade of the package may start the boot's unit again.
func TestClosingPortsLeavesTheLastReleasesFilterToItsVMs(t *testing.T) {
	t.Parallel()
	h, _ := legacyHost(t)
	before := h.sh("nft list ruleset")
	must(t, h.Do(func() error { return CloseAllPorts(h.config()) }))
	if after := h.sh("nft list ruleset"); after != before {
		t.Errorf("before:\n%s\nafter:\n%s", before, after)
	}
}

// Bug 622. Linux may take tens of milliseconds to attach a program at tcx, and a host that is silent for seconds is called down.
func TestATakeoverWaitsForNoPortsAttachment(t *testing.T) {
	t.Parallel()
	s := newSite(t, 0)
	h, other := s.newHost(1), s.newHost(2)
	client := h.plug(blue, "10.0.0.1")
	h.runLastRelease(client)
	other.open()
	other.setup()
	other.apply(mirror.Step{Op: mirror.AddPeer, Peer: mirror.Peer{Addr: h.addr, ID: 1}})
	server := other.start(blue, "10.0.9.9") // to which the last release had no route

	for range 2 { // the second agent finds the takeover half done
		h.open()
		must(t, h.Do(func() error { _, err := h.kernel.takeOver(); return err }))
		if n := len(h.programsOn(client.Port.Name())); n > 0 || !h.read().Wirings[client.Wiring] {
			t.Fatalf("the port has %d programs at tcx, or counts as unwired in %+v", n, h.read())
		}
	}
	h.point(blue, server.Addr, other)
	if !client.reaches(server) {
		t.Fatal("the port does not go by the maps")
	}
	client.losesNothing(server, func() {
		h.setup()
		for len(h.kernel.teardown) > 0 {
			h.poll()
		}
	})
	if filters := h.sh("tc filter show dev %v ingress", client.Port); filters != "" || !client.reaches(server) {
		t.Errorf("in the end the VM is cut off, or its port has the filters %q", filters)
	}
}
