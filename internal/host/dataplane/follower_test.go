package dataplane

import (
	"errors"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/internal/host/fib"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/host/speaker"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A fakeKernel can be slow, or refuse.
type fakeKernel struct {
	sync.Mutex
	state     *mirror.State
	events    chan kernel.Event
	delay     time.Duration
	refusal   error
	changes   int
	shut      []route.Port
	reads     int
	setUp     bool
	unsettled bool // a setting is wrong
	wiresOne  bool // each Apply has time for only one port
	drifted   bool // the next Poll says so

	yield       func() (resume func())
	lockedUntil time.Time           // Linux's lock on devices is held until then
	unguarded   map[route.Port]bool // the ports that Prepare must take that lock for
}

func (k *fakeKernel) YieldWith(yield func() func()) { k.yield = yield }
func (k *fakeKernel) PollMaps() error               { return nil }

func (k *fakeKernel) Drifted() (drifted bool) {
	k.with(func() { drifted = k.drifted })
	return drifted
}

func (k *fakeKernel) awaitDeviceLock() {
	defer k.yield()()
	var until time.Time
	k.with(func() { until = k.lockedUntil })
	time.Sleep(time.Until(until))
}

func (k *fakeKernel) Prepare(steps []mirror.Step) {
	for _, s := range steps {
		var lacks bool
		k.with(func() { lacks = s.Op == mirror.Wire && k.unguarded[s.Wiring.Port] })
		if lacks {
			k.awaitDeviceLock()
			k.with(func() { delete(k.unguarded, s.Wiring.Port) })
		}
	}
}

func (k *fakeKernel) with(do func()) {
	k.Lock()
	defer k.Unlock()
	do()
}

func (k *fakeKernel) Events() <-chan kernel.Event { return k.events }
func (k *fakeKernel) Close() error                { return nil }

func (k *fakeKernel) PortsWithoutCarrier() map[route.Port]bool { return nil }

func (k *fakeKernel) NoteVMs(*fib.Table)                  {}
func (k *fakeKernel) FollowVMs(map[route.Port]bool) error { return nil }

func (k *fakeKernel) FollowUplinks() error {
	k.awaitDeviceLock()
	return nil
}

func (k *fakeKernel) FollowPort(p route.Port) error {
	k.awaitDeviceLock()
	k.with(func() { k.shut = append(k.shut, p) })
	return nil
}

func (k *fakeKernel) ForgetPort(route.Port) error { return nil }

func (k *fakeKernel) Poll() (drift bool, _ error) {
	k.awaitDeviceLock()
	k.with(func() { drift, k.drifted = k.drifted, false })
	return drift, nil
}

func (k *fakeKernel) Setup() (changed bool, err error) {
	k.awaitDeviceLock()
	k.with(func() { changed, k.unsettled, k.setUp = k.unsettled, false, true })
	return changed, err
}

func (k *fakeKernel) Read() (*mirror.State, error) {
	k.Lock()
	defer k.Unlock()
	k.reads++
	return k.state.Clone(), nil
}

func (k *fakeKernel) Apply(steps []mirror.Step) (map[route.Port]error, error) {
	var delay time.Duration
	k.with(func() { delay = k.delay })
	time.Sleep(delay)
	k.Lock()
	defer k.Unlock()
	if k.refusal != nil {
		return nil, k.refusal
	}
	refused, wired := map[route.Port]error{}, 0
	for _, s := range steps {
		switch k.changes++; s.Op {
		case mirror.SetRoute:
			k.state.Routes[s.Route] = true
		case mirror.OpenTenant:
			k.state.Tenants[s.Tenant], k.state.Layouts[s.Tenant] = true, s.Layout
		case mirror.SetShare:
			k.state.Shares[s.Share] = s.Route.Via
		case mirror.Wire:
			if k.wiresOne && wired > 0 || k.unguarded[s.Wiring.Port] {
				refused[s.Wiring.Port] = kernel.ErrNoTime
			} else {
				k.state.Wirings[s.Wiring] = true
				wired++
			}
		case mirror.SetDHCP:
			k.state.DHCP[s.Tenant] = *s.DHCP
		case mirror.AddPeer:
			k.state.Peers[s.Peer] = true
		case mirror.AddSource:
			k.state.Sources[s.Source] = true
		}
	}
	return refused, nil
}

// A rig is host 1 of two, with one VM, and the reflector that it reports to.
type rig struct {
	Router
	wire.Link
	*follower
	fake *fakeKernel

	lock      sync.Mutex
	began     time.Time
	table     *fib.Table
	speaker   *speaker.Speaker
	claimed   wire.Progress
	announced bool
}

const thePort route.Port = 2

func newKernel() *fakeKernel {
	return &fakeKernel{state: mirror.NewState(), events: make(chan kernel.Event, 1)}
}

func (r *rig) Locked(do func(*fib.Table, *speaker.Speaker, time.Duration)) {
	r.lock.Lock()
	defer r.lock.Unlock()
	do(r.table, r.speaker, time.Since(r.began))
}

func (*rig) Level() level.Level { return level.Highest }

func (r *rig) Queue(frame []byte) {
	switch m, _ := new(wire.Decoder).Decode(frame); m := m.(type) {
	case *wire.Progress:
		r.claimed = *m
	case *wire.Announce:
		r.announced = r.announced || len(m.Routes) > 0
	}
}

func (r *rig) receive(messages ...wire.Message) {
	for _, m := range messages {
		r.Locked(func(_ *fib.Table, s *speaker.Speaker, now time.Duration) { s.Receive(1, m, now) })
		r.Follow()
		synctest.Wait()
	}
}

// keepalive returns what the host says at its next tick.
func (r *rig) keepalive() (p wire.Progress) {
	synctest.Wait()
	r.Locked(func(_ *fib.Table, s *speaker.Speaker, _ time.Duration) { s.Tick(0); p = r.claimed })
	return p
}

// catchingUp leaves the host one message short of ready.
func catchingUp(t *testing.T, k *fakeKernel) *rig {
	r := &rig{fake: k, began: time.Now(), table: fib.New(1, 0)}
	r.speaker = speaker.New(1, r.table, roster.Roster{Reflectors: roster.Members{{ID: 1, Name: "reflector-1"}}})
	r.follower = follow(k, r, slog.New(slog.DiscardHandler), new(atomic.Bool))
	t.Cleanup(func() { r.follower.Close() })
	r.Locked(func(_ *fib.Table, s *speaker.Speaker, now time.Duration) { s.Connect(1, r, now) })
	r.receive(
		&wire.Assign{Through: 2, Greeting: true, Whole: true, VMs: []wire.Assignment{{Key: route.KeyOf(1, 1), Seq: 2, Port: thePort}}},
		&wire.Update{To: 2, Snapshot: true,
			Objects: route.ObjectsOf([]route.Tenant{{ID: 1, Seq: 1, CIDR: netip.MustParsePrefix("10.0.0.0/24"), ShareBits: 4}}, []route.Host{
				{ID: 1, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.1:4790"), Block: 1},
				{ID: 2, Seq: 1, Addr: netip.MustParseAddrPort("192.0.2.2:4790"), Block: 2},
			})})
	return r
}

func running(t *testing.T) *rig {
	r := catchingUp(t, newKernel())
	r.receive(&wire.Verdicts{Sound: true, Complete: true, Informed: true, Up: route.HostSet{0b110}}, &wire.Confirmed{Seq: 2})
	return r
}

func (r *rig) move(seq route.Seq) {
	u := &wire.Update{From: seq - 1, To: seq, Confirm: true}
	u.Routes.Add(route.Route{Key: route.KeyOf(1, 99), Seq: seq, Host: 2})
	r.receive(u)
}

func TestAVMIsAnnouncedWhenItsPortComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		if !r.keepalive().Ready || r.announced || r.status().unwired != 1 {
			t.Fatalf("with no port: announced %v, %+v", r.announced, r.status())
		}
		r.fake.events <- kernel.Event{Port: thePort, Present: true}
		if r.keepalive(); !r.announced || r.status().unwired != 0 {
			t.Fatalf("with the port: announced %v, %+v", r.announced, r.status())
		}
	})
}

func TestKeepalivesFlowAndClaimNothingWhileTheKernelIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.with(func() { r.fake.delay = time.Second })
		if r.move(3); r.keepalive().Settled != 2 {
			t.Errorf("the host claims %+v", r.claimed)
		}
		if time.Sleep(time.Second); r.keepalive().Settled != 3 {
			t.Errorf("afterwards the host claims %+v", r.claimed)
		}
	})
}

func TestARefusalIsReportedAndTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.with(func() { r.fake.refusal = errors.New("out of memory") })
		r.move(3)
		time.Sleep(time.Second)
		if r.keepalive().Settled != 2 || !strings.Contains(r.Unready(), "out of memory") || r.status().errors > 5 {
			t.Errorf("the host claims %+v, with %+v", r.claimed, r.status())
		}
		r.fake.with(func() { r.fake.refusal = nil })
		if time.Sleep(rest); r.keepalive().Settled != 3 || r.Unready() != "" {
			t.Errorf("afterwards the host claims %+v, with %+v", r.claimed, r.status())
		}
	})
}

func TestDriftIsRepairedWithOrWithoutWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.move(3)
		right, _ := r.fake.Read()
		for _, wait := range []time.Duration{rest, 24 * time.Hour} { // as docs/linux.md says
			if r.fake.with(func() { clear(r.fake.state.Routes) }); wait == rest {
				r.fake.events <- kernel.Event{Drift: true}
			}
			time.Sleep(wait)
			synctest.Wait()
			if got, _ := r.fake.Read(); len(got.Routes) == 0 || !maps.Equal(got.Routes, right.Routes) {
				t.Errorf("after %v the routes are %v", wait, slices.Collect(maps.Keys(got.Routes)))
			}
		}
	})
}

func TestASettingThatHasDriftedIsNoticedInFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		for range 3 {
			r.fake.with(func() { r.fake.reads, r.fake.unsettled = 0, true })
			time.Sleep(5 * time.Minute)
			synctest.Wait()
			r.fake.with(func() {
				if r.fake.unsettled || r.fake.reads == 0 {
					t.Errorf("still wrong: %v; the kernel was read %d times", r.fake.unsettled, r.fake.reads)
				}
			})
		}
	})
}

func TestARestartChangesNothingEvenWithNoVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKernel()
		k.state, _ = running(t).fake.Read()
		r := catchingUp(t, k)
		if r.keepalive().Ready || r.Unready() == "" || k.setUp {
			t.Error("the host is ready, or touches the kernel, before it has caught up")
		}
		if r.receive(&wire.Confirmed{Seq: 2}); !r.keepalive().Ready || k.changes > 0 {
			t.Errorf("the host claims %+v after %d changes", r.claimed, k.changes)
		}
	})
}

func TestARestartWithNoVerdictGoesOnCheckingAHeadlessHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before := catchingUp(t, newKernel())
		before.receive(&wire.Verdicts{Sound: true, Complete: true, Informed: true, Up: route.HostSet{0b010}, Headless: route.HostSet{0b100}}, &wire.Confirmed{Seq: 2})
		k := newKernel()
		if k.state, _ = before.fake.Read(); !k.state.Sources[mirror.Source{Kind: mirror.CutOff, Host: 2}] {
			t.Fatal("the first agent does not check the headless host")
		}
		r := catchingUp(t, k)
		r.receive(&wire.Confirmed{Seq: 2})
		r.receive(&wire.Verdicts{Sound: true, Informed: true, Up: route.HostSet{0b010}}) // of a reflector that has just started
		if !r.keepalive().Ready || k.changes > 0 {
			t.Errorf("the host claims %+v after %d changes", r.claimed, k.changes)
		}
		r.receive(&wire.Verdicts{Sound: true, Informed: true, Up: route.HostSet{0b110}})
		if r.keepalive(); k.changes == 0 {
			t.Error("the host is still checked when it is up")
		}
	})
}

// Bug 234. Only its kernel can tell the new agent that the host has ever been up.
func TestARestartGoesOnHearingAHostThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		down := &wire.Verdicts{Sound: true, Complete: true, Informed: true, Up: route.HostSet{0b010}}
		before := catchingUp(t, newKernel())
		before.receive(&wire.Verdicts{Sound: true, Complete: true, Informed: true, Up: route.HostSet{0b110}}, &wire.Confirmed{Seq: 2})
		before.receive(down)
		k := newKernel()
		if k.state, _ = before.fake.Read(); !k.state.Started().Has(2) {
			t.Fatal("the first agent does not hear the host")
		}
		clear(k.state.Shares) // the fake deletes nothing
		r := catchingUp(t, k)
		r.receive(down, &wire.Confirmed{Seq: 2})
		if !r.keepalive().Ready || k.changes > 0 {
			t.Errorf("the host claims %+v after %d changes", r.claimed, k.changes)
		}
	})
}

func TestAnEmptyKernelIsClosedBeforeTheTableHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if r := catchingUp(t, newKernel()); !r.fake.setUp || r.fake.changes > 0 {
			t.Errorf("set up: %v, with %d changes", r.fake.setUp, r.fake.changes)
		}
	})
}

// With thousands of hosts one would always be reading, and every wait would be for that one.
func TestAKernelThatNobodyTouchesIsSeldomRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.with(func() { r.fake.reads, r.fake.setUp = 0, false })
		time.Sleep(time.Hour)
		r.fake.with(func() {
			if r.fake.reads > 0 || !r.fake.setUp {
				t.Errorf("in an hour it was read %d times; its settings were looked at: %v", r.fake.reads, r.fake.setUp)
			}
		})
	})
}

func TestAKernelThatWasTamperedWithIsClosedBeforeTheTableHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newKernel()
		k.state, _ = running(t).fake.Read()
		k.state.Exposed = true
		if r := catchingUp(t, k); !r.fake.setUp || r.fake.changes > 0 {
			t.Errorf("set up: %v, with %d changes", r.fake.setUp, r.fake.changes)
		}
	})
}

func TestDriftThatOnlyAPollShowsIsRepairedInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.with(func() {
			clear(r.fake.state.Shares)
			r.fake.drifted = true
		})
		time.Sleep(pollEvery + rest)
		if got, _ := r.fake.Read(); len(got.Shares) != 1 || r.status().repairs != 1 {
			t.Errorf("the shares are %v, with %+v", got.Shares, r.status())
		}
	})
}

func TestAPortThatNoVMHasIsShutAsItAppears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.events <- kernel.Event{Port: 77, Present: true}
		if synctest.Wait(); !slices.Equal(r.fake.shut, []route.Port{77}) {
			t.Errorf("shut: %v", r.fake.shut)
		}
	})
}

// The fake kernel takes a second for each plan, so seconds count plans.
func TestACrowdOfPortsHoldsUpNoOtherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 250
		r := running(t)
		arrivals := &wire.Assign{Through: 2 + crowd}
		for i := range crowd {
			port := route.Port(100 + i)
			r.fake.events <- kernel.Event{Port: port, Present: true}
			arrivals.VMs = append(arrivals.VMs, wire.Assignment{Key: route.KeyOf(1, uint32(2+i)), Seq: route.Seq(3 + i), Port: port})
		}
		synctest.Wait()
		r.fake.with(func() { r.fake.delay = time.Second })
		r.receive(arrivals)
		u := &wire.Update{From: 2, To: 3 + crowd, Confirm: true}
		u.Routes.Add(route.Route{Key: route.KeyOf(1, 0), Seq: u.To, Host: 2})
		r.receive(u)

		time.Sleep(2 * time.Second)
		synctest.Wait()
		moved := mirror.Route{Tenant: 1, Layer: mirror.Exception, Prefix: netip.MustParsePrefix("10.0.0.0/32"), Via: netip.MustParseAddr("192.0.2.2")}
		if k, _ := r.fake.Read(); !k.Routes[moved] || len(k.Wirings) == crowd || r.status().unwired != 1+crowd-len(k.Wirings) {
			t.Errorf("the kernel has the move: %v, after %d ports; %+v", k.Routes[moved], len(k.Wirings), r.status())
		}
		if time.Sleep(time.Minute); r.status().unwired != 1 { // the rig's own VM has no port
			t.Errorf("with no further news, %d VMs stay unwired", r.status().unwired)
		}
	})
}

func TestPortsForWhichThereWasNoTimeAreWiredNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.with(func() { r.fake.wiresOne = true })
		arrivals := &wire.Assign{Through: 5}
		for i := range 3 {
			r.fake.events <- kernel.Event{Port: route.Port(100 + i), Present: true}
			arrivals.VMs = append(arrivals.VMs, wire.Assignment{Key: route.KeyOf(1, uint32(2+i)), Seq: route.Seq(3 + i), Port: route.Port(100 + i)})
		}
		synctest.Wait()
		r.receive(arrivals)
		if k, _ := r.fake.Read(); len(k.Wirings) != 3 || r.status().errors > 0 {
			t.Errorf("%d ports are wired, with %+v", len(k.Wirings), r.status())
		}
	})
}
