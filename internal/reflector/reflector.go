// Package reflector is the daemon that relays routes: the sockets and timers
// around a relay. All that it keeps on disk is the control servers' witness,
// one checkpoint, and which routes it has seen confirmed.
package reflector

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/reflector/relay"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Config describes a reflector.
type Config struct {
	Node    *node.Dir
	DataDir string
	Listen  string
	Metrics string // where to serve package monitor; nowhere if empty
	Logger  *slog.Logger
}

// Run relays routes until ctx ends.
func Run(ctx context.Context, config Config) error {
	if err := config.Node.Claim(config.DataDir); err != nil {
		return err
	}
	members, _ := config.Node.Roster()
	pods := config.Node.StartingPods(config.Logger)
	endpoint, err := session.Listen(config.Listen, config.Node.Credentials)
	if err != nil {
		return err
	}
	endpoint.LogTo(config.Logger)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer endpoint.Close()
	running, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	poller, err := session.NewPoller()
	if err != nil {
		return err
	}
	checkpoint := newCheckpointFile(config.DataDir, config.Logger)
	tasks.Go(func() { checkpoint.run(running) })
	summary := newSummaryFile(config.DataDir, config.Logger)
	tasks.Go(func() { summary.run(running) })
	groups := newGroupsFile(config.DataDir, config.Logger)
	saving, stopSaving := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSaving()
	tasks.Go(func() { groups.runAndFlush(saving) })
	told := newToldFile(config.DataDir, config.Logger)
	tasks.Go(func() { told.runAndFlush(saving) })
	var clusterLevel atomic.Uint32
	tasks.Go(func() {
		config.Node.KeepLabel(running, config.DataDir, func() level.Level { return level.Level(clusterLevel.Load()) }, config.Logger)
	})
	l := newLoop(running, relay.Config{
		ID:           config.Node.ID,
		Version:      settings.Version(),
		Roster:       members,
		SaveRoster:   func(r roster.Roster) { config.Node.OfferSoon(r, config.Logger) },
		Pods:         pods,
		SavePods:     func(ps roster.Pods) { config.Node.TakePods(ps, config.Logger) },
		VerifyRoster: config.Node.VerifyRoster,
		Sign: func(statement []byte) (certificate, signature []byte) {
			return config.Node.Certificate().Leaf.Raw, config.Node.SignOwn(pki.AssignPurpose, statement)
		},
		Seed:    rand.Uint64(),
		Logger:  config.Logger,
		Expires: config.Node.Expires,

		Checkpoint:      checkpoint.load(),
		SaveCheckpoint:  checkpoint.save,
		Summary:         summary.load(),
		SaveSummary:     summary.save,
		Groups:          groups.load(),
		SaveGroups:      groups.save,
		Told:            told.load(),
		SaveTold:        told.save,
		ExpectFallbacks: endpoint.ExpectFallbacks,
		SaveLevel:       func(l level.Level) { clusterLevel.Store(uint32(l)) },
	}, poller)
	endpoint.PaceBy(l.lag)
	endpoint.TakeMoreFallbacksWhile(l.keepsUp)
	endpoint.HoldHosts(l.firstImage.await)

	source := monitored{l, config.Node, endpoint}
	answers := witness.Reflector{Serves: source.serves, PortRules: l.portRules, Held: l.heldCheckpoints}
	tasks.Go(func() { stop(witness.Serve(running, config.DataDir, endpoint, config.Node, answers, config.Logger)) })
	tasks.Go(func() { monitor.Serve(running, config.Metrics, source, config.Logger) })
	tasks.Go(func() { poller.Run(running) })
	go session.Accept(endpoint.Listener(wire.HostProtocol, pki.Host), l.serveHost)
	go session.Accept(endpoint.Listener(wire.EdgeProtocol, pki.Edge), func(conn *session.Conn) { l.serveEdge(config.Node, conn) })
	tasks.Go(func() { l.followPods(config.Node) })
	upstream := renew.Upstream(config.Node, endpoint.Dialer)
	tasks.Go(func() { renew.Keep(running, config.Node, upstream, config.Logger) })
	tasks.Go(func() { renew.Serve(running, endpoint, pki.Host, upstream) })
	go session.Accept(endpoint.Listener(wire.PeerProtocol, pki.Reflector), func(conn *session.Conn) { l.servePeer(config, conn) })
	tasks.Go(func() { stop(l.followRoster(config)) })
	tasks.Go(func() { l.dial(config, endpoint.Dialer, pki.Control, wire.ControlProtocol) })
	tasks.Go(func() { l.dial(config, endpoint.Dialer, pki.Reflector, wire.PeerProtocol) })

	l.run()
	l.relay.SaveLastGroups()
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}
