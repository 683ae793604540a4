package wire

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/kestrel-mobile/perch/internal/route"
)

// Routes is a list of routes, kept in its encoded form so that a host can walk
// a snapshot without a second copy of it. A route takes about seven bytes: its
// tenant, its offset, its host, and its state under the step from the last seq.
type Routes struct {
	data         []byte // always well-formed
	count        int
	before, last route.Seq // the seqs that the first route, and one added, step from
}

// Add appends r.
func (rs *Routes) Add(r route.Route) {
	rs.data = binary.AppendUvarint(rs.data, uint64(r.Key.Tenant()))
	rs.data = binary.AppendUvarint(rs.data, uint64(r.Key.Offset()))
	rs.data = binary.AppendUvarint(rs.data, uint64(r.Host))
	rs.data = binary.AppendVarint(rs.data, int64(r.Seq-rs.last)<<2|int64(r.State))
	rs.count, rs.last = rs.count+1, r.Seq
}

// Len returns the number of routes.
func (rs *Routes) Len() int { return rs.count }

// All yields the routes in the order in which they were added.
func (rs *Routes) All() iter.Seq[route.Route] {
	return func(yield func(route.Route) bool) {
		r := route.Route{Seq: rs.before}
		for data := rs.data; len(data) > 0; {
			if data, _ = nextRoute(data, &r); !yield(r) {
				return
			}
		}
	}
}

// Next decodes as many routes as fit into buf, and drops them from the list.
func (rs *Routes) Next(buf []route.Route) []route.Route {
	n := min(len(buf), rs.count)
	r := route.Route{Seq: rs.before}
	for i := range n {
		rs.data, _ = nextRoute(rs.data, &r)
		buf[i] = r
	}
	rs.count, rs.before = rs.count-n, r.Seq
	return buf[:n]
}

// String lists the routes. It is for traces.
func (rs Routes) String() string { return fmt.Sprint(slices.Collect(rs.All())) }

// nextRoute replaces r, the route before, with the first one in data.
func nextRoute(data []byte, r *route.Route) (rest []byte, ok bool) {
	var field [4]uint64
	for i := range field {
		x, n := binary.Uvarint(data)
		if n <= 0 {
			return nil, false
		}
		field[i], data = x, data[n:]
	}
	tenant, offset, host := field[0], field[1], field[2]
	step := int64(field[3]>>1) ^ -int64(field[3]&1) // undoes AppendVarint's zigzag
	*r = route.Route{
		Key:   route.KeyOf(route.TenantID(tenant), uint32(offset)),
		Seq:   r.Seq + route.Seq(step>>2),
		Host:  route.HostID(host),
		State: route.State(step & 3),
	}
	return data, tenant != 0 && tenant <= uint64(route.MaxTenant) && offset <= uint64(route.MaxOffset) &&
		host <= uint64(route.MaxHost) && r.Seq <= route.MaxSeq
}

// routes checks the whole list as it reads, so that no table takes half of one.
func (c *coder) routes(rs *Routes) {
	if c.borrowed(&rs.data); !c.reading {
		return
	}
	var r route.Route
	rs.count, rs.before = 0, 0
	for data, ok := rs.data, true; len(data) > 0; rs.count++ {
		data, ok = nextRoute(data, &r)
		c.require(ok)
	}
	rs.last = r.Seq
}
