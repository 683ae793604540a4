package redial

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAHostDialsAllStoppedReflectorsAtOneInstant(t *testing.T) {
	dials := map[time.Duration]int{}
	for range 3 {
		var b Backoff
		for now := rand.N(time.Second); now < time.Minute; {
			if now >= 2*time.Second {
				dials[now]++
			}
			refused := Attempt{Outcome: Refused, Length: 1 + rand.N(20*time.Millisecond)}
			now += refused.Length
			pause, _ := b.Next(refused, false, now, rand.N)
			now += pause
		}
	}
	if want := int(58 * time.Second / interval); len(dials) != want {
		t.Errorf("the host woke %d times; want %d", len(dials), want)
	}
}
