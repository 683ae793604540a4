package main

import (
	"net/netip"
	"testing"

	"github.com/kestrel-mobile/perch/internal/host/dataplane"
)

func TestAnAgentThatWouldGetNoPacketsDoesNotStart(t *testing.T) {
	const linux, udp = dataplane.KindLinux, dataplane.KindUDP
	for _, c := range []struct {
		kind           dataplane.Kind
		joined, listen string
		nat, starts    bool
	}{
		{linux, "192.0.2.1:4790", "192.0.2.1:4790", false, true},
		{linux, "192.0.2.1:4790", "10.0.0.1:4790", true, true},
		{linux, "192.0.2.1:4790", "10.0.0.1:4790", false, false},
		{linux, "192.0.2.1:4790", "10.0.0.1:4800", true, false},
		{linux, "192.0.2.1:4800", "192.0.2.1:4800", false, false},
		{linux, "[2001:db8::1]:4790", "192.0.2.1:4790", true, false},
		{udp, "[2001:db8::1]:4800", "[2001:db8::1]:4800", false, true},
		{udp, "192.0.2.1:4800", "0.0.0.0:4800", false, true},
		{udp, "192.0.2.1:4800", "0.0.0.0:4790", false, false},
		{udp, "192.0.2.1:4790", "192.0.2.200:4790", false, false},
	} {
		if err := checkListen(c.kind, netip.MustParseAddrPort(c.listen), c.joined, c.nat); (err == nil) != c.starts {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
