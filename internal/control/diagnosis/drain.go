package diagnosis

import (
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/api"
)

// withoutDrained leaves out the hosts that are drained, empty and off, since nothing needs them.
func (c Cluster) withoutDrained() Cluster {
	c.Hosts = slices.DeleteFunc(slices.Clone(c.Hosts), func(h Host) bool { return h.State == api.Drained })
	return c
}

func (r *report) drainedHosts(c Cluster) {
	if names := c.hostsWith(func(h Host) bool { return h.Drained }); len(names) > 0 {
		r.note("host_drained", hostsAre(names)+" drained, and closed to new VMs",
			fmt.Sprintf("Once the work is done: 'perch host undrain %s'.", names[0]), names...)
	}
}
