// Package hypervisor is the hardware of a lab with the Linux data plane: the
// network between the hosts, and whatever runs the VMs.
//
// A VM is a network namespace with a veth. The hypervisor learns where each VM
// should be as any client of the API would, and keeps a port that leads to that
// veth in that host's namespace. The rest is the agents' work.
//
// It runs as a process of its own, which alone holds the namespaces, so they
// end with it. Others reach it through a Client.
package hypervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"sync"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/harness/lab/netns"
)

// Config describes the lab to a hypervisor.
type Config struct {
	Dir      string       // for the socket and the journal of ports
	Underlay netip.Prefix // a /16
	Nodes    []Node
	API      *api.Client
	Servers  int // how many the client knows
	Logger   *slog.Logger
}

// A Node is a process of the lab that needs an address.
type Node struct {
	Name    string
	Address netip.Addr
	RunsVMs bool // it has a namespace of its own; the others share one
}

// mostChanging is how many ports change at once. The kernel does most of that work
// under one lock, so more would only be threads that wait.
const mostChanging = 32

type hypervisor struct {
	Config
	network *network
	journal *journal
	turns   chan struct{} // holds a token for each port that is being changed
	tending sync.WaitGroup

	mu sync.Mutex
	// vms holds, by TENANT/VM, the running VMs that have been on a host with a
	// namespace. The others cost nothing, however many they are.
	vms  map[string]*vm
	held map[string]bool // by TENANT/VM, running or not
}

// Run builds the network, and runs the VMs until ctx ends. Then it kills
// whatever still runs in its namespaces, and removes everything.
func Run(ctx context.Context, config Config) (err error) {
	h := &hypervisor{Config: config, turns: make(chan struct{}, mostChanging), vms: make(map[string]*vm), held: make(map[string]bool)}
	if h.journal, err = createJournal(config.Dir); err != nil {
		return err
	}
	defer h.journal.close()
	if h.network, err = buildNetwork(config); err != nil {
		return fmt.Errorf("building the lab's network: %w", err)
	}
	defer func() { err = errors.Join(err, h.dismantle()) }()

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.tending.Go(func() { h.follow(ctx) })
	return h.serve(ctx)
}

// dismantle leaves the ports to the kernel, which removes a namespace's
// devices all together, far sooner than it would one by one.
func (h *hypervisor) dismantle() error {
	h.tending.Wait()
	h.mu.Lock()
	defer h.mu.Unlock()
	namespaces := h.network.namespaces()
	for _, v := range h.vms {
		if v.guest != nil {
			namespaces = append(namespaces, v.guest)
		}
	}
	netns.Evict(namespaces...)
	for _, n := range namespaces {
		n.Close()
	}
	return RemoveUplink(h.Underlay, h.Dir)
}
