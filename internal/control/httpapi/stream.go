package httpapi

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A stream has no queue of its own, only a cursor into the history. So a slow
// reader holds one step's worth of memory, until it falls off the history's end.
const (
	StreamStep = 256 // changes looked at while writes wait
	// streamRest is the least time from one waking of a stream to the next, which
	// keeps each write from waking every stream. A change after a lull does not wait.
	streamRest  = 20 * time.Millisecond
	streamStall = callers.MostSilence

	maxStreams       = 256 // for each role: admins, readers and tenants
	maxTenantStreams = 8
)

// A stream sends one client the changes after a cursor.
type stream struct {
	replica *replica.Replica
	auth    *auth.Authenticator
	rosters roster.Holder

	caller *intent.Token
	tenant string
	cursor route.Seq
	w      http.ResponseWriter
	buf    []byte // not yet sent
}

func (st *stream) run(ctx context.Context) {
	var told time.Time  // when the client last heard how far the stream has come
	var woken time.Time // when a change last woke it
	var listed uint64   // the version of the last directory that it was sent
	for moved := time.Now(); ; {
		changed := st.replica.Machine.NextChange()
		before := st.cursor
		problem := st.step()
		if st.cursor > before {
			moved = time.Now()
		} else if problem == nil && time.Since(moved) >= api.StreamKeepalive {
			// A server that is cut off would look like a quiet cluster, and hear of no revocation.
			problem = st.checkMajority(ctx)
			moved = time.Now()
		}
		if told.IsZero() { // a client that asked for "now" must learn when that was, before anything else
			st.buf = append(fmt.Appendf(nil, "id: %d\n\n", before), st.buf...)
			told = time.Now()
		} else if time.Since(told) >= api.StreamKeepalive {
			if d := directory(st.rosters); d.Version > listed { // a stream can outlast every server that its client knew
				st.buf = fmt.Appendf(st.buf, "servers: %s\n", d)
				listed = d.Version
			}
			st.buf = fmt.Appendf(st.buf, "id: %d\n\n", st.cursor)
			told = time.Now()
		}
		if problem != nil {
			st.event("problem", problem)
		}
		if st.flush() != nil || problem != nil {
			return
		}
		if st.cursor-before == StreamStep {
			continue
		}
		select {
		case <-changed:
			time.Sleep(time.Until(woken.Add(streamRest)))
			woken = time.Now()
		case <-time.After(time.Until(told.Add(api.StreamKeepalive))):
		case <-ctx.Done():
			return
		}
	}
}

// step checks the token in the same state that it reads, so no change that
// comes after a revocation is sent.
func (st *stream) step() *api.Problem {
	var records []api.Record
	problem := st.auth.ReadAs(st.caller, func(state *intent.State) (problem *api.Problem) {
		records, st.cursor, problem = state.Records(st.caller, st.tenant, st.cursor, StreamStep)
		return problem
	})
	for _, r := range records {
		st.buf = fmt.Appendf(st.buf, "id: %d\n", r.Seq)
		st.event("change", r)
	}
	return problem
}

func (st *stream) checkMajority(ctx context.Context) *api.Problem {
	if err := st.replica.Barrier(ctx); err != nil {
		return intent.Refusal(http.StatusServiceUnavailable, api.CodeNoMajority, "this server has lost its majority: go on from the last id on another")
	}
	return nil
}

func (st *stream) event(name string, data any) {
	text, _ := json.Marshal(data) // records and problems always encode
	st.buf = fmt.Appendf(st.buf, "event: %s\ndata: %s\n\n", name, text)
}

func (st *stream) flush() error {
	if len(st.buf) == 0 {
		return nil
	}
	control := http.NewResponseController(st.w)
	_ = control.SetWriteDeadline(time.Now().Add(streamStall)) // if it fails, so does the write
	_, err := st.w.Write(st.buf)
	st.buf = st.buf[:0]
	return cmp.Or(err, control.Flush())
}

// streams counts those that are open, so that no role shuts out another, nor tenants each other unless they are many.
type streams struct {
	mu       sync.Mutex
	byRole   map[api.Role]int
	byTenant map[string]int
}

func (s *streams) open(caller *intent.Token) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byRole[caller.Role] >= maxStreams || caller.Role == api.OneTenant && s.byTenant[caller.Tenant] >= maxTenantStreams {
		return false
	}
	if s.byRole == nil {
		s.byRole = map[api.Role]int{}
		s.byTenant = map[string]int{}
	}
	s.byRole[caller.Role]++
	s.byTenant[caller.Tenant]++
	return true
}

func (s *streams) close(caller *intent.Token) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.byRole[caller.Role]--
	s.byTenant[caller.Tenant]--
	if s.byTenant[caller.Tenant] == 0 {
		delete(s.byTenant, caller.Tenant)
	}
}
