package health

import (
	"context"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/fleet"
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
	hosts      []diagnosis.Host        // in order of id
	inKernel   bool                    // some host forwards VMs' packets
}

// HostStates returns the state of every host, from a census that is shared as a Report is.
func (ch *Checker) HostStates() api.Fleet {
	hosts := ch.census.get(ch.takeCensus).hosts
	states := api.Fleet{
		Seq: uint64(ch.machine.Seq()), Counts: diagnosis.Count(hosts),
		Names: make([]string, len(hosts)), IDs: make([]uint32, len(hosts)), States: make([]string, len(hosts)),
	}
	for i, h := range hosts {
		states.Names[i], states.IDs[i], states.States[i] = h.Name, h.ID, h.State
	}
	return states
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

	registered := ch.machine.Registrations()
	checks := ch.fleet.SelfChecks()
	c.hosts = make([]diagnosis.Host, len(registered))
	for i, r := range registered {
		id := route.HostID(r.ID)
		state, report := ch.fleet.Progress(id, c.due)
		h := diagnosis.Host{Name: r.Name, ID: r.ID, State: state, Owing: owing.Has(id), Repaired: repaired.Has(id), Expires: expires[id], StandIn: standIns.Has(id)}
		if differing.Has(id) && state != api.Down && state != api.Headless {
			h.State = api.Differs
		} else if state == api.Behind {
			h.Lag, h.Owed = ch.seqTimes.lag(report.Settled, c.now), report.Cursor >= c.due
		}
		if state != api.Current && state != api.Behind && ch.fleet.IsDrainedAndEmpty(id) {
			h = diagnosis.Host{Name: r.Name, ID: r.ID, State: api.Drained}
		}
		h.Drained = r.Drained
		release, _ := ch.fleet.HostRelease(id)
		h.Program = fleet.DescribeRelease(release.Release)
		h.Fault = checks[id].Fault
		c.hosts[i] = h
	}
	return c
}
