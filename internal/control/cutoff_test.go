package control

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/knownbug"
	"github.com/kestrel-mobile/perch/harness/lab/labtest"
	"github.com/kestrel-mobile/perch/internal/control/fleet/fleettest"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
)

// from makes a GET as if it came from an address.
func (r *rig) from(ip, target, secret string) *httptest.ResponseRecorder {
	req := httptest.NewRequest(http.MethodGet, target, nil)
	req.RemoteAddr = ip + ":1234"
	if ip == "127.0.0.1" {
		req = r.overLoopback(req, os.Geteuid())
	}
	return r.with(secret, req)
}

func (r *rig) with(secret string, req *http.Request) *httptest.ResponseRecorder {
	req.Header.Set("Authorization", "Bearer "+secret)
	w := httptest.NewRecorder()
	r.web.ServeHTTP(w, req)
	return w
}

// overLoopback gives a request the addresses of a real connection, which a user has opened.
func (r *rig) overLoopback(req *http.Request, user int) *http.Request {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	r.Cleanup(func() { l.Close() })
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Setfsuid(user) // of this thread alone; it reports no failure
	conn, err := net.Dial("tcp", l.Addr().String())
	if was, _ := unix.SetfsuidRetUid(os.Geteuid()); was != user {
		labtest.CannotRun(r, errors.New("there is no other user to be: run as the machine's own root"))
	}
	conn = must(conn, err)
	r.Cleanup(func() { conn.Close() })
	req.RemoteAddr = conn.LocalAddr().String()
	return req.WithContext(context.WithValue(req.Context(), http.LocalAddrContextKey, l.Addr()))
}

func TestAServerThatIsCutOffShowsNoVMs(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	vm := must(r.client.Start(t.Context(), "blue", "hidden", "host-1"))
	reader, admin := r.grant("spy", api.Grant{Role: api.Reader}), r.grant("ops", api.Grant{Role: api.Admin})

	report, reflector := fleettest.Settled(route.Seq(vm.Seq), 1, 2), new(fleettest.Reflector)
	report.Ports = []wire.HostPorts{{Host: 1, Ports: wire.Ports{Unwired: []route.Seq{route.Seq(vm.Seq)}}}}
	reflector.Join(r.fleet)
	reflector.Send(fleettest.Verdicts(1, 2))
	reflector.Send(report)
	for r.health.DueSeq() < route.Seq(vm.Seq) { // until then the port is not late
		time.Sleep(health.SampleEvery)
	}
	reflector.Send(report)
	if w := r.from("192.0.2.9", "/v1/health", reader); !strings.Contains(w.Body.String(), "blue/hidden") {
		t.Errorf("with a majority, health does not name the VM: %s", w.Body)
	}

	r.log.failAfter(0, store.ErrNoMajority)
	for _, caller := range []struct{ name, ip, secret string }{
		{"a reader", "192.0.2.9", reader}, {"a reader on this machine", "127.0.0.1", reader}, {"an admin", "192.0.2.9", admin},
	} {
		for _, target := range []string{"/v1/search?q=hid", "/v1/trace?tenant=blue&address=hidden", "/v1/hosts/host-1/routes", "/v1/hosts/host-1/summary"} {
			if w := r.from(caller.ip, target, caller.secret); w.Code != 503 || !strings.Contains(w.Body.String(), api.CodeNoMajority) {
				t.Errorf("%s asked for %s, and got %d %.100s", caller.name, target, w.Code, w.Body)
			}
		}
		if body := r.from(caller.ip, "/v1/health", caller.secret).Body.String(); !strings.Contains(body, "port_missing") || strings.Contains(body, "hidden") {
			t.Errorf("%s should see that a port is missing, and not whose: %s", caller.name, body)
		}
	}
	if w := r.from("127.0.0.1", "/v1/search?q=hid", "secret"); !strings.Contains(w.Body.String(), "hidden") {
		t.Errorf("an admin on this machine got %d %s", w.Code, w.Body)
	}
}

// This promise was given up for the one above: a server that is cut off cannot tell a good token from a revoked one.
func TestATraceFromAnotherMachineNeedsNoMajority(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "web", "host-1"))
	r.log.failAfter(0, store.ErrNoMajority)
	const trace = "/v1/trace?tenant=blue&address=web"
	if w := r.from("127.0.0.1", trace, "secret"); w.Code != http.StatusOK {
		t.Fatalf("on the server's own machine: %d %s", w.Code, w.Body)
	}
	knownbug.Expect(t, knownbug.Bug{ID: "30", Failure: "no majority confirmed that this token is still good"}, func() error {
		if w := r.from("192.0.2.9", trace, "secret"); w.Code != http.StatusOK {
			return fmt.Errorf("a trace got %d %s", w.Code, w.Body)
		}
		return nil
	})
}

func TestAProxyOnTheServersMachineMakesNoCallerLocal(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "hidden", "host-1"))
	r.log.failAfter(0, store.ErrNoMajority)
	for _, header := range []string{"Forwarded", "Via", "X-Forwarded-For", "X-Real-IP"} {
		req := r.overLoopback(httptest.NewRequest(http.MethodGet, "/v1/search?q=hid", nil), os.Geteuid())
		req.Header.Set(header, "192.0.2.9")
		if w := r.with("secret", req); w.Code != http.StatusServiceUnavailable {
			t.Errorf("with %s it got %d %.60s", header, w.Code, w.Body)
		}
	}
}

// For this server, a token that the majority has revoked since the cut is the same as any other.
func TestAnUnconfirmedAdminReadsNoVMsOnTheServersOwnMachine(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "hidden", "host-1"))
	stolen := r.grant("ops", api.Grant{Role: api.Admin})
	r.log.failAfter(0, store.ErrNoMajority)
	const nobody = 65534
	if w := r.with(stolen, r.overLoopback(httptest.NewRequest(http.MethodGet, "/v1/search?q=hid", nil), nobody)); w.Code != http.StatusServiceUnavailable {
		t.Errorf("a user who cannot read the server's disk got %d %.100s", w.Code, w.Body)
	}
}

// A relay that root runs looks the same as root.
func TestAnUnconfirmedAdminReadsNoVMsAsTheServersOwnUser(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	must(r.client.Start(t.Context(), "blue", "hidden", "host-1"))
	stolen := r.grant("ops", api.Grant{Role: api.Admin})
	r.log.failAfter(0, store.ErrNoMajority)
	knownbug.Expect(t, knownbug.Bug{ID: "140", Failure: "was shown a VM"}, func() error {
		if w := r.from("127.0.0.1", "/v1/search?q=hid", stolen); strings.Contains(w.Body.String(), "hidden") {
			return fmt.Errorf("a token that may have been revoked got %d, and was shown a VM", w.Code)
		}
		return nil
	})
}

// A write can be applied between any two steps of a read. Here the read waits for the state's
// lock, having passed its barrier, while its tenant is deleted and the name is given to another.
func TestADeletedTenantsTokenDoesNotReadTheNextOfThatName(t *testing.T) {
	t.Parallel()
	for _, target := range []string{"/v1/tenants", "/v1/tenants/blue", "/v1/tenants/blue/quota", "/v1/tenants/blue/vms", "/v1/tenants/blue/vms/stranger", "/v1/tenants/blue/addresses/10.0.0.1/history"} {
		r := newRig(t, 0)
		secret := r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"})
		must(r.client.Tenants(t.Context())) // from here on, only a request takes a barrier
		answered := make(chan *httptest.ResponseRecorder)
		r.machine.Change(func(state *intent.State) {
			go func() { answered <- r.from("192.0.2.9", target, secret) }()
			awaitBlockedIn("(*Machine).Read", "(*rig).from", t.Name())
			state.Apply(intent.Command{At: time.Now(), By: r.cfg.FirstToken, Ops: []intent.Op{
				{Op: api.Op{Verb: api.DeleteTenant, Tenant: "blue"}},
				{Op: api.Op{Verb: api.PutTenant, Tenant: "blue", CIDR: "10.0.0.0/16"}},
				{Op: api.Op{Verb: api.Start, Tenant: "blue", VM: "stranger", Host: "host-1"}},
			}})
		})
		if w := <-answered; w.Code != http.StatusUnauthorized {
			t.Errorf("%s got %d %.100s", target, w.Code, w.Body)
		}
	}
}

// awaitBlockedIn returns once the stack of some goroutine has all of the words.
func awaitBlockedIn(words ...string) {
	for !blockedIn(words...) {
		time.Sleep(5 * time.Millisecond)
	}
}

func blockedIn(words ...string) bool {
	var stacks strings.Builder
	pprof.Lookup("goroutine").WriteTo(&stacks, 1)
	for stack := range strings.SplitSeq(stacks.String(), "\n\n") {
		if !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(stack, word) }) {
			return true
		}
	}
	return false
}
