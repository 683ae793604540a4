package traffic

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// This file compares what an operator can see of a host's kernel with what its packets did.

func (w *world) show(host string) string {
	w.Helper()
	return w.run(host, "%s/perch-host --show", bin)
}

// holdings returns the lines of "perch-host --show" that traffic does not change.
func (w *world) holdings(host string) string {
	w.Helper()
	return regexp.MustCompile(`(?m)^count .*\n`).ReplaceAllString(w.show(host), "")
}

func (w *world) holdsTenant(host, tenant string) bool {
	w.Helper()
	return strings.Contains(w.show(host), fmt.Sprintf("tenant %d ", w.ids[tenant]))
}

// metric returns the value of a host's series, or zero if it has none.
func (w *world) metric(host, format string, args ...any) int {
	w.Helper()
	for line := range strings.Lines(w.run(stranger, curl+" --fail %s/metrics", w.lab.Node(host).Monitor)) {
		if value, ok := strings.CutPrefix(line, fmt.Sprintf(format, args...)+" "); ok {
			n, err := strconv.Atoi(strings.TrimSpace(value))
			w.must(err)
			return n
		}
	}
	return 0
}

func TestShowListsWhatTheKernelHoldsWithOrWithoutAnAgent(t *testing.T) {
	w := newWorld(t, 3)
	client, web := w.twoVMs()
	moved := w.move(w.start("blue/moved", "host-2"), "host-3")
	blue := w.ids["blue"]
	want := []string{
		"mtu 1464",
		fmt.Sprintf("peer 2 at %s", w.ip("host-2")),
		fmt.Sprintf("tenant %d port %s address %s mac %s", blue, client.Port, client.Address, client.MAC),
		fmt.Sprintf("tenant %d exception %s/32 via %s", blue, moved.Address, w.ip("host-3")),
		fmt.Sprintf("tenant %d cidr 10.0.0.0/16 in blocks of /28", blue),
		fmt.Sprintf("block 2 via %s", w.ip(web.Host)),
	}
	running := w.holdings("host-1")
	for _, line := range want {
		if !slices.Contains(strings.Split(running, "\n"), line) {
			t.Errorf("want %q in:\n%s", line, running)
		}
	}
	w.fault(lab.Kill, "host-1")
	if changed := difference(running, w.holdings("host-1")); changed != "" {
		t.Errorf("with no agent:\n%s", changed)
	}
}

func TestAPortCountsItsPacketsAndItsDropsByReason(t *testing.T) {
	w := newWorld(t, 2)
	client, web := w.twoVMs()
	s := w.sender(client)
	w.inbox(Name(web))
	// counts requires that three packets add three to a series.
	counts := func(p packet, host, format string, args ...any) {
		t.Helper()
		before := w.metric(host, format, args...)
		for range 3 {
			s.send(p)
		}
		w.within(convergence, fmt.Sprintf(format, args...)+" had grown by 3", func() bool { return w.metric(host, format, args...) == before+3 })
	}
	const packets, drops = "perch_host_port_packets_total{port=%q,direction=%q}", "perch_host_port_drops_total{port=%q,reason=%q}"
	counts(packet{to: web.Address}, "host-1", packets, client.Port, "sent")
	counts(packet{to: web.Address}, "host-2", packets, web.Port, "received")
	counts(packet{to: web.Address, ttl: 2}, "host-2", `perch_host_kernel_drops_total{reason="expired"}`)
	w.run("host-1", "ip link set eth0 mtu 1400")
	w.within(convergence, "the host knew its new MTU", func() bool { return strings.Contains(w.show("host-1"), "mtu 1364\n") })
	for reason, p := range map[string]packet{
		"wrong_source": {from: netip.MustParseAddr("192.0.2.7"), to: web.Address},
		"no_route":     {to: netip.MustParseAddr("192.0.2.7")},
		"expired":      {to: web.Address, ttl: 1},
		"malformed":    {to: web.Address, options: []byte{1, 1, 1, 0}},
		"too_big":      sized(packet{from: client.Address, to: web.Address, fragment: dontFragment}, 1400-tagLength),
	} {
		counts(p, "host-1", drops, client.Port, reason)
	}
	w.run(Name(client), "ip link set eth0 address 52:54:00:12:34:56")
	s.send(packet{to: web.Address})

	w.restart("host-1") // the counts are the kernel's, and outlive an agent
	shown := w.show("host-1")
	for _, pattern := range []string{`wrong_source 3 last 192\.0\.2\.7`, `too_big 3 last 1400`, `wrong_mac \d+ last 52:54:00:12:34:56`} {
		if !regexp.MustCompile("(?m)^count " + client.Port + " dropped " + pattern + "$").MatchString(shown) {
			t.Errorf("want %q in:\n%s", pattern, shown)
		}
	}
}

func TestATableGrowsUnderTrafficAndCrowdsOutNoOther(t *testing.T) {
	const tombstones = 20_000
	w := newWorldOf(t, lab.Options{Hosts: 3, LinuxHosts: 2})
	pingers := w.pingers([][2]api.VM{
		{w.start("blue/client", "host-1"), w.start("blue/web", "host-2")},
		{w.start("red/client", "host-1"), w.startAt("red/web", "host-2", "10.0.200.1")},
	})
	addr := netip.MustParseAddr("10.0.100.0")
	for range 2 * tombstones / api.MaxBatch {
		var ops []api.Op
		for ; len(ops) < api.MaxBatch; addr = addr.Next() {
			ops = append(ops, api.Op{Verb: api.Start, Tenant: "blue", VM: "brief", Host: "host-3", Address: addr.String()}, op(api.Stop, "blue/brief", ""))
		}
		_, err := w.client.Batch(t.Context(), ops)
		w.must(err)
	}
	w.pinger(w.start("red/late", "host-1"), w.startAt("red/later", "host-2", "10.0.200.2")).Stop()
	if n := strings.Count(w.show("host-1"), " exception "); n < tombstones {
		t.Errorf("the kernel has only %d exceptions", n)
	}
	w.lostNothing(pingers...)
}
