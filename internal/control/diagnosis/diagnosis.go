// Package diagnosis turns what a control server has gathered into findings: what
// is wrong, and what to do about it. It does no I/O. docs/troubleshooting.md
// lists the findings by code.
package diagnosis

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/level"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// Promise is how long a change may take to reach a host. Whoever lacks an older
// one is behind. A cursor that no route comes with needs two keepalives and a
// report to be seen, which is well within it.
const Promise = 3 * time.Second

// Cluster is the facts about a cluster, as one control server has them.
type Cluster struct {
	Status     api.Status
	Level      level.Level
	Controls   []api.ControlHealth
	Reflectors []api.ReflectorHealth
	Joining    []string // members that do not count yet, and are in neither list
	// AwaitsConsent has those of Joining that count only after an override.
	AwaitsConsent []string
	Hostless      []string // reflectors that no host has reached for some time, although hosts reach another
	Pods          []api.Pod
	FallingBack   []string // the pods that have had hosts on fallback for longer than a move to edges takes
	Hosts         []Host   // all but the calm ones, in order of id
	Calm          CalmHosts

	MissingPorts []MissingPort // of VMs placed longer ago than Promise
	LostCarrier  []MissingPort // likewise: ports that are there, and no longer have anything at the other end
	NoCarrierYet []MissingPort // and those that never had

	Now  time.Time
	Soon time.Time // a certificate that ends before this should have been renewed
}

// CalmHosts counts the hosts that are current, and that no finding would name.
type CalmHosts struct {
	ByRelease map[api.Program]int
	StandIns  int
}

func (calm CalmHosts) count() (n int) {
	for _, hosts := range calm.ByRelease {
		n += hosts
	}
	return n
}

func (c Cluster) fleetSize() int { return len(c.Hosts) + c.Calm.count() }

// MostNodes bounds the nodes that one finding lists, however large the fleet.
const MostNodes = 4096

// Host is the facts about a host.
type Host struct {
	Name  string
	ID    uint32
	State string
	Lag   time.Duration // if it is behind: the age of the oldest change that it lacks
	VMs   int           // if it is down, or a stand-in among hosts that forward in the kernel

	Program api.Program
	Fault   wire.Fault // by its own check
	NoGuard bool       // see wire.Ports.NoGuard
	// Unreached and OnlySmall are the names of the hosts in its wire.PairFaults.
	Unreached, OnlySmall []string

	Drained  bool      // it takes no VMs. Its State says so only once it is also empty and off
	Owed     bool      // it is behind only for want of announcements
	Owing    bool      // it has not announced a VM that it was given
	Repaired bool      // its table differed not long ago
	StandIn  bool      // it forwards only probes
	Expires  time.Time // zero unless that is before Soon
}

// Health judges a cluster.
func Health(c Cluster) api.Health {
	r := newReport()
	// Causes come before what they cause.
	r.rollback(c)
	r.majority(c)
	r.feed(c)
	r.stalledWitnesses(c)
	judgeHosts := c.Status.Rollback == nil // or they are measured against the wrong history
	if judgeHosts {
		r.fleet(c.withoutDrained())
	}
	r.tooOld(c)
	r.controls(c)
	r.reflectors(c)
	r.witnesses(c)
	r.joining(c)
	r.links(c)
	r.pods(c)
	if judgeHosts {
		r.hosts(c.withoutDrained())
	}
	r.standIns(c)
	r.hostFaults(c)
	r.missingGuards(c)
	r.missingPorts(c.MissingPorts)
	noCarrier(r.problem, c.LostCarrier)
	noCarrier(r.note, c.NoCarrierYet)
	r.certificates(c)
	r.redundancy(c)
	r.drainedHosts(c)
	releases := c.releases()
	r.upgrade(c, releases)

	h := api.Health{
		Verdict: api.Healthy, Problems: r.problems, Notes: r.notes,
		Controls: c.Controls, Reflectors: c.Reflectors, Pods: c.Pods, Hosts: Count(c.Hosts, c.Calm), Status: c.Status,
		StandIns: len(c.standIns()) + c.Calm.StandIns, Level: int(c.Level), Releases: releases,
	}
	if r.failing {
		h.Verdict = api.Failing
	} else if len(r.problems) > 0 {
		h.Verdict = api.Degraded
	}
	return h
}

// Count counts hosts by state.
func Count(hosts []Host, calm CalmHosts) (n api.FleetCounts) {
	n.Current = calm.count()
	counters := map[string]*int{api.Current: &n.Current, api.Behind: &n.Behind, api.Differs: &n.Differs,
		api.Headless: &n.Headless, api.Down: &n.Down, api.Unknown: &n.Unknown, api.Drained: &n.Drained}
	for _, h := range hosts {
		*counters[h.State]++
	}
	return n
}

type report struct {
	problems, notes []api.Finding
	failing         bool
}

func newReport() *report { return &report{problems: []api.Finding{}, notes: []api.Finding{}} }

func finding(code, what, advice string, nodes []string) api.Finding {
	listed := min(len(nodes), MostNodes)
	return api.Finding{Code: code, What: what, Advice: advice, Nodes: append([]string{}, nodes[:listed]...), MoreNodes: len(nodes) - listed}
}

func (r *report) problem(code, what, advice string, nodes ...string) {
	r.problems = append(r.problems, finding(code, what, advice, nodes))
}

// failure is a problem that stops changes.
func (r *report) failure(code, what, advice string, nodes ...string) {
	r.problem(code, what, advice, nodes...)
	r.failing = true
}

func (r *report) note(code, what, advice string, nodes ...string) {
	r.notes = append(r.notes, finding(code, what, advice, nodes))
}

func (c Cluster) controlsIn(states ...string) (names []string) {
	for _, control := range c.Controls {
		if slices.Contains(states, control.State) {
			names = append(names, control.Name)
		}
	}
	return names
}

func (c Cluster) reflectorsIn(states ...string) (names []string) {
	for _, reflector := range c.Reflectors {
		if slices.Contains(states, reflector.State) {
			names = append(names, reflector.Name)
		}
	}
	return names
}

func (c Cluster) hostsWith(holds func(Host) bool) (names []string) {
	for _, h := range c.Hosts {
		if holds(h) {
			names = append(names, h.Name)
		}
	}
	return names
}
