package traffic

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab"
)

// answeredBy waits until every flow is answered, and by just these members.
func (w *world) answeredBy(f *flows, limit time.Duration, when string, members ...string) {
	w.Helper()
	for deadline := time.Now().Add(limit); ; {
		late := time.Now().After(deadline)
		got := tally(f.members(300 * time.Millisecond))
		if slices.Equal(slices.Sorted(maps.Keys(got)), members) {
			return
		} else if late {
			w.Fatalf("%s, the flows go to %v, and not to %v", when, got, members)
		}
	}
}

// Bug 781. The client is in a group, so that its set must come through the tunnel together with the tag.
func TestAKernelWithNoAgentGivesAPrefixsPacketsToTheVMThatTheirSenderChose(t *testing.T) {
	w := newWorld(t, 4)
	w.setGroup("blue/clients", "out")
	w.setGroup("blue/servers", "in udp from group clients")
	f := w.flowsOf(w.startIn("blue/client", "host-1", "clients"))
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		w.putIn(w.startMember(name, "host-2"), "servers")
	}
	w.start("red/twin", "host-2") // which has the address of a, and so its tag
	w.setPrefix("blue/web", "100.64.0.0/16", "a", "b", "c", "d")
	w.setPrefix("blue/longer", "100.64.0.1/32", "a", "b", "c", "d", "e")
	w.answeredBy(f, convergence, "at first", "a", "b", "c", "d", "e")

	w.fault(lab.Kill, "host-2")
	_, err := w.client.DeletePrefix(t.Context(), "blue", "longer")
	w.must(err)
	w.answeredBy(f, withdrawal, "after a longer prefix was deleted", "a", "b", "c", "d")
	w.save(op(api.Stop, "blue/d", ""))
	w.answeredBy(f, convergence, "after a stop", "a", "b", "c")
	w.save(op(api.Park, "blue/c", ""))
	w.answeredBy(f, convergence, "after a park", "a", "b")
	_, err = w.client.Do(t.Context(), api.Op{Verb: api.PutPrefix, Tenant: "blue", Name: "web", CIDR: "100.64.0.0/16", Via: api.ListOf("a"), DespiteHeadless: true})
	w.must(err)
	w.answeredBy(f, convergence, "after one was taken out", "a")

	w.fault(lab.Kill, "host-1") // or it would put its filter right
	for _, host := range []string{"host-1", "host-2"} {
		w.shell(host, "(echo flush ruleset; nft list ruleset) >%[1]s/saved; nft -f %[1]s/saved", t.TempDir())
	}
	w.answeredBy(f, convergence, "by rulesets that were saved and loaded", "a")
}

func TestAVMThatJoinsAPrefixJustAsItsAgentGoesAnswersFromIt(t *testing.T) {
	w := newWorld(t, 4)
	f := w.flowsOf(w.start("blue/client", "host-1"))
	member := w.startMember("a", "host-2")
	w.fault(lab.Kill, "host-2")
	_, err := w.client.PutPrefix(t.Context(), "blue", "web", "100.64.0.0/16", []string{"a"}, nil)
	w.must(err)
	answers := func() bool { return tally(f.members(300 * time.Millisecond))["a"] > 0 }
	w.within(withdrawal, "it got the packets", func() bool {
		return answers() || strings.Contains(w.show("host-2"), member.Port+" dropped wrong_source")
	})
	const failure = "its host drops its answers"
	knownbug.Expect(t, knownbug.Bug{ID: "781", Failure: failure}, func() error {
		if !answers() {
			return errors.New(failure)
		}
		return nil
	})
}

// Bug 1460.
func TestAVMThatIsMovedToItsOwnHostJustAsThatAgentGoesIsStillReached(t *testing.T) {
	w := newWorld(t, 4)
	client, server := w.start("blue/client", "host-1"), w.move(w.start("blue/server", "host-3"), "host-2")
	steady := w.pinger(client, server)
	w.fault(lab.Kill, "host-2")
	w.save(op(api.Move, Name(server), "host-2"))
	w.within(withdrawal, "the host was headless", func() bool { return w.state("host-2") == api.Headless })
	w.lostNothing(steady)
}

// finding returns the text of the finding of the cluster's health that has a code.
func (w *world) finding(code string) string {
	health, err := w.client.Health(w.Context())
	w.must(err)
	for _, f := range health.Problems {
		if f.Code == code {
			return f.What
		}
	}
	return ""
}

// Bug 1461.
func TestATunnelThatFailsInPartIsNamed(t *testing.T) {
	w := newWorld(t, 4)
	vm := w.start("blue/web", "host-1")
	mendPair := w.firewall("host-1", "input", fmt.Sprintf("ip saddr %v udp dport 4790 drop", w.ip("host-2")))
	mendSize := w.firewall("host-3", "input", fmt.Sprintf("ip saddr %v udp dport 4790 ip length 1500 drop", w.ip("host-4")))
	w.within(patience, "both pairs were named", func() bool {
		return strings.HasSuffix(w.finding("hosts_cut_apart"), ": from host-1 to host-2, from host-2 to host-1") &&
			strings.HasSuffix(w.finding("large_packets_lost"), ": from host-4 to host-3")
	})
	result, err := w.client.Converged().Do(t.Context(), op(api.Move, Name(vm), vm.Host))
	if w.must(err); result.Status != http.StatusAccepted || result.VM.HostFault != "hosts_cut_apart" {
		t.Errorf("a wait for a VM that one host cannot reach got %d: %+v", result.Status, result.VM)
	}
	mendPair()
	mendSize()
	w.within(convergence, "neither was named", func() bool { return w.finding("hosts_cut_apart") == "" && w.finding("large_packets_lost") == "" })
}

// Bug 1460.
func TestAHostThatStartsReachesAVMThatWasMovedToItsOwnHostAsThatAgentWent(t *testing.T) {
	w := newWorld(t, 5)
	server := w.move(w.start("blue/server", "host-3"), "host-2")
	unheardOf := w.start("blue/unheard-of", "host-3")
	w.killMachine("host-1")
	w.within(withdrawal, "one host was down", func() bool { return w.state("host-1") == api.Down })
	w.fault(lab.Kill, "host-2")
	_, err := w.client.Atomic(t.Context(), []api.Op{op(api.Move, Name(unheardOf), "host-2"), op(api.Move, Name(server), "host-2")})
	w.must(err)
	w.within(withdrawal, "the other was headless", func() bool { return w.state("host-2") == api.Headless })
	w.restart("host-1")
	w.within(patience, "the new host was up", func() bool { return w.state("host-1") == api.Up })
	client := w.start("blue/client", "host-1")
	inbox, sender := w.capture(Name(server), "eth0"), w.sender(client)
	w.within(withdrawal, "it had the route", func() bool { return w.fate(client, server.Address) != Drop })
	inbox.sees("a packet from the new host", sender.send(packet{to: server.Address}))
	if fate := w.fate(client, unheardOf.Address); fate != Drop {
		t.Errorf("a packet for a VM that its host never had has the fate %q", fate)
	}
}
