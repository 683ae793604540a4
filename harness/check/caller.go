package check

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/check/record"
	"github.com/kestrel-mobile/perch/harness/lab"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// attemptLimit leaves a server its 5 s even after a wait in the client.
const attemptLimit = 10 * time.Second

// A caller makes single attempts in plain HTTP, as docs/api.md describes them.
// The Go client would hide a header, and a mistake that it shared with the server.
type caller struct {
	lab  *lab.Lab
	http *http.Client
	seen func(*record.Attempt)

	flooding bool
}

func newCaller(l *lab.Lab, seen func(*record.Attempt)) (*caller, error) {
	pem, err := os.ReadFile(l.CA)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	transport := &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: roots},
		ForceAttemptHTTP2: true,
		MaxConnsPerHost:   128,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: attemptLimit},
	}
	return &caller{lab: l, http: &http.Client{Transport: transport}, seen: seen}, err
}

// forFlood returns a caller with connections of its own, so that no other request waits behind the flood's in the client.
func (c *caller) forFlood() *caller {
	return &caller{lab: c.lab, http: &http.Client{Transport: c.http.Transport.(*http.Transport).Clone()}, seen: c.seen, flooding: true}
}

// try sends a request to one server, counted from 0, and records what came of it.
func (c *caller) try(ctx context.Context, server int, r record.Request) *record.Attempt {
	a := &record.Attempt{Request: r, Server: server + 1, Sent: record.Now(), Flooding: c.flooding}
	var (
		connected atomic.Bool
		written   atomic.Int64 // a record.Time
	)
	limited, cancel := context.WithTimeout(ctx, attemptLimit)
	defer cancel()
	traced := httptrace.WithClientTrace(limited, &httptrace.ClientTrace{
		GotConn:      func(httptrace.GotConnInfo) { connected.Store(true) },
		WroteRequest: func(httptrace.WroteRequestInfo) { written.Store(int64(record.Now())) },
	})
	if err := c.exchange(traced, c.lab.API[server], a); err != nil {
		a.Status, a.Error, a.Unsent, a.Abandoned = 0, err.Error(), !connected.Load(), ctx.Err() != nil
	}
	a.Answered, a.Queued = record.Now(), max(0, record.Time(written.Load()).Sub(a.Sent))
	if a.Status == 0 && a.Queued > attemptLimit/2 {
		a.Abandoned = true // the server had less than its 5 s
	}
	c.seen(a)
	return a
}

func (c *caller) exchange(ctx context.Context, server string, a *record.Attempt) error {
	method, url, fields := http.MethodGet, server+"/v1/tenants/"+a.Tenant+"/vms/"+a.VM, map[string]string(nil)
	switch a.Verb {
	case record.Start:
		method, url = http.MethodPost, server+"/v1/tenants/"+a.Tenant+"/vms"
		fields = map[string]string{"name": a.VM, "host": workload.HostName(int(a.Host))}
		if a.Address.IsValid() {
			fields["address"] = a.Address.String()
		}
	case record.Move:
		method, url, fields = http.MethodPost, url+"/move", map[string]string{"host": workload.HostName(int(a.Host))}
	case record.Stop:
		method = http.MethodDelete
	}
	var body []byte
	if fields != nil {
		body, _ = json.Marshal(fields) // strings always encode
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.lab.Token)
	request.Header.Set("Content-Type", "application/json")
	if a.Key != "" {
		request.Header.Set("Idempotency-Key", a.Key)
	}
	if a.IfMatch != 0 {
		request.Header.Set("If-Match", fmt.Sprintf(`"%d"`, a.IfMatch))
	}

	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	a.Status, a.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	var answer struct {
		api.VM
		Code   string `json:"code"`
		Detail string `json:"detail"`
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return fmt.Errorf("a %d that is not JSON: %w", a.Status, err)
	}
	a.Code, a.Got = answer.Code, placementOf(answer.VM)
	if a.Status == http.StatusServiceUnavailable {
		a.Detail = answer.Detail
	}
	return nil
}

func placementOf(vm api.VM) record.Placement {
	return record.Placement{Address: vm.Address, Host: record.ID(vm.Host), Seq: vm.Seq}
}
