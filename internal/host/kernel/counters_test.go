package kernel

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
)

func (h *host) counters() Counters {
	c, err := h.kernel.Counters()
	must(h.t, err)
	return c
}

func TestEachDropIsCountedWithItsReason(t *testing.T) {
	m := newAmbush(t)
	m.victim.listen(9) // or it would answer with an error
	m.hostile.sh("echo 1 >/proc/sys/net/ipv6/conf/eth0/disable_ipv6; ip link set eth0 mtu 1500")
	self, to, tap := m.hostile.Addr, m.victim.Addr, m.hostile.tap("eth0")
	good := packet{from: self, to: to}
	sends := func(p packet) func() { return func() { m.hostile.send(p) } }
	ofPort := func() forward.Counters { return m.a.counters().Ports[m.hostile.Port] }
	ofNextHost := func() forward.Counters { return m.b.counters().Host }
	check := func(of func() forward.Counters, why forward.Reason, send func()) {
		t.Helper()
		want := of().Drops[why] + 1
		send()
		for deadline := time.Now().Add(5 * time.Second); of().Drops[why] != want; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("want %d drops for %v in %v", want, why, of().Drops)
			}
		}
	}
	check(ofPort, forward.WrongSource, func() { tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(m.hostile.MAC[:], ip("10.0.0.4"), Gateway)) })
	check(ofPort, forward.WrongSource, sends(packet{from: ip("10.0.0.3"), to: to}))
	check(ofPort, forward.Multicast, func() { tap.send(broadcastMAC, unix.ETH_P_IP, packet{from: self, to: ip("224.0.0.251")}.bytes()) })
	check(ofPort, forward.Multicast, sends(packet{from: self, to: ip("255.255.255.255")}))
	check(ofPort, forward.WrongGateway, func() { tap.send(broadcastMAC, unix.ETH_P_IP, good.bytes()) })
	check(ofPort, forward.OtherARP, func() { tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(m.hostile.MAC[:], self, self)) })
	check(ofPort, forward.OtherARP, func() { tap.send(broadcastMAC, unix.ETH_P_ARP, arpRequest(m.hostile.MAC[:], ip("0.0.0.0"), self)) })
	check(ofPort, forward.TooBig, sends(packet{from: self, to: to, fragment: dontFragment, payload: padded(1500 - 28)}))
	check(ofPort, forward.OtherProtocol, func() { tap.send(GatewayMAC, unix.ETH_P_IPV6, good.bytes()) })
	check(ofPort, forward.OtherProtocol, func() {
		tap.send(GatewayMAC, unix.ETH_P_8021Q, slices.Concat(port(0), port(unix.ETH_P_IP), good.bytes()))
	})
	check(ofPort, forward.Malformed, func() { tap.send(GatewayMAC, unix.ETH_P_IP, good.bytes()[:19]) })
	check(ofPort, forward.Malformed, func() { tap.send(GatewayMAC, unix.ETH_P_IP, good.bytes()[:30]) })
	check(ofPort, forward.Expired, sends(packet{from: self, to: to, ttl: 1}))
	check(ofPort, forward.NoRoute, sends(packet{from: self, to: ip("10.0.0.9")}))
	m.nothingArrives()
	m.hostile.sh("ip link set eth0 address 02:00:00:00:07:07")
	check(ofPort, forward.WrongMAC, sends(good))
	m.hostile.sh("ip link set eth0 address %v", m.hostile.MAC)
	if c := ofPort(); c.Sent != 1 || m.b.counters().Ports[m.victim.Port].Received != 1 ||
		c.LastMAC.String() != "02:00:00:00:07:07" || c.LastSource != ip("10.0.0.3").As4() || c.LastSize != 1500 || m.a.counters().MTU != 1464 {
		t.Errorf("the counters are %+v, and on the next host %+v", m.a.counters(), m.b.counters())
	}

	m.a.point(blue, ip("10.0.0.5"), m.b)
	m.b.point(blue, ip("10.0.0.5"), m.a)
	check(ofNextHost, forward.Loop, sends(packet{from: self, to: ip("10.0.0.5")}))
	m.b.apply(mirror.Step{Op: mirror.AddSource, Source: mirror.Source{Kind: mirror.CutOff, Host: 1}})
	check(ofNextHost, forward.CutOff, sends(good))
	m.b.sh("nft flush ruleset")
	check(ofNextHost, forward.NoFilter, sends(good))
}

func TestCountersOutlastAnAgentAndCanBeInspectedBesideOne(t *testing.T) {
	m := newAmbush(t)
	m.nothingArrives()
	m.a.open()
	m.a.setup()
	m.a.apply(mirror.Step{Op: mirror.Wire, Wiring: m.hostile.Wiring})
	var seen *Inspection
	inspect := func() (err error) { seen, err = Inspect(); return err }
	must(t, m.a.Do(inspect))
	if !reflect.DeepEqual(seen.State, m.a.read()) || seen.Ports[m.hostile.Port].Sent != 1 {
		t.Errorf("saw %+v and %+v", seen.State, seen.Counters)
	}
	if err := m.underlay.Do(inspect); !errors.Is(err, ErrNoProgram) {
		t.Errorf("on a machine that is no host: %v", err)
	}
}
