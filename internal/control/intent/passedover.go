package intent

import (
	"slices"

	"github.com/kestrel-mobile/perch/api"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// ParkedOrAbsent returns those of a prefix's VMs that are parked, and the host of each whose host is absent.
func (s *State) ParkedOrAbsent(p api.Prefix) (parked []string, absent map[string]route.HostID) {
	t := s.tenants[p.Tenant]
	if t == nil {
		return nil, nil
	}
	absent = map[string]route.HostID{}
	for _, name := range slices.Concat(p.Via, p.Standby) {
		switch v, found := s.findVM(t, name); {
		case !found:
		case v.isParked():
			parked = append(parked, name)
		case s.absence.Hosts.Has(v.Host):
			absent[name] = v.Host
		}
	}
	return parked, absent
}
