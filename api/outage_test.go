package api

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// inMemory serves requests with no sockets, so that a test can have a clock of its own.
type inMemory http.HandlerFunc

func (serve inMemory) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	serve(w, r)
	return w.Result(), nil
}

// writeThroughOutage spreads some writes over a time in which no server can serve. It returns
// how many attempts were made in the last second of that, and how long after its end the last write was saved.
func writeThroughOutage(t *testing.T, writes int, length time.Duration) (attempts int64, late time.Duration) {
	c, err := New(Config{Servers: []string{"http://a", "http://b", "http://c"}})
	if err != nil {
		t.Fatal(err)
	}
	end := time.Now().Add(length)
	var counted atomic.Int64
	c.http.Transport = inMemory(func(w http.ResponseWriter, r *http.Request) {
		if time.Until(end) <= 0 {
			saves(w, r)
			return
		}
		if time.Until(end) <= time.Second {
			counted.Add(1)
		}
		answers(503)(w, r)
	})
	var calls sync.WaitGroup
	for i := range writes {
		calls.Go(func() {
			time.Sleep(length * time.Duration(i) / time.Duration(writes))
			if _, err := c.Stop(t.Context(), "blue", "web"); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
	return counted.Load(), time.Since(end)
}

func TestCallsThatPileUpInAnOutageBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 300
		if attempts, _ := writeThroughOutage(t, writes, 5*time.Second); attempts > 5*writes {
			t.Errorf("%d waiting writes made %d attempts in a second", writes, attempts)
		}
	})
}

func TestEveryCallIsServedSoonAfterAnOutage(t *testing.T) {
	for _, c := range []struct {
		writes       int
		length, most time.Duration
	}{
		{100, 300 * time.Millisecond, retryPause}, // an election
		{1, 5 * time.Second, retryPause},
		{300, 5 * time.Second, 2 * retryPause},
	} {
		synctest.Test(t, func(t *testing.T) {
			if _, late := writeThroughOutage(t, c.writes, c.length); late > c.most {
				t.Errorf("of %d writes in an outage of %v, the last was saved %v after it", c.writes, c.length, late)
			}
		})
	}
}
