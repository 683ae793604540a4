// Package edge is the daemon that stands between one pod's hosts and one reflector. It ends the
// hosts' TLS connections, and carries their sessions over one trunk. It holds no intent and judges nobody.
package edge

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/node/monitor"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/node/renew"
	"github.com/kestrel-mobile/perch/internal/node/settings"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// Config describes an edge.
type Config struct {
	Node    *node.Dir
	Listen  string
	Metrics string // where to serve package monitor; nowhere if empty
	Logger  *slog.Logger
}

// Run carries sessions until ctx ends, or the edge has been removed.
func Run(ctx context.Context, config Config) error {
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
	hosts := newHosts(config.Node, poller)
	hosts.trunk.Other = func(m wire.Message) error { return offer(config, m, &tasks, stop) }
	endpoint.PaceBy(func() time.Duration { return time.Since(poller.ReadUntil()) })

	tasks.Go(func() { poller.Run(running) })
	go session.Accept(endpoint.Listener(wire.HostProtocol, pki.Host), hosts.serve)
	upstream := renew.Upstream(config.Node, endpoint.Dialer)
	tasks.Go(func() { renew.Keep(running, config.Node, upstream, config.Logger) })
	tasks.Go(func() { renew.Serve(running, endpoint, pki.Host, upstream) })
	tasks.Go(func() { monitor.Serve(running, config.Metrics, hosts, config.Logger) })
	tasks.Go(func() { stop(awaitRemoval(running, config.Node)) })

	var hasTrunk atomic.Bool
	tasks.Go(func() { askForRosters(running, config, endpoint.Dialer, hasTrunk.Load) })

	reflector := config.Node.Reflector()
	config.Logger.Info("serving a pod", "pod", config.Node.Pod().Name, "reflector", reflector.Name)
	endpoint.Maintain(running, reflector, pki.Reflector, wire.EdgeProtocol, config.Logger, func(conn *session.Conn) error {
		up, down := context.WithCancel(running)
		defer down()
		hasTrunk.Store(true)
		defer hasTrunk.Store(false)
		go describeSelf(up, config.Node, conn)
		return hosts.trunk.Serve(conn)
	})
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(running)
}

// askForRosters asks the control servers in turn while the edge has no trunk. A reflector that has been removed may never say so.
func askForRosters(ctx context.Context, config Config, dialer session.Dialer, hasTrunk func() bool) {
	const every = 2 * time.Second
	for turn := int(config.Node.ID); ; turn++ {
		select {
		case <-time.After(every):
		case <-ctx.Done():
			return
		}
		known, _ := config.Node.Roster()
		if hasTrunk() || len(known.Controls) == 0 {
			continue
		}
		if members, _, err := renew.AskRoster(ctx, dialer, known.Controls[turn%len(known.Controls)]); err == nil {
			config.Node.OfferAhead(members, config.Logger)
		}
	}
}

// describeSelf tells the reflector the edge's release, and when its certificate ends, whenever that changes.
func describeSelf(ctx context.Context, self *node.Dir, conn *session.Conn) {
	var told time.Time
	for {
		if ends := self.Expires(); !ends.Equal(told) {
			told = ends
			conn.Send(&wire.EdgeReport{Edges: []wire.EdgeState{{Expires: uint64(ends.Unix()), Release: wire.OwnRelease(settings.Version())}}})
		}
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return
		}
	}
}

// offer gives the node a roster or a pod from the reflector. The trunk does not wait for the disk.
func offer(config Config, m wire.Message, tasks *sync.WaitGroup, stop context.CancelCauseFunc) error {
	switch m := m.(type) {
	case *wire.Pods: // only the version of a list that lacks this edge. It has no signature, so nothing is saved
		if m.Version > config.Node.Pod().Version {
			stop(removed(config.Node))
		}
	case *wire.Roster:
		config.Node.OfferAhead(m.Roster, config.Logger)
	case *wire.Pod:
		tasks.Go(func() {
			if err := config.Node.OfferPod(m.Pod); err != nil {
				config.Logger.Error("cannot take or save the newer list of the pod's hosts", "error", err)
			}
		})
	default:
		return fmt.Errorf("an edge takes no %T", m)
	}
	return nil
}

// awaitRemoval returns an error once the edge or its reflector has left the cluster, and nil when ctx ends.
func awaitRemoval(ctx context.Context, self *node.Dir) error {
	for {
		pods, podsChanged := self.Pods()
		members, rosterChanged := self.Roster()
		if _, _, listed := pods.FindEdge(self.Name); !listed || members.Removed(self.Reflector().Name) {
			return removed(self)
		}
		select {
		case <-podsChanged:
		case <-rosterChanged:
		case <-ctx.Done():
			return nil
		}
	}
}

func removed(self *node.Dir) error {
	return fmt.Errorf("%s or its reflector has been %w: to use this machine again, delete its node directory, and join it afresh", self.Name, node.ErrRemoved)
}
