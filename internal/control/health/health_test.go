package health

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

func TestAges(t *testing.T) {
	var a seqTimes
	at := func(seconds float64) time.Time { return time.Time{}.Add(time.Duration(seconds * float64(time.Second))) }
	const epoch = route.Seq(1) << 36
	a.note(5, at(0))
	a.note(5, at(50)) // at rest, nothing grows older
	a.note(9, at(100))
	a.note(epoch, at(101))
	for now, want := range map[float64]route.Seq{2.9: 0, 3: 5, 102.9: 5, 103: 9, 104: epoch} {
		if got := a.due(at(now)); got != want {
			t.Errorf("after %v s, %d is due, want %d", now, got, want)
		}
	}
	for cursor, want := range map[route.Seq]float64{0: 110, 5: 10, 8: 10, 9: 9, epoch: 0} {
		if got := a.lag(cursor, at(110)).Seconds(); got != want {
			t.Errorf("cursor %d lags by %v s, want %v", cursor, got, want)
		}
	}
}

func TestManyWatchersCostLikeOne(t *testing.T) {
	var job throttled[int]
	var watchers sync.WaitGroup
	runs, began := 0, time.Now()
	for range 100 {
		watchers.Go(func() {
			for range 3 {
				job.get(func() int { runs++; return runs })
			}
		})
	}
	watchers.Wait()
	if most := int(time.Since(began)/RestBetweenRuns) + 1; runs < 3 || runs > most {
		t.Errorf("the job ran %d times, want from 3 to %d", runs, most)
	}
}

func TestOnlyAGapThatLastsIsReported(t *testing.T) {
	var g missingLinks
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	g.note([]string{"a", "b"}, at(0))
	g.note([]string{"a"}, at(1))
	g.note([]string{"c", "b", "a"}, at(2))
	if got := fmt.Sprint(g.lasting(2*time.Second, at(3))); got != "[a]" {
		t.Errorf("got %s", got)
	}
}
