package kernel

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// Read returns all that is ours in the kernel.
func (k *Kernel) Read() (*mirror.State, error) {
	k.watch.drifted.Store(false)
	s, err := k.read()
	if err != nil {
		return nil, fmt.Errorf("reading the kernel: %w", err)
	}
	s.Exposed = !k.inCharge && (s.Exposed || k.upgrading || !k.filterIntact())
	return s, nil
}

func (k *Kernel) read() (s *mirror.State, err error) {
	s = mirror.NewState()
	if err := errors.Join(k.readPorts(s), k.filter.discard()); err != nil { // ports first, as only they yield
		return nil, err
	}
	if s.Peers, err = k.filter.peers(); err != nil {
		return nil, err
	}
	return s, errors.Join(k.readPeerIDs(s), k.readTables(s), k.readDHCP(s), k.readIPv6(s), k.readPrefixes(s), k.policies.read(s))
}

func (k *Kernel) readPorts(s *mirror.State) error {
	if _, err := k.readWired(); err != nil { // for listPorts
		return err
	}
	ports, err := k.listPorts()
	if err != nil {
		return err
	}
	guarded := map[route.Port]bool{}
	for p, d := range ports {
		s.Ports[p] = d.usable()
		guarded[p] = k.guarded[p].device == d.index || k.hasAnAgentsProgram(d.index)
		s.Exposed = s.Exposed || !guarded[p]
	}
	wired, err := k.readWired() // after the last yield
	if err != nil {
		return err
	}
	for _, p := range wired {
		there := ports[p.Port].index == p.device
		s.Wirings[p.Wiring] = there && s.Ports[p.Port] && guarded[p.Port] && k.locals.entries[p.local()] == p.device
		s.Exposed = s.Exposed || !there
		if p.groups != 0 {
			s.PortGroups[p.Wiring] = p.groups
		}
	}
	return nil
}

// Counters is what the program has counted.
type Counters struct {
	Ports map[route.Port]forward.Counters // the wired ones, by the names of their devices
	Host  forward.Counters                // has only drops: of what came from the tunnel, or from a port that is not wired
	MTU   int                             // the largest packet that a VM can send to every other host
}

// Counters may be called from any goroutine, until Close.
func (k *Kernel) Counters() (Counters, error) {
	c := Counters{Ports: map[route.Port]forward.Counters{}}
	var settings forward.Settings
	ports, err := k.ports.all()
	for _, p := range ports {
		c.Ports[p.Name] = p.Counters
	}
	err = errors.Join(err, k.maps.Host.Lookup(uint32(0), &c.Host), k.maps.Settings.Lookup(uint32(0), &settings))
	c.MTU = int(settings.LeastMTU)
	return c, err
}

// An Inspection is what the kernel holds, and what it has counted.
type Inspection struct {
	State *mirror.State
	Counters
	Flows map[route.Port]int // that each port has
}

// ErrNoProgram is what Inspect says of a kernel in which no agent of this release has run.
var ErrNoProgram = errors.New("no device here has Perch's eBPF program: start the agent")

// Inspect changes nothing, and works beside an agent or without one. It does not stop
// an agent meanwhile, so what changes during the reading may be there or not.
func Inspect() (*Inspection, error) {
	k, err := connectAlone()
	if err != nil {
		return nil, err
	}
	defer k.Close()
	if !k.filled {
		return nil, ErrNoProgram
	}
	state, err := k.read()
	if err != nil {
		return nil, err
	}
	counters, err := k.Counters()
	flows, failed := k.flows.Count()
	return &Inspection{state, counters, flows}, errors.Join(err, failed)
}

// connectAlone is for a command that is no agent, and needs no address.
func connectAlone() (*Kernel, error) {
	k, err := connect(Config{Listen: netip.AddrPortFrom(netip.IPv4Unspecified(), 0)})
	if err != nil {
		return nil, err
	}
	for _, step := range []func() error{k.filter.permitted, checkBPF, k.openMaps} {
		if err := step(); err != nil {
			return nil, errors.Join(err, k.Close())
		}
	}
	return k, nil
}
