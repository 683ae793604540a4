package intent

import (
	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A parked VM is switched off. It is on no host, and keeps its name, address, port, MAC and prefixes.
//
// Reflectors and hosts see a stop that leaves a tombstone, even at home, so every host passes over
// the VM in its prefixes. The VM itself stands for that tombstone: State.markers lacks it, and it is never released.

func (v vm) isParked() bool { return v.Host == 0 }

// checkParkedRoom refuses a start while as many VMs are parked as the hosts could run. A parked VM counts for
// no host, but has a route on every one. So nothing else would bound the tables that starts and parks can fill.
func (s *State) checkParkedRoom() *api.Problem {
	most := len(s.hostByName) * max(int(s.vmsPerHost), api.DefaultVMsPerHost)
	if parked := s.vmsOnHost[0]; parked >= most {
		return conflict(api.CodeFull, "the cluster has as many parked VMs as its hosts could run (%d), and starts no more: stop some of them", most)
	}
	return nil
}

// park takes no seq if the VM is parked already. An operator's park then only overrules the guests that have arrived before it.
func (s *State) park(t *tenant, op Op) (receipt, *api.Problem) {
	v, problem := s.vmAt(t, op.VM, op.IfMatch)
	if problem != nil {
		return receipt{}, problem
	}
	if problem := s.checkOwnHost(v); problem != nil {
		return receipt{}, problem
	}
	if !v.isParked() || s.author.Role != api.OneHost {
		v.placed = s.placingBy(op)
	}
	if v.isParked() {
		s.vms.ReplaceOrInsert(v)
		return s.unchanged(t, v), nil
	}
	change := route.Change{Key: v.Key, From: v.Host, Port: v.Port, MAC: v.MAC, Groups: v.Groups, Effect: route.SetMarker}
	s.place(v, 0)
	return s.record(t, v.name, change, true), nil
}

// HostsLeft returns a search for the hosts that some changes have taken VMs from, each with the seq that did it. For a VM
// that was parked before its change, that is the park. What the history lacks is long past. Writes need not wait for the search.
func (s *State) HostsLeft(changes []route.Seq) (search func() []route.Placement) {
	history := s.history.view()
	return func() (left []route.Placement) {
		wasParked := map[route.Key]route.Seq{}
		for _, seq := range changes {
			if uint64(seq) < history.first || uint64(seq) >= history.next {
				continue
			}
			if e := history.at(uint64(seq)); e.From == 0 && e.parked {
				wasParked[e.Key] = seq
			} else if e.From != 0 && e.From != e.To {
				left = append(left, route.Placement{Seq: seq, Host: e.From})
			}
		}
		for seq := history.next - 1; len(wasParked) > 0 && seq >= history.first; seq-- {
			if e := history.at(seq); e.parked && e.From != 0 && e.Seq < wasParked[e.Key] {
				left = append(left, route.Placement{Seq: e.Seq, Host: e.From})
				delete(wasParked, e.Key)
			}
		}
		return left
	}
}

// MissedDepartures is HostsLeft for every earlier change of the same addresses. It looks only
// for some hosts, and only after the last change that each is known to have.
func (s *State) MissedDepartures(changes []route.Seq, hosts map[route.HostID]route.Seq) (search func() []route.Placement) {
	history := s.history.view()
	return func() (left []route.Placement) {
		changed := map[route.Key]route.Seq{}
		var last route.Seq
		for _, seq := range changes {
			if history.first <= uint64(seq) && uint64(seq) < history.next {
				key := history.at(uint64(seq)).Key
				changed[key] = max(changed[key], seq)
				last = max(last, seq)
			}
		}
		after := last
		var sought route.HostSet
		for h, has := range hosts {
			after = min(after, has)
			sought.Add(h)
		}
		for seq := max(uint64(after)+1, history.first); seq < uint64(last); seq++ {
			if e := history.at(seq); e.From != e.To && sought.Has(e.From) && hosts[e.From] < e.Seq && e.Seq < changed[e.Key] {
				left = append(left, route.Placement{Seq: e.Seq, Host: e.From})
			}
		}
		return left
	}
}
