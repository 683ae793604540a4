package bench

import (
	"slices"
	"time"

	"github.com/kestrel-mobile/perch/harness/workload"
)

// An occupancy bounds how many VMs each host had at any time, or each tenant. Both
// maps are by name. A VM counts from when the write that brought it was sent, until
// the write that took it away was answered.
type occupancy struct{ arrivals, departures map[string][]time.Time }

func newOccupancy() occupancy { return occupancy{map[string][]time.Time{}, map[string][]time.Time{}} }

func (o occupancy) arrive(name string, at time.Time) { o.arrivals[name] = append(o.arrivals[name], at) }

func (o occupancy) depart(name string, at time.Time) {
	o.departures[name] = append(o.departures[name], at)
}

func (o occupancy) sort() {
	for _, byName := range []map[string][]time.Time{o.arrivals, o.departures} {
		for _, times := range byName {
			slices.SortFunc(times, time.Time.Compare)
		}
	}
}

// mostDuring returns an upper bound on the VMs that were there while a write was under way.
func (o occupancy) mostDuring(name string, w *workload.Write) int {
	arrived, _ := slices.BinarySearchFunc(o.arrivals[name], w.Answered.Add(time.Nanosecond), time.Time.Compare)
	departed, _ := slices.BinarySearchFunc(o.departures[name], w.Sent, time.Time.Compare)
	return arrived - departed
}

// occupancies follows the ledger's VMs through writes that it has yet to take,
// which are in the order in which they ended.
func (l *ledger) occupancies(writes []*workload.Write) (ofHost, ofTenant occupancy) {
	ofHost = newOccupancy()
	ofTenant = newOccupancy()
	hostOf := make(map[vmName]string, len(l.vms))
	for name, vm := range l.vms {
		hostOf[name] = vm.Host
		ofHost.arrive(vm.Host, time.Time{})
		ofTenant.arrive(name.tenant, time.Time{})
	}
	for _, w := range writes {
		if w.Err != nil {
			continue
		}
		name := vmName{w.Tenant, w.VM}
		switch w.Op {
		case workload.Start:
			ofTenant.arrive(w.Tenant, w.Sent)
			ofHost.arrive(w.Host, w.Sent)
		case workload.Move:
			ofHost.depart(hostOf[name], w.Answered)
			ofHost.arrive(w.Host, w.Sent)
		case workload.Stop:
			ofHost.depart(hostOf[name], w.Answered)
			ofTenant.depart(w.Tenant, w.Answered)
		}
		hostOf[name] = w.Host
	}
	ofHost.sort()
	ofTenant.sort()
	return ofHost, ofTenant
}
