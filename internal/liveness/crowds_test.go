package liveness

import (
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/route"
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
		if until := first.AwaitedUntil(); until != 0 {
			t.Fatalf("%d hosts are awaited until %v, and are too few", h-1, until)
		}
		j.Return(h, healed+time.Second)
	}
	if got, want := first.AwaitedUntil(), healed+crowdPatience; got != want {
		t.Errorf("the crowd is awaited until %v, want %v", got, want)
	}
	if alone.AwaitedUntil() != 0 || j.Return(present, healed+time.Second) != nil {
		t.Error("a host that was not lost with the crowd waits for it")
	}
}

func TestStragglersAndStrangersMakeNoCrowd(t *testing.T) {
	const lost, healed, hosts = time.Second, time.Minute, 10 * leastCrowd
	var j, restarted Judge
	for h := route.HostID(1); h <= hosts; h++ {
		j.Hear(h, lost)
	}
	for h := route.HostID(1); h <= hosts; h++ {
		now := healed + 2*crowdPatience*time.Duration(h-1)/hosts
		if until := j.Return(h, now).AwaitedUntil(); until > healed+crowdPatience {
			t.Fatalf("host %d is to wait until %v after the heal", h, until-healed)
		}
		if restarted.Return(h, now) != nil {
			t.Fatal("a reflector that has just started takes those who find it for a crowd")
		}
	}
}
