// Package control is the control server. It serves the API, keeps the intent in
// the replicated store, streams its changes to the reflectors, and learns from
// them how far the hosts have come.
//
// This package only builds the parts, which are the packages below it, and runs them.
// A write travels through httpapi, writes, admission, replica, rollback and the store.
// It is applied in replica, and fleet and publisher send it to the reflectors.
package control

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/control/admission"
	"github.com/kestrel-mobile/perch/internal/control/auth"
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/expiry"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/health"
	"github.com/kestrel-mobile/perch/internal/control/httpapi"
	"github.com/kestrel-mobile/perch/internal/control/inspect"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/membership"
	"github.com/kestrel-mobile/perch/internal/control/replica"
	"github.com/kestrel-mobile/perch/internal/control/rollback"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/control/wake"
	"github.com/kestrel-mobile/perch/internal/control/writes"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/store"
	"github.com/kestrel-mobile/perch/internal/transport/listen"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Config is a control server's settings.
type Config struct {
	Node    *node.Dir
	DataDir string
	Listen  string // for control servers and reflectors
	API     string // for clients
	// FirstToken, unless it is zero, becomes an admin's if the cluster has never known it.
	FirstToken intent.Hash

	ReleaseAfter    time.Duration // how long a tombstone stays; zero is for ever
	TimeEvery       time.Duration // how often a change is timed to the last host; zero is never
	ShareBits       uint8         // counts only until the cluster has a tenant or a host
	CertificateLife time.Duration // of those that this server signs
	Logger          *slog.Logger

	Begun func() error // unless nil, it is called once the store is open, and before any request is taken
}

func (cfg Config) check() error {
	switch {
	case cfg.ShareBits < 1 || cfg.ShareBits > route.MaxShareBits:
		return fmt.Errorf("a CIDR cannot have 2^%d shares: use from 1 to %d share bits", cfg.ShareBits, route.MaxShareBits)
	case cfg.TimeEvery != 0 && cfg.TimeEvery < time.Second:
		return errors.New("timing a change makes every host answer, so do it once a second at most: give --time-every 1s or more, or 0 for never")
	case cfg.CertificateLife < 3*time.Second:
		return errors.New("a certificate that lasts under 3 s cannot be renewed in time: give a longer life, such as 720h")
	case cfg.ReleaseAfter < 0:
		return errors.New("a marker cannot be released before it is made: use a positive time, or 0 for never")
	}
	return nil
}

// A server builds the parts of a control server, and runs them.
type server struct {
	cfg     Config
	started time.Time

	// newServer builds these. The store calls some of them while it opens and replays its log.
	machine   *replica.Machine
	fleet     *fleet.Fleet
	admission *admission.Gate
	series    *series.Recorder
	budget    *callers.Budget
	uptime    replica.Uptime
	beats     replica.BeatTracker

	// attach builds these, once there is a log.
	replica   *replica.Replica
	auth      *auth.Authenticator
	writer    *writes.Writer
	health    *health.Checker
	inspector *inspect.Inspector
	registrar *membership.Registrar
	expirer   *expiry.Expirer
}

func newServer(cfg Config) *server {
	s := &server{
		cfg:       cfg,
		started:   time.Now(),
		fleet:     fleet.New(cfg.Node.Authority.Secret(lineage.ProverSecret)),
		admission: admission.New(),
		series:    series.New(cfg.TimeEvery),
		budget:    callers.NewBudget(httpapi.PoolsWithin(listen.OpenFiles())),
	}
	s.fleet.SignPodsWith(cfg.Node.Authority)
	s.machine = replica.NewMachine(route.NewPortMask(cfg.Node.ClusterID()), s.fleet, s.admission, s.series, cfg.Logger)
	return s
}

// attach builds the parts that need the log.
func (s *server) attach(log replica.CheckedLog, dialer session.Dialer) {
	cfg := s.cfg
	s.replica = replica.New(s.machine, log, &s.uptime, &s.beats)
	s.auth = auth.New(s.replica, cfg.Node, cfg.FirstToken, cfg.Logger)
	s.writer = writes.New(s.replica, s.fleet, s.admission, writes.Config{Rosters: cfg.Node, FirstToken: cfg.FirstToken, ShareBits: cfg.ShareBits, Logger: cfg.Logger})
	s.health = health.New(s.replica, s.fleet, cfg.Node, dialer, s.started)
	s.inspector = inspect.New(s.machine, s.fleet, s.auth, cfg.Node, s.health.DueSeq)
	s.registrar = membership.New(s.replica, s.fleet, s.auth, s.writer, cfg.Node, dialer, cfg.Logger)
	s.expirer = expiry.New(s.replica, s.fleet, s.admission, cfg.ReleaseAfter, cfg.Logger)
}

func (s *server) newAPI() *httpapi.API {
	return httpapi.New(httpapi.Parts{
		Replica: s.replica, Auth: s.auth, Writer: s.writer, Fleet: s.fleet, Health: s.health, Inspector: s.inspector,
		Registrar: s.registrar, Series: s.series, Budget: s.budget, Node: s.cfg.Node, Logger: s.cfg.Logger,
	})
}

// recallBeats is called when the store has replayed its disk.
func (s *server) recallBeats() { s.beats.Recall(s.machine.Beats(), time.Now()) }

// checkConfig returns the settings of the start-up check for a rollback.
func (s *server) checkConfig(termSkips func() uint64) rollback.Config {
	return rollback.Config{
		Machine: s.machine, Uptime: &s.uptime, Fleet: s.fleet, Admission: s.admission,
		Node: s.cfg.Node, Started: s.started, Logger: s.cfg.Logger, TermSkips: termSkips,
	}
}

// Run runs a control server until ctx ends.
func Run(ctx context.Context, cfg Config) error {
	if err := errors.Join(cfg.check(), cfg.Node.Claim(cfg.DataDir)); err != nil {
		return err
	}
	clients, err := listen.TCP(cfg.API)
	if err != nil {
		return err
	}
	defer clients.Close()
	endpoint, err := session.Listen(cfg.Listen, cfg.Node.Credentials)
	if err != nil {
		return err
	}
	defer endpoint.Close()
	endpoint.LogTo(cfg.Logger)

	s := newServer(cfg)
	cfg.Node.Authority.Life = cfg.CertificateLife
	if err := membership.RenewOwnIfDue(ctx, cfg.Node, cfg.Logger); err != nil {
		return err
	}
	var check atomic.Pointer[rollback.Guard] // other servers can call the store before it is set
	hasPassed := func() bool {
		l := check.Load()
		return l != nil && l.Checked()
	}
	var writer atomic.Pointer[writes.Writer] // likewise
	await := func(ctx context.Context, what []byte) bool {
		w := writer.Load()
		return w != nil && w.AwaitForPeer(ctx, what)
	}
	log, err := store.Open(store.Config{
		Dir: cfg.DataDir, Claim: cfg.Node.Claim, Endpoint: endpoint, Rosters: cfg.Node, Authority: cfg.Node.Authority,
		Lost: s.machine.LostEpoch, Checked: hasPassed, Withhold: s.machine.Withhold, OnceShown: s.machine.OnceShown,
		Replayed: s.recallBeats, Lineage: s.machine, Tokens: s.machine.Tokens, View: s.fleet.View, Await: await, FindToken: auth.TokenFinder(s.machine), Logger: cfg.Logger,
	}, s.machine)
	if err != nil {
		return err
	}
	if cfg.Begun != nil {
		if err := cfg.Begun(); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	checkCfg := s.checkConfig(log.TermSkips)
	checkCfg.DoesWithoutReflectors = log.DoesWithoutReflectors
	checkCfg.EndWithholding = log.EndWithholding
	checked := rollback.New(log, checkCfg)
	check.Store(checked)
	s.attach(checked, endpoint.Dialer)
	writer.Store(s.writer)

	go s.health.AnswerRollCalls(endpoint.Listener(health.RollCallProtocol, pki.Control))
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() {
		ended <- log.Wait(ctx)
		stop()
	}()
	cfg.Logger.Info("control server started", "name", cfg.Node.Name, "api", clients.Addr(), "listen", endpoint.Addr())
	go checked.Run(ctx, s.health.AskServer)
	go membership.KeepOwnCertificate(ctx, cfg.Node, cfg.Logger)
	go renew.ServeRoster(ctx, endpoint, cfg.Node, s.fleet.PodOf)
	if polls, err := listen.UDP(endpoint.Addr().(*net.TCPAddr).AddrPort()); err != nil {
		cfg.Logger.Warn("cannot take hosts' polls for the roster, so a large fleet would be slow to find new reflectors", "error", err)
	} else {
		defer polls.Close()
		go renew.AnswerPolls(polls, cfg.Node, s.fleet.PodOf)
		go s.registrar.CallHosts(ctx, polls)
	}
	go s.registrar.WatchForReplacement(ctx)
	go renew.Serve(ctx, endpoint, pki.Reflector, s.registrar.Renew)
	err = s.serve(ctx, clients, endpoint.Listener(wire.ControlProtocol, pki.Reflector), s.newAPI())
	stop()
	return errors.Join(err, <-ended, log.Close())
}

// serve does all of the server's work, and returns when none is left running.
func (s *server) serve(ctx context.Context, clients, reflectors net.Listener, handlers *httpapi.API) error {
	stopping := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // the last requests still need the reflectors
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { s.fleet.ServeReflectors(ctx, reflectors, s.replica, s.cfg.Node, s.cfg.Logger) })
	tasks.Go(func() { s.fleet.DecideAbsence(ctx, s.replica, s.cfg.Node, s.cfg.Logger) })
	tasks.Go(func() { s.replica.Run(ctx) })
	tasks.Go(func() { s.auth.Run(ctx) })
	tasks.Go(func() { s.writer.Run(ctx) })
	tasks.Go(func() { s.health.Run(ctx) })
	tasks.Go(func() { s.expirer.Run(ctx) })
	tasks.Go(func() { s.registrar.RemoveRevivedEdges(ctx) })
	tasks.Go(func() { s.series.TimeChanges(ctx, s.fleet.Await) })
	tasks.Go(func() { s.cfg.Node.KeepLabel(ctx, s.cfg.DataDir, s.replica.LevelOnceKnown, s.cfg.Logger) })
	tasks.Go(func() { wake.Every(ctx, time.Second, s.budget.Review) })

	web := handlers.WebServer()
	clients = s.budget.Listen(clients, &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: s.certificate, NextProtos: []string{"h2", "http/1.1"}})
	failed := make(chan error, 1)
	tasks.Go(func() { failed <- web.Serve(clients) })
	defer web.Close()
	select {
	case err := <-failed:
		return err
	case <-stopping.Done():
	}

	s.replica.Log.HandOver()
	// Writes under way get a moment to be answered, so that they are not left unknown.
	grace, over := context.WithTimeout(ctx, 500*time.Millisecond)
	defer over()
	_ = web.Shutdown(grace) // the rest are cut off
	return nil
}

func (s *server) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.cfg.Node.Certificate(), nil
}
