package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// attemptLimit is a little over the 5 s in which a server always answers. See also transfer.
	attemptLimit = 6 * time.Second
	// retryPause separates rounds of attempts while no server can serve, as
	// during an election.
	retryPause = 25 * time.Millisecond
	// slowHedges is how many times Config.Hedge a slow call gets, and any call at most on a busy server.
	slowHedges = 5
	// mostPending bounds the attempts of one call that are under way.
	mostPending = 8
	// batchOpTime is what each op adds to a batch, at the slowest pace that a server keeps.
	batchOpTime = time.Second / 1250
)

// A request is what every attempt of one call sends.
type request struct {
	method, path string
	body         []byte
	key          string
	ifMatch      uint64
	slow         bool          // takes long even on a healthy server
	paced        time.Duration // how long a healthy server may hold it back on purpose
	waits        bool          // for convergence: see checkOn
	// refusal, if it is set, returns the refusal in an answer of 200 that was decoded, or nil.
	refusal func() error
}

// An outcome is how one attempt ended.
type outcome struct {
	server     int
	status     int // 0 without an answer
	body       []byte
	leader     string // whom the server follows
	err        error
	unknown    bool // the server may have acted on it, without saying so
	retryAfter time.Duration
	brokeOff   bool // a large answer, for which the other attempts were ended, did not come whole
}

// final reports whether another attempt would be told the same.
func (o outcome) final() bool {
	return o.status != 0 && o.status < 500 && o.status != http.StatusTooManyRequests && o.status != http.StatusRequestTimeout
}

// call sends r, decodes the answer into out, and returns its status.
func (c *Client) call(ctx context.Context, r request, out any) (int, error) {
	var o outcome
	if c.only == anyServer {
		o = c.failover(ctx, r)
	} else {
		o = c.attempt(newTransfer(ctx), c.only, r)
	}
	if o.err == nil {
		o.err = json.Unmarshal(o.body, out)
		if o.err != nil {
			o.unknown = true
		} else if o.unknown && r.refusal != nil {
			o.err = r.refusal()
		}
	}
	if o.err != nil && o.unknown && r.method != http.MethodGet {
		o.err = fmt.Errorf("%w: %w", ErrUnknown, o.err)
	}
	return o.status, o.err
}

// failover begins afresh if a large answer breaks off, since the servers that were
// passed over for it may be well. It does so once for each of the other servers.
func (c *Client) failover(ctx context.Context, r request) outcome {
	began := time.Now()
	o := c.askInTurn(ctx, r, began)
	for again := 1; o.brokeOff && ctx.Err() == nil && again < len(c.servers.inTurn(0)); again++ {
		c.servers.failed(o.server)
		o = c.askInTurn(ctx, r, began)
		o.unknown = true // the server that broke off had acted on it
	}
	return o
}

// askInTurn makes attempts, at most one at a time on each server, until one is
// final. A silent server is not given up on: the next is asked as well.
func (c *Client) askInTurn(ctx context.Context, r request, called time.Time) outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience, stop := context.WithTimeout(ctx, c.cfg.Patience)
	defer stop()
	hedge := c.cfg.Hedge
	if r.slow {
		hedge *= slowHedges
	}
	var (
		began     = time.Now()
		busy      = map[int]*transfer{}
		outcomes  = make(chan outcome, mostPending)
		pending   int
		failures  int
		doubt     bool // an attempt that has ended may have been saved
		last      outcome
		answered  outcome // the last in which a server said why it could not serve
		latest    int
		inOutage  bool
		recovered <-chan struct{} // closed when another call in the outage is served; nil unless this one pauses
	)
	defer func() {
		if inOutage {
			c.outage.leave(last.final())
		}
	}()
	launch := func(from int) {
		for _, server := range c.servers.inTurn(from) {
			if busy[server] == nil && pending < mostPending {
				t := newTransfer(ctx)
				busy[server], latest = t, server
				pending++
				go func() { outcomes <- c.attempt(t, server, r) }()
				return
			}
		}
	}
	launch(c.servers.first())
	timer := time.NewTimer(r.paced + hedge)
	defer timer.Stop()
	halfway := time.After(r.paced + hedge/2)
	var check <-chan time.Time
	if r.waits {
		check = time.Tick(hedge / 4)
	}
	for {
		select {
		case <-check:
			if busy[latest] != nil {
				c.checkOn(ctx, latest, hedge)
			}

		case <-halfway:
			// A busy server still answers other calls, and a second attempt would only add
			// to the load. One that has answered nothing has probably frozen.
			if failures == 0 && !c.servers.answeredSince(latest, began) {
				timer.Reset(0)
			}

		case <-recovered:
			recovered = nil
			timer.Reset(0)

		case <-timer.C:
			recovered = nil
			if busy[latest] != nil {
				// A server that is slow to save every write is busy, and a copy would only add to the same log.
				isBusy := time.Since(began) < min(2*c.servers.saveTime(latest, c.cfg.Hedge/2), slowHedges*c.cfg.Hedge)
				if isBusy || r.waits && c.servers.fitWithin(latest, hedge) {
					timer.Reset(hedge / 4)
					continue
				}
				c.servers.failed(latest)
			}
			if last.status == http.StatusTooManyRequests {
				launch(c.servers.first())
			} else {
				launch(latest + 1)
			}
			timer.Reset(r.paced + hedge)

		case last = <-outcomes:
			delete(busy, last.server)
			pending--
			recovered = nil
			doubt = doubt || last.unknown
			if last.status != 0 {
				answered = last
			}
			switch {
			case last.final():
				// A refusal speaks for its own attempt alone.
				last.unknown = doubt || pending > 0
				return last
			case last.status == http.StatusTooManyRequests:
				timer.Reset(max(last.retryAfter, retryPause))
			default:
				if CodeOf(last.err) != CodeHostUnreached { // which is no fault of the server's
					c.servers.failed(last.server)
				}
				if failures++; failures < len(c.servers.inTurn(0)) {
					timer.Reset(0)
					break
				}
				if !inOutage {
					inOutage = true
					c.outage.join()
				}
				var pause time.Duration
				pause, recovered = c.outage.pause()
				timer.Reset(pause)
			}

		case <-patience.Done():
			if answered.status != 0 { // which says more than another server's silence
				last = answered
			}
			spared := endAllButFurthest(busy)
			for range pending { // they know whether they were sent
				o := <-outcomes
				if o.server == spared {
					last = o
					last.brokeOff = !o.final()
				}
				doubt = doubt || o.unknown || o.server != spared && o.err == nil
			}
			last.unknown = doubt
			if last.server == spared && last.final() {
				return last
			}
			if last.err == nil {
				last.err = errors.New("no control server answered")
			}
			last.err = fmt.Errorf("%w; %w", last.err, gaveUp{patience.Err(), time.Since(called)})
			return last
		}
	}
}

// gaveUp is a context's error, in words for a person.
type gaveUp struct {
	cause error
	after time.Duration
}

func (g gaveUp) Error() string { return fmt.Sprintf("gave up after %.1f s", g.after.Seconds()) }
func (g gaveUp) Unwrap() error { return g.cause }

// withPortAdvice names the likely cause of a failure at a URL that has no port. Such a URL is not refused, as it may be a proxy's.
func withPortAdvice(err error, server *url.URL) error {
	if server.Port() != "" || server.Host == "" {
		return err
	}
	return fmt.Errorf("%w (the URL has no port, which means 443: a control server is usually at https://%s)", err, net.JoinHostPort(server.Hostname(), "7400"))
}

// identify sets the headers that every request has.
func (c *Client) identify(req *http.Request) {
	req.Header.Set("Authorization", "Bearer "+c.cfg.Token)
	if known := max(c.cfg.KnownRoster, c.Directory().Version); known != 0 {
		req.Header.Set(KnownRosterHeader, strconv.FormatUint(known, 10))
	}
}

// attempt sends r to one server, once.
func (c *Client) attempt(t *transfer, server int, r request) outcome {
	defer t.end()
	var connected atomic.Bool // without a connection, nothing can have been sent
	ctx := httptrace.WithClientTrace(t.ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { connected.Store(true) },
	})
	req, err := http.NewRequestWithContext(ctx, r.method, c.servers.url(server)+r.path, bytes.NewReader(r.body))
	if err != nil {
		return outcome{server: server, err: err}
	}
	c.identify(req)
	if r.body != nil {
		req.Header.Set("Content-Type", "application/json")
	}
	if r.key != "" {
		req.Header.Set("Idempotency-Key", r.key)
	}
	if !c.arrived.IsZero() {
		req.Header.Set(HeldUpHeader, strconv.FormatInt(max(time.Since(c.arrived).Milliseconds(), 0), 10))
	}
	if len(c.tickets) > 0 {
		req.Header.Set(TicketsHeader, strings.Join(c.tickets, ","))
	}
	if r.ifMatch != 0 {
		req.Header.Set("If-Match", `"`+strconv.FormatUint(r.ifMatch, 10)+`"`)
	}
	sent := time.Now()
	resp, err := c.http.Do(req)
	if err != nil {
		return outcome{server: server, err: withPortAdvice(t.explain(err), req.URL), unknown: connected.Load()}
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.TeeReader(resp.Body, t))
	if err != nil {
		return outcome{server: server, err: t.explain(err), unknown: true}
	}

	c.servers.answered(server)
	c.servers.learn(resp.Header.Get(ServersHeader))
	o := outcome{server: server, status: resp.StatusCode, body: body, leader: resp.Header.Get(LeaderHeader)}
	if o.status < 300 {
		c.servers.served(server, resp.Header.Get(ServerHeader), o.leader)
		if r.method != http.MethodGet && !r.slow && !r.waits {
			c.servers.saved(server, sent)
		}
		return o
	}
	o.err = problemOf(o.status, body)
	o.unknown = o.status >= 500 && o.status != http.StatusServiceUnavailable
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		o.retryAfter = time.Duration(seconds) * time.Second
	}
	return o
}

// problemOf reads the body of an answer that is not a success.
func problemOf(status int, body []byte) *Problem {
	problem := new(Problem)
	if json.Unmarshal(body, problem) != nil || problem.Status != status {
		problem = &Problem{Title: http.StatusText(status), Status: status, Detail: strings.TrimSpace(string(body))}
	}
	return problem
}
