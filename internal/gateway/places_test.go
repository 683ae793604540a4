package gateway

import (
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// A site is an API with the tenant blue, whose gateways one and two are in the prefixes default and partner.
type site struct {
	*testing.T
	client *api.Client
	disks  map[string]string

	mu         sync.Mutex
	prefixes   map[string]api.Prefix
	more       []api.Prefix // which never change
	seq        uint64
	vmSeq      uint64
	delay      time.Duration // of each answer
	loseAnswer bool          // the next write of partner is saved, and answered with an error
}

var siteAddrs = map[string]netip.Addr{"one": netip.MustParseAddr("10.0.0.1"), "two": netip.MustParseAddr("10.0.0.2")}

func newSite(t *testing.T) *site {
	s := &site{T: t, disks: map[string]string{"one": t.TempDir(), "two": t.TempDir()}, prefixes: map[string]api.Prefix{
		"default": {Name: "default", CIDR: netip.MustParsePrefix("0.0.0.0/0")},
		"partner": {Name: "partner", CIDR: netip.MustParsePrefix("192.0.2.0/24")},
	}}
	s.set("default", "one", "two")
	s.set("partner", "one", "two")
	server := httptest.NewTLSServer(s)
	t.Cleanup(server.Close)
	var err error
	s.client, err = api.New(api.Config{Servers: []string{server.URL}, CA: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})})
	s.must(err)
	t.Cleanup(func() { s.client.Close() })
	return s
}

func (s *site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	time.Sleep(s.delay)
	refuse := func(status int) any {
		w.Header().Set("Content-Type", "application/problem+json")
		w.WriteHeader(status)
		return map[string]any{"status": status, "code": "refused"}
	}
	var answer any
	switch name := path.Base(r.URL.Path); {
	case name == "blue":
		answer = api.Tenant{CIDR: netip.MustParsePrefix("10.0.0.0/16")}
	case name == "prefixes":
		answer = map[string]any{"items": append([]api.Prefix{s.prefixes["default"], s.prefixes["partner"]}, s.more...)}
	case r.Method == http.MethodGet:
		answer = api.VM{Address: siteAddrs[name], Seq: s.vmSeq}
	case r.Header.Get("If-Match") != fmt.Sprintf(`"%d"`, s.prefixes[name].Seq):
		answer = refuse(http.StatusPreconditionFailed)
	default:
		var body api.Prefix
		if err := json.NewDecoder(r.Body).Decode(&body); err != nil {
			s.Error(err)
		}
		answer = s.write(name, body.Via, body.Standby)
		if name == "partner" && s.loseAnswer {
			s.loseAnswer = false
			answer = refuse(http.StatusTeapot) // one that the client does not retry
		}
	}
	json.NewEncoder(w).Encode(answer)
}

func (s *site) write(name string, via, standby []string) api.Prefix {
	s.seq++
	s.prefixes[name] = api.Prefix{Name: name, CIDR: s.prefixes[name].CIDR, Via: via, Standby: standby, Seq: s.seq}
	return s.prefixes[name]
}

// set is the operator's write.
func (s *site) set(name string, via ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(name, via, nil)
}

// stopLastVM does to a prefix what the stop of its only VM does.
func (s *site) stopLastVM(name string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.prefixes[name].Via[0]
	p := s.write(name, nil, nil)
	p.EmptiedBy = last
	s.prefixes[name] = p
}

func (s *site) setStandby(name, via, standby string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.write(name, []string{via}, []string{standby})
}

func (s *site) backUp() (restore func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	saved := maps.Clone(s.prefixes)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.prefixes = saved
	}
}

func (s *site) expect(name string, via ...string) {
	s.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if got := slices.Sorted(slices.Values(s.prefixes[name].Via)); !slices.Equal(got, via) {
		s.Fatalf("%s is via %v, and not %v", name, got, via)
	}
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// boot returns a new process on the VM's disk.
func (s *site) boot(vm string) *gateway {
	return newGateway(s.client, nil, Config{Tenant: "blue", VM: vm, Prefix: "default", StateDir: s.disks[vm], Logger: slog.New(slog.DiscardHandler)}, ipv4)
}

// correct has a gateway correct the exits by what it last read.
func (s *site) correct(g *gateway, limit role) error {
	g.foundAt = siteAddrs[g.VM]
	g.stale = false
	defer func() { s.must(g.save()) }()
	return g.correctExits(s.Context(), limit)
}

func (s *site) step(g *gateway, limit role) *gateway {
	s.Helper()
	s.must(g.read(s.Context()))
	s.must(s.correct(g, limit))
	return g
}

// takeOneOut has the gateway two do that on request, and returns what it would tell.
func (s *site) takeOneOut() place {
	s.Helper()
	two := s.step(s.boot("two"), member)
	two.hearState(message{from: siteAddrs["one"], word: leave})
	s.step(two, member)
	s.expect("partner", "two")
	r := s.step(s.boot("two"), member).tenant.Peers["one"].Removals["partner"]
	if !r.Done {
		s.Fatal("after a restart, it has no removal to tell of")
	}
	return r.Place
}

// Bugs 1551, 1664, 1820 and 1828.
func TestAGatewayGoesBackOnlyWhereAGatewayTookItOut(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(s *site, one *gateway)
		via       []string
	}{
		"it left": {func(s *site, one *gateway) {
			s.step(one, out)
			s.expect("partner", "two")
		}, []string{"one", "two"}},
		"it left, and got no answer": {func(s *site, one *gateway) {
			s.mu.Lock()
			s.loseAnswer = true
			s.mu.Unlock()
			if s.correct(one, out) == nil {
				s.Fatal("the write was answered")
			}
			s.expect("partner", "two")
		}, []string{"one", "two"}},
		"another gateway took it out, and says so late": {func(s *site, one *gateway) {
			told := s.takeOneOut()
			s.step(one, out).hearRemoval(told)
			s.must(one.save())
		}, []string{"one", "two"}},
		"it stepped back to standby, and another gateway took it out": {func(s *site, one *gateway) {
			s.step(one, standby)
			told := s.takeOneOut()
			s.step(one, member).hearRemoval(told)
			s.must(one.save())
		}, []string{"one", "two"}},
		"the operator took it out after a crash": {func(s *site, _ *gateway) {
			s.set("partner", "two")
			s.step(s.boot("one"), out)
		}, []string{"two"}},
		"the operator took it out while it hung": {func(s *site, one *gateway) {
			s.set("partner", "two")
			if s.correct(one, out) == nil {
				s.Fatal("a write by an old read was saved")
			}
		}, []string{"two"}},
		"the operator replaced it as the last VM": {func(s *site, one *gateway) {
			s.set("partner", "one")
			s.step(s.step(one, standby), out)
			s.set("partner", "upf")
		}, []string{"upf"}},
		"the operator made it a standby while it was the last VM": {func(s *site, one *gateway) {
			s.set("partner", "one")
			s.step(s.step(one, standby), out)
			s.setStandby("partner", "upf", "one")
		}, []string{"upf"}},
		"the operator made it a standby after it left": {func(s *site, one *gateway) {
			s.step(one, out)
			s.setStandby("partner", "two", "one")
		}, []string{"two"}},
		"the operator gave the prefix to another VM after it left": {func(s *site, one *gateway) {
			s.step(one, out)
			s.set("partner", "upf")
		}, []string{"upf"}},
		"the operator added a standby, and the other gateway left too": {func(s *site, one *gateway) {
			s.step(one, out)
			s.setStandby("partner", "two", "upf")
			s.step(s.boot("two"), out)
			s.step(one, out)
			s.step(s.boot("two"), member)
		}, []string{"one", "two"}},
		"the operator gave the prefix to another VM as its standby": {func(s *site, one *gateway) {
			s.step(one, out)
			s.mu.Lock()
			defer s.mu.Unlock()
			s.write("partner", nil, []string{"upf"})
		}, nil},
		"the operator emptied the prefix after it left": {func(s *site, one *gateway) {
			s.step(one, out)
			s.set("partner")
		}, nil},
		"the operator emptied the prefix after another gateway took it out": {func(s *site, one *gateway) {
			told := s.takeOneOut()
			s.set("partner")
			s.step(one, out).hearRemoval(told)
			s.must(one.save())
		}, nil},
		"the stop of the other gateway emptied the prefix": {func(s *site, one *gateway) {
			s.step(one, out)
			s.stopLastVM("partner")
			one.noteVM(vmNotice{name: "two", stopped: true})
			s.step(one, out)
		}, []string{"one"}},
		"the other gateway was stopped and started unseen": {func(s *site, one *gateway) {
			s.step(one, out)
			s.stopLastVM("partner")
		}, []string{"one"}},
		"the operator emptied the prefix, and then stopped the other gateway": {func(s *site, one *gateway) {
			s.step(one, out)
			s.set("partner")
			one.noteVM(vmNotice{name: "two", stopped: true})
			s.step(one, out)
		}, nil},
		"the operator gave the prefix to another VM, and stopped that": {func(s *site, one *gateway) {
			s.step(one, out)
			s.set("partner", "upf")
			s.stopLastVM("partner")
		}, nil},
		"a restore brought back a version that it had left": {func(s *site, one *gateway) {
			s.step(one, out)
			restore := s.backUp()
			s.step(one, member)
			restore()
		}, []string{"one", "two"}},
		"a restore brought back a version that the operator had taken it out of": {func(s *site, one *gateway) {
			s.set("partner", "two")
			restore := s.backUp()
			s.set("partner", "one", "two")
			s.step(one, member)
			restore()
		}, []string{"two"}},
		"it left another VM behind": {func(s *site, one *gateway) {
			s.set("partner", "one", "upf")
			s.step(one, out)
			s.expect("partner", "upf")
		}, []string{"one", "upf"}},
		"it left, and lost its disk": {func(s *site, one *gateway) {
			two := s.step(s.boot("two"), member)
			two.hearState(message{from: siteAddrs["one"], word: stay})
			two.hearDeparture(message{from: siteAddrs["one"], word: gone, place: s.step(one, out).tenant.Places["partner"]})
			s.disks["one"] = s.TempDir()
			one = s.step(s.boot("one"), member)
			one.hearRemoval(s.step(two, member).tenant.Peers["one"].Removals["partner"].Place)
			s.must(one.save())
		}, []string{"one", "two"}},
		"the operator took it out, and it hears of an earlier removal": {func(s *site, one *gateway) {
			told := s.takeOneOut()
			one.hearRemoval(told)
			s.step(one, member)
			s.expect("partner", "one", "two")
			s.set("partner", "two")
			s.step(one, member).hearRemoval(told)
			s.must(one.save())
		}, []string{"two"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			c.meanwhile(s, s.step(s.boot("one"), member))
			s.step(s.boot("one"), member)
			s.expect("default", "one", "two")
			s.expect("partner", c.via...)
		})
	}
}

// Bug 1664.
func TestAVMThatIsStoppedAndStartedAgainIsNoGateway(t *testing.T) {
	s := newSite(t)
	two := s.step(s.boot("two"), member)
	two.hearState(message{from: siteAddrs["one"], word: stay})
	s.set("default", "two")
	s.set("partner", "one")
	s.step(two, member).noteVM(vmNotice{name: "one", stopped: true})
	if inward := s.step(two, member).tenant.Inward; len(inward) != 1 {
		t.Errorf("the prefixes that lead in are %v", inward)
	}
}

// Bug 1553.
func TestASilenceIsJudgedOnceAcrossRestarts(t *testing.T) {
	s := newSite(t)
	one := s.step(s.boot("one"), member)
	one.hearState(message{from: siteAddrs["two"], word: stay})
	s.must(one.save())
	restartAndListen := func(d time.Duration) {
		one := s.step(s.boot("one"), member)
		one.peers = &peers{}
		one.deafAt = time.Now().Add(-d)
		s.must(one.demoteSilentPeers(t.Context()))
		s.must(one.save())
	}
	restartAndListen(0)
	s.expect("default", "one", "two")
	restartAndListen(silence)
	s.expect("default", "one")
	s.set("default", "one", "two")
	restartAndListen(silence)
	s.expect("default", "one", "two")
}

// Bug 1668.
func TestASilentGatewayThatARestorePutsBackIsPassedOver(t *testing.T) {
	s := newSite(t)
	one := s.step(s.boot("one"), member)
	one.tenant.Peers["two"] = &peer{Demoted: true}
	s.mu.Lock()
	s.vmSeq++
	s.mu.Unlock()
	s.step(one, member)
	one.peers = &peers{}
	one.deafAt = time.Now().Add(-silence)
	s.must(one.demoteSilentPeers(t.Context()))
	s.expect("default", "one")
}

// Bug 1668.
func TestAGatewayTakesAnotherOutOfAPrefixThatItIsNotIn(t *testing.T) {
	s := newSite(t)
	s.set("partner", "one", "vpn")
	two := s.step(s.boot("two"), member)
	two.hearState(message{from: siteAddrs["one"], word: leave})
	s.step(two, member)
	s.expect("partner", "vpn")
}

func TestANewGatewayKnowsOneThatHasEnded(t *testing.T) {
	s := newSite(t)
	s.set("partner", "two")
	s.step(s.boot("two"), out)
	knownbug.Expect(t, knownbug.Bug{ID: "1832", Failure: "announces"}, func() error {
		if inward := s.step(s.boot("one"), member).tenant.Inward; len(inward) > 0 {
			return fmt.Errorf("it announces %v", inward[0].CIDR)
		}
		return nil
	})
}

// Bug 1833. The read takes five requests.
func TestAGatewayReadsItsTenantFromASlowAPI(t *testing.T) {
	s := newSite(t)
	s.mu.Lock()
	s.delay = patience * 3 / 10
	s.mu.Unlock()
	s.disks["three"] = t.TempDir()
	one := s.boot("three")                                                               // which has no address, and so no interface here
	for _, routes := range []*table{&one.forwarded, &one.announced, &one.holes.routes} { // so a step leaves Linux alone
		routes.known = true
		routes.marked = true
	}
	one.holes.ruleKnown = true
	var err error
	for try := 0; try < 20 && one.stale; try++ {
		err = one.step(out)
	}
	if one.stale {
		t.Fatal(err)
	}
}

// Bug 1827.
func TestAPlainVMsPrefixGetsNoHoleForItsStandbyGateway(t *testing.T) {
	s := newSite(t)
	s.more = []api.Prefix{{Name: "pools", CIDR: netip.MustParsePrefix("192.0.0.0/16"), Via: []string{"upf"}}}
	for via, want := range map[string]int{"upf": 0, "two": 1} {
		s.setStandby("partner", via, "one")
		one := s.boot("one")
		if s.must(one.read(t.Context())); len(one.tenant.Holes) != want {
			t.Errorf("via %s, the holes are %v", via, one.tenant.Holes)
		}
	}
}

// Bug 2066.
func TestAPeerThatGetsAnotherFirstExitIsLeftInIt(t *testing.T) {
	s := newSite(t)
	one := s.step(s.boot("one"), member)
	one.hearState(message{from: siteAddrs["two"], word: leave})
	s.step(one, member)
	one.hearClaim(message{from: siteAddrs["two"], word: claim, place: place{Prefix: "partner"}})
	s.set("partner", "three", "two")
	s.step(one, member)
	s.expect("partner", "three", "two")
	if len(one.tenant.Inward) > 0 {
		t.Errorf("it announces %v", one.tenant.Inward)
	}
}

func TestAGatewayThatGoesBackToTheLastReleaseKeepsItsSecondPrefix(t *testing.T) {
	s := newSite(t)
	two := s.step(s.boot("two"), member)
	two.hearState(message{from: siteAddrs["one"], word: stay})
	two.hearDeparture(message{from: siteAddrs["one"], word: gone, place: s.step(s.boot("one"), out).tenant.Places["partner"]})
	s.set("default", "one", "two") // all that 87a1b11d does
	s.step(two, member)
	knownbug.Expect(t, knownbug.Bug{ID: "2067", Failure: "stays out"}, func() error {
		if partner := two.tenant.Exits[1]; roleIn(partner, "one") == out {
			return fmt.Errorf("it stays out of %s", partner.Name)
		}
		return nil
	})
}

func TestAPlainVMInTheFirstExitKeepsItsPrefixAnnounced(t *testing.T) {
	s := newSite(t)
	s.setStandby("default", "one", "upf")
	s.set("partner", "upf")
	knownbug.Expect(t, knownbug.Bug{ID: "2074", Failure: "withdraws"}, func() error {
		if one := s.step(s.boot("one"), member); len(one.tenant.Inward) == 0 {
			return fmt.Errorf("%s withdraws the prefix", one.VM)
		}
		return nil
	})
}
