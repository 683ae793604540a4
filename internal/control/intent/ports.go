package intent

import (
	"net"

	"github.com/google/btree"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// This file gives a new VM its port and its MAC. The port is the seq of the start, unless an admin
// names one: that of a guest which a restore has forgotten, or of a VM that has stopped.
//
// No two VMs have one port. And within an epoch a port never passes to another tenant: a host
// that has missed the stop of its last VM would wire the new guest into that VM's tenant.

// mostRetiredPorts bounds ports.retired, to which only named ports can add without end.
const mostRetiredPorts = 4_000_000

// ports knows which tenant has or had a port.
type ports struct {
	inUse map[route.Port]route.TenantID
	// lastStop has the ports of the stops and parks in the history. A port that this epoch
	// chose, and that is neither here nor in use, may have been any tenant's.
	lastStop map[route.Port]route.Seq
	// retired has the ports that this epoch did not choose, and whose VMs have stopped in it. Only this is saved.
	retired *btree.BTreeG[retiredPort]
}

type retiredPort struct {
	port   route.Port
	tenant route.TenantID
	at     instant // of the stop; zero if that was below level 12
	// awaitsLostVM is set if the VM was one of a backup's, and a VM that the restore has lost had the port after it.
	awaitsLostVM bool
}

func newPorts() ports {
	p := ports{inUse: map[route.Port]route.TenantID{}}
	p.beginEpoch()
	return p
}

// beginEpoch forgets the ports of stopped VMs: the history that was given up may have used them since.
func (p *ports) beginEpoch() {
	p.lastStop = map[route.Port]route.Seq{}
	p.retired = btree.NewG(treeDegree, func(a, b retiredPort) bool { return a.port < b.port })
}

// noteChange is told of each change that enters the history.
func (p *ports) noteChange(c route.Change) {
	if c.Port != 0 && c.To == 0 {
		p.lastStop[c.Port] = c.Seq
	}
}

// forgetChange is told of each change that leaves the history.
func (p *ports) forgetChange(c route.Change) {
	if p.lastStop[c.Port] == c.Seq {
		delete(p.lastStop, c.Port)
	}
}

// mayHaveChosen reports whether a port is the seq of a change of this epoch.
func (s *State) mayHaveChosen(port route.Port) bool {
	return route.Seq(port) <= s.Seq() && route.Seq(port).Epoch() == s.Epoch()
}

// retirePort is for a VM that stops.
func (s *State) retirePort(v vm) {
	if s.level >= level.L11 && !s.mayHaveChosen(v.Port) {
		s.ports.retired.ReplaceOrInsert(retiredPort{v.Port, v.Key.Tenant(), s.placingBy(Op{}).at, s.mayHaveLostSuccessor(v)})
	}
}

// skipNamedPorts passes over the seqs that an admin has named as ports ahead of time. A start would otherwise
// choose such a port again. A move needs it too: a reflector takes a VM whose seq is its port never to have moved.
func (s *State) skipNamedPorts() {
	for {
		port := route.Port(s.nextSeq())
		if s.ports.inUse[port] == 0 && !s.ports.retired.Has(retiredPort{port: port}) {
			return
		}
		s.emitEvent(skipped, 0)
	}
}

// namedPort returns the port that a start of a tenant's VM names, or zero if the name is empty.
func (s *State) namedPort(t *tenant, name string) (route.Port, *api.Problem) {
	if name == "" {
		return 0, nil
	}
	masked, _ := route.PortNamed(name)
	port := s.PortMask.Flip(masked)
	if user := s.ports.inUse[port]; user != 0 && s.ChecksTickets(s.author.Token) { // which is not to learn tenants' names
		return 0, conflict(api.CodePortTaken, "another VM has the port %s: have an admin stop that VM first", name)
	} else if user != 0 {
		return 0, conflict(api.CodePortTaken, "a VM of tenant %s has the port %s: check the name, or stop that VM first", s.tenantByID[user].name, name)
	}
	last, known := s.ports.retired.Get(retiredPort{port: port})
	if stop := s.ports.lastStop[port]; stop != 0 {
		last.tenant = s.history.at(uint64(stop)).Key.Tenant()
		known = true
	}
	const advice = "name only the mac, and give the device the name of the new port"
	switch {
	case known && last.tenant == t.ID:
		return port, nil
	case known:
		return 0, conflict(api.CodePortTaken, "the port %s was another tenant's, and a host that is behind could still wire it there: %s", name, advice)
	case s.mayHaveChosen(port):
		return 0, conflict(api.CodePortTaken, "the port %s may have been another tenant's, as none of the last %d changes stopped a VM with it: %s", name, s.historyLimit(), advice)
	case s.ports.retired.Len() >= mostRetiredPorts:
		return 0, conflict(api.CodeFull, "the cluster remembers the tenants of %d named ports, and has no room for more: %s", mostRetiredPorts, advice)
	}
	return port, nil
}

func checkPort(name string) *api.Problem {
	if _, ok := route.PortNamed(name); !ok && name != "" {
		return invalid("%.80q is not the name of a port: give one that Perch made, like perch-7ogep7pd6, or leave it out", name)
	}
	return nil
}

// parseMAC returns the address that a start names, or zero if the text is empty.
func parseMAC(text string) (route.MAC, *api.Problem) {
	if text == "" {
		return route.MAC{}, nil
	}
	parsed, err := net.ParseMAC(text)
	if err != nil || len(parsed) != len(route.MAC{}) {
		return route.MAC{}, invalid("%.80q is not a MAC address: write six pairs of hex digits, like 52:54:00:12:34:56, or leave it out", text)
	}
	var flaw string
	switch mac := route.MAC(parsed); {
	case mac == route.MAC{}:
		flaw = "is all zeros"
	case mac[0]&1 != 0:
		flaw = "is a multicast or broadcast address, as its first byte is odd"
	case mac == route.GatewayMAC:
		flaw = "belongs to every VM's gateway"
	default:
		return mac, nil
	}
	return route.MAC{}, invalid("a VM cannot have the MAC %s, which %s: give another, or leave it out", parsed, flaw)
}

func checkMAC(text string) *api.Problem {
	_, problem := parseMAC(text)
	return problem
}

// CanonicalMAC returns a usable MAC as answers spell it, and any other text as it is.
// So a repeat that spells the address differently is the same request.
func CanonicalMAC(text string) string {
	if mac, _ := parseMAC(text); mac != (route.MAC{}) {
		return mac.String()
	}
	return text
}

func (c *coder) mac(m *route.MAC) {
	named := *m != route.MAC{}
	if !c.since(level.L11, named) {
		return
	}
	c.bool(&named)
	if named && c.reading {
		copy(m[:], c.take(len(m)))
	} else if named {
		c.buf = append(c.buf, m[:]...)
	}
}

func (c *coder) started(seq *route.Seq) {
	if c.since(level.L11, *seq != 0) {
		number(c, seq)
	}
}

func (c *coder) retiredPort(p *retiredPort) {
	number(c, &p.port)
	number(c, &p.tenant)
	if c.since(level.L12, p.at != 0 || p.awaitsLostVM) {
		number(c, &p.at)
		c.bool(&p.awaitsLostVM)
	}
}
