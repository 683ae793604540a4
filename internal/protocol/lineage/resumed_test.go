package lineage_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/publisher"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
)

var key = lineage.Prover("secret")

// A life is a control server's state, as it goes on in one branch and term.
type life struct{ *intent.State }

func newLife() life {
	l := life{intent.New()}
	l.Apply(intent.Command{Term: 2, Branch: &intent.NewBranch{ID: 1}})
	l.do(api.Op{Verb: api.PutHost, Host: "host-1", ID: 1, Address: "192.0.2.1:4790"})
	return l
}

// do returns the checkpoint that a host would then hold.
func (l life) do(op api.Op) route.Checkpoint {
	l.Apply(intent.Command{Term: 2, Ops: []intent.Op{{Op: op}}})
	return key.Checkpoint(l.Lineage())
}

func (l life) addTenant(name string) route.Checkpoint {
	return l.do(api.Op{Verb: api.PutTenant, Tenant: name, CIDR: "10.0.0.0/24"})
}

func (l life) copy(t *testing.T) life {
	var saved bytes.Buffer
	l.Snapshot().WriteTo(&saved)
	s, err := intent.Restore(&saved)
	if err != nil {
		t.Fatal(err)
	}
	return life{s}
}

// A feed is a control server and a reflector, joined through the wire.
type feed struct {
	life
	now       time.Duration
	server    *publisher.Publisher
	reflector *relay.Relay
	saved     route.Checkpoint // on the reflector's disk

	atServer              *publisher.Session
	atReflector           relay.Session
	toServer, toReflector *link
}

func newFeed(l life) *feed { return newFeedAfter(l, route.Checkpoint{}) }

// newFeedAfter takes the checkpoint that the reflector finds on its disk.
func newFeedAfter(l life, saved route.Checkpoint) *feed {
	f := &feed{life: l, server: publisher.New(key), toServer: new(link), toReflector: new(link)}
	save := func(c route.Checkpoint) { f.saved = c }
	f.reflector = relay.New(relay.Config{ID: 1, Roster: oneOfEach, Checkpoint: saved, SaveCheckpoint: save, Logger: slog.New(slog.DiscardHandler)}, 0)
	f.server.Publish(l.History(), oneOfEach)
	f.atServer = f.server.Add("r", 1, f.toReflector, 0)
	f.atReflector = f.reflector.AddControl(1, f.toServer, 0)
	f.run()
	return f
}

// run passes on what is new, for a tenth of a second.
func (f *feed) run() {
	for range 2 {
		f.now += 50 * time.Millisecond
		f.server.Publish(f.History(), oneOfEach)
		if f.server.WantsImage() {
			f.server.SendImage(publisher.EncodeImage(f.Snapshot().Image()))
		}
		for _, m := range append(f.toReflector.got, &wire.Keepalive{}) {
			f.reflector.Receive(f.atReflector, m, f.now)
		}
		f.reflector.Tick(f.now)
		for _, m := range f.toServer.got {
			f.server.Receive(f.atServer, m, f.now)
		}
		f.toReflector.got, f.toServer.got = nil, nil
	}
}

// dial has a host show a checkpoint. It reports whether the host was given routes, and whether the cluster has halted.
func (f *feed) dial(holds route.Checkpoint) (greeted, halted bool) {
	host := new(link)
	f.reflector.Receive(f.reflector.AddHost(1, host, f.now), &wire.Open{Holds: holds}, f.now)
	f.run()
	for _, claim := range f.server.Hearing.Proven() {
		cmd, _ := intent.DecodeCommand(intent.Command{Claim: &claim}.Encode())
		cmd.Term = 2
		f.Apply(cmd)
	}
	return first[*wire.Assign](host) >= 0, f.Halted() != nil
}

// Bug 131. The second life is in the first one's branch and term, and passes it.
func TestAResumedReflectorGivesAHostOfTheLostLifeNothingAndTheClusterHalts(t *testing.T) {
	for _, more := range []int{0, 1, 50} {
		for _, startsLate := range []bool{false, true} {
			lost := newLife()
			f := newFeed(lost.copy(t))
			held := lost.addTenant("precious")
			f.addTenant("another")
			for n := range more {
				if f.addTenant(fmt.Sprint("later-", n)); n%7 == 0 {
					f.run()
				}
			}
			if f.run(); startsLate {
				f = newFeed(f.copy(t))
			}
			if greeted, halted := f.dial(held); greeted || !halted {
				t.Errorf("%d changes later, with a new reflector (%v): the host got routes: %v, halted: %v", more, startsLate, greeted, halted)
			}
		}
	}
}

// Bug 131. The host stays away until its checkpoint is older than all of the reflector's sums.
func TestAHostThatIsAwayForLongStillShowsALostChange(t *testing.T) {
	lost := newLife()
	lost.Apply(intent.Command{Term: 2, Raise: level.L12})
	resumed := lost.copy(t)
	held := lost.addTenant("precious")
	own := resumed.addTenant("another")
	resumed.Apply(intent.Command{Term: 2, Absence: route.Absence{Number: 1, Hosts: route.HostSet{1 << 1}}})
	for range 2 * route.KeptSums {
		resumed.Apply(intent.Command{Term: 2, Members: true})
	}
	f := newFeed(resumed.copy(t))
	if greeted, halted := f.dial(own); !greeted || halted {
		t.Fatalf("a host of this history got routes: %v, halted: %v", greeted, halted)
	}
	if _, halted := f.dial(held); !halted {
		t.Error("a history without the host's last change has not halted")
	}
}

// Bug 131. No sum is kept for the host's step, as it is far past the snapshot.
func TestAHostShowsALongLostLifeHoweverLateItReturns(t *testing.T) {
	lost := newLife()
	lost.Apply(intent.Command{Term: 2, Raise: level.L12})
	resumed := lost.copy(t)
	goOn := func(l life, tenant string, steps int) route.Checkpoint {
		l.addTenant(tenant)
		for range steps {
			l.Apply(intent.Command{Term: 2, Members: true})
		}
		host := new(link)
		f := newFeed(l)
		f.reflector.Receive(f.reflector.AddHost(1, host, f.now), &wire.Open{}, f.now)
		f.run()
		return host.got[first[*wire.Checkpoint](host)].(*wire.Checkpoint).Checkpoint
	}
	held := goOn(lost, "precious", 4*route.AnchorSteps)
	own := goOn(resumed, "another", 4*route.AnchorSteps)
	goOn(resumed, "later", route.KeptSums)

	madeUp, moved, bare := own, own, own
	madeUp.Anchor.Sum++
	moved.Anchor = resumed.addTenant("last").Anchor
	bare.Anchor = route.Anchor{}
	f := newFeed(resumed.copy(t))
	for _, c := range []route.Checkpoint{own, madeUp, moved, bare} {
		if greeted, halted := f.dial(c); !greeted || halted {
			t.Fatalf("a host of this history, at %+v, got routes: %v, halted: %v", c, greeted, halted)
		}
	}
	if _, halted := f.dial(held); !halted || f.copy(t).Halted() == nil {
		t.Error("a history without the host's last change has not halted")
	}
}

// Bug 130.
func TestAReflectorThatHasRestartedShowsALostChange(t *testing.T) {
	before := newFeed(newLife())
	resumed := before.copy(t)
	before.addTenant("precious")
	for range 11 {
		before.run()
	}
	resumed.addTenant("another")
	if _, halted := newFeedAfter(before.life, before.saved).dial(route.Checkpoint{}); halted {
		t.Error("the history that has the change has halted")
	}
	if _, halted := newFeedAfter(resumed, before.saved).dial(route.Checkpoint{}); !halted {
		t.Error("a history without the reflector's last change has not halted")
	}
}

// The hosts got their checkpoints from another server, which announced other steps.
func TestNoCheckpointOfTheOnlyLifeHaltsIt(t *testing.T) {
	other := newLife()
	f := newFeed(other.copy(t))
	var held []route.Checkpoint
	for n := range 40 {
		op := api.Op{Verb: api.PutTenant, Tenant: fmt.Sprint("t-", n), CIDR: "10.0.0.0/24"}
		if n%3 == 0 { // it takes no seq
			op = api.Op{Verb: api.SetHostLimit, MaxVMs: uint32(n + 1)}
		}
		held = append(held, other.do(op))
		f.do(op)
		if n%5 == 0 {
			f.life = f.copy(t)
			f.run()
		}
	}
	for _, f := range []*feed{f, newFeed(f.copy(t))} {
		for _, c := range held {
			if greeted, halted := f.dial(c); !greeted || halted {
				t.Fatalf("a host at %+v got routes: %v, halted: %v", c, greeted, halted)
			}
			c.Sum++
			if _, halted := f.dial(c); halted {
				t.Fatal("a host has halted the cluster with a sum that it made up")
			}
		}
	}
}

func TestAHigherCheckpointHidesNoneOfALostLife(t *testing.T) {
	lost := newLife()
	resumed := lost.copy(t)
	behind := resumed.Lineage()
	held := lost.addTenant("precious")
	resumed.addTenant("another")
	passed := resumed.Lineage()
	higher := resumed.addTenant("later")

	var claims lineage.Claims
	hearing := lineage.NewHearing(key)
	hearing.Claim(higher, behind)
	claims.Add(1, held, behind)
	for _, own := range []route.Lineage{behind, passed} {
		for _, c := range claims.TakeNew(own) {
			hearing.Claim(c, own)
		}
	}
	for _, c := range hearing.Proven() {
		resumed.Apply(intent.Command{Term: 2, Claim: &c})
	}
	if resumed.Halted() == nil {
		t.Error("the cluster has not halted")
	}
}
