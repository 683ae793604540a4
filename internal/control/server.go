// Package control is the control server. It serves the API, keeps the intent in
// the replicated store, streams its changes to the reflectors, and learns from
// them how far the hosts have come.
//
// A write travels through door.go, budget.go, writes.go, commit.go, package admission, the
// store, machine.go, reflectors.go and package publisher. What comes back is read
// through fleet.go. The other files are endpoints, which http.go lists, and what
// those need.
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
	"github.com/kestrel-mobile/perch/internal/control/callers"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/series"
	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/protocol/lineage"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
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

	ReleaseAfter    time.Duration // how long a marker stays; zero is for ever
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

// A replicatedLog is what the server needs of the store.
type replicatedLog interface {
	Propose(ctx context.Context, cmd []byte) ([]byte, error)
	ProposeToBringReflector(ctx context.Context, cmd []byte) ([]byte, error)
	ProposeForCheck(ctx context.Context, cmd []byte) ([]byte, error)
	Barrier(ctx context.Context) error
	AddMember(context.Context, pki.Role, roster.Member) (roster.Member, roster.Roster, error)
	RemoveMember(ctx context.Context, name string) (roster.Roster, error)
	RestartWaitsFor() []string
	TakeNoNotes() []string
	AwaitsConsent() []string
	DoesWithoutReflectors() bool
	Leader() string
	IsLeader() bool
	Waiting() string
	WhyRefused() error
	Unreached() []string
	UnreachedWitnesses() []string
	AskView(ctx context.Context, server string, last []byte) ([]byte, error)
	HandOver()
}

// A requestLog is a replicatedLog behind a check for a rollback: see checkedLog.
type requestLog interface {
	replicatedLog
	Checked() bool
}

type server struct {
	cfg       Config
	name      string
	started   time.Time
	store     requestLog
	machine   *machine
	fleet     *fleet
	admission *admission.Gate
	series    *series.Recorder
	meters    *meters
	budget    *callers.Budget
	streams   streams
	recalled  *intent.Keyring // see recallTokens
	doubts    doubts
	uptime    uptime
	beats     beatWatch
	joinTurn  chan struct{} // holds a token while a control server or reflector joins
	checkup

	// caughtUp says that a barrier has passed since the process started. Until
	// then the machine may hold no more than an old or empty disk did.
	caughtUp atomic.Bool
}

func newServer(cfg Config) *server {
	s := &server{cfg: cfg, name: cfg.Node.Name, started: time.Now(), fleet: newFleet(cfg.Node.Authority.Secret(lineage.ProverSecret)), admission: admission.New(), series: series.New(cfg.TimeEvery)}
	s.machine = newMachine(s.fleet, s.admission, s.series, cfg.Logger)
	s.machine.state.PortMask = route.NewPortMask(cfg.Node.ClusterID())
	s.meters = newMeters(s)
	s.budget = callers.NewBudget(poolsWithin(listen.OpenFiles()))
	s.recalled = recallTokens(cfg)
	s.joinTurn = make(chan struct{}, 1)
	return s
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
	if err := s.freshen(ctx); err != nil {
		return err
	}
	var check atomic.Pointer[checkedLog] // other servers can call the store before it is set
	hasPassed := func() bool {
		l := check.Load()
		return l != nil && l.Checked()
	}
	log, err := store.Open(store.Config{
		Dir: cfg.DataDir, Claim: cfg.Node.Claim, Endpoint: endpoint, Rosters: cfg.Node, Authority: cfg.Node.Authority,
		Lost: s.machine.lostEpoch, Checked: hasPassed, Withhold: s.machine.withhold, OnceShown: s.machine.onceShown,
		Replayed: s.recallBeats, Lineage: s.machine, Tokens: s.machine.tokens, View: s.fleet.view, Logger: cfg.Logger,
	}, s.machine)
	if err != nil {
		return err
	}
	if cfg.Begun != nil {
		if err := cfg.Begun(); err != nil {
			return errors.Join(err, log.Close())
		}
	}
	checked := newCheckedLog(s, log, log.TermSkips)
	checked.overridden = log.DoesWithoutReflectors
	checked.noRollback = log.EndWithholding
	check.Store(checked)
	s.store = checked
	s.dialer = endpoint.Dialer
	go s.answerRollCalls(endpoint.Listener(rollCallProtocol, pki.Control))
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ended := make(chan error, 1)
	go func() {
		ended <- log.Wait(ctx)
		stop()
	}()
	cfg.Logger.Info("control server started", "name", s.name, "api", clients.Addr(), "listen", endpoint.Addr())
	go checked.run(ctx)
	go renew.Keep(ctx, cfg.Node, s.renewOwn, cfg.Logger)
	go renew.ServeRoster(ctx, endpoint, cfg.Node)
	if polls, err := listen.UDP(endpoint.Addr().(*net.TCPAddr).AddrPort()); err != nil {
		cfg.Logger.Warn("cannot take hosts' polls for the roster, so a large fleet would be slow to find new reflectors", "error", err)
	} else {
		defer polls.Close()
		go renew.AnswerPolls(polls, cfg.Node)
		go every(ctx, renew.CallEvery, func() { renew.Call(polls, cfg.Node, s.strayHosts()) })
	}
	go every(ctx, renew.CallEvery, func() { s.stopIfReplaced(ctx) })
	go renew.Serve(ctx, endpoint, pki.Reflector, s.renew)
	err = s.serve(ctx, clients, endpoint.Listener(wire.ControlProtocol, pki.Reflector))
	stop()
	return errors.Join(err, <-ended, log.Close())
}

// serve does all of the server's work, and returns when none is left running.
func (s *server) serve(ctx context.Context, clients, reflectors net.Listener) error {
	stopping := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // the last requests still need the reflectors
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { serveReflectors(ctx, s, reflectors) })
	tasks.Go(func() { s.followViews(ctx) })
	tasks.Go(func() { whenWoken(ctx, s.fleet.decisionWanted, func() { s.decideAbsence(ctx) }) })
	tasks.Go(func() { s.informAdmission(ctx) })
	tasks.Go(func() { every(ctx, time.Second, func() { s.catchUpOnce(ctx) }) })
	tasks.Go(func() { every(ctx, readBeatsEvery, func() { s.askForBeats(ctx) }) })
	tasks.Go(func() { every(ctx, ageTick, func() { s.ages.note(s.machine.seq(), time.Now()) }) })
	tasks.Go(func() { s.series.TimeChanges(ctx, s.fleet.await) })
	tasks.Go(func() { s.tendTokens(ctx) })
	tasks.Go(func() { s.cfg.Node.KeepLabel(ctx, s.cfg.DataDir, s.levelOnceKnown, s.cfg.Logger) })
	tasks.Go(func() { every(ctx, ageTick, s.noteGaps) })
	tasks.Go(func() { every(ctx, releaseTick, func() { s.release(ctx) }) })
	tasks.Go(func() { every(ctx, time.Second, s.budget.Review) })

	web := webServer(s.handler(), s.cfg.Logger)
	s.refuseStaleWrites(web)
	clients = s.budget.Listen(clients, &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: s.certificate, NextProtos: []string{"h2", "http/1.1"}})
	failed := make(chan error, 1)
	tasks.Go(func() { failed <- web.Serve(clients) })
	defer web.Close()
	select {
	case err := <-failed:
		return err
	case <-stopping.Done():
	}

	s.store.HandOver()
	// Writes under way get a moment to be answered, so that they are not left unknown.
	grace, over := context.WithTimeout(ctx, 500*time.Millisecond)
	defer over()
	_ = web.Shutdown(grace) // the rest are cut off
	return nil
}

// informAdmission keeps telling admission how far the fleet has come.
func (s *server) informAdmission(ctx context.Context) {
	var gauge admission.Gauge
	every(ctx, admission.TickEvery, func() {
		seq := s.machine.seq()
		if hurry := s.admission.Tick(seq, gauge.Read(seq, s.fleet.cursors())); hurry {
			s.fleet.watch(seq)
		}
	})
}

func (s *server) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.cfg.Node.Certificate(), nil
}

// barrier returns once the machine holds all that was committed before the call.
func (s *server) barrier(ctx context.Context) error {
	asked := time.Now()
	err := s.store.Barrier(ctx)
	if err == nil {
		s.uptime.noteBarrier(asked)
		s.beats.note(s.machine.beats(), asked, time.Now())
		s.caughtUp.Store(true)
	}
	return err
}

// catchUpOnce does not leave the first barrier to a read, which may come when there is no majority.
// Later it passes one only to read the log's beats.
func (s *server) catchUpOnce(ctx context.Context) {
	if !s.caughtUp.Load() || s.uptime.sinceBarrier(time.Now()) > readBeatsEvery {
		ctx, cancel := context.WithTimeout(ctx, barrierLimit)
		defer cancel()
		_ = s.barrier(ctx) // it is tried again
	}
}

func every(ctx context.Context, period time.Duration, do func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			do()
		case <-ctx.Done():
			return
		}
	}
}
