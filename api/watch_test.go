package api

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// streams sends the two changes after the seq that it is asked for, and then does something else.
func streams(then func(http.ResponseWriter, *http.Request, uint64)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		seq := uint64(10) // now
		fmt.Sscan(r.FormValue("after"), &seq)
		fmt.Fprintf(w, "id: %d\n\n", seq)
		for range 2 {
			seq++
			fmt.Fprintf(w, "id: %d\nevent: change\ndata: {\"seq\":%[1]d}\n\n", seq)
		}
		w.(http.Flusher).Flush()
		then(w, r, seq)
	}
}

func TestAWatchGoesOnFromTheLastWholeEvent(t *testing.T) {
	t.Parallel()
	endsWith := func(p Problem) http.HandlerFunc {
		return streams(func(w http.ResponseWriter, _ *http.Request, _ uint64) {
			fmt.Fprintf(w, "event: problem\ndata: {\"status\":%d,\"code\":%q}\n\n", p.Status, p.Code)
		})
	}
	c := cluster(t,
		streams(func(w http.ResponseWriter, _ *http.Request, seq uint64) {
			fmt.Fprintf(w, "id: %d\nevent: change\ndata: {", seq+1)
		}),
		nil,
		streams(func(w http.ResponseWriter, r *http.Request, _ uint64) { frozen(w, r) }),
		answers(503),
		endsWith(Problem{Status: 503}),
		endsWith(Problem{Status: 410, Code: CodeGone}),
	)
	var got []uint64
	err := c.Watch(t.Context(), Watch{Change: func(r Record) error { got = append(got, r.Seq); return nil }})
	if want := []uint64{11, 12, 13, 14, 15, 16, 17, 18}; !slices.Equal(got, want) || CodeOf(err) != CodeGone {
		t.Errorf("got %v and then %v", got, err)
	}
}

func TestAWatchThatCannotBeginSaysSo(t *testing.T) {
	t.Parallel()
	if err := cluster(t, answers(503)).Watch(t.Context(), Watch{}); StatusOf(err) != 503 {
		t.Errorf("got %v", err)
	}
}

func TestAClientOutlivesTheServersThatItWasGiven(t *testing.T) {
	t.Parallel()
	heir := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			fmt.Fprint(w, `{"seq": 7}`)
			return
		}
		streams(func(w http.ResponseWriter, _ *http.Request, _ uint64) {
			fmt.Fprint(w, "event: problem\ndata: {\"status\":410}\n\n")
		})(w, r)
	}))
	defer heir.Close()
	var removed atomic.Bool
	c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
		if removed.Swap(true) {
			answers(503)(w, r)
			return
		}
		streams(func(w http.ResponseWriter, _ *http.Request, seq uint64) {
			fmt.Fprintf(w, "servers: 2 %s\nid: %d\n\n", heir.URL, seq)
		})(w, r)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	var got []uint64
	err := c.Watch(ctx, Watch{Change: func(r Record) error { got = append(got, r.Seq); return nil }})
	if !slices.Equal(got, []uint64{11, 12, 13, 14}) {
		t.Errorf("the watch got %v and then %v", got, err)
	}
	if status, err := c.Status(ctx); status.Seq != 7 {
		t.Errorf("a call got %v", err)
	}
}

// Bug 2061.
func TestAWatchPassesOverAFounderWhoseDiskHasGoneBack(t *testing.T) {
	t.Parallel()
	c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(KnownRosterHeader) != "7" {
			t.Error("the watch does not say which roster it knows")
		}
		answers(503)(w, r)
	}, answers(410))
	c.cfg.KnownRoster = 7
	if err := c.Watch(t.Context(), Watch{}); StatusOf(err) != 410 {
		t.Errorf("got %v", err)
	}
}
