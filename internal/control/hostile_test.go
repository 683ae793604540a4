package control

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// These tests count the whole process's allocations, so they must not run in parallel.

// mibAllocatedBy returns how many MiB were allocated while do ran.
func mibAllocatedBy(do func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	do()
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) >> 20
}

// answerWith connects a reflector that passes on one host's answer to the first query.
func (r *rig) answerWith(answer wire.Answer) {
	answer.ID = 1
	answer.Reached = true
	frame := wire.Encode(&answer)
	conn := r.reflector(0)
	next[*wire.Image](r, conn)
	go func() {
		for {
			m, err := conn.Receive()
			if err != nil {
				return
			}
			if _, ok := m.(*wire.Query); ok {
				conn.Queue(frame)
				conn.Flush()
			}
		}
	}()
}

func manyRoutes(count int) (routes wire.Routes) {
	for i := range count {
		routes.Add(route.Route{Key: route.KeyOf(1, uint32(i%4096)), Seq: 1, Host: 1, State: route.Announced})
	}
	return routes
}

func TestAHostsAnswerCostsBoundedMemory(t *testing.T) {
	const mostMiB = 200
	placement := route.Placement{Key: route.KeyOf(1, 1), Seq: 1, Host: 1}
	allVacant := route.VacancyPage{Number: 1 << 12}
	for i := range allVacant.Bits {
		allVacant.Bits[i] = 1<<64 - 1
	}
	for _, c := range []struct {
		name, path string
		answer     wire.Answer
		status     int
	}{
		{"the routes of a host that is far behind", "routes", wire.Answer{Routes: manyRoutes(route.HistoryLimit)}, http.StatusOK},
		{"32 MB of routes", "routes", wire.Answer{Routes: manyRoutes(8_000_000)}, http.StatusBadGateway},
		{"134 million vacancies", "routes", wire.Answer{Vacant: slices.Repeat([]route.VacancyPage{allVacant}, 1<<15)}, http.StatusOK},
		{"a million VMs", "summary", wire.Answer{VMs: slices.Repeat([]route.Placement{placement}, 1<<20)}, http.StatusServiceUnavailable},
		{"a million events", "timeline", wire.Answer{Events: make([]wire.Event, 1<<20)}, http.StatusServiceUnavailable},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 0)
			r.answerWith(c.answer)
			var status int
			mib := mibAllocatedBy(func() { status = r.curl("GET /v1/hosts/host-1/"+c.path, "").Code })
			t.Logf("status %d, %d MiB allocated", status, mib)
			if status != c.status || mib > mostMiB {
				t.Errorf("want status %d, and %d MiB at most", c.status, mostMiB)
			}
		})
	}
}

// Bug 223.
func TestATableListsItsVacantAddresses(t *testing.T) {
	r := newRig(t, 0)
	blue := route.Tenant{ID: route.TenantID(must(r.client.Tenant(t.Context(), "blue")).ID), Seq: 3, CIDR: netip.MustParsePrefix("10.0.0.0/16"), ShareBits: 12}
	var vacant route.Vacancies
	vacant.Add(route.KeyOf(blue.ID, 17))
	vacant.Add(route.KeyOf(blue.ID, 2))
	r.answerWith(wire.Answer{Tenants: []route.Tenant{blue}, Vacant: vacant.Pages()})
	got := must(r.client.Routes(t.Context(), "host-1")).Vacant
	if len(got) != 1 || got[0].Tenant != "blue" || got[0].Count != 2 || fmt.Sprint(got[0].Addresses) != "[10.0.0.2 10.0.0.17]" {
		t.Errorf("the vacant addresses are %+v", got)
	}
}

// Bug 372.
func TestATableThatAHostLeftOutIsNotShownAsEmpty(t *testing.T) {
	r := newRig(t, 0)
	r.answerWith(wire.Answer{Digest: 7})
	if table, err := r.client.Routes(t.Context(), "host-1"); api.CodeOf(err) != api.CodeTooLarge {
		t.Errorf("got %+v, %v", table, err)
	}
}

func TestTextFromAHostHasNoEscapeCodes(t *testing.T) {
	r := newRig(t, 0)
	r.answerWith(wire.Answer{Feed: "reflector-1\x1b[2J\u009b31m\r\nHEALTHY\u202e" + strings.Repeat("x", 1<<20)})
	feed := must(r.client.Summary(t.Context(), "host-1")).Feed
	unprintable := func(c rune) bool { return !unicode.IsPrint(c) }
	if !strings.HasPrefix(feed, "reflector-1") || strings.ContainsFunc(feed, unprintable) || len(feed) > 4096 {
		t.Errorf("got %d bytes: %.60q", len(feed), feed)
	}
}

// dialAs opens a connection with a reflector's key. The channel is closed when the server has hung up.
func (r *rig) dialAs(name string, id uint32) (*session.Conn, <-chan struct{}) {
	creds := must(r.authority.Issue(pki.Identity{Role: pki.Reflector, Name: name, ID: id}))
	to := roster.Member{Name: "control-1", Addr: r.endpoint.Addr().String()}
	conn := session.NewConn(must(session.Dialer{Credentials: creds}.Dial(r.Context(), to, pki.Control, wire.ControlProtocol)))
	r.Cleanup(conn.Close)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for {
			if _, err := conn.Receive(); err != nil {
				return
			}
		}
	}()
	return conn, ended
}

func excuses(from, count int) []byte {
	seqs := make([]route.Seq, count)
	for i := range seqs {
		seqs[i] = route.Seq(from + i)
	}
	return wire.Encode(&wire.Report{Excuses: &wire.SeqChanges{Add: seqs}})
}

// headOf returns only the header of a frame that has so many bytes.
func headOf(m wire.Message, size uint32) []byte {
	return binary.BigEndian.AppendUint32(wire.Encode(m)[:1], size)
}

func TestAStolenReflectorCostsBoundedMemory(t *testing.T) {
	open := wire.Encode(&wire.Open{Cursor: 3})
	growing := [][]byte{open}
	for i := range 30 {
		growing = append(growing, excuses(1+i<<19, 1<<19))
	}
	for _, c := range []struct {
		name, reflector string
		frames          [][]byte
		mostMiB         uint64
	}{
		{"one that was removed", "reflector-9", [][]byte{excuses(1, 16<<20)}, 64},
		{"one that was removed, after a good first frame", "reflector-9", [][]byte{append(slices.Clone(open), headOf(&wire.Answer{}, 39<<20)...)}, 16},
		{"one long list", "reflector-1", [][]byte{open, excuses(1, 16<<20)}, 128},
		{"a set that only grows", "reflector-1", growing, 400},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := newRig(t, 0)
			conn, ended := r.dialAs(c.reflector, 1)
			mib := mibAllocatedBy(func() {
				for _, frame := range c.frames {
					conn.Queue(frame)
					conn.Flush()
				}
				<-ended // at the latest, for its silence
			})
			t.Logf("%d MiB allocated", mib)
			if mib > c.mostMiB {
				t.Errorf("want %d MiB at most", c.mostMiB)
			}
		})
	}
}

func TestAReflectorHasFewSessions(t *testing.T) {
	r := newRig(t, 0)
	first, ended := r.dialAs("reflector-1", 1)
	first.Send(&wire.Open{})
	go wake.Every(t.Context(), wire.ControlKeepalive, func() { first.Send(&wire.Keepalive{}) })
	// A dial returns before the server has the session, so the next could otherwise be the older.
	r.eventually("the server has the first session", func(s api.Status) bool { return len(s.Reflectors) == 1 })
	for range 8 {
		next[*wire.Image](t, r.reflector(0))
	}
	select {
	case <-ended:
	case <-time.After(5 * time.Second):
		t.Error("the oldest of nine sessions is still open")
	}
}
