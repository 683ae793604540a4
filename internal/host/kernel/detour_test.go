package kernel

import (
	"fmt"
	"testing"
	"time"
)

// dropsPort7 stands in for libvirt's limit on what a VM sends. Like that, it ends classification for the frames that it lets pass.
func dropsPort7(v *vm) string {
	return fmt.Sprintf("tc qdisc add dev %v ingress; tc filter add dev %[1]v parent ffff: bpf da bytecode '4,40 0 0 36,21 0 1 7,6 0 0 2,6 0 0 0'", v.Port)
}

func TestAPortsOwnFiltersSeeWhatItSends(t *testing.T) {
	m := newAmbush(t)
	m.victim.listen(7) // or it would answer with an error
	m.victim.listen(9)
	expect := func(filtered int, when string) {
		t.Helper()
		m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr, toPort: 7})
		m.taps["the victim"].expect(filtered, when+", of what the filter drops, the victim")
		m.hostile.send(packet{from: ip("10.0.0.3"), to: m.victim.Addr})
		m.hostile.send(packet{from: m.hostile.Addr, to: m.a.addr})
		m.nothingArrives()
	}
	m.a.sh("%s", dropsPort7(m.hostile))
	if m.a.followNews() || m.a.poll() {
		t.Error("a filter counts as drift")
	}
	expect(0, "with the filter")
	m.a.open()
	if m.a.setup() {
		t.Error("a restart changed something")
	}
	m.a.read()
	expect(0, "after a restart")

	m.a.sh("ip link del %s", detourName(m.a.kernel.guarded[m.hostile.Port].device))
	if !m.a.poll() {
		t.Error("the loss of the detour was not seen")
	}
	m.a.setup()
	expect(0, "with a new detour")

	m.a.sh("tc qdisc del dev %v ingress", m.hostile.Port)
	expect(1, "without the filter")
	if !m.victim.reaches(m.hostile) || !m.hostile.reaches(m.victim) {
		t.Error("the VMs do not reach each other")
	}
	m.a.sh("ip link del %v", m.hostile.Port)
	if m.a.poll() || m.a.followNews() || len(m.a.kernel.detours.entries) > 0 {
		t.Errorf("the end of the port counts as drift, or leaves %v", m.a.kernel.detours.entries)
	}
}

func TestAPortWhoseDetourIsGoneReachesNothing(t *testing.T) {
	m := newAmbush(t)
	m.a.sh("%s", dropsPort7(m.hostile))
	m.a.followNews()
	state := m.a.read()
	m.a.sh("ip link del %s; nft flush ruleset; ip link set %v address %v; echo 0 >/proc/sys/net/ipv4/conf/%[2]v/rp_filter",
		detourName(m.a.kernel.guarded[m.hostile.Port].device), m.hostile.Port, GatewayMAC)
	m.hostile.send(packet{from: m.hostile.Addr, to: m.a.addr})
	m.hostile.send(packet{from: m.hostile.Addr, to: router})
	m.a.restore(state)
	m.nothingArrives()
}

func TestAPortsQdiscSeesWhatItReceives(t *testing.T) {
	m := newAmbush(t)
	m.b.sh("tc qdisc add dev %v root pfifo limit 0", m.victim.Port)
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr})
	m.taps["the victim"].expect(0, "behind a queue with no room, the victim")
	m.b.sh("tc qdisc del dev %v root", m.victim.Port)
	m.nothingArrives()
}

// Bug 627.
func TestAPortKeepsItsFiltersWhileItWaitsItsTurn(t *testing.T) {
	m := newAmbush(t)
	m.a.sh("%s", dropsPort7(m.hostile))
	m.a.followNews()
	m.a.kernel.guarding = 2 * guardingPerPoll
	must(t, m.a.Do(func() error { _, err := m.a.kernel.ensurePorts(); return err }))
	m.hostile.send(packet{from: m.hostile.Addr, to: m.victim.Addr, toPort: 7})
	m.nothingArrives()
}

const dropsAll = "bpf da bytecode '1,6 0 0 2'"

// Bug 2022.
func TestAFilterOnTheTunnelIsSkipped(t *testing.T) {
	m := newAmbush(t)
	m.a.sh("tc qdisc add dev %s clsact; tc filter add dev %[1]s egress %s; tc filter add dev %[1]s ingress %s", Tunnel, dropsAll)
	if !m.hostile.reaches(m.victim) || !m.victim.reaches(m.hostile) {
		t.Error("the VMs do not reach each other")
	}
}

// Bug 2023.
func TestAPortsSharedBlockSeesWhatItSends(t *testing.T) {
	for _, order := range [][]string{{"join", "filter"}, {"filter", "join"}, {"join", "restart", "filter"}} {
		h := newSite(t, 1).hosts[0]
		port := h.start(blue, "10.0.0.1").Port
		h.sh("tc qdisc add dev lo ingress_block 5 ingress")
		for _, step := range order {
			h.followNews()
			switch step {
			case "join":
				h.sh("tc qdisc add dev %v ingress_block 5 ingress", port)
			case "filter":
				h.sh("tc filter add block 5 %s", dropsAll)
			case "restart":
				h.open()
				h.setup()
			}
		}
		for deadline := time.Now().Add(10 * time.Second); h.kernel.guarded[port].detour == 0; h.followNews() {
			if time.Now().After(deadline) {
				t.Errorf("after %v the port has no detour", order)
				break
			}
		}
	}
}
