package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

func statusesOf(w *httptest.ResponseRecorder) (statuses []int) {
	var answer api.BatchResults
	json.Unmarshal(w.Body.Bytes(), &answer)
	for _, result := range answer.Results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

func TestARepeatedBatchGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const restart = `{"ops": [{"op": "stop", "tenant": "blue", "vm": "web"}, {"op": "start", "tenant": "blue", "vm": "web", "host": "host-1"}]}`
	first := r.curl("POST /v1/batch", restart, "Idempotency-Key: k")
	again := r.curl("POST /v1/batch", restart, "Idempotency-Key: k")
	if !slices.Equal(statusesOf(first), []int{404, 200}) || again.Body.String() != first.Body.String() {
		t.Errorf("the batch got %v, and its repeat %v", statusesOf(first), statusesOf(again))
	}
	if w := r.curl("GET /v1/tenants/blue/vms/web", ""); w.Code != http.StatusOK {
		t.Errorf("a read of the VM that both answers confirm got %d", w.Code)
	}
	if w := r.curl("DELETE /v1/tenants/blue/vms/web", "", "Idempotency-Key: k"); w.Code != http.StatusUnprocessableEntity {
		t.Errorf("outside that batch, which has saved an op, its key got %d", w.Code)
	}
	if w := r.curl("POST /v1/batch", `{"ops": [{"op": "stop", "tenant": "blue", "vm": "web", "key": "k\n0"}]}`); !slices.Equal(statusesOf(w), []int{200}) {
		t.Errorf("outside that batch, the refused op's key got %v", statusesOf(w))
	}
}

// starts sends a batch that starts VMs, and returns each op's status, or else the whole batch's.
func (r *rig) starts(key string, vms ...string) []int {
	var ops []string
	for _, vm := range vms {
		ops = append(ops, fmt.Sprintf(`{"op": "start", "tenant": "blue", "vm": %q, "host": "host-1"}`, vm))
	}
	w := r.curl("POST /v1/batch", `{"ops": [`+strings.Join(ops, ",")+`]}`, "Idempotency-Key: "+key)
	if w.Code != http.StatusOK {
		return []int{w.Code}
	}
	return statusesOf(w)
}

func TestABatchsKeyIsForNoOtherWrite(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	single := func(key, vm string) []int {
		return []int{r.curl("POST /v1/tenants/blue/vms", fmt.Sprintf(`{"name": %q, "host": "host-1"}`, vm), "Idempotency-Key: "+key).Code}
	}
	r.curl("GET /v1/tenants/blue", "") // after which the server knows that it is up to date
	long := strings.Repeat("k", intent.MaxKeyLen)
	for what, step := range map[string]struct {
		got  [][]int
		want string
	}{
		"a single write, then batches":   {[][]int{single("k1", "a"), r.starts("k1", "b"), r.starts("k1", "b", "c")}, "[[200] [422] [422]]"},
		"a batch, then a single write":   {[][]int{r.starts("k2", "d", "e"), single("k2", "f")}, "[[200 200] [422]]"},
		"a batch, then a longer one":     {[][]int{r.starts("k3", "g"), r.starts("k3", "h", "i")}, "[[200] [422]]"},
		"a batch, then a key like op's":  {[][]int{r.starts("job", "j", "k"), single("job#1", "l")}, "[[200 200] [200]]"},
		"a long key, repeated and again": {[][]int{r.starts(long, "m", "n"), r.starts(long, "m", "n"), single(long, "o")}, "[[200 200] [200 200] [422]]"},
		"a repeat whose key was taken":   {[][]int{r.starts("k4", "a", "a"), single("k4", "q"), r.starts("k4", "a", "a")}, "[[409 409] [200] [409 409]]"},
		"a first op that was refused":    {[][]int{r.starts("k5", "a", "p"), single("k5", "r"), r.starts("k5", "a", "p")}, "[[409 200] [422] [409 200]]"},
		"a first op that was malformed":  {[][]int{r.starts("k6", "?", "s"), single("k6", "t"), r.starts("k6", "?", "s")}, "[[422 200] [422] [422 200]]"},
	} {
		if got := fmt.Sprint(step.got); got != step.want {
			t.Errorf("%s: got %s, want %s", what, got, step.want)
		}
	}
}

// Bug 340. The rig's server has had no barrier, and so cannot rely on its own copy of the keys.
func TestABatchsKeyIsForNoLongerBatchThatBeginsAlike(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	r.starts("k", "a", "b")
	seq := r.machine.Seq()
	for _, other := range [][]string{{"a", "b", "c"}, {"a", "b", "c"}, {"a", "b", "?"}, {"a"}, {"b", "a"}, {"x", "y", "z"}} {
		if got := r.starts("k", other...); !slices.Equal(got, []int{422}) {
			t.Errorf("the batch %v, with the same key, got %v", other, got)
		}
	}
	if got := r.starts("k", "a", "b"); !slices.Equal(got, []int{200, 200}) || r.machine.Seq() != seq {
		t.Errorf("the repeat got %v, and %d more ops were saved", got, r.machine.Seq()-seq)
	}
}

func TestABatchsKeyCountsThoughItsOpsHaveTheirOwn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for i, step := range []struct{ key, vms, want string }{
		{"k", "a b", "200 [200 200]"},
		{"k", "c d", "422 []"},
		{"k", "c", "422 []"},
		{"new", "c d", "200 [200 200]"},
		{"newer", "c d", "200 [200 200]"}, // the ops are repeats
		{"e", "e f", "200 [200 200]"},     // one op's key is the batch's too
		{"e", "e f", "200 [200 200]"},
	} {
		var batch api.Batch
		for vm := range strings.FieldsSeq(step.vms) {
			batch.Ops = append(batch.Ops, api.Op{Verb: api.Start, Tenant: "blue", VM: vm, Host: "host-1", Key: vm})
		}
		w := r.curl("POST /v1/batch", string(must(json.Marshal(batch))), "Idempotency-Key: "+step.key)
		if got := fmt.Sprint(w.Code, statusesOf(w)); got != step.want {
			t.Errorf("step %d got %s, want %s", i, got, step.want)
		}
	}
}

// The cost of the cure of bug 3: a refusal is not to be remembered.
func TestABatchThatWasRefusedIsTriedAfresh(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const starts = `{"ops": [{"op": "start", "tenant": "red", "vm": "a", "host": "host-1"}, {"op": "start", "tenant": "red", "vm": "b", "host": "host-1"}]}`
	if got := statusesOf(r.curl("POST /v1/batch", starts, "Idempotency-Key: k")); !slices.Equal(got, []int{404, 404}) {
		t.Fatalf("with no such tenant, the batch got %v", got)
	}
	must(r.client.PutTenant(t.Context(), "red", "10.0.0.0/16"))
	knownbug.Expect(t, knownbug.Bug{ID: "03", Failure: "got [404 404]"}, func() error {
		if got := statusesOf(r.curl("POST /v1/batch", starts, "Idempotency-Key: k")); !slices.Equal(got, []int{200, 200}) {
			return fmt.Errorf("now that the tenant exists, the same batch got %v", got)
		}
		return nil
	})
	if got := statusesOf(r.curl("POST /v1/batch", starts, "Idempotency-Key: new")); !slices.Equal(got, []int{200, 200}) {
		t.Errorf("with a new key, it got %v", got)
	}
}

func TestABatchsOpsAreCountedAsDecoded(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	for name, ops := range map[string]string{"none": "[]", "null": "null", "too many": "[" + strings.Repeat("{},", api.MaxBatch) + "{}]"} {
		if w := r.curl("POST /v1/batch", `{"ops": [{"op": "stop"}], "Ops": `+ops+`}`); w.Code != http.StatusUnprocessableEntity {
			t.Errorf("%s got %d", name, w.Code)
		}
	}
}

// A connection that is closed with bytes unread is reset, and its client may never see the answer.
func TestABatchBeyondItsCallersShareIsReadBeforeItIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	caller := callers.Caller{Class: callers.Admin, Name: "admin"}
	r.budget.Charge(caller, callers.Memory, httpapi.PoolsWithin(listen.OpenFiles())[callers.Admin][callers.Memory])
	body := strings.NewReader(strings.Repeat(" ", httpapi.MaxBatchBody))
	req, w := httptest.NewRequest(http.MethodPost, "/v1/batch", body), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer secret")
	r.web.ServeHTTP(w, req)
	if w.Code != http.StatusTooManyRequests || body.Len() != 0 {
		t.Errorf("got %d, with %d bytes unread", w.Code, body.Len())
	}
}

func TestSeqZeroMatchesNoVMInABatch(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	const stop = `{"op": "stop", "tenant": "blue", "vm": "web", %q: %d}`
	body := fmt.Sprintf(`{"ops": [`+stop+","+stop+","+stop+`]}`, "if_match", 0, "If_Match", 0, "if_match", vm.Seq)
	if w := r.curl("POST /v1/batch", body); !slices.Equal(statusesOf(w), []int{412, 412, 200}) {
		t.Errorf("got %d, %v", w.Code, statusesOf(w))
	}
}

func TestABatchTakesAnyValidKey(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	moves := string(must(json.Marshal(api.Batch{Ops: slices.Repeat([]api.Op{{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2"}}, 101)})))
	for _, size := range []int{251, 252, 255} {
		key, before := "Idempotency-Key: "+strings.Repeat("k", size), r.machine.Seq()
		r.curl("POST /v1/batch", moves, key)
		r.curl("POST /v1/batch", moves, key)
		if saved := r.machine.Seq() - before; saved != 101 {
			t.Errorf("with a key of %d bytes, a batch of 101 moves and its repeat saved %d", size, saved)
		}
	}
}

func TestAJoiningServerIsNotReady(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	members, _ := r.cfg.Node.Roster()
	members.Version++
	members.Controls = roster.Members{{Name: "control-1", ID: 1, Addr: "127.0.0.1:1", State: roster.Joining}, {Name: "control-2", ID: 2, Addr: "127.0.0.1:3"}}
	if err := r.cfg.Node.Offer(node.SignRoster(r.authority, members)); err != nil {
		t.Fatal(err)
	}
	if w := r.curl("GET /readyz", ""); w.Code == http.StatusOK || !strings.Contains(w.Body.String(), "joining") {
		t.Errorf("/readyz got %d, %s", w.Code, w.Body)
	}
}

func TestAWrongClockEndsNoKeyAndNoMarker(t *testing.T) {
	t.Parallel()
	r := newRig(t, 10*time.Minute)
	// through commits ops as a server would whose clock is off. No host has the block of their address.
	through := func(skew time.Duration, ops ...api.Op) {
		for _, op := range ops {
			must(r.log.Propose(t.Context(), intent.Command{At: time.Now().Add(skew), Ops: []intent.Op{{Op: op}}}.Encode()))
		}
	}
	move := api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2", Key: "k"}
	r.log.mu.Lock()
	r.machine.Read(func(state *intent.State) { *state = *intent.New() }) // whose time the rig's own writes have not set
	r.log.mu.Unlock()
	through(-time.Hour,
		api.Op{Verb: api.PutHost, Host: "host-2", ID: 2, Address: "127.0.2.2:4790"},
		api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"},
		api.Op{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-2"}, move,
		api.Op{Verb: api.Start, Tenant: "blue", VM: "db", Host: "host-2", Address: "10.0.200.1"},
		api.Op{Verb: api.Stop, Tenant: "blue", VM: "db"})
	r.expirer.Tick(t.Context())
	if r.machine.Counts().Markers != 1 {
		t.Error("a marker that a slow server had just made was released")
	}
	before := r.machine.Seq()
	through(time.Hour, move)
	if r.machine.Seq() != before {
		t.Error("a repeat through a fast server was applied again")
	}
}

// age makes all that a server has seen so far older, as if it had been running meanwhile.
func (r *rig) age(by time.Duration) {
	r.expirer.Tick(r.Context())
	const step = replica.LongFreeze / 2 // which is too short to count as a freeze
	for left := by; left > 0; left -= step {
		r.uptime.Backdate(min(left, step))
		r.uptime.LastThaw(time.Now())
	}
	r.expirer.Tick(r.Context())
}

func TestKeysLastTenMinutes(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	start := func() int {
		return r.curl("POST /v1/tenants/blue/vms", `{"name": "web", "host": "host-1"}`, "Idempotency-Key: k").Code
	}
	wait := func(d time.Duration) {
		for range d / intent.BeatEvery {
			r.age(intent.BeatEvery)
		}
	}
	start()
	wait(10 * time.Minute)
	if status := start(); status != http.StatusOK {
		t.Errorf("after ten minutes the repeat got %d", status)
	}
	wait(replica.LongFreeze)
	if status := start(); status != http.StatusOK {
		t.Errorf("a repeat that had then waited through a short freeze got %d", status)
	}
	wait(time.Minute)
	r.expirer.Tick(t.Context())
	if status := start(); status != http.StatusConflict || r.machine.Counts().Keys != 0 {
		t.Errorf("after twelve minutes the repeat got %d, and %d keys are kept", status, r.machine.Counts().Keys)
	}
}

func TestAThawedServerSavesNoWriteThatWaitedInIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	move := func(ctx context.Context) error {
		_, err := r.client.Do(ctx, api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2", Key: "k"})
		return err
	}
	vm := must(r.client.Start(t.Context(), "blue", "web", "host-1")) // which leaves a connection open
	r.expirer.Tick(t.Context())
	r.uptime.Backdate(11 * time.Minute)

	if err := move(t.Context()); api.StatusOf(err) != http.StatusServiceUnavailable || uint64(r.machine.Seq()) != vm.Seq {
		t.Errorf("a write on a connection from before the freeze got %v", err)
	}
	if err := move(t.Context()); err != nil {
		t.Errorf("sent again, it got %v", err)
	}
}

// missARepeatAndTheEndOfItsKey has the other servers save a move to host-2, move the VM back, and go on for 11 minutes.
func (r *rig) missARepeatAndTheEndOfItsKey() api.Op {
	move := api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2", Key: "k"}
	later := api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-1"}
	others := [][]byte{intent.Command{At: time.Now(), Ops: []intent.Op{{Op: move}, {Op: later}}}.Encode()}
	for range replica.KeyLifetime / intent.BeatEvery {
		others = append(others, intent.Command{Beat: math.MaxUint64}.Encode())
	}
	r.log.mu.Lock()
	r.log.unheard = append(others, intent.Command{At: time.Now().Add(replica.KeyLifetime), ForgetKeys: math.MaxUint64}.Encode())
	r.log.mu.Unlock()
	return move
}

// newStillRig returns a server with the hosts and the tenant of newRig, which passes no barrier by itself.
func newStillRig(t *testing.T, more ...api.Op) *rig {
	r := newRigWithNoSockets(t, 0)
	for _, op := range append([]api.Op{
		{Verb: api.PutHost, Host: "host-1", ID: 1, Address: "127.0.2.1:4790"},
		{Verb: api.PutHost, Host: "host-2", ID: 2, Address: "127.0.2.2:4790"},
		{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"},
	}, more...) {
		must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), ShareBits: r.cfg.ShareBits, Ops: []intent.Op{{Op: op}}}.Encode()))
	}
	return r
}

// A hypervisor can pause a machine together with its clocks. The server's own uptime then shows no gap.
func TestAServerWhoseClocksStoodStillSavesNoWriteThatWaitedInIt(t *testing.T) {
	t.Parallel()
	for _, caughtUpFirst := range []bool{false, true} {
		r := newRig(t, 0)
		must(r.client.Start(t.Context(), "blue", "web", "host-1")) // which leaves a connection open
		must(r.client.VM(t.Context(), "blue", "web"))              // which passes a barrier, as a server does every few seconds
		move := r.missARepeatAndTheEndOfItsKey()
		if caughtUpFirst {
			must(r.client.VM(t.Context(), "blue", "web"))
		}
		_, err := r.client.Do(t.Context(), move)
		if host := must(r.client.VM(t.Context(), "blue", "web")).Host; host != "host-1" || api.StatusOf(err) != http.StatusServiceUnavailable {
			t.Errorf("caught up first: %v. The move that had waited got %v, and the VM is on %s", caughtUpFirst, err, host)
		}
		must(r.client.VM(t.Context(), "blue", "web")) // after which the old connection is closed
		if _, err := r.client.Move(t.Context(), "blue", "web", "host-2"); err != nil {
			t.Errorf("a write on a new connection got %v", err)
		}
	}
}

// connect returns a way to send writes on one connection, which is made now.
func (r *rig) connect() func(api.Op) *httptest.ResponseRecorder {
	web := r.web.WebServer()
	connection := web.ConnContext(r.Context(), nil)
	return func(op api.Op) *httptest.ResponseRecorder {
		body := must(json.Marshal(api.Batch{Ops: []api.Op{op}}))
		req, w := httptest.NewRequestWithContext(connection, http.MethodPost, "/v1/batch", bytes.NewReader(body)), httptest.NewRecorder()
		req.Header.Set("Authorization", "Bearer secret")
		web.Handler.ServeHTTP(w, req)
		return w
	}
}

var startWeb = api.Op{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1"}

// Such a server has passed no barrier, so only its own disk tells it of the log's beats.
func TestAPausedServerThatWasNeverUpToDateSavesNoWriteThatWaitedInIt(t *testing.T) {
	t.Parallel()
	for _, catchesUpFirst := range []bool{false, true} {
		r := newStillRig(t, startWeb)
		send := r.connect()
		move := r.missARepeatAndTheEndOfItsKey()
		if catchesUpFirst { // beat by beat, while other clients connect
			for _, cmd := range r.log.unheard {
				r.machine.Apply(1, cmd)
				r.connect()
			}
			r.log.unheard = nil
		}
		if w := send(move); w.Code != http.StatusServiceUnavailable {
			t.Errorf("caught up first: %v. The move that had waited got %d %s", catchesUpFirst, w.Code, w.Body)
		}
		if w := r.connect()(move); !slices.Equal(statusesOf(w), []int{http.StatusOK}) {
			t.Errorf("a write on a new connection got %d %s", w.Code, w.Body)
		}
	}
}

// The repeat is sent as late as it may be, and the server is paused only until the key has ended.
// The log had no leader for some of that time, so the next one has run for longer than the beats show.
func TestNoPauseLetsALateRepeatOutliveItsKey(t *testing.T) {
	t.Parallel()
	for _, leaderless := range []time.Duration{0, 9 * time.Minute} {
		r := newStillRig(t, startWeb)
		move := api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2", Key: "k"}
		r.connect()(move)
		r.connect()(api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-1"})
		seq := r.machine.Seq()
		r.expirer.Tick(t.Context())
		for range (10*time.Minute - leaderless) / intent.BeatEvery {
			r.age(intent.BeatEvery)
		}
		send := r.connect()
		r.age(leaderless + intent.BeatEvery)
		if err := r.replica.Barrier(t.Context()); err != nil { // the request has yet to be read
			t.Fatal(err)
		}
		for r.machine.Counts().Keys > 0 {
			r.age(intent.BeatEvery)
		}
		if w := send(move); r.machine.Seq() != seq {
			t.Errorf("with no leader for %v, the repeat was saved again: %d %s", leaderless, w.Code, w.Body)
		}
	}
}

// othersGoOn has the other servers save a write, beat the log's clock, and end their keys.
func (r *rig) othersGoOn(beats int) {
	r.log.mu.Lock()
	defer r.log.mu.Unlock()
	for range beats {
		op := intent.Op{Op: api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16", Key: "k"}}
		for _, cmd := range []intent.Command{{Ops: []intent.Op{op}}, {Beat: math.MaxUint64}, {ForgetKeys: math.MaxUint64}} {
			r.log.unheard = append(r.log.unheard, cmd.Encode())
		}
	}
}

// A server with a full disk passes no barrier. The answers to what it forwards tell it of the beats.
func TestAServerThatHearsNoBeatsStillForwardsWrites(t *testing.T) {
	t.Parallel()
	r := newStillRig(t, startWeb)
	send := r.connect()
	for n := range 100 {
		r.othersGoOn(1)
		if n%10 != 9 { // it has no client meanwhile
			r.beats.Note(0, time.Time{}, time.Now().Add(-intent.BeatEvery)) // a count this old is ignored, so only the time of the last news changes
			r.replica.AskForBeats(t.Context())
		} else if w := send(api.Op{Verb: api.Move, Tenant: "blue", VM: "web", Host: "host-2"}); w.Code != http.StatusOK || w.Header().Get("Connection") != "" {
			t.Fatalf("after %d beats a write got %d %s, %v", n+1, w.Code, w.Body, w.Header())
		}
	}
}

// The price of bug 18's fix: a server cannot tell a cut from a pause.
func TestAServerThatWasCutOffForMinutesTakesAWriteOnAnOldConnection(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	send := r.connect()
	r.othersGoOn(replica.SpareBeats + 1)
	if err := r.replica.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	w := send(startWeb)
	if w.Header().Get("Connection") != "close" {
		t.Error("the connection stays open")
	}
	knownbug.Expect(t, knownbug.Bug{ID: "18", Failure: "got 503"}, func() error {
		if w.Code != http.StatusOK {
			return fmt.Errorf("a new write got %d", w.Code)
		}
		return nil
	})
}

// Bug 201. The refusal is the server's first news of the beats that it has missed.
func TestTheFirstRefusalOfALateWriteEndsItsConnection(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	send := r.connect()
	r.othersGoOn(replica.SpareBeats + 1)
	if w := send(startWeb); w.Code != http.StatusServiceUnavailable || w.Header().Get("Connection") != "close" {
		t.Errorf("the write got %d with %v, so its repeat would come on the same connection, and be refused too", w.Code, w.Header())
	}
}

func TestALeaderWaitsOutEachBeat(t *testing.T) {
	t.Parallel()
	r := newStillRig(t, api.Op{Verb: api.Start, Tenant: "blue", VM: "web", Host: "host-1", Key: "k"})
	for halves := range uint64(6) {
		var beats uint64
		r.machine.Read(func(state *intent.State) { beats = state.Beats() })
		if beats != halves/2 {
			t.Fatalf("after %v there are %d beats", time.Duration(halves)*intent.BeatEvery/2, beats)
		}
		r.age(intent.BeatEvery / 2)
	}
}

func TestKeysAndMarkersEndThoughEveryLeaderRestarts(t *testing.T) {
	t.Parallel()
	r := newRigWithNoSockets(t, 10*time.Minute)
	for _, op := range []api.Op{
		{Verb: api.PutHost, Host: "host-2", ID: 2, Address: "127.0.2.2:4790"},
		{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"},
		{Verb: api.Start, Tenant: "blue", VM: "db", Host: "host-2", Address: "10.0.200.1"}, // no host has that block
		{Verb: api.Stop, Tenant: "blue", VM: "db", Key: "k"},
	} {
		must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Ops: []intent.Op{{Op: op}}}.Encode()))
	}
	for age := intent.BeatEvery; age <= 12*time.Minute; age += intent.BeatEvery {
		var snapshot bytes.Buffer
		must(r.machine.IntentSnapshot().WriteTo(&snapshot))
		if err := r.machine.Restore(&snapshot); err != nil {
			t.Fatal(err)
		}
		r.uptime = replica.Uptime{}
		r.age(intent.BeatEvery)
		if counts := r.machine.Counts(); counts.Keys == 0 && age < replica.KeyLifetime || counts.Markers == 0 && age <= 10*time.Minute {
			t.Fatalf("after only %v, %d keys and %d markers are kept", age, counts.Keys, counts.Markers)
		}
	}
	r.expirer.Tick(t.Context())
	if counts := r.machine.Counts(); counts.Keys != 0 || counts.Markers != 0 {
		t.Errorf("after twelve minutes, %d keys and %d markers are kept", counts.Keys, counts.Markers)
	}
	before := r.log.proposed()
	if r.age(time.Hour); r.log.proposed() != before {
		t.Error("the log's clock beats with nothing to age")
	}
}

func TestABatchWithOneValidOpGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	const batch = `{"ops": [{"op": "stop", "tenant": "blue", "vm": "web"}, {"op": "stop", "tenant": "blue", "vm": "no name"}]}`
	first := statusesOf(r.curl("POST /v1/batch", batch, "Idempotency-Key: k"))
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	if again := statusesOf(r.curl("POST /v1/batch", batch, "Idempotency-Key: k")); !slices.Equal(first, []int{404, 422}) || !slices.Equal(again, first) {
		t.Errorf("the batch got %v, and its repeat %v", first, again)
	}
}

func TestALoneWriteIsTakenAfterItsTenantsFlood(t *testing.T) {
	t.Parallel()
	r := newStillRig(t, api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/16"})
	start := func(tenant, secret, vm, key string) int {
		body := fmt.Sprintf(`{"name": %q, "host": "host-1"}`, vm)
		return r.curl("POST /v1/tenants/"+tenant+"/vms", body, "Authorization: Bearer "+secret, "Idempotency-Key: "+key).Code
	}
	const red, blue = "red", "blue" // each is a tenant, and the secret of its token
	for _, name := range []string{red, blue} {
		grant := &api.Grant{Role: api.OneTenant, Tenant: name, SHA256: api.HashSecret(name)}
		must(r.log.Propose(t.Context(), intent.Command{At: time.Now(), Token: &intent.TokenOp{Name: name, Grant: grant}}.Encode()))
	}
	catchUp := func() {
		if err := r.replica.Barrier(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	// The quickest way to fill the room: refusals that quote a long key. They go past admission, as if slowly.
	key := strings.Repeat("\x01", intent.MaxKeyLen)
	start("red", red, "web", key)
	r.machine.Read(func(state *intent.State) {
		cmd := intent.Command{At: time.Now(), By: intent.HashOf(red), Ops: []intent.Op{{Op: api.Op{Verb: api.Stop, Tenant: "red", VM: "web", Key: key}}}}
		for token := state.Keyring().Find(cmd.By); state.HasRoomForKeys(token) && cmd.Ops[0].InBatch < 200_000; {
			cmd.Ops[0].InBatch++
			state.Apply(cmd)
		}
	})
	catchUp()
	if others, admin := start("blue", blue, "web", "k"), start("red", "secret", "by-admin", "k"); others != http.StatusOK || admin != http.StatusOK {
		t.Errorf("another tenant got %d, and an admin %d", others, admin)
	}
	if status := start("red", red, "web", key); status != http.StatusOK {
		t.Errorf("a repeat, which needs no room, got %d", status)
	}
	if status := start("red", red, "db", "k"); status != http.StatusOK {
		t.Errorf("the only write of its second got %d", status)
	}

	batch := func(key string) int {
		const ops = `{"ops": [{"op": "stop", "tenant": "red", "vm": "a"}, {"op": "stop", "tenant": "red", "vm": "b"}]}`
		return r.curl("POST /v1/batch", ops, "Authorization: Bearer "+red, "Idempotency-Key: "+key).Code
	}
	r.uptime = replica.Uptime{}
	r.uptime.NoteBarrier(time.Now().Add(-time.Minute)) // as with a full disk
	if status := batch("behind"); status != http.StatusOK {
		t.Errorf("a batch through a server that is far behind got %d", status)
	}
	catchUp()
	if status := batch("current"); status != http.StatusTooManyRequests {
		t.Errorf("a batch, whose keys no rate bounds, got %d", status)
	}
	if err := r.admission.Admit(t.Context(), make([]intent.Op, 1000)); err != nil { // they stay on their way
		t.Fatal(err)
	}
	if repeat, fresh := start("red", red, "db", "k"), start("red", red, "mail", "new"); repeat != http.StatusOK || fresh != http.StatusTooManyRequests {
		t.Errorf("at 1,000 writes a second, a repeat got %d and a new write %d", repeat, fresh)
	}
}

// Bug 256. The API takes connections before the server has read its disk.
func TestARestartedServerTakesAWriteOnItsFirstConnection(t *testing.T) {
	t.Parallel()
	r := newStillRig(t)
	send := r.connect()
	r.othersGoOn(replica.SpareBeats + 1)
	r.log.mu.Lock()
	r.log.catchUp() // as from its own disk
	r.log.mu.Unlock()
	r.recallBeats()
	if err := r.replica.Barrier(t.Context()); err != nil {
		t.Fatal(err)
	}
	if w := send(startWeb); w.Code != http.StatusOK {
		t.Errorf("the write got %d", w.Code)
	}
}

// Bug 290. It applies at once the last 3.5 s of a tenant that makes 850 writes a second.
func TestAServerThatCatchesUpRefusesNoSingleWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newStillRig(t)
		ops := slices.Repeat([]intent.Op{{Op: api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"}}}, 85)
		for age := 3500 * time.Millisecond; age > 0; age -= 100 * time.Millisecond {
			r.machine.Apply(1, intent.Command{At: time.Now().Add(-age), Ops: ops}.Encode())
		}
		for range 20 { // and some of another tenant's
			r.machine.Apply(1, intent.Command{At: time.Now(), Ops: []intent.Op{{Op: api.Op{Verb: api.PutTenant, Tenant: "red", CIDR: "10.0.0.0/16"}}}}.Encode())
		}
		go wake.Every(t.Context(), admission.TickEvery, func() { r.admission.Tick(r.machine.Seq(), r.machine.Seq()) })
		if err := r.admission.Admit(t.Context(), ops[:1]); err != nil {
			t.Error(err)
		}
	})
}
