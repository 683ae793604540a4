package liveness

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestACrowdIsThoseThatWereLostTogether(t *testing.T) {
	const lost, healed = 10 * time.Second, 20 * time.Second
	const early, present = leastCrowd + 1, leastCrowd + 2
	var j Judge
	for h := route.HostID(1); h <= leastCrowd; h++ {
		j.Hear(h, lost+time.Duration(h)*Keepalive/leastCrowd)
	}
	j.Hear(early, lost/2)
	j.Hear(present, healed)

	alone, first := j.Return(early, healed-time.Second), j.Return(1, healed)
	for h := route.HostID(2); h <= leastCrowd; h++ {
		if until := first.PatientUntil(healed, 0); until != healed+Patience {
			t.Fatalf("%d hosts are awaited until %v, and are too few", h-1, until)
		}
		j.Return(h, healed+time.Second)
	}
	if got, want := first.PatientUntil(healed, 0), healed+timeToDial; got != want {
		t.Errorf("the crowd is awaited until %v, want %v", got, want)
	}
	if alone.PatientUntil(healed, 0) != healed+Patience || j.Return(present, healed+time.Second) != nil {
		t.Error("a host that was not lost with the crowd waits for it")
	}
}

func TestStragglersMakeNoCrowd(t *testing.T) {
	const lost, healed, hosts = time.Second, time.Minute, 10 * leastCrowd
	var j Judge
	for h := route.HostID(1); h <= hosts; h++ {
		j.Hear(h, lost)
	}
	for h := route.HostID(1); h <= hosts; h++ {
		now := healed + 2*timeToDial*time.Duration(h-1)/hosts
		if until := j.Return(h, now).PatientUntil(now, 0); until > max(healed+timeToDial, now+Patience) {
			t.Fatalf("host %d is to wait until %v after the heal", h, until-healed)
		}
	}
}

// It cannot know who was lost together, so it takes all who find it for one crowd.
func TestAReflectorThatHasJustStartedKeepsNoHostWaitingFor3s(t *testing.T) {
	const found, hosts = time.Minute, 10 * leastCrowd
	var j Judge
	for h := route.HostID(1); h <= hosts; h++ {
		now := found + 2*timeToDial*time.Duration(h-1)/hosts
		until := j.Return(h, now).PatientUntil(now, 0)
		if until-now >= 3*time.Second || until > max(found+timeToDial, now+Patience) {
			t.Fatalf("host %d came after %v, and is told of no death until %v", h, now-found, until-found)
		}
	}
}
