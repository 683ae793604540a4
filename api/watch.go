package api

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// StreamKeepalive is how often a stream of changes says how far it has come, even if that is no further.
	StreamKeepalive = time.Second
	// streamSilence is how long a server may send nothing before the next one is tried.
	streamSilence = 3 * StreamKeepalive
	streamPause   = 200 * time.Millisecond
)

// A Watch says which changes to follow, and what to do with them.
type Watch struct {
	Tenant string  // only this one's, if it is set
	After  *uint64 // from now on, if it is nil
	// Change gets each change once, in order. An error ends the watch.
	Change func(Record) error
	// Connected and Lost, if they are set, hear when a stream begins and breaks.
	Connected func(server string, after uint64)
	Lost      func(error)
}

// Watch follows the cluster's changes until ctx ends. When a server fails, it
// goes on from the same seq on the next, for as long as that takes. It returns
// if no server would do better, as with CodeGone, or if it cannot begin within
// the client's patience.
func (c *Client) Watch(ctx context.Context, w Watch) error {
	began, s := time.Now(), &stream{Watch: w}
	server := c.only
	if server == anyServer {
		server = c.servers.first()
	}
	var answered error // the last in which a server said why it could not serve
	for tried := 1; ; tried, server = tried+1, c.servers.inTurn(server + 1)[0] {
		err := s.follow(ctx, c, server)
		triedAll := tried >= len(c.servers.inTurn(0))
		if StatusOf(err) != 0 {
			answered = err
		}
		switch final := (outcome{status: StatusOf(err)}).final(); {
		case ctx.Err() != nil:
			return ctx.Err()
		case s.refusal != nil:
			return s.refusal
		case final, c.only != anyServer, !s.everOpen && triedAll && time.Since(began) > c.cfg.Patience:
			return cmp.Or(answered, err)
		case s.open && w.Lost != nil:
			w.Lost(err)
		}
		s.open = false
		select {
		case <-time.After(streamPause):
		case <-ctx.Done():
		}
	}
}

// A stream is a Watch under way. Its After moves on with every whole event.
type stream struct {
	Watch
	open, everOpen bool
	refusal        error // from Change
}

// follow reads from one server, and returns why that ended.
func (s *stream) follow(ctx context.Context, c *Client, server int) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(streamSilence, func() { cancel(fmt.Errorf("the server fell silent: %w", context.DeadlineExceeded)) })
	defer silence.Stop()

	query := url.Values{}
	if s.Tenant != "" {
		query.Set("tenant", s.Tenant)
	}
	if s.After != nil {
		query.Set("after", strconv.FormatUint(*s.After, 10))
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.servers.url(server)+"/v1/changes?"+query.Encode(), nil)
	if err != nil {
		return err
	}
	c.identify(req)
	resp, err := c.http.Do(req)
	if err != nil {
		return withPortAdvice(err, req.URL)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(resp.Body) // the status says enough without it
		return problemOf(resp.StatusCode, body)
	}

	c.servers.learn(resp.Header.Get(ServersHeader))
	fields := map[string]string{}
	for lines := bufio.NewReader(resp.Body); ; {
		silence.Reset(streamSilence)
		line, err := lines.ReadString('\n')
		if err != nil {
			return fmt.Errorf("the stream from %s broke: %w", resp.Header.Get(ServerHeader), cmp.Or(context.Cause(ctx), err))
		}
		silence.Stop() // a slow Change is not the server's fault
		if name, value, ok := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); ok {
			fields[name] = value
		} else if err := s.take(fields, resp.Header.Get(ServerHeader)); err != nil {
			return err
		} else {
			c.servers.learn(fields["servers"])
			clear(fields)
		}
	}
}

// take acts on one whole event.
func (s *stream) take(fields map[string]string, server string) error {
	if fields["event"] == "problem" {
		problem := new(Problem)
		if err := json.Unmarshal([]byte(fields["data"]), problem); err != nil {
			return err
		}
		return problem
	}
	seq, err := strconv.ParseUint(fields["id"], 10, 64)
	if err != nil {
		return err
	}
	if !s.open && s.Connected != nil {
		s.Connected(server, seq)
	}
	s.open, s.everOpen = true, true
	if fields["event"] == "change" {
		var r Record
		if err := json.Unmarshal([]byte(fields["data"]), &r); err != nil {
			return err
		}
		s.refusal = s.Change(r)
	}
	s.After = &seq
	return s.refusal
}
