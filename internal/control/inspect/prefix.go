package inspect

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/control/intent"
	"github.com/kestrel-mobile/perch/internal/control/tally"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// A target is what a trace follows. For an address in a prefix, the Location is that of
// the VM which should get the flow, or else of one that would if it could.
type target struct {
	intent.Location
	destination netip.Addr
	prefix      *api.TracedPrefix
	seq         route.Seq // of the intent
}

// sameAs reports whether the intent has said nothing new of the target.
func (t target) sameAs(other target) bool {
	if t.prefix == nil || other.prefix == nil {
		return t.Location == other.Location && t.prefix == other.prefix
	}
	return t.Location == other.Location && t.prefix.Seq == other.prefix.Seq
}

func (in *Inspector) locate(tenant, address string, flow uint16) (at target, problem *api.Problem) {
	var match *intent.Match
	hostNames := map[route.HostID]string{}
	addr, _ := netip.ParseAddr(address) // or else it is a name, which no prefix holds
	in.machine.Read(func(state *intent.State) {
		at.seq = state.Seq()
		if cidr, err := netip.ParsePrefix(address); err == nil {
			if addr, problem = state.AddressOf(tenant, cidr); problem != nil {
				return
			}
		}
		match = state.Match(tenant, addr)
		if match == nil {
			at.Location, problem = state.Locate(tenant, address)
			return
		}
		for _, vm := range match.VMs {
			hostNames[vm.Route.Host] = state.HostName(vm.Route.Host)
		}
	})
	if match == nil {
		at.destination = cmp.Or(addr, at.Address)
		return at, problem
	}
	at.destination = addr
	at.Location, at.prefix = in.chooseMember(match, flow, hostNames)
	return at, nil
}

// chooseMember works out where a host that is up to date sends each slot of a prefix.
func (in *Inspector) chooseMember(match *intent.Match, flow uint16, hostNames map[route.HostID]string) (intent.Location, *api.TracedPrefix) {
	doc := match.Document
	traced := &api.TracedPrefix{Name: doc.Name, CIDR: doc.CIDR, Seq: doc.Seq, Flow: flow, VMs: []api.TracedMember{}}
	unwired := in.fleet.Unwired()
	index := map[route.Key]int{}
	for i, vm := range match.VMs {
		index[vm.Key] = i
		member := api.TracedMember{VM: vm.VM, Address: vm.Address, Host: hostNames[vm.Route.Host], Standby: i >= len(doc.Via)}
		_, lacksPort := slices.BinarySearch(unwired[vm.Route.Host], vm.Placed)
		switch {
		case vm.Parked:
			member.PassedOver = api.MemberParked
		case in.fleet.State(vm.Route.Host) == tally.Down:
			member.PassedOver = api.MemberHostDown
		case lacksPort && vm.Route.Seq != 0: // under its host's block, other hosts cannot tell
			member.PassedOver = api.MemberNoPort
		}
		traced.VMs = append(traced.VMs, member)
	}

	usable := func(k route.Key) bool { return traced.VMs[index[k]].PassedOver == "" }
	for slot := range route.Slot(route.Slots) {
		if k := match.Choose(slot, usable); k != 0 {
			traced.VMs[index[k]].Slots++
		}
	}
	slot := route.SlotOf(flow)
	chosen := cmp.Or(match.Choose(slot, usable), match.Choose(slot, func(route.Key) bool { return true }))
	if chosen == 0 {
		return intent.Location{Key: route.KeyOf(match.ID.Tenant(), 0)}, traced
	}
	return match.VMs[index[chosen]], traced
}
