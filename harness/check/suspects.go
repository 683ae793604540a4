package check

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-mobile/perch/harness/check/record"
	"github.com/kestrel-mobile/perch/harness/workload"
)

// faulted turns the probes on the hosts that a fault hit, and on each deadline that it starts.
func (a *aim) faulted(f record.Fault) {
	var hit []uint32
	for _, name := range slices.Concat(f.Nodes, f.From) {
		if strings.HasPrefix(name, "host-") {
			hit = append(hit, record.ID(name))
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	sample := []uint32{a.anyHost()}
	for _, i := range rand.Perm(len(hit))[:min(len(hit), suspectsKept/2)] {
		sample = append(sample, hit[i])
	}
	a.suspects = append(a.suspects, sample...)
	a.suspects = a.suspects[max(0, len(a.suspects)-suspectsKept):]

	if f.Op == workload.Cut || f.Op == workload.Kill || f.Op == workload.Pause {
		a.followUp(f)
	}
	switch f.Op {
	case workload.Kill:
		for _, h := range hit {
			a.dead[h] = true
		}
		if len(hit) > 0 {
			a.later(10*time.Second, func() (shots []shot) {
				for from := range a.hosts {
					shots = append(shots, a.pick(uint32(from+1), a.hosted[hit[rand.N(len(hit))]].targets))
				}
				return shots
			})
		}
	case workload.Restart:
		for _, h := range hit {
			a.dead[h] = false
		}
		a.repaired(10*time.Second, hit)
	case workload.Cut:
		a.cutOff = append(a.cutOff, hit...)
	case workload.Heal:
		slices.Sort(a.cutOff)
		a.repaired(deadline, slices.Compact(a.cutOff))
		a.cutOff = nil
	case workload.Resume:
		a.repaired(deadline, hit)
	}
}

// stalled probes from and to every host, the moment that it must have caught up after a stall of the machine.
func (a *aim) stalled(end time.Time) {
	hosts := make([]uint32, a.hosts)
	for i := range hosts {
		hosts[i] = uint32(i + 1)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.repaired(time.Until(end.Add(deadline)), hosts)
}

// followUp asks some hosts about the latest changes the moment that a fault is in
// force, and again later. If it took their last reflector, the first answers are
// what they last did, and they must keep to that. The caller holds a.mu.
func (a *aim) followUp(f record.Fault) {
	var hosts []uint32
	for _, name := range f.Nodes {
		if f.Op == workload.Cut && strings.HasPrefix(name, "host-") {
			hosts = append(hosts, record.ID(name))
		}
	}
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	for len(hosts) < followUpHosts {
		hosts = append(hosts, a.anyHost())
	}
	var shots []shot
	for age := range min(followUpChanges, len(a.recent.targets)) {
		change := a.recent.targets[(a.recent.added-1-age)%len(a.recent.targets)]
		for _, h := range hosts[:followUpHosts] {
			shots = append(shots, shot{h, change})
		}
	}
	for _, wait := range []time.Duration{0, time.Second, deadline + time.Second} {
		time.AfterFunc(wait, func() { a.fire(shots) })
	}
}

// repaired probes from and to each of the hosts, the moment that it must have caught up.
func (a *aim) repaired(after time.Duration, hosts []uint32) {
	a.hotUntil = time.Now().Add(time.Second)
	a.later(after, func() (shots []shot) {
		for range max(1, 200/max(1, len(hosts))) {
			for _, h := range hosts {
				shots = append(shots, a.pick(h, a.recent.targets), a.pick(h, a.hosted[h].targets), a.pick(a.anyHost(), a.hosted[h].targets))
			}
		}
		return shots
	})
}

// later fires the shots that choose returns. It calls choose with a.mu held.
func (a *aim) later(wait time.Duration, choose func() []shot) {
	time.AfterFunc(wait, func() {
		a.mu.Lock()
		shots := choose()
		a.mu.Unlock()
		a.fire(shots)
	})
}
