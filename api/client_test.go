package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func saves(w http.ResponseWriter, _ *http.Request) {
	json.NewEncoder(w).Encode(Change{VM: VM{Name: "web", Seq: 7}})
}

func answers(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		json.NewEncoder(w).Encode(Problem{Status: status, Detail: "no"})
	}
}

func frozen(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// cluster starts a server for each handler; nil is a server that is not running.
func cluster(t *testing.T, handlers ...http.HandlerFunc) *Client {
	cfg := Config{Patience: time.Second}
	for _, h := range handlers {
		if h == nil {
			cfg.Servers = append(cfg.Servers, "http://127.0.0.1:1")
			continue
		}
		s := httptest.NewServer(h)
		t.Cleanup(s.Close)
		cfg.Servers = append(cfg.Servers, s.URL)
	}
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOutcomes(t *testing.T) {
	type servers = []http.HandlerFunc
	for _, tc := range []struct {
		name    string
		servers servers
		want    string
	}{
		{"healthy", servers{saves}, "saved"},
		{"first dead", servers{nil, saves}, "saved"},
		{"first frozen", servers{frozen, saves}, "saved"},
		{"first in doubt", servers{answers(504), saves}, "saved"},
		{"first too slowly reached", servers{answers(408), saves}, "saved"},
		{"conflict", servers{answers(409), saves}, "refused"},
		{"conflict after a dead server", servers{nil, answers(409)}, "refused"},
		{"conflict after doubt", servers{answers(504), answers(409)}, "unknown"},
		{"conflict while one is silent", servers{frozen, answers(409)}, "unknown"},
		{"all frozen", servers{frozen, frozen}, "unknown"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			_, err := cluster(t, tc.servers...).Stop(t.Context(), "blue", "web")
			got := "saved"
			if Refused(err) {
				got = "refused"
			} else if errors.Is(err, ErrUnknown) {
				got = "unknown"
			}
			if got != tc.want {
				t.Errorf("got %s (%v), want %s", got, err, tc.want)
			}
		})
	}
}

func TestARefusalIsToldRatherThanADeadServer(t *testing.T) {
	t.Parallel()
	c := cluster(t, answers(503), nil, nil, nil, nil, nil, nil)
	if _, err := c.Stop(t.Context(), "blue", "web"); StatusOf(err) != 503 || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a write got %v, want the 503 and the deadline", err)
	}
	if err := c.Watch(t.Context(), Watch{}); StatusOf(err) != 503 {
		t.Errorf("a watch got %v, want the 503", err)
	}
}

func TestAWatchAsksEveryServerBeforeItGivesUp(t *testing.T) {
	t.Parallel()
	c := cluster(t, nil, nil, nil, nil, nil, nil, nil, answers(503)) // the pauses between them outlast its patience
	if err := c.Watch(t.Context(), Watch{}); StatusOf(err) != 503 {
		t.Errorf("a watch got %v, want the 503 of the last server", err)
	}
}

func TestABatchOfOneIsNotCalledRefusedWhileAnAttemptIsInDoubt(t *testing.T) {
	t.Parallel()
	refuses := func(w http.ResponseWriter, _ *http.Request) {
		json.NewEncoder(w).Encode(BatchResults{Results: []Result{{Status: 409, Problem: &Problem{Status: 409}}}})
	}
	ops := []Op{{Verb: Move, Tenant: "blue", VM: "web", Host: "host-2"}}
	if results, err := cluster(t, answers(504), refuses).Batch(t.Context(), ops); !errors.Is(err, ErrUnknown) {
		t.Errorf("after a 504 and a refusal, got %+v and %v", results, err)
	}
	if results, err := cluster(t, answers(503), refuses).Batch(t.Context(), ops); err != nil || !Refused(results[0].Err()) {
		t.Errorf("after a 503 and a refusal, got %+v and %v", results, err)
	}
}

func TestAttemptsShareOneKey(t *testing.T) {
	var keys sync.Map
	noting := func(h http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			keys.Store(r.Header.Get("Idempotency-Key"), true)
			h(w, r)
		}
	}
	c := cluster(t, noting(answers(503)), noting(answers(504)), noting(saves))
	if _, err := c.Move(t.Context(), "blue", "web", "host-2"); err != nil {
		t.Fatal(err)
	}
	var seen []any
	for key := range keys.Range {
		seen = append(seen, key)
	}
	if len(seen) != 1 || seen[0] == "" {
		t.Errorf("the attempts carried the keys %q, want one", seen)
	}
}

func TestOnMakesOneAttempt(t *testing.T) {
	var attempts atomic.Int32
	c := cluster(t, saves, func(w http.ResponseWriter, r *http.Request) {
		attempts.Add(1)
		answers(503)(w, r)
	})
	_, err := c.On(1).Stop(t.Context(), "blue", "web")
	if !Refused(err) || StatusOf(err) != 503 || attempts.Load() != 1 {
		t.Errorf("got %v after %d attempts, want a 503 after one", err, attempts.Load())
	}
}

func TestFindsTheLeader(t *testing.T) {
	var last atomic.Value
	named := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			last.Store(name)
			w.Header().Set(ServerHeader, name)
			w.Header().Set(LeaderHeader, "c")
			saves(w, r)
		}
	}
	c := cluster(t, named("a"), named("b"), named("c"))
	for range 4 {
		if _, err := c.Stop(t.Context(), "blue", "web"); err != nil {
			t.Fatal(err)
		}
	}
	if last.Load() != "c" {
		t.Errorf("the fourth write went to %s, not to the leader", last.Load())
	}
}

func TestAWriteThatWasNeverSentIsNotInDoubt(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0") // which never shakes hands
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	c, _ := New(Config{Servers: []string{"https://" + mute.Addr().String()}, Patience: 50 * time.Millisecond})
	if _, err := c.Stop(t.Context(), "blue", "web"); err == nil || errors.Is(err, ErrUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAServerThatAnswersNothingIsPassedOverEarly(t *testing.T) {
	t.Parallel()
	const hedge = 2 * time.Second
	for _, busy := range []bool{false, true} {
		arrived := make(chan struct{})
		first := func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodGet {
				saves(w, r)
				return
			}
			close(arrived)
			frozen(w, r)
		}
		c := cluster(t, first, saves)
		c.cfg.Hedge = hedge
		c.cfg.Patience = 10 * hedge
		if busy {
			go func() {
				<-arrived
				c.On(0).Status(t.Context())
			}()
		}
		began := time.Now()
		if _, err := c.Stop(t.Context(), "blue", "web"); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); (took >= hedge) != busy {
			t.Errorf("the first server answers other calls: %v; the write took %v", busy, took)
		}
	}
}

// Bug 801. Every write takes longer than the hedge, as on a crowded machine.
func TestAWriteIsCopiedOnlyIfOthersAreSavedSooner(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		name             string
		othersTake       time.Duration
		othersEnd, asked time.Duration // since the write was sent
	}{
		{"others are quick", 5 * time.Millisecond, time.Hour, 200 * time.Millisecond},
		{"others are slow", 300 * time.Millisecond, time.Hour, 600 * time.Millisecond},
		{"others are very slow", 3 * time.Second, time.Hour, time.Second},
		{"the server then freezes", 300 * time.Millisecond, 220 * time.Millisecond, 350 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := New(Config{Servers: []string{"http://first", "http://second"}})
			sent := time.Now().Add(4 * time.Second)
			c.http.Transport = transportFunc(func(r *http.Request) (*http.Response, error) {
				if r.URL.Host == "first" {
					isOther := strings.HasSuffix(r.URL.Path, "/other")
					if !isOther || time.Since(sent)+tc.othersTake > tc.othersEnd {
						<-r.Context().Done()
						return nil, r.Context().Err()
					}
					time.Sleep(tc.othersTake)
				}
				w := httptest.NewRecorder()
				saves(w, r)
				return w.Result(), nil
			})
			var others sync.WaitGroup
			for i := range 500 {
				others.Go(func() {
					time.Sleep(time.Duration(i) * 10 * time.Millisecond)
					c.On(0).Stop(t.Context(), "blue", "other")
				})
			}
			time.Sleep(time.Until(sent))
			if _, err := c.Stop(t.Context(), "blue", "web"); err != nil || time.Since(sent) != tc.asked {
				t.Errorf("%s: the second server was asked after %v, and not %v (%v)", tc.name, time.Since(sent), tc.asked, err)
			}
			others.Wait()
		})
	}
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// Bug 215.
func TestAChangeShowsThatItsWaitRanOut(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusAccepted} {
		c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
			w.WriteHeader(status)
			saves(w, r)
		})
		if change, err := c.Converged().Move(t.Context(), "blue", "web", "host-2"); err != nil || change.NotConverged != (status == http.StatusAccepted) {
			t.Errorf("%d became %+v and %v", status, change, err)
		}
	}
}

// Bug 1260.
func TestEveryDocumentShowsThatItsWaitRanOut(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusAccepted} {
		c := cluster(t, func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			w.Write([]byte("{}"))
		}).Converged()
		tenant, tenantErr := c.PutDualStackTenant(t.Context(), "blue", "10.0.0.0/16", "fd00::/64")
		host, hostErr := c.Drain(t.Context(), "host-1")
		edge, edgeErr := c.DeleteEdge(t.Context(), "edge-1")
		limit, limitErr := c.SetQuota(t.Context(), "blue", 1)
		version, versionErr := c.FinishUpgrade(t.Context())
		if err := errors.Join(tenantErr, hostErr, edgeErr, limitErr, versionErr); err != nil {
			t.Fatal(err)
		}
		for i, ranOut := range []bool{tenant.NotConverged, host.NotConverged, edge.NotConverged, limit.NotConverged, version.NotConverged} {
			if ranOut != (status == http.StatusAccepted) {
				t.Errorf("after a %d, document %d has NotConverged %v", status, i, ranOut)
			}
		}
	}
}

// Bug 220. The answer takes longer than both the call's patience and an attempt's limit.
func TestALargeAnswerThatKeepsComingIsWaitedFor(t *testing.T) {
	t.Parallel()
	var finished atomic.Int32
	slowLink := func(w http.ResponseWriter, r *http.Request) {
		for began := time.Now(); time.Since(began) < attemptLimit+time.Second/2; time.Sleep(100 * time.Millisecond) {
			if w.Write(bytes.Repeat([]byte(" "), 32<<10)); r.Context().Err() != nil {
				return
			}
		}
		finished.Add(1)
		saves(w, r)
	}
	c := cluster(t, slowLink, slowLink, slowLink)
	c.cfg.Patience = 3 * time.Second
	if vm, err := c.VM(t.Context(), "blue", "web"); err != nil || vm.Seq != 7 || finished.Load() != 1 {
		t.Errorf("got %+v and %v; %d servers sent it all", vm, err, finished.Load())
	}
}

func TestAnAnswerThatStopsComingIsGivenUp(t *testing.T) {
	t.Parallel()
	c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
		w.Write(bytes.Repeat([]byte(" "), 64<<10))
		for ; r.Context().Err() == nil; time.Sleep(100 * time.Millisecond) { // a trickle
			w.Write([]byte(" "))
			w.(http.Flusher).Flush()
		}
	})
	if _, err := c.Stop(t.Context(), "blue", "web"); !errors.Is(err, ErrUnknown) || !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

// Bug 221. A slow machine can only make the second copy later.
func TestABatchIsNotSentAgainWhileAServerMayBePacingIt(t *testing.T) {
	t.Parallel()
	second := make(chan time.Time, 1)
	c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body) // or the server would not notice the client leave
		frozen(w, r)
	}, func(w http.ResponseWriter, _ *http.Request) {
		second <- time.Now()
		json.NewEncoder(w).Encode(BatchResults{})
	})
	c.cfg.Patience = time.Minute
	began := time.Now()
	if _, err := c.Batch(t.Context(), make([]Op, MaxBatch)); err != nil {
		t.Fatal(err)
	}
	if after := (<-second).Sub(began); after < time.Second {
		t.Errorf("a batch that is paced for 0.8 s was sent again after %v", after)
	}
}

// Bug 280. The first server breaks off when it sees that the second has been passed over.
func TestALargeAnswerThatBreaksOffIsAskedOfAnotherServer(t *testing.T) {
	t.Parallel()
	for _, second := range []http.HandlerFunc{saves, answers(409)} {
		passedOver := make(chan struct{})
		var asked, askedFirst atomic.Int32
		c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
			if askedFirst.Add(1) == 1 {
				w.Write(bytes.Repeat([]byte(" "), 64<<10))
				select {
				case <-passedOver:
				case <-r.Context().Done():
				}
			}
			panic(http.ErrAbortHandler)
		}, func(w http.ResponseWriter, r *http.Request) {
			if asked.Add(1) > 1 {
				second(w, r)
				return
			}
			frozen(w, r)
			close(passedOver)
		})
		c.cfg.Patience = 3 * time.Second
		// A refusal says nothing of the attempt that broke off.
		if _, err := c.Stop(t.Context(), "blue", "web"); err != nil && (StatusOf(err) != 409 || Refused(err)) {
			t.Errorf("got %v, and the second server was asked %d times", err, asked.Load())
		}
	}
}

// Bug 281. The first server holds the write until it has been asked for its status 6 times, which takes a hedge and a half.
func TestAWaitingWriteIsCopiedOnlyIfItsServerIsUnfit(t *testing.T) {
	t.Parallel()
	reports := func(reflectors ...string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) {
			json.NewEncoder(w).Encode(Status{Reflectors: reflectors})
		}
	}
	forbids := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		json.NewEncoder(w).Encode(Problem{Status: http.StatusForbidden, Code: CodeForbidden})
	}
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, tc := range []struct {
		name, leader string
		status       http.HandlerFunc
		fit          bool
	}{
		{"healthy", "a", reports("reflector-1"), true},
		{"a tenant's token", "a", forbids, true},
		{"no leader", "", reports("reflector-1"), false},
		{"no reflector", "a", reports(), false},
		{"frozen", "a", frozen, false},
	} {
		var checks, copies atomic.Int32
		converged := make(chan struct{})
		c := cluster(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(LeaderHeader, tc.leader)
			if r.Method == http.MethodGet {
				if tc.status(w, r); checks.Add(1) == 6 && tc.fit {
					close(converged)
				}
				return
			}
			select {
			case <-converged:
				saves(w, r)
			case <-r.Context().Done():
			}
		}, func(w http.ResponseWriter, r *http.Request) {
			copies.Add(1)
			saves(w, r)
		})
		c.cfg.Hedge, c.cfg.Patience = 500*time.Millisecond, time.Minute
		c.servers.list[0].heardAt = time.Now().Add(time.Hour) // so that a slow first check does not count
		wg.Go(func() {
			if _, err := c.Converged().Stop(t.Context(), "blue", "web"); err != nil || (copies.Load() == 0) != tc.fit {
				t.Errorf("%s: %d copies were sent, and the call returned %v", tc.name, copies.Load(), err)
			}
		})
	}
}
