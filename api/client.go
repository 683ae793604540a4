package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode"

	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/transport/resolve"
	"github.com/kestrel-mobile/perch/internal/transport/retransmit"
)

// Config says how to reach a cluster.
type Config struct {
	Servers []string // the control servers, as https://host:port
	CAFile  string   // the cluster's ca.pem; the system's roots if empty
	CA      []byte   // its contents, in place of CAFile
	Token   string
	// KnownRoster is the Directory.Version that an earlier client of this cluster has seen, if any.
	KnownRoster uint64

	// Patience bounds a call with all its attempts. The default is 15 s. After that, only
	// a large answer that has begun to arrive is waited for, while it keeps coming.
	// If it breaks off, the call begins afresh, at most once for each other server.
	Patience time.Duration
	// Hedge is how long a server may be silent before the next one is asked
	// as well. The default is 200 ms. Calls that are slow by nature (batches,
	// lists, waits for convergence) get five times as long. A server that has
	// answered no other call meanwhile gets half as long. A batch gets 0.8 ms more for each op.
	// A server that is still saving other writes gets twice as long as those take, up to five times Hedge.
	// A wait for convergence stays with a server that shows that it has a leader and a reflector.
	Hedge time.Duration
	// IdleTimeout closes a connection that has carried no call for so long. It is for programs that run
	// on every host, and call seldom. By default a connection stays until the server closes it.
	IdleTimeout time.Duration
	// Control, if it is set, is called for each socket before it connects, as that of a net.Dialer is.
	Control func(network, address string, socket syscall.RawConn) error
}

// A Client talks to a cluster. It prefers the leader, turns to another server
// when one is slow or fails, and repeats a write only under the same
// idempotency key. It is safe for concurrent use, and should be shared.
type Client struct {
	cfg     Config
	http    *http.Client
	servers *servers
	outage  *outage

	only      int  // if not anyServer, calls make one attempt, on this server
	converged bool // writes ask for wait=converged

	tickets []string  // see WithTickets
	arrived time.Time // see ArrivedAt
}

const anyServer = -1

// New returns a client. It does not connect until it is used: see Warm.
func New(cfg Config) (*Client, error) {
	if len(cfg.Servers) == 0 {
		return nil, errors.New("no control server is named: give at least one, as https://host:7400")
	}
	cfg.Token = strings.TrimSpace(string(input.Text([]byte(cfg.Token)))) // it is often a whole file
	if strings.ContainsFunc(cfg.Token, unicode.IsControl) {
		return nil, errors.New("the token has several lines, or a control character: give only the secret")
	}
	cfg.Patience = cmp.Or(cfg.Patience, 15*time.Second)
	cfg.Hedge = cmp.Or(cfg.Hedge, 200*time.Millisecond)

	if cfg.CAFile != "" {
		var err error
		if cfg.CA, err = os.ReadFile(cfg.CAFile); err != nil {
			return nil, fmt.Errorf("reading the cluster's CA: %w", err)
		}
	}
	var roots *x509.CertPool
	if cfg.CA != nil {
		cfg.CA = input.Text(cfg.CA)
		if roots = x509.NewCertPool(); !roots.AppendCertsFromPEM(cfg.CA) {
			return nil, fmt.Errorf("%s holds no certificate: name the cluster's ca.pem", cmp.Or(cfg.CAFile, "the CA"))
		}
	}
	// With HTTP/2 one warm connection carries a burst, and giving up on an
	// attempt does not cost the connection. Pings find one that has died.
	transport := &http.Transport{
		DialContext:         cfg.dial,
		TLSClientConfig:     &tls.Config{RootCAs: roots},
		TLSHandshakeTimeout: 2 * time.Second,
		ForceAttemptHTTP2:   true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 4 * time.Second},
		DisableCompression:  true,
		IdleConnTimeout:     cfg.IdleTimeout,
	}
	conns := new(connections)
	for i := range conns.transports {
		conns.transports[i] = transport.Clone()
	}
	known := &servers{list: make([]server, len(cfg.Servers))}
	for i, url := range cfg.Servers {
		known.list[i].url = strings.TrimSuffix(url, "/")
	}
	return &Client{cfg: cfg, http: &http.Client{Transport: conns}, servers: known, outage: new(outage), only: anyServer}, nil
}

func (cfg Config) dial(ctx context.Context, _, address string) (net.Conn, error) {
	control := func(network, address string, socket syscall.RawConn) error {
		if err := retransmit.Sooner(network, address, socket); err != nil || cfg.Control == nil {
			return err
		}
		return cfg.Control(network, address, socket)
	}
	return resolve.Dial(ctx, net.Dialer{Timeout: 2 * time.Second, Control: control}, netip.Addr{}, address)
}

// On returns a client whose every call makes exactly one attempt, on
// Config.Servers[server]. It shares c's connections.
func (c *Client) On(server int) *Client {
	one := *c
	one.only = server
	return &one
}

// Converged returns a client whose writes answer only once every host that is
// up has them. If a write is saved but the wait runs out, Result.Status is 202,
// also for each such op of a batch, and NotConverged is set in the document that the write returns.
func (c *Client) Converged() *Client {
	waiting := *c
	waiting.converged = true
	return &waiting
}

// Warm connects to every server and finds the leader, so that neither the
// first call nor the first failover pays for a handshake. It fails only if no
// server answers.
func (c *Client) Warm(ctx context.Context) error {
	errs := make([]error, len(c.cfg.Servers))
	var wg sync.WaitGroup
	for i := range errs {
		wg.Go(func() {
			for n := 0; n < lanes && errs[i] == nil; n++ {
				_, errs[i] = c.On(i).Status(context.WithValue(ctx, laneKey{}, n))
				if CodeOf(errs[i]) == CodeForbidden { // a tenant's token; the connection is warm all the same
					errs[i] = nil
				}
			}
		})
	}
	wg.Wait()
	for _, err := range errs {
		if err == nil {
			return nil
		}
	}
	return errors.Join(errs...)
}

// CA returns the certificate that the client trusts, in PEM, or nil if it trusts the system's.
func (c *Client) CA() []byte { return c.cfg.CA }

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// servers remembers which server to ask first.
type servers struct {
	mu        sync.Mutex
	list      []server // only grows, and begins with Config.Servers
	preferred int
	directory Directory
}

type server struct {
	url       string // never changes
	name      string // empty until it has answered
	failedAt  time.Time
	heardAt   time.Time     // when it last answered any call
	savedAt   time.Time     // when it last saved a single write
	saveTook  time.Duration // for that write
	checkedAt time.Time     // when checkOn last asked it
	fitAt     time.Time     // when checkOn last found it fit to wait
	learnt    bool          // from a directory, so perhaps out of this client's reach
	gone      bool          // removed from the cluster
}

// shun is how long a server that failed is not preferred, even if another
// still calls it the leader.
const shun = time.Second

func (s *servers) first() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.preferred
}

// failed notes that server i was slow, unreachable or without a majority.
func (s *servers) failed(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list[i].failedAt = time.Now()
	if s.preferred == i {
		s.preferred = (i + 1) % len(s.list)
	}
}

// answered notes that server i has answered a call, with any status.
func (s *servers) answered(i int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list[i].heardAt = time.Now()
}

func (s *servers) answeredSince(i int, t time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.list[i].heardAt.After(t)
}

// saved notes that server i has saved a single write, which was sent at a time.
func (s *servers) saved(i int, sent time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list[i].savedAt = time.Now()
	s.list[i].saveTook = time.Since(sent)
}

// saveTime returns how long the last write took that server i saved, or zero if that was not within a time.
func (s *servers) saveTime(i int, within time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.list[i].savedAt) > within {
		return 0
	}
	return s.list[i].saveTook
}

// served notes that server i did what it was asked, and whom it follows.
func (s *servers) served(i int, name, leader string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.list[i].name = name
	if leader == "" {
		return
	}
	// If no server is known by the leader's name, try one that has no name yet.
	for _, wanted := range []string{leader, ""} {
		for j, candidate := range s.list {
			if candidate.name == wanted && !candidate.gone && (wanted != "" || !candidate.learnt) {
				if time.Since(candidate.failedAt) > shun {
					s.preferred = j
				}
				return
			}
		}
	}
}
