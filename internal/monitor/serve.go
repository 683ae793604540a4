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
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/listen"
)

// off, as an address, serves nothing.
const off = "off"

// Anyone may connect, so these bound what that costs.
const (
	mostClients  = 8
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
	clients := make(chan struct{}, mostClients)
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil { // as when the process is out of files for a moment
			select {
			case <-time.After(acceptPause):
			case <-ctx.Done():
			}
			continue
		}
		select {
		case clients <- struct{}{}:
			go func() { exchange(conn, source); conn.Close(); <-clients }()
		case <-ctx.Done():
			conn.Close()
		}
	}
}

var reasons = map[int]string{200: "OK", 404: "Not Found", 405: "Method Not Allowed", 503: "Service Unavailable"}

// exchange answers one request, unless the client is too slow or talks nonsense.
func exchange(conn net.Conn, source Source) {
	conn.SetDeadline(time.Now().Add(requestLimit))
	method, path, ok := readRequest(conn)
	if !ok {
		return
	}
	status, body := 405, []byte("use GET\n")
	if method == "GET" || method == "HEAD" {
		status, body = Answer(source, path)
	}
	head := fmt.Appendf(nil, "HTTP/1.1 %d %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n",
		status, reasons[status], ContentType, len(body))
	if method == "HEAD" {
		body = nil
	}
	_, _ = (&net.Buffers{head, body}).WriteTo(conn) // the client has gone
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
