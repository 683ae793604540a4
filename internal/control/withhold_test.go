package control

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/rollback"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
)

// Bug 152. The leader of term 2000 commits a write of term 2.
func TestWhatEndsTheWithholdingOfChanges(t *testing.T) {
	const skipped = 2000
	tenant := func(name string) []byte {
		return intent.Command{At: time.Now(), Ops: []intent.Op{{Op: api.Op{Verb: api.PutTenant, Tenant: name, CIDR: "10.0.0.0/16"}}}}.Encode()
	}
	halt := func(r *checkRig) {
		r.machine.Apply(skipped, intent.Command{Claim: &route.Checkpoint{Seq: 9, Branch: 9, Term: 3}}.Encode())
	}
	check := func(r *checkRig) {
		r.restartPeer("control-2")
		r.reflectorSays(wire.ClaimsSent{Listened: true})
		r.passesAfter(lineage.ListenTime)
		synctest.Wait()
	}
	for _, test := range []struct {
		name  string
		then  func(*checkRig)
		shown bool
	}{
		{"the check", check, true},
		{"a write that another server has checked", func(r *checkRig) { r.machine.Apply(skipped, tenant("red")) }, true},
		{"an override", func(r *checkRig) { halt(r); r.machine.BeginEpoch(1) }, true},
		{"another old write", func(r *checkRig) { r.machine.Apply(2, tenant("red")) }, false},
		{"the check, in a halt", func(r *checkRig) { halt(r); check(r) }, false},
		{"the check, before another skip", func(r *checkRig) { r.machine.Withhold(2 * skipped); check(r) }, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			withCheckRig(t, func(r *checkRig) {
				r.term.Store(skipped)
				m := r.machine
				m.Apply(2, tenant("blue"))
				before := m.Seq()
				m.Withhold(skipped)
				m.Apply(2, tenant("green"))
				var published atomic.Bool
				m.OnceShown(func() { published.Store(true) })
				test.then(r)
				if published.Load() != test.shown {
					r.Errorf("a roster that was committed with it is published: %v", published.Load())
				}

				want := before
				if test.shown {
					want = m.Seq()
				}
				history, image := m.PublishedHistory(), m.PublishedSnapshot().Image()
				if history.Seq() != want || image.Seq != want || history.Halted() != (m.Halted() != nil) {
					r.Errorf("reflectors get changes up to %d, or an image at %d, and should up to %d; they hear of a halt: %v", history.Seq(), image.Seq, want, history.Halted())
				}
			})
		})
	}
}

// Bug 200. Servers that have halted have passed their checks, and so vouch for one that has yet to apply the halt.
func TestAServerThatCatchesUpInAHaltWithholdsChangesToo(t *testing.T) {
	const skipped = 2000
	for _, halted := range []bool{true, false} {
		withCheckRig(t, func(r *checkRig) {
			r.term.Store(skipped)
			r.log.failAfter(0, store.ErrNoMajority) // it is still being sent the log
			r.skips.Add(1)
			r.setPeer("control-2", fakePeer{checked: true})
			r.setPeer("control-3", fakePeer{checked: true})
			r.passesAfter(0)
			time.Sleep(time.Second)

			m := r.machine
			m.Withhold(skipped)
			m.Apply(2, intent.Command{Ops: []intent.Op{{Op: api.Op{Verb: api.PutTenant, Tenant: "green", CIDR: "10.0.0.0/16"}}}}.Encode())
			if halted {
				m.Apply(skipped, intent.Command{Claim: &route.Checkpoint{Seq: 9, Branch: 9, Term: 3}}.Encode())
			}
			r.log.failAfter(0, nil)
			time.Sleep(2 * rollback.CheckEvery)
			if shown := m.PublishedHistory().Seq() == m.Seq(); shown == halted {
				r.Errorf("halted: %v, and the reflectors get the change that the rollback committed: %v", halted, shown)
			}
		})
	}
}
