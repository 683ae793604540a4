package lab

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/internal/input"
	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
)

// Ports. The hosts of one machine take two each, counting up from hostPort.
const (
	hostPort      = 4790 // packets, and on the next port, probes
	apiPort       = 7400
	controlPort   = 7401
	reflectorPort = 7410
	metricsPort   = 7411
	// portLimit keeps every port well clear of those that Linux gives to dialers.
	portLimit = 16384
)

// A Plan says which node runs on which machine, and holds every secret of the
// lab. Each machine starts its own Share of it, and a client then Joins them.
// A lab on one machine is the plan in which every node has a loopback address
// for its machine.
type Plan struct {
	Token        string        `json:"token"`
	ProbeKey     string        `json:"probe_key"`
	Authority    string        `json:"authority"`     // ca.pem
	AuthorityKey string        `json:"authority_key"` // installed only with control servers
	Timeline     int           `json:"timeline,omitempty"`
	ReleaseAfter time.Duration `json:"release_after,omitempty"`
	ShareBits    int           `json:"share_bits,omitempty"`
	Nodes        []*Placement  `json:"nodes"` // in the order of Lab.Nodes
}

// A Placement is one node of a Plan.
type Placement struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	ID      int    `json:"id"`
	Machine string `json:"machine"` // a name or an IP address
	Port    int    `json:"port"`    // where other nodes reach it
	Cert    string `json:"cert"`
	Key     string `json:"key"`

	// These are for a lab on one machine, whose plan is never saved.
	pretend bool // Machine is one of the real machine's addresses
	linux   bool // it is a host with the Linux data plane
}

// NewPlan gives the first machines to the control servers and the next to the
// reflectors, one each, and spreads the hosts evenly over the rest. Neighbouring
// hosts share a machine, so that a range of them is like a rack. It looks up no
// names: only the machines themselves need to know each other.
func NewPlan(options Options, machines []string) (*Plan, error) {
	if err := options.complete(); err != nil {
		return nil, err
	}
	servers := options.Controls + options.Reflectors
	if len(machines) <= servers {
		return nil, fmt.Errorf("name at least %d machines: one for each control server and reflector, and one or more for the hosts", servers+1)
	}
	for i, machine := range machines {
		if machine == "" || strings.ContainsAny(machine, ":,= \t") {
			return nil, fmt.Errorf("%q cannot be a machine; give a host name or an IPv4 address, without a port", machine)
		} else if slices.Contains(machines[:i], machine) {
			return nil, fmt.Errorf("the machine %s is named twice", machine)
		}
	}
	forHosts := machines[servers:]
	if most := (portLimit - hostPort) / 2; options.Hosts > most*len(forHosts) {
		return nil, fmt.Errorf("a machine has ports for %d hosts; name more machines", most)
	}
	return makePlan(options, func(role string, id int) string {
		switch role {
		case Control:
			return machines[id-1]
		case Reflector:
			return machines[options.Controls+id-1]
		}
		return forHosts[(id-1)*len(forHosts)/options.Hosts]
	})
}

func makePlan(options Options, machineOf func(role string, id int) string) (*Plan, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	probeKey := make([]byte, 32)
	rand.Read(probeKey)
	p := &Plan{
		Token: rand.Text(), ProbeKey: hex.EncodeToString(probeKey), Authority: string(authority.PEM()), AuthorityKey: string(authority.KeyPEM()),
		Timeline: options.Timeline, ReleaseAfter: options.ReleaseAfter, ShareBits: options.ShareBits,
	}
	placed := make(map[string]int) // nodes so far, by machine
	place := func(role string, count, firstPort int) {
		for id := 1; id <= count; id++ {
			machine := machineOf(role, id)
			p.Nodes = append(p.Nodes, &Placement{
				Name: role + "-" + strconv.Itoa(id), Role: role, ID: id,
				Machine: machine, Port: firstPort + 2*placed[machine],
			})
			placed[machine]++
		}
	}
	place(Control, options.Controls, controlPort)
	place(Reflector, options.Reflectors, reflectorPort)
	place(Host, options.Hosts, hostPort)
	return p, inParallel(p.Nodes, func(node *Placement) error { return node.certify(authority) })
}

func (n *Placement) certify(authority *pki.Authority) error {
	credentials, err := authority.Issue(pki.Identity{Role: pki.Role(n.Role), Name: n.Name, ID: uint32(n.ID)}, n.Machine)
	if err != nil {
		return err
	}
	files := credentials.Files()
	n.Cert, n.Key = string(files[pki.CertificateFile]), string(files[pki.KeyFile])
	return nil
}

// ReadPlan reads what Save wrote.
func ReadPlan(path string) (*Plan, error) {
	data, err := input.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; write a plan with 'perch lab plan', and copy it to every machine", err)
	}
	p := new(Plan)
	if json.Unmarshal(data, p) != nil || p.Authority == "" || len(p.Nodes) == 0 {
		return nil, fmt.Errorf("%s is not a plan; write one with 'perch lab plan'", path)
	}
	return p, nil
}

// Save writes the whole plan as one file.
func (p *Plan) Save(path string) error { return writeJSON(path, p) }

// A Share is the nodes of one machine.
type Share struct {
	Machine string `json:"machine"`
	Nodes   string `json:"nodes"` // as Select takes them
}

// Shares says what runs on each machine.
func (p *Plan) Shares() []Share {
	var shares []Share
	var first *Placement
	for _, node := range p.Nodes {
		if first == nil || node.Machine != first.Machine {
			first = node
			shares = append(shares, Share{node.Machine, node.Name})
		} else {
			shares[len(shares)-1].Nodes = first.Name + ".." + node.Name
		}
	}
	return shares
}

// roster returns the plan's control servers and reflectors, as the cluster's first roster.
func (p *Plan) roster() roster.Roster {
	r := roster.Roster{Version: 1}
	for _, n := range p.Nodes {
		m := roster.Member{Name: n.Name, ID: uint32(n.ID), Addr: hostAndPort(n.Machine, n.Port)}
		switch n.Role {
		case Control:
			m.API = hostAndPort(n.Machine, apiPort)
			r.Controls = append(r.Controls, m)
		case Reflector:
			r.Reflectors = append(r.Reflectors, m)
		}
	}
	return r
}

// listen returns where the node listens for a port. A machine's name may stand
// for any of its addresses, so that is on all. But a loopback address is only a
// pretend machine, and shares the real one's ports with the others.
func (n *Placement) listen(port int) string {
	if ip, err := netip.ParseAddr(n.Machine); n.pretend || err == nil && ip.IsLoopback() {
		return hostAndPort(n.Machine, port)
	}
	return hostAndPort("0.0.0.0", port)
}

func hostAndPort(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }

// complete fills in the defaults, and checks the size of the lab.
func (o *Options) complete() error {
	o.Controls, o.Reflectors = cmp.Or(o.Controls, 3), cmp.Or(o.Reflectors, 3)
	if o.Dataplane == Linux {
		o.LinuxHosts = cmp.Or(o.LinuxHosts, o.Hosts)
	}
	switch {
	case o.Dataplane != "" && o.Dataplane != UDP && o.Dataplane != Linux:
		return fmt.Errorf("a data plane cannot be %q; use udp or linux", o.Dataplane)
	case o.Hosts < 1 || o.Hosts > mostHosts:
		return fmt.Errorf("a lab has from 1 to %d hosts, not %d", mostHosts, o.Hosts)
	case o.LinuxHosts != 0 && o.Dataplane != Linux:
		return errors.New("a lab with Linux hosts needs the Linux data plane; add --dataplane linux")
	case o.LinuxHosts < 0 || o.LinuxHosts > o.Hosts:
		return fmt.Errorf("a lab of %d hosts cannot have %d Linux hosts", o.Hosts, o.LinuxHosts)
	case o.Controls != 1 && o.Controls != 3 && o.Controls != 5:
		return fmt.Errorf("a lab has 1, 3 or 5 control servers, not %d", o.Controls)
	case o.Reflectors < 1 || o.Reflectors > 5:
		return fmt.Errorf("a lab has from 1 to 5 reflectors, not %d", o.Reflectors)
	}
	return nil
}
