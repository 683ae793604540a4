package judge

import (
	"errors"
	"net/netip"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/record"
	"github.com/kestrel-mobile/perch/harness/knownbug"
)

// doubt adds a move to host-2 that got a 504 from a server that had just come back.
func doubt(s *sketch) *record.Attempt {
	s.fault(0.9, "restart control-1")
	return s.ask(1, record.Move, 2, 504, 0)
}

func TestSaved(t *testing.T) {
	try(t, []trial{
		{"a plain life", "", func(s *sketch) {
			s.move(1, 2, 20)
			s.read(2, 2, 20)
			s.stop(3, 2, 30)
			s.ask(4, record.Read, 0, 404, 0)
		}},
		{"an acknowledged start is lost", "saved", func(s *sketch) { s.ask(1, record.Read, 0, 404, 0) }},
		{"a stale read", "saved", func(s *sketch) { s.move(1, 2, 20); s.read(2, 1, 10) }},
		{"a read beside a write sees either", "", func(s *sketch) { s.move(1, 2, 20); s.read(1.005, 1, 10) }},
		{"a refused write happens", "saved", func(s *sketch) { doubt(s).Status = 503; s.read(2, 2, 20) }},
		{"a refused write reaches the hosts", "saved", func(s *sketch) { doubt(s).Status = 503; s.probe(2, 5, forward(2, 20)) }},
		{"an unknown write happens late", "", func(s *sketch) {
			doubt(s)
			s.read(2, 1, 10)
			s.read(3, 2, 20)
			s.probe(9, 5, forward(2, 20), deliver(20))
		}},
		{"an unknown write never happens", "", func(s *sketch) { doubt(s); s.read(20, 1, 10); s.probe(25, 5, forward(1, 0), deliver(10)) }},
		{"an unknown write that only hosts show", "", func(s *sketch) { doubt(s); s.probe(9, 5, forward(2, 20), deliver(20)) }},
		{"an unknown start that only an If-Match shows", "", func(s *sketch) {
			s.stop(0.5, 1, 15)
			doubt(s).Request = record.Request{Verb: record.Start, Tenant: "red", VM: "db", Host: 2}
			s.probe(2, 5, forward(2, 20), deliver(20))
			stop := s.stop(9, 2, 30)
			stop.VM, stop.IfMatch = "db", 20
		}},
		{"an If-Match holds with another VM's seq", "saved", func(s *sketch) {
			s.start(0.5, 1, 20).Tenant = "blue"
			doubt(s)
			s.stop(9, 2, 30).IfMatch = 20
		}},
		{"an If-Match holds with the seq of the address's last VM", "saved", func(s *sketch) {
			s.stop(0.5, 1, 15)
			doubt(s).Request = record.Request{Verb: record.Start, Tenant: "red", VM: "www", Host: 2}
			stop := s.stop(9, 2, 30)
			stop.VM, stop.IfMatch = "www", 15
		}},
		{"an If-Match holds with a seq from before the unknown write", "saved", func(s *sketch) {
			s.start(0.5, 1, 25).Tenant = "blue"
			doubt(s)
			s.stop(9, 2, 30).IfMatch = 20
		}},
		{"a read shows a seq that a later change is below", "saved", func(s *sketch) {
			doubt(s)
			s.read(2, 2, 30)
			s.start(3, 1, 20).Tenant = "blue"
		}},
		{"an unknown write is undone", "saved", func(s *sketch) { doubt(s); s.read(2, 2, 20); s.read(3, 1, 10) }},
		{"an unknown write happens twice", "saved", func(s *sketch) { doubt(s); s.read(2, 2, 20); s.read(3, 2, 21) }},
		{"an unknown stop that a read shows is due", "converged", func(s *sketch) {
			doubt(s).Request = record.Request{Verb: record.Stop, Tenant: "red", VM: "web"}
			s.ask(2, record.Read, 0, 404, 0)
			s.probe(9, 5, forward(1, 0), deliver(10))
		}},
		{"a retry learns what the first attempt did", "", func(s *sketch) { key := doubt(s).Key; s.read(2, 2, 20); s.move(3, 2, 20).Key = key }},
		{"a repeat makes a second change", "saved", func(s *sketch) { key := s.move(1, 2, 20).Key; s.move(2, 2, 21).Key = key }},
		{"a repeat is refused", "saved", func(s *sketch) {
			a := s.ask(2, record.Start, 1, 409, 0)
			a.Key, a.Code = s.attempts[0].Key, api.CodeExists
		}},
		{"If-Match is ignored", "saved", func(s *sketch) { s.move(1, 2, 20); s.move(2, 3, 30).IfMatch = 10 }},
		{"a right If-Match is refused", "saved", func(s *sketch) { s.ask(1, record.Move, 2, 412, 0).IfMatch = 10 }},
		{"two VMs share an address", "saved", func(s *sketch) { s.start(1, 2, 20).VM = "db" }},
		{"a stopped VM's address is reused", "", func(s *sketch) { s.stop(1, 1, 20); s.start(2, 2, 30).VM = "db" }},
		{"a seq is issued twice", "saved", func(s *sketch) { s.start(1, 2, 10).Tenant = "blue" }},
		{"seqs run backwards", "saved", func(s *sketch) { s.start(1, 2, 9).Tenant = "blue" }},
	})
}

func TestConflicts(t *testing.T) {
	refuse := func(s *sketch, t float64, code, address string) {
		a := s.ask(t, record.Start, 2, 409, 0)
		a.VM, a.Code = "db", code
		a.Address, _ = netip.ParseAddr(address)
	}
	// fill starts VMs on the first n of the tenant's 254 addresses, of which one has a VM already.
	fill := func(s *sketch, n int) {
		for i := 1; i <= n; i++ {
			if ip := netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}); ip != theAddress {
				a := s.start(0.5, 1, uint64(10+i))
				a.VM, a.Got.Address = ip.String(), ip
			}
		}
	}
	// crowd starts n more VMs on host 2, in a tenant that is taken to be large enough.
	crowd := func(s *sketch, n int) {
		for i := range n {
			a := s.start(0.5, 2, uint64(100+i))
			a.Got.Address = netip.AddrFrom4([4]byte{10, 0, byte(1 + i/256), byte(i)})
			a.VM = a.Got.Address.String()
		}
	}
	hostFull := func(s *sketch) { refuse(s, 3, api.CodeHostFull, "") }
	unknownStart := func(s *sketch) {
		doubt(s).Request = record.Request{Verb: record.Start, Tenant: "red", VM: "www", Host: 2}
	}
	try(t, []trial{
		{"a move is refused for no reason", "saved", func(s *sketch) { s.ask(1, record.Move, 2, 409, 0) }},
		{"an address is taken", "", func(s *sketch) { refuse(s, 1, api.CodeAddressTaken, "10.0.0.5") }},
		{"but it never had a VM", "saved", func(s *sketch) { refuse(s, 1, api.CodeAddressTaken, "10.0.0.6") }},
		{"but its VM has stopped", "saved", func(s *sketch) { s.stop(1, 1, 20); refuse(s, 2, api.CodeAddressTaken, "10.0.0.5") }},
		{"while its VM stops", "", func(s *sketch) { s.stop(1, 1, 20); refuse(s, 1.005, api.CodeAddressTaken, "10.0.0.5") }},
		{"perhaps by an unknown start", "", func(s *sketch) { unknownStart(s); refuse(s, 2, api.CodeAddressTaken, "10.0.0.6") }},
		{"but that came later", "saved", func(s *sketch) { unknownStart(s); refuse(s, 0.5, api.CodeAddressTaken, "10.0.0.6") }},
		{"a host is full", "", func(s *sketch) { crowd(s, 1000); hostFull(s) }},
		{"but for one VM", "saved", func(s *sketch) { crowd(s, 999); hostFull(s) }},
		{"which has moved there", "", func(s *sketch) { crowd(s, 999); s.move(1, 2, 2000); hostFull(s) }},
		{"and away again", "saved", func(s *sketch) { crowd(s, 999); s.move(1, 2, 2000); s.move(2, 1, 2001); hostFull(s) }},
		{"a tenant is over a quota that nobody set", "saved", func(s *sketch) { refuse(s, 2, api.CodeOverQuota, "") }},
		{"a tenant is full", "", func(s *sketch) { fill(s, 254); refuse(s, 2, api.CodeFull, "") }},
		{"but for one address", "saved", func(s *sketch) { fill(s, 253); refuse(s, 2, api.CodeFull, "") }},
		{"which an unknown start may have", "", func(s *sketch) { fill(s, 253); unknownStart(s); refuse(s, 2, api.CodeFull, "") }},
	})
}

func TestMajority(t *testing.T) {
	try(t, []trial{
		{"a cut-off server acknowledges", "majority", func(s *sketch) { s.fault(1, "cut control-1"); s.move(1.1, 2, 20) }},
		{"the write was sent before the cut", "", func(s *sketch) { s.move(1, 2, 20); s.fault(1.005, "cut control-1") }},
		{"504 at first", "", func(s *sketch) { s.fault(1, "kill control-2 control-3"); s.ask(3, record.Move, 2, 504, 0) }},
		{"504 after 3 s", "majority", func(s *sketch) { s.fault(1, "kill control-2 control-3"); s.ask(5, record.Move, 2, 504, 0) }},
		{"503 after 3 s", "", func(s *sketch) { s.fault(1, "cut control-1 from controls one-way"); s.ask(5, record.Move, 2, 503, 0) }},
	})
}

func TestAvailable(t *testing.T) {
	refused := func(t float64, faults map[float64]string) func(*sketch) {
		return func(s *sketch) {
			for when, words := range faults {
				s.fault(when, words)
			}
			s.ask(t, record.Move, 2, 503, 0)
		}
	}
	awaits := func(t float64, status int, detail string) func(*sketch) {
		return func(s *sketch) {
			s.fault(1, "kill control-2 control-3")
			s.fault(2, "restart reflector-1 reflector-3 empty")
			s.fault(3, "restart control-2")
			s.fault(40, "restart control-3")
			s.ask(t, record.Move, 2, status, 20).Detail = detail
		}
	}
	calledUnusable := func(tenant, address string) func(*sketch) {
		return func(s *sketch) {
			a := s.ask(1, record.Start, 2, 422, 0)
			a.Tenant, a.VM, a.Code = tenant, "db", api.CodeAddressUnfit
			a.Address, _ = netip.ParseAddr(address)
		}
	}
	type faults = map[float64]string
	try(t, []trial{
		{"refused with no fault", "available", refused(1, nil)},
		{"refused during an election", "available", refused(1.1, faults{1: "kill control-2"})},
		{"refused by a server that has just come back", "", refused(3, faults{1: "restart control-1"})},
		{"one reflector is enough", "available", refused(2, faults{1: "kill reflector-1 reflector-2"})},
		{"none is not", "", refused(9, faults{1: "kill reflectors control-3"})},
		{"even if every server is there", "", refused(9, faults{1: "kill reflectors", 2: "restart control-1 control-2"})},
		{"one that only one server reaches is", "available", refused(9, faults{1: "kill reflector-2 reflector-3", 1.5: "cut reflector-1 from control-1 control-2"})},
		{"but not one of three, with a server away", "", refused(9, faults{1: "kill reflector-1 reflector-2 control-3"})},
		{"but two are", "available", refused(9, faults{1: "kill reflector-1 control-3"})},
		{"if all have restarted they need one", "", refused(9, faults{1: "kill reflectors", 2: "restart controls"})},
		{"and no more, even an empty one", "available", refused(9, faults{1: "kill reflectors", 2: "restart controls", 3: "restart reflector-1 empty"})},
		{"which only a majority need reach", "available", refused(9, faults{1: "kill controls", 1.5: "cut control-3 from reflectors", 2: "restart reflector-1 empty", 3: "restart controls"})},
		{"one of two is back", "available", refused(5.2, faults{1: "kill control-2 control-3", 2: "restart control-2"})},
		{"also with a reflector away", "available", refused(5.2, faults{1: "kill control-2 control-3 reflector-1", 2: "restart control-2"})},
		{"unless another reflector has restarted", "", refused(30, faults{1: "kill control-2 control-3 reflector-1", 2: "restart control-2 reflector-2"})},
		{"or both servers have", "", refused(30, faults{1: "kill controls reflector-1", 2: "restart control-1 control-2"})},
		{"one reflector was emptied with no leader", "available", func(s *sketch) {
			refused(6.2, faults{1: "kill controls", 2: "restart reflector-1 empty", 3: "restart control-1 control-2"})(s)
			s.attempts[1].Detail = "waiting for reflector-1"
		}},
		{"but with an old disk", "", refused(30, faults{1: "kill control-2 control-3", 2: "restart control-2 old"})},
		{"two were, and one is named", "", awaits(30, 503, "waiting for reflector-1")},
		{"or the server that is away is", "", awaits(30, 503, "control-1: silent: [control-3]")},
		{"or only others are", "available", awaits(30, 503, "control-1, control-2 and reflector-2")},
		{"or nothing is", "available", awaits(30, 503, "no majority")},
		{"which the first 3 s excuse", "", awaits(5.9, 503, "no majority")},
		{"or the outcome is unknown", "available", awaits(30, 504, "")},
		{"or the write is taken", "", awaits(30, 200, "")},
		{"the third server has been back for less than 3 s", "", awaits(42.9, 503, "waiting for reflector-1")},
		{"and for 3 s", "available", awaits(43.2, 503, "waiting for reflector-1")},
		{"a server that has owed writes has not just restarted", "available", refused(9, faults{1: "kill controls", 2: "restart control-1 control-2", 5.2: "kill reflector-1"})},
		{"until then it has", "", refused(9, faults{1: "kill controls", 2: "restart control-1 control-2", 4.9: "kill reflector-1"})},
		{"a leader had 3 s to refill it", "available", refused(9, faults{1: "restart reflector-1 reflector-2 empty", 4.2: "kill control-2 control-3", 5: "restart control-2"})},
		{"a majority had, without the third server", "available", func(s *sketch) {
			refused(12, faults{1: "cut reflector-1 from control-3", 2: "restart reflector-1 reflector-2 empty", 7: "kill control-2 control-3", 8: "restart control-2"})(s)
			s.attempts[1].Detail = "waiting for reflector-1"
		}},
		{"an empty disk has been refilled", "available", refused(30, faults{1: "restart control-2 empty", 20: "kill control-3"})},
		{"no answer in 5 s", "available", func(s *sketch) { s.read(1, 1, 10).Answered = at(6.5) }},
		{"nor is a wait in the client an excuse", "available", func(s *sketch) { a := s.read(1, 1, 10); a.Answered, a.Queued = at(6.5), time.Second }},
		{"even beside a flood", "available", func(s *sketch) {
			s.fault(0.5, "flood")
			a := s.read(1, 1, 10)
			a.Answered, a.Queued = at(6.5), time.Second
		}},
		{"except for the flood's own", "", func(s *sketch) {
			s.fault(0.5, "flood")
			a := s.read(1, 1, 10)
			a.Answered, a.Queued, a.Flooding = at(6.5), time.Second, true
		}},
		{"but not after it", "available", func(s *sketch) {
			s.fault(0.3, "flood")
			s.fault(0.5, "calm")
			a := s.read(1, 1, 10)
			a.Answered, a.Queued, a.Flooding = at(6.5), time.Second, true
		}},
		{"a running server hangs up on a read", "available", func(s *sketch) { s.ask(1, record.Read, 0, 0, 0) }},
		{"and on a write that it cannot take", "available", func(s *sketch) { s.fault(1, "cut control-1"); s.ask(2, record.Move, 2, 0, 0) }},
		{"one that is killed may", "", func(s *sketch) { s.fault(1.005, "kill control-1"); s.ask(1, record.Read, 0, 0, 0) }},
		{"no answer from a frozen server", "", func(s *sketch) { s.fault(1, "pause control-1"); s.ask(2, record.Move, 2, 0, 0).Answered = at(8) }},
		{"a connected host is called down", "available", func(s *sketch) { s.ask(1, record.Move, 2, 409, 0).Code = api.CodeHostDown }},
		{"a dead one is", "", func(s *sketch) { s.fault(1, "kill host-2"); s.ask(5, record.Move, 2, 409, 0).Code = api.CodeHostDown }},
		{"an address outside the CIDR is refused", "", calledUnusable("red", "10.0.1.1")},
		{"and its first", "", calledUnusable("red", "10.0.0.0")},
		{"and its last", "", calledUnusable("red", "10.0.0.255")},
		{"and its second", "available", calledUnusable("red", "10.0.0.1")},
		{"and its last but one", "available", calledUnusable("red", "10.0.0.254")},
		{"and a start that chose none", "available", calledUnusable("red", "")},
		{"and one whose CIDR the record lacks", "available", calledUnusable("blue", "10.0.1.1")},
		{"429 at the peak rate", "available", func(s *sketch) { s.ask(1, record.Move, 2, 429, 0).RetryAfter = true }},
		{"429 in a flood", "", func(s *sketch) { s.fault(1, "flood"); s.ask(2, record.Move, 2, 429, 0).RetryAfter = true }},
		{"429 without Retry-After", "available", func(s *sketch) { s.fault(1, "flood"); s.ask(2, record.Move, 2, 429, 0) }},
	})
}

func TestAnEvenNumberOfReflectorsOwesWritesWithMost(t *testing.T) {
	for _, test := range []struct {
		reflectors  int
		fault, want string
	}{
		{2, "kill control-3", "available"},
		{2, "kill reflector-2", "available"},
		{2, "kill control-3 reflector-2", ""},
		{4, "kill control-3 reflector-2", "available"},
		{4, "kill control-3 reflector-2 reflector-3", ""},
	} {
		s := new(sketch)
		s.fault(1, test.fault)
		s.ask(9, record.Start, 2, 503, 0)
		r := s.record()
		r.Fleet.Reflectors = test.reflectors
		v, err := Judge(r)
		if err != nil {
			t.Fatal(err)
		}
		if got := broken(v); got != test.want {
			t.Errorf("of %d reflectors, after %q a 503 broke %q, want %q", test.reflectors, test.fault, got, test.want)
		}
	}
}

func TestASingleServerAwaitsNoOther(t *testing.T) {
	for sent, want := range map[float64]string{4.9: "", 5.2: "available"} {
		s := new(sketch)
		s.fault(1, "kill control-1")
		s.fault(1.5, "restart reflectors empty")
		s.fault(2, "restart control-1")
		s.ask(sent, record.Start, 2, 503, 0).Detail = "waiting for reflector-1"
		r := s.record()
		r.Fleet.Controls = 1
		v, err := Judge(r)
		if err != nil {
			t.Fatal(err)
		}
		if got := broken(v); got != want {
			t.Errorf("a 503 at %v s broke %q, want %q", sent, got, want)
		}
	}
}

// The promise is 5 s from the call, whatever the load.
func TestAnAnswerThatIsLateInAFloodBreaksAvailable(t *testing.T) {
	verdictAfter := func(fault string) string {
		var s sketch
		s.start(-5, 1, 10)
		s.fault(0.5, fault)
		a := s.read(1, 1, 10)
		a.Answered, a.Queued, a.Flooding = at(6.5), time.Second, true
		v, err := Judge(s.record())
		if err != nil {
			t.Fatal(err)
		}
		return broken(v)
	}
	if got := verdictAfter("kill host-9"); got != Available {
		t.Fatalf("with no flood, such an answer breaks %q", got)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "73", Failure: "is excused"}, func() error {
		if verdictAfter("flood") != Available {
			return errors.New("an answer after 5.5 s, of which one was in the client, is excused")
		}
		return nil
	})
}

func TestAnAnswerThatOnlyAFloodExcusesIsCounted(t *testing.T) {
	var s sketch
	s.fault(0.5, "flood")
	for _, answered := range []float64{5.5, 6.5} {
		a := s.read(1, 1, 10)
		a.Answered, a.Queued, a.Flooding = at(answered), time.Second, true
	}
	if v, err := Judge(s.record()); err != nil || v.SlowInFlood != 1 {
		t.Errorf("the verdict is %+v, %v", v, err)
	}
}

func TestAWriteThatOnlyBugP1ExcusesIsCounted(t *testing.T) {
	for fault, want := range map[string]int{
		"kill control-3 reflector-2 reflector-3": 1,
		"kill control-3 reflectors":              0, // the promise asks for nothing
		"kill control-3 reflector-3":             0, // nothing is excused
	} {
		var s sketch
		s.fault(0.5, fault)
		s.ask(5, record.Start, 1, 503, 0)
		if v, err := Judge(s.record()); err != nil || v.TooFewReflectors != want {
			t.Errorf("after %q the verdict is %+v, %v", fault, v, err)
		}
	}
}
