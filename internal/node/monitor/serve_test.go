package monitor

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

type stub string

func (s stub) Unready() string { return string(s) }

func (stub) Metrics() *Page {
	p := new(Page)
	p.Gauge("perch_seq", "The last change.", 1<<40)
	return p
}

func start(t *testing.T, source Source) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go serve(t.Context(), listener, source)
	return listener.Addr().String()
}

func ask(t *testing.T, address, line string) (int, string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, _ := http.NewRequest(method, "http://"+address+path, nil)
	answer, err := (&http.Client{Timeout: 20 * time.Second}).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	if err != nil {
		t.Fatal(err)
	}
	return answer.StatusCode, string(body)
}

func TestARealClientUnderstandsTheAnswers(t *testing.T) {
	for _, c := range []struct {
		source  stub
		request string
		status  int
		body    string
	}{
		{"", "GET /metrics?x=1", 200, "# HELP perch_seq The last change.\n# TYPE perch_seq gauge\nperch_seq 1099511627776\n"},
		{"", "HEAD /metrics", 200, ""},
		{"", "GET /readyz", 200, "ready\n"},
		{"it is asleep", "GET /readyz", 503, "not ready: it is asleep\n"},
		{"it is asleep", "GET /healthz", 200, "ok\n"},
		{"", "DELETE /metrics", 405, "use GET\n"},
		{"", "GET /", 404, "there is nothing here: GET /metrics, /healthz or /readyz\n"},
	} {
		if status, body := ask(t, start(t, c.source), c.request); status != c.status || body != c.body {
			t.Errorf("%s: got %d %q, want %d %q", c.request, status, body, c.status, c.body)
		}
	}
}

func TestBadClientsOnlyDelayOthers(t *testing.T) {
	address := start(t, stub(""))
	for i := range mostClients + 3 {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if i < 3 {
			io.WriteString(conn, []string{"\x16\x03\x01\n", "\r\n", "GET / HTTP/1.1\r\n" + strings.Repeat("a", 2*mostRequest)}[i])
		}
	}
	if status, _ := ask(t, address, "GET /healthz"); status != 200 {
		t.Errorf("got %d", status)
	}
}

// The flood is ahead of the watcher in the kernel's queue, and goes on while the watcher is slow to ask.
func TestIdleConnectionsKeepNoWatcherOut(t *testing.T) {
	address := start(t, stub(""))
	dial := func(from string) net.Conn {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	for range 100 {
		dial("127.0.0.2")
	}
	watcher := dial("127.0.0.3")
	watcher.SetDeadline(time.Now().Add(10 * time.Second)) // as long as Prometheus waits
	for range 100 {
		dial("127.0.0.2")
	}
	io.WriteString(watcher, "GET /readyz HTTP/1.0\r\n\r\n")
	if answer, err := io.ReadAll(watcher); !strings.HasSuffix(string(answer), "ready\n") {
		t.Errorf("got %q: %v", answer, err)
	}
}
