// Package monitor answers those who watch a node: /metrics, /healthz and /readyz.
//
// It speaks just enough HTTP for them, one request to a connection. Every
// library for HTTP or for metrics brings net/http, which each of thousands of
// host agents would pay for.
package monitor

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-mobile/perch/internal/transport/listen"
)

// off, as an address, serves nothing.
const off = "off"

// Anyone may connect, so these bound what that costs.
const (
	mostClients  = 32
	mostAnswers  = 8 // that wait for the daemon
	mostRequest  = 8 << 10
	requestLimit = 2 * time.Second
	acceptPause  = 100 * time.Millisecond
)

// A Source is a daemon. Its methods wait their turn with its main work, so one
// that has hung gives no answer, and that is the test of its health.
type Source interface {
	// Unready says why the daemon cannot do its job now, or returns "".
	Unready() string
	Metrics() *Page
}

// Answer returns the status and the text for a path.
func Answer(source Source, path string) (status int, body []byte) {
	switch path {
	case "/metrics":
		return 200, *source.Metrics()
	case "/healthz":
		source.Unready()
		return 200, []byte("ok\n")
	case "/readyz":
		if why := source.Unready(); why != "" {
			return 503, []byte("not ready: " + why + "\n")
		}
		return 200, []byte("ready\n")
	}
	return 404, []byte("there is nothing here: GET /metrics, /healthz or /readyz\n")
}

// Beside returns the address that is some ports above another.
func Beside(address string, ports int) string {
	host, service, _ := net.SplitHostPort(address) // if it is none, listening there has failed first
	first, _ := strconv.Atoi(service)
	return net.JoinHostPort(host, strconv.Itoa(first+ports))
}

// Serve answers at an address until ctx ends. If it cannot, it only says so:
// that is no reason for a node to give up its job.
func Serve(ctx context.Context, address string, source Source, logger *slog.Logger) {
	if address == off || address == "" {
		return
	}
	listener, err := listen.TCP(address)
	if err != nil {
		logger.Error("serving no metrics and no health checks: give --metrics another address, and restart", "err", err)
		return
	}
	serve(ctx, listener, source)
}

func serve(ctx context.Context, listener net.Listener, source Source) {
	context.AfterFunc(ctx, func() { listener.Close() })
	open, turns := new(clients), make(chan struct{}, mostAnswers)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil { // as when the process is out of files for a moment
			select {
			case <-time.After(acceptPause):
			case <-ctx.Done():
			}
			continue
		}
		c := open.admit(ctx, conn)
		go func() { defer open.drop(c); exchange(c, source, turns) }()
	}
}

// A client is a connection that has yet to be answered.
type client struct {
	net.Conn
	from    netip.Addr
	wanted  context.Context // ends when it is dropped
	dismiss context.CancelFunc
}

type clients struct {
	mu  sync.Mutex
	all []*client // oldest first
}

// admit never waits for room, since the next connection in the kernel's queue may be a
// health check. It closes the oldest of the address that has the most.
func (cs *clients) admit(ctx context.Context, conn net.Conn) *client {
	c := &client{Conn: conn, from: listen.Source(conn.RemoteAddr().String())}
	c.wanted, c.dismiss = context.WithCancel(ctx)
	if surplus := cs.add(c); surplus != nil {
		cs.drop(surplus)
	}
	return c
}

func (cs *clients) add(c *client) (surplus *client) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.all = append(cs.all, c); len(cs.all) <= mostClients {
		return nil
	}
	count := map[netip.Addr]int{}
	for _, c := range cs.all {
		count[c.from]++
	}
	return slices.MaxFunc(cs.all, func(a, b *client) int { return count[a.from] - count[b.from] }) // the first of equals
}

func (cs *clients) drop(c *client) {
	c.dismiss()
	c.Close()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.all = slices.DeleteFunc(cs.all, func(other *client) bool { return other == c })
}

var reasons = map[int]string{200: "OK", 404: "Not Found", 405: "Method Not Allowed", 503: "Service Unavailable"}

// exchange answers one request, unless the client is too slow or talks nonsense.
func exchange(conn *client, source Source, turns chan struct{}) {
	conn.SetDeadline(time.Now().Add(requestLimit))
	method, path, ok := readRequest(conn)
	if !ok {
		return
	}
	status, body := 405, []byte("use GET\n")
	if method == "GET" || method == "HEAD" {
		select {
		case turns <- struct{}{}:
		case <-conn.wanted.Done():
			return
		}
		status, body = Answer(source, path)
		<-turns
	}
	head := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n",
		status, reasons[status], ContentType, len(body))
	if method == "HEAD" {
		body = nil
	}
	_, _ = (&net.Buffers{head, body}).WriteTo(conn.Conn) // the client has gone
}

// readRequest reads the headers too, for to close with them unread would reset
// the connection, and lose the answer.
func readRequest(conn io.Reader) (method, path string, ok bool) {
	lines := bufio.NewScanner(io.LimitReader(conn, mostRequest))
	lines.Buffer(make([]byte, 512), mostRequest)
	lines.Scan()
	words := strings.Fields(lines.Text())
	if len(words) != 3 {
		return "", "", false
	}
	path, _, _ = strings.Cut(words[1], "?")
	for lines.Scan() {
		if len(lines.Bytes()) == 0 {
			return words[0], path, true
		}
	}
	return "", "", false
}
