package control

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

func TestAges(t *testing.T) {
	var a ages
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

// Bug 410. The second reflector has no session either: it is down, and is reported as that.
func TestStatusNamesAReflectorThatRunsAndCannotBeDialled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	next[*wire.Image](t, r.reflector(0))
	running := r.status().Reflectors
	r.log.mu.Lock()
	r.log.undialled = append(slices.Clone(running), "dead")
	r.log.mu.Unlock()
	for began := time.Now(); len(running) != 1 || !slices.Equal(r.status().TakeNoNotes, running); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 10*controlsDialWithin {
			t.Fatalf("%v run, and status names %v", running, r.status().TakeNoNotes)
		}
		r.noteGaps()
	}
	if told := r.presence().Unreached; !slices.Equal(told, running) { // bug 462
		t.Errorf("it tells the other servers that it does not reach %v", told)
	}
}

func TestManyWatchersCostLikeOne(t *testing.T) {
	var job rationed[int]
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
	if most := int(time.Since(began)/rationRest) + 1; runs < 3 || runs > most {
		t.Errorf("the job ran %d times, want from 3 to %d", runs, most)
	}
}

// BenchmarkFleet is the control server's part of one poll, without the rest between polls.
func BenchmarkFleet(b *testing.B) {
	r := newRig(b, 0)
	for id := uint32(3); id <= 4000; id++ {
		must(r.client.PutHost(b.Context(), fmt.Sprint("host-", id), id, fmt.Sprintf("10.9.%d.%d:4790", id/256, id%256)))
	}
	for b.Loop() {
		r.census.ended = time.Time{}
		if w := r.curl("GET /v1/fleet", ""); w.Code != http.StatusOK {
			b.Fatal(w.Body)
		}
	}
}

func TestOnlyAGapThatLastsIsReported(t *testing.T) {
	var g gaps
	at := func(seconds int) time.Time { return time.Unix(int64(seconds), 0) }
	g.note([]string{"a", "b"}, at(0))
	g.note([]string{"a"}, at(1))
	g.note([]string{"c", "b", "a"}, at(2))
	if got := fmt.Sprint(g.lasting(2*time.Second, at(3))); got != "[a]" {
		t.Errorf("got %s", got)
	}
}
