package check

import (
	"slices"

	"time"

	"github.com/kestrel-mobile/perch/harness/check/judge"
)

var moveScenarios = []Scenario{
	{Name: "move-twice", About: "A to B to C in milliseconds, with an old host frozen", Exercises: also(judge.CaughtUp), script: moveTwice},
	{Name: "move-back", About: "A to B to A in milliseconds, with an old host frozen", Exercises: also(judge.CaughtUp), script: moveBack},
	{Name: "address-reused", About: "another VM takes a stopped VM's address at once", Exercises: also(judge.CaughtUp), script: addressReused},
	{Name: "moved-then-stopped", About: "a VM stops away from home", Exercises: also(judge.CaughtUp), script: movedThenStopped},
	{Name: "shared-addresses", About: "two tenants' VMs with one address trade hosts", Exercises: basics, script: sharedAddresses},
	{Name: "stale-relays", About: "packets follow a chain of hosts with old tables", Exercises: also(judge.Static, judge.CaughtUp), script: staleRelays},
	{Name: "announcement-missed", About: "hosts hear of a move, and are cut off when its new host announces it", Exercises: also(judge.CaughtUp), script: announcementMissed},
	{Name: "marker-released", About: "a marker falls due while the home host still points away", Exercises: basics,
		script: markerReleased, releaseAfter: 2 * time.Second, unmixed: true},
	{Name: "new-host-crashes", About: "the new host of a moved VM crashes", Exercises: also(judge.Withdrawn), script: hostOfMovedVMCrashes(1)},
	{Name: "first-host-crashes", About: "the first host of a moved VM crashes", Exercises: also(judge.Withdrawn), script: hostOfMovedVMCrashes(0)},
}

// frozenRace runs a race again and again, each time with a VM that is on host
// h[0]. That host is frozen, so that its withdrawal comes last.
func frozenRace(s *stage, race func(v *vm, h names)) {
	var givenUp string // a host that has only just thawed, and may be down: no VM can be placed there yet
	for round := range 8 {
		h := s.hosts(5)
		if slices.Contains(h, givenUp) {
			s.wait(deadline.Seconds())
		}
		v := s.start(green, h[4*(round%2)]) // every other one is away from home
		if round%2 == 1 {
			v.move(h[0])
		}
		v.watch(5, h...)
		s.wait(0.3)
		s.pause(h[0])
		race(v, h)
		s.wait([]float64{0.02, 0.3, 1, 2.5}[round/2]) // up to past the time at which a reflector gives up on it
		if s.resume(h[0]); round/2 == 3 {
			givenUp = h[0]
		}
	}
	s.wait(5)
}

func moveTwice(s *stage) {
	frozenRace(s, func(v *vm, h names) { v.move(h[1]).move(h[2]) })
	// Now the host in the middle is the late one, and announces a VM that has left.
	frozenMiddle(s, 2)
}

func moveBack(s *stage) {
	frozenRace(s, func(v *vm, h names) { v.move(h[1]).move(h[0]) })
	frozenMiddle(s, 0)
}

// frozenMiddle moves VMs from h[0] through h[1], which freezes, to h[last].
func frozenMiddle(s *stage, last int) {
	for round := range 8 {
		h := s.hosts(4)
		v := s.start(red, h[0]).watch(4.5, h...)
		s.wait(0.1)
		if round%2 == 0 {
			s.pause(h[1])
			v.move(h[1])
		} else { // with packets for the VM waiting in its socket
			v.move(h[1])
			s.wait(0.1)
			s.pause(h[1])
			s.wait(0.2)
		}
		v.move(h[last])
		s.wait(0.3)
		s.resume(h[1])
	}
	s.wait(5)
}

func addressReused(s *stage) {
	frozenRace(s, func(v *vm, h names) { s.startAt(green, h[1], v.stop().Address) })
	frozenRace(s, func(v *vm, h names) { s.startAt(green, h[0], v.move(h[1]).stop().Address) })
}

func movedThenStopped(s *stage) {
	frozenRace(s, func(v *vm, h names) {
		v.move(h[1])
		s.wait(0.1)
		v.stop()
	})
}

func sharedAddresses(s *stage) {
	h := s.hosts(4)
	var reds, blues []*vm
	for range 4 {
		v := s.start(red, h[0])
		reds, blues = append(reds, v.watch(16, h[3])), append(blues, s.startAt(blue, h[1], v.Address).watch(16, h[3]))
	}
	for _, step := range []func(red, blue *vm){
		func(r, b *vm) { r.move(h[2]); b.move(h[0]) },
		func(r, b *vm) { b.move(h[2]) },
		func(r, b *vm) { r.stop() },
	} {
		s.wait(4)
		for i := range reds {
			step(reds[i], blues[i])
			reds[i].watch(3.5, h[:3]...)
		}
	}
	s.wait(4.5)
}

// staleRelays leaves each host that a VM passes through with a table that
// points to the next.
func staleRelays(s *stage) {
	h := s.hosts(5)
	v := s.start(red, h[1]).watch(11, h...)
	s.wait(3.2)
	for i := range 3 {
		s.cut(h[i:i+1], allReflectors)
		v.move(h[i+2])
		s.wait(0.5)
	}
	s.wait(2)
	s.heal()
	s.wait(4.5)
}

// announcementMissed has hosts come back with a table that is up to date but for
// one route, and no later change to bring it.
func announcementMissed(s *stage) {
	h := s.hosts(5)
	v := s.start(red, h[0]).watch(12, h[2:]...)
	s.wait(1)
	s.pause(h[1])
	v.move(h[1])
	s.wait(1)
	s.cut(h[2:], allReflectors)
	s.resume(h[1])
	s.wait(4)
	s.heal()
	s.wait(7)
}

// markerReleased tries to build two tables that point at each other. The home host
// hears only a reflector that has fallen behind, so it stays up and still
// points to where the VM went. That host must not go back to the block.
func markerReleased(s *stage) {
	h := s.hosts(3)
	behind, others := s.reflectors()
	v := s.start(red, h[0]).move(h[1]).watch(12, h...)
	s.wait(1)
	s.cut(names{behind}, append(names{"controls"}, others...))
	s.cut(h[:1], others)
	v.stop()
	s.wait(7)
	s.heal()
	s.wait(5)
}

// hostOfMovedVMCrashes moves VMs from h[0] to h[1], and kills h[victim]: long
// after some moves, and in the middle of others.
func hostOfMovedVMCrashes(victim int) func(*stage) {
	return func(s *stage) {
		h := s.hosts(3)
		var vms []*vm
		for range 4 {
			vms = append(vms, s.start(red, h[0]).watch(19, h[1-victim], h[2]))
		}
		vms[0].move(h[1])
		vms[1].move(h[1])
		s.wait(3.5)
		vms[2].move(h[1])
		s.kill(h[victim])
		vms[3].move(h[1]) // before anyone knows
		s.wait(11)
		vms[1].move(h[2])
		s.wait(4)
		s.restart(h[victim])
		for _, v := range vms {
			v.watch(11, h...)
		}
		s.wait(12)
	}
}
