package dataplane

import (
	"errors"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/host/kernel"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// The tests in this file are of bug 2020.

const lockHeld = 15 * time.Second

func (k *fakeKernel) holdDeviceLock() {
	k.with(func() { k.lockedUntil = time.Now().Add(lockHeld) })
}

// hasMove reports whether the kernel has the route of rig.move.
func (k *fakeKernel) hasMove() (has bool) {
	synctest.Wait()
	moved := mirror.Route{Tenant: 1, Layer: mirror.Exception, Prefix: netip.MustParsePrefix("10.0.0.99/32"), Via: netip.MustParseAddr("192.0.2.2")}
	k.with(func() { has = k.state.Routes[moved] })
	return has
}

func TestChangesDoNotWaitForTheLockOnDevices(t *testing.T) {
	for name, c := range map[string]struct {
		wait     func(*rig)
		confirms bool
	}{
		"poll":    {func(*rig) { time.Sleep(pollEvery) }, true},
		"port":    {func(r *rig) { r.fake.events <- kernel.Event{Port: 77, Present: true} }, true},
		"uplinks": {func(r *rig) { r.fake.events <- kernel.Event{Uplinks: true} }, true},
		"repair":  {func(r *rig) { time.Sleep(rest); r.fake.events <- kernel.Event{Drift: true} }, false},
		"drift during a poll": {func(r *rig) {
			time.Sleep(pollEvery)
			r.fake.with(func() { r.fake.drifted = true })
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := running(t)
				r.fake.holdDeviceLock()
				c.wait(r)
				synctest.Wait()
				r.move(3)
				time.Sleep(yieldAfter)
				if confirmed := r.keepalive().Settled == 3; !r.fake.hasMove() || confirmed != c.confirms {
					t.Errorf("the kernel has the move: %v, and the host confirms it: %v", r.fake.hasMove(), confirmed)
				}
				time.Sleep(lockHeld + pollEvery)
				if r.keepalive().Settled != 3 {
					t.Errorf("afterwards the host claims %+v", r.claimed)
				}
			})
		})
	}
}

func TestAPortThatWaitsForTheLockHoldsUpOnlyItsVM(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.events <- kernel.Event{Port: 100, Present: true}
		synctest.Wait()
		r.fake.with(func() { r.fake.unguarded = map[route.Port]bool{100: true} })
		r.fake.holdDeviceLock()
		r.receive(&wire.Assign{Through: 3, VMs: []wire.Assignment{{Key: route.KeyOf(1, 2), Seq: 3, Port: 100}}})
		r.move(3)
		time.Sleep(yieldAfter)
		if !r.fake.hasMove() || r.announced {
			t.Errorf("the kernel has the move: %v, and the VM is announced: %v", r.fake.hasMove(), r.announced)
		}
		r.keepalive()
		time.Sleep(lockHeld - yieldAfter)
		if r.keepalive(); !r.announced || r.status().errors > 0 {
			t.Errorf("as the lock is freed, the VM is announced: %v, with %+v", r.announced, r.status())
		}
	})
}

func TestARefusalDuringAWaitForTheLockIsNotConfirmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := running(t)
		r.fake.holdDeviceLock()
		time.Sleep(pollEvery + yieldAfter)
		r.fake.with(func() { r.fake.refusal = errors.New("out of memory") })
		r.move(3)
		r.fake.with(func() { r.fake.refusal = nil })
		r.move(4)
		if r.keepalive().Settled != 2 {
			t.Errorf("the host claims %+v", r.claimed)
		}
		time.Sleep(lockHeld)
		if !r.fake.hasMove() || r.keepalive().Settled != 4 {
			t.Errorf("afterwards the kernel has the move: %v, and the host claims %+v", r.fake.hasMove(), r.claimed)
		}
	})
}

func TestAnAgentThatStartsDoesNotWaitForTheLockOnDevices(t *testing.T) {
	var hasMove bool
	synctest.Test(t, func(t *testing.T) {
		k := newKernel()
		k.state, _ = running(t).fake.Read()
		k.holdDeviceLock()
		r := catchingUp(t, k)
		r.receive(&wire.Confirmed{Seq: 2})
		r.move(3)
		time.Sleep(3 * time.Second)
		hasMove = k.hasMove()
		if time.Sleep(lockHeld); !k.hasMove() {
			t.Error("the kernel never got the move")
		}
	})
	knownbug.Expect(t, knownbug.Bug{ID: "2020", Failure: "waits for the lock"}, func() error {
		if !hasMove {
			return errors.New("the move waits for the lock")
		}
		return nil
	})
}
