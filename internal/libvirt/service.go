// Package libvirt keeps Perch in step with the libvirt domains of one host. It starts, moves and parks
// all of a domain's interfaces together. It only reads from libvirt. plan.go says when it may take a VM.
package libvirt

import (
	"context"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/kestrel-mobile/perch/internal/node"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// DefaultSocket is libvirt's read-only socket, which any user may open.
const DefaultSocket = "/run/libvirt/libvirt-sock-ro"

// checkInterval is how often the service looks at the agent's files, or for a libvirt that is away.
const checkInterval = time.Second

// Config says which host, and which libvirt.
type Config struct {
	Node   *node.Dir // the host's, whose agent keeps the roster in it current
	Token  string
	Socket string
	Logger *slog.Logger
}

// A machine is what the followers of one host share.
type machine struct {
	host    string
	nodeDir string
	boot    string // the id of this boot
	cluster cluster
	memory  *memory
	link    func(port string) (link, error)
	now     func() time.Duration // since the boot

	list atomic.Pointer[node.HostVMs] // the agent's latest; replaced only when it has changed
}

func (m *machine) lastList(epoch route.Epoch) node.HostVMs { return node.ReadHostVMs(m.nodeDir, epoch) }

func (m *machine) followList(epoch route.Epoch) {
	if list, old := m.lastList(epoch), m.list.Load(); old == nil || list.Through != old.Through {
		m.list.Store(&list)
	}
}

type service struct {
	Config
	machine  *machine
	controls *controls
	compared bool // all domains have been compared since this process began
}

// Run follows libvirt until ctx ends. It outlasts restarts of libvirt, and any outage of the cluster.
func Run(ctx context.Context, cfg Config) error {
	s := &service{Config: cfg, controls: &controls{nodeDir: cfg.Node.Path, token: cfg.Token}}
	s.machine = &machine{host: cfg.Node.Name, nodeDir: cfg.Node.Path, boot: node.BootID(), cluster: s.controls, link: linkNamed, now: node.SinceBoot,
		memory: openMemory(filepath.Join(cfg.Node.Path, node.LibvirtDir), cfg.Logger)}
	if _, err := s.followAgent(); err != nil {
		return err
	}
	defer func() { s.controls.current.Load().Close() }()
	var lastFailure string
	for {
		err := s.followLibvirt(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err.Error() != lastFailure {
			s.Logger.Warn("no connection to libvirt; still trying", "socket", s.Socket, "error", err)
		}
		lastFailure = err.Error()
		select {
		case <-time.After(checkInterval):
		case <-ctx.Done():
		}
	}
}

// followAgent reads the files that the agent keeps, and reports whether a new epoch has begun.
func (s *service) followAgent() (newEpoch bool, err error) {
	if newEpoch, err = s.controls.followRoster(); err == nil {
		s.machine.followList(s.controls.epoch())
	}
	return newEpoch, err
}
