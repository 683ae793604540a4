package control

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/hostile"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
	"github.com/kestrel-mobile/perch/internal/control/replica"
)

// newClient returns a client that has yet to connect, and makes one attempt for each call.
func (r *rig) newClient(secret string) *api.Client {
	client := must(api.New(api.Config{Servers: []string{"https://" + r.addr.String()}, CA: r.client.CA(), Token: secret}))
	r.Cleanup(client.Close)
	return client.On(0)
}

// settledGoroutines returns the number of goroutines once that has stayed level for half
// a second. Peaks do not count: each stream that times out runs one more for a moment.
func settledGoroutines() int {
	level := 0
	for calm := 0; calm < 5; calm++ {
		time.Sleep(100 * time.Millisecond)
		if n := runtime.NumGoroutine(); n > level+10 || n < level-10 {
			level = n
			calm = 0
		}
	}
	return level
}

func memoryInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc + stats.StackInuse)
}

// This test is not parallel, because it measures the whole process.
// bench/hostile has more attacks, and makes them on real processes.
func TestAnAttackShutsNobodyOutAndTakesLittle(t *testing.T) {
	const attackersGoroutines, attackersMiB = 61, 6 // the limits below allow for these, which are in another process
	for name, mostGoroutines := range map[string]int{
		"zero-window-lists":       6000, // two thirds of the 8,000 streams for tokens and of the 512 for strangers, and the connections
		"zero-window-changes":     6000,
		"zero-window-no-token":    1500,
		"zero-window-openapi":     1500,
		"zero-window-bad-headers": 1500,
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 0)
			var ops []api.Op
			for n := range api.MaxBatch {
				ops = append(ops, api.Op{Verb: api.Start, Tenant: "blue", VM: fmt.Sprint("vm-", n), Host: "host-1"})
			}
			must(r.client.Batch(t.Context(), ops))
			must(r.client.PutTenant(t.Context(), "red", "10.0.0.0/16"))
			stolen := r.grant("stolen", api.Grant{Role: api.OneTenant, Tenant: "blue"})
			red := r.grant("red-ci", api.Grant{Role: api.OneTenant, Tenant: "red"})
			before := memoryInUse()

			attack(t, order{Attack: name, Target: hostile.Target{Addr: r.addr, Tenant: "blue", Token: stolen, SharedSource: true}})
			for runtime.NumGoroutine() < 500 { // the attack has begun to bite
				time.Sleep(10 * time.Millisecond)
			}

			if n := settledGoroutines() + attackersGoroutines; n > mostGoroutines {
				t.Errorf("the process has %d goroutines", n)
			}
			most := memoryInUse()
			if _, err := r.newClient(red).VMs(t.Context(), "red"); err != nil {
				t.Errorf("another tenant got: %v", err)
			}
			if _, err := r.newClient("secret").Tokens(t.Context()); err != nil {
				t.Errorf("the admin got: %v", err)
			}
			// Lists are built two at a time. Each that waits now is built or refused within its limit.
			for end := time.Now().Add(replica.RequestLimit); blockedIn("(*Budget).TakeTurn") && time.Now().Before(end); {
				time.Sleep(50 * time.Millisecond)
			}
			if grew := (max(most, memoryInUse())-before)>>20 + attackersMiB; grew > 250 {
				t.Errorf("the process grew by %d MiB", grew)
			}
			if _, err := r.newClient("secret").RevokeToken(t.Context(), "stolen"); err != nil {
				t.Errorf("the admin got: %v", err)
			}
		})
	}
}

func TestAStalledRequestOrAnswerIsDropped(t *testing.T) {
	t.Parallel()
	for name, sent := range map[string]string{
		"nothing":        "",
		"half of a head": "GET /v1/status HTTP/1.1\r\n",
		"half of a body": "POST /v1/batch HTTP/1.1\r\nHost: perch\r\nContent-Length: 100\r\n\r\n{",
		"half of HTTP/2": "PRI * HTTP/2.0\r\n",
		"unread answers": strings.Repeat("GET /openapi.json HTTP/1.1\r\nHost: perch\r\n\r\n", 1000),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 0)
			conn := must(tls.Dial("tcp", r.addr.String(), &tls.Config{InsecureSkipVerify: true}))
			defer conn.NetConn().Close()
			must(io.WriteString(conn, sent))
			// An unread answer has its limit, and TLS then takes up to 5 s to give up its last message.
			for deadline := time.Now().Add(httpapi.UnreadLimit + 15*time.Second); r.anonymousConnections() > 0; time.Sleep(50 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatal("the server still has the connection")
				}
			}
		})
	}
}

func (r *rig) anonymousConnections() int {
	return r.budget.Held(callers.Anonymous)[callers.Connections]
}

func TestABurstOnANewConnectionIsServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 0)
	client := r.newClient(r.grant("blue-ci", api.Grant{Role: api.OneTenant, Tenant: "blue"}))
	must(client.Tenant(t.Context(), "blue"))
	var burst sync.WaitGroup
	for range 600 {
		burst.Go(func() {
			if _, err := client.Tenant(t.Context(), "blue"); err != nil {
				t.Error(err)
			}
		})
	}
	burst.Wait()
	client.Close()
	for deadline := time.Now().Add(10 * time.Second); r.budget.Held(callers.Restricted) != (callers.Amounts{}); time.Sleep(10 * time.Millisecond) {
		client.Close()
		if time.Now().After(deadline) {
			t.Fatalf("the tenant has gone, and still holds %v", r.budget.Held(callers.Restricted))
		}
	}
}

func TestPlainHTTPIsToldToUseTLS(t *testing.T) {
	t.Parallel()
	conn := must(net.Dial("tcp", newRig(t, 0).addr.String()))
	defer conn.Close()
	must(io.WriteString(conn, "GET / HTTP/1.0\r\n\r\n"))
	if answer, _ := io.ReadAll(conn); strings.Count(string(answer), "https://") != 1 {
		t.Errorf("got %q", answer)
	}
}

// This test is not parallel, because it lowers a limit of the whole process.
func TestIdleConnectionsLeaveFilesForTheStore(t *testing.T) {
	var usual syscall.Rlimit
	must(0, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual))
	const files, spare = 400, 40
	must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}))
	t.Cleanup(func() { must(0, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)) })

	r := newRig(t, 0)
	stolen := r.grant("stolen", api.Grant{Role: api.OneTenant, Tenant: "blue"})
	nodePort := r.endpoint.Addr().(*net.TCPAddr).AddrPort()
	attack(t,
		order{Attack: "idle", Connections: files, Target: hostile.Target{Addr: r.addr, Tenant: "blue", Token: stolen}},
		order{Attack: "no-handshake", Connections: files, Target: hostile.Target{Addr: r.addr}},
		order{Attack: "no-handshake", Connections: files, Sources: files, Target: hostile.Target{Addr: nodePort}})
	for r.anonymousConnections() == 0 { // the attack has begun
		time.Sleep(10 * time.Millisecond)
	}
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		var open []*os.File
		for len(open) < spare {
			file, err := os.Open(os.DevNull)
			if err != nil {
				t.Errorf("the store could open only %d files: %v", len(open), err)
				break
			}
			open = append(open, file)
		}
		for _, file := range open {
			file.Close()
		}
		if t.Failed() {
			return
		}
	}
}

func TestATokenComputesFewListsAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRigWithNoSockets(t, 0)
		r.curl("PUT /v1/tenants/blue", `{"cidr":"10.0.0.0/16"}`)
		for _, name := range []string{"busy", "other"} {
			r.curl("PUT /v1/tokens/"+name, `{"role":"tenant","tenant":"blue","sha256":"`+api.HashSecret(name)+`"}`)
		}
		const list = "GET /v1/tenants/blue/vms"
		busy := callers.Caller{Class: callers.Restricted, Name: "busy"}
		r.budget.Take(busy, callers.Requests, 2)
		r.budget.TakeTurn(t.Context(), busy)
		done, _ := r.budget.TakeTurn(t.Context(), busy)
		r.expect(429, list, "busy")
		r.expect(200, list, "other")
		time.AfterFunc(time.Second, done)
		r.expect(200, list, "busy")
		r.expect(200, list, "busy") // so the last gave its turn back
	})
}
