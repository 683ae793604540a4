package control

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/diagnosis"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

const (
	// answerLimit is how long a member has to speak for itself. A frozen one costs a request this much.
	answerLimit = 750 * time.Millisecond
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

func (s *server) takeCensus() census {
	ctx, cancel := context.WithTimeout(context.Background(), answerLimit)
	defer cancel()
	c, self := census{now: time.Now()}, s.cfg.Node
	c.due, c.soon = s.ages.due(c.now), c.now.Add(min(renewalMargin, self.Credentials.Expires().Sub(self.RenewAt())/2))
	c.reflectors = s.fleet.askReflectors(ctx, wire.Query{Due: c.due, Soon: uint64(c.soon.Unix())})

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

	registered := s.registrations()
	checks := s.fleet.selfChecks()
	c.hosts = make([]diagnosis.Host, len(registered))
	for i, r := range registered {
		id := route.HostID(r.ID)
		state, report := s.fleet.standing(id, c.due)
		h := diagnosis.Host{Name: r.Name, ID: r.ID, State: state, Owing: owing.Has(id), Repaired: repaired.Has(id), Expires: expires[id], StandIn: standIns.Has(id)}
		if differing.Has(id) && state != api.Down && state != api.Headless {
			h.State = api.Differs
		} else if state == api.Behind {
			h.Lag, h.Owed = s.ages.lag(report.Settled, c.now), report.Cursor >= c.due
		}
		if state != api.Current && state != api.Behind && s.fleet.isDrainedAndEmpty(id) {
			h = diagnosis.Host{Name: r.Name, ID: r.ID, State: api.Drained}
		}
		h.Drained = r.Drained
		release, _ := s.fleet.hostRelease(id)
		h.Program = describeRelease(release.Release)
		h.Fault = checks[id].Fault
		c.hosts[i] = h
	}
	return c
}

// registrations returns every host, in order of id.
func (s *server) registrations() (all []api.Registration) {
	s.machine.read(func(state *intent.State) { all = state.Registrations() })
	slices.SortFunc(all, func(a, b api.Registration) int { return cmp.Compare(a.ID, b.ID) })
	return all
}

// standing returns a host's state by what live reflectors say now, and never by memory.
func (f *fleet) standing(h route.HostID, due route.Seq) (string, wire.HostReport) {
	f.lockCurrent()
	defer f.mu.Unlock()
	report, heard := f.tally.Best(h)
	switch state := f.tally.State(h); {
	case state != tally.Up:
		return string(state), report
	case !heard:
		return api.Unknown, report
	case report.Settled < due:
		return api.Behind, report
	default:
		return api.Current, report
	}
}

// strayHosts returns the addresses of the hosts that may know none of today's control servers.
func (s *server) strayHosts() []netip.AddrPort {
	if members, _ := s.cfg.Node.Roster(); len(members.RemovedControls) == 0 {
		return nil
	}
	return s.unheardHosts()
}

// unheardHosts returns the addresses of the hosts that no reflector reports to this server.
func (s *server) unheardHosts() (hosts []netip.AddrPort) {
	registered := s.registrations()
	s.fleet.mu.Lock()
	defer s.fleet.mu.Unlock()
	for _, r := range registered {
		if _, heard := s.fleet.tally.Best(route.HostID(r.ID)); !heard {
			hosts = append(hosts, r.Address)
		}
	}
	return hosts
}
