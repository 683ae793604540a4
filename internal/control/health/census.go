package health

import (
	"context"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// AnswerLimit is how long a member has to answer a question about itself. A frozen one costs a request this much.
	AnswerLimit = 750 * time.Millisecond
	// renewalMargin is how near its end a certificate is a problem, unless certificates are short-lived.
	renewalMargin = 30 * 24 * time.Hour
)

// A census is the state of every host. It takes one question to each
// reflector, and none to any host.
type census struct {
	now, soon  time.Time
	due        route.Seq
	reflectors map[string]*wire.Answer // of those that answered; each has a Condition
	list       *hostList
	hosts      []diagnosis.Host // all but the calm ones, in order of id
	calm       diagnosis.CalmHosts
	inKernel   bool // some host forwards VMs' packets
}

// HostStates returns the state of every host, from a census that is shared as a Report is.
// A caller that has the list of hosts with a tag gets only the hosts that are not current.
func (ch *Checker) HostStates(knownList string) api.Fleet {
	c := ch.latestCensus()
	states := api.Fleet{Seq: uint64(ch.machine.Seq()), Counts: diagnosis.Count(c.hosts, c.calm), List: c.list.tag}
	if knownList == c.list.tag {
		states.Partial = true
		states.Names, states.IDs, states.States = []string{}, []uint32{}, []string{}
		for _, h := range c.hosts {
			if h.State != api.Current {
				states.Names = append(states.Names, h.Name)
				states.IDs = append(states.IDs, h.ID)
				states.States = append(states.States, h.State)
			}
		}
		return states
	}
	states.Names = c.list.names
	states.IDs = c.list.ids
	states.States = slices.Repeat([]string{api.Current}, len(c.list.ids))
	for _, h := range c.hosts {
		i, _ := slices.BinarySearch(c.list.ids, h.ID)
		states.States[i] = h.State
	}
	return states
}

// latestCensus takes a census, unless the fleet is so large that the last one must do for a little longer.
// So however often it is asked, a server looks at no more hosts a second than it would in a fleet of 4,096.
func (ch *Checker) latestCensus() census {
	return ch.census.getWithin(ch.censusLife(), ch.takeCensus)
}

func (ch *Checker) censusLife() time.Duration {
	const smallFleet = 4096
	return max(RestBetweenRuns*time.Duration(ch.machine.Counts().Hosts)/smallFleet-RestBetweenRuns, 0)
}

func (ch *Checker) takeCensus() census {
	ctx, cancel := context.WithTimeout(context.Background(), AnswerLimit)
	defer cancel()
	c := census{now: time.Now()}
	c.due = ch.seqTimes.due(c.now)
	c.soon = c.now.Add(min(renewalMargin, ch.node.Credentials.Expires().Sub(ch.node.RenewAt())/2))
	c.reflectors = ch.fleet.AskReflectors(ctx, wire.Query{Due: c.due, Soon: uint64(c.soon.Unix())})

	var differing, repaired, owing, standIns route.HostSet
	expires := map[route.HostID]time.Time{}
	for name, a := range c.reflectors {
		if a.Condition == nil {
			delete(c.reflectors, name)
			continue
		}
		differing.AddAll(a.Condition.Differing)
		repaired.AddAll(a.Condition.Repaired)
		owing.AddAll(a.Condition.Owing)
		standIns.AddAll(a.Condition.StandIns)
		c.inKernel = c.inKernel || a.Condition.KernelHosts > 0
		for _, e := range a.Condition.Expiring {
			expires[e.Host] = time.Unix(int64(e.At), 0)
		}
	}

	c.list = ch.hostList.get(ch.machine)
	var drained route.HostSet
	ch.machine.Read(func(state *intent.State) { drained = state.Drained() })
	checks := ch.fleet.SelfChecks()
	noGuard := ch.fleet.WithoutGuard()
	// Most hosts have nothing to be said of them, and are only counted.
	notable := slices.Clone(differing)
	for _, set := range []route.HostSet{repaired, owing, drained, noGuard} {
		notable.AddAll(set)
	}
	for id := range expires {
		notable.Add(id)
	}
	for id := range checks {
		notable.Add(id)
	}

	var calm releaseCounts
	var settled []route.Seq // what each of c.hosts has settled
	ch.fleet.Census(c.list.ids, c.due, func(i int, s fleet.Standing) {
		id := route.HostID(c.list.ids[i])
		// A lab has only stand-ins, and a finding names no more than so many.
		namesStandIn := standIns.Has(id) && (c.inKernel || len(c.hosts) < diagnosis.MostNodes)
		if s.State == api.Current && !notable.Has(id) && !namesStandIn {
			calm.add(s.Release)
			if standIns.Has(id) {
				c.calm.StandIns++
			}
			return
		}
		h := diagnosis.Host{State: s.State, Owing: owing.Has(id), Repaired: repaired.Has(id), Expires: expires[id], StandIn: standIns.Has(id)}
		if differing.Has(id) && s.State != api.Down && s.State != api.Headless {
			h.State = api.Differs
		} else if s.State == api.Behind {
			h.Owed = s.Report.Cursor >= c.due
		}
		if s.State != api.Current && s.State != api.Behind && s.Unneeded {
			h = diagnosis.Host{State: api.Drained}
		}
		h.Name = c.list.names[i]
		h.ID = uint32(id)
		h.Drained = drained.Has(id)
		h.Program = fleet.DescribeRelease(s.Release)
		h.Fault = checks[id].Fault
		h.NoGuard = noGuard.Has(id)
		c.hosts = append(c.hosts, h)
		settled = append(settled, s.Report.Settled)
	})
	c.calm.ByRelease = calm.described()

	for i, h := range c.hosts {
		if h.State == api.Behind {
			c.hosts[i].Lag = ch.seqTimes.lag(settled[i], c.now)
		}
	}
	ch.machine.Read(func(state *intent.State) {
		for i, h := range c.hosts {
			if h.State == api.Down || h.State == api.Headless || h.StandIn && c.inKernel {
				c.hosts[i].VMs = state.CountVMsOn(route.HostID(h.ID))
			}
			pairs := checks[route.HostID(h.ID)].Pairs
			for _, peer := range pairs.Unreached {
				c.hosts[i].Unreached = append(c.hosts[i].Unreached, state.HostName(peer))
			}
			for _, peer := range pairs.OnlySmall {
				c.hosts[i].OnlySmall = append(c.hosts[i].OnlySmall, state.HostName(peer))
			}
		}
	})
	return c
}

// releaseCounts counts hosts by release. Neighbours mostly run the same one, so it counts runs of them.
type releaseCounts struct {
	counts map[api.Program]int
	last   wire.Release
	run    int
}

func (r *releaseCounts) add(release wire.Release) {
	if release != r.last {
		r.described()
		r.last = release
	}
	r.run++
}

// described ends the run, and returns the counts so far.
func (r *releaseCounts) described() map[api.Program]int {
	if r.counts == nil {
		r.counts = map[api.Program]int{}
	}
	r.counts[fleet.DescribeRelease(r.last)] += r.run
	r.run = 0
	return r.counts
}
