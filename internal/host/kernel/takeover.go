package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// The last release forwarded by the host's own rules and routes: the legacy plane. This file takes a running one over with
// no packet lost, and without waiting for a table. It copies all that the legacy plane holds into the maps, gives each device the program,
// which comes before any route, and only then tears the legacy plane down. An agent that dies at any point leaves one
// of the two forwarding for each device, and the next agent carries on. The file can go once that release is no longer upgraded from.
//
// Hosts of that release call an agent down that is silent for seconds, and to attach a program at tcx can take 35 ms for each port.
// So the program first runs in the tc filter that the legacy plane has on each port, and moves to tcx during the teardown.

const (
	legacyFirstTable     = 100_000_000 // plus a tenant's id
	legacyPortPriority   = 101         // of the rule that leads a port to its tenant's table
	legacyTenantPriority = 102         // of the rule that leads the tunnel there

	// A route's metric says its layer. Those below the exceptions lead to ports.
	legacyExceptionMetric = 20_000_000
	legacyVacancyMetric   = 29_999_999

	// teardownPerPoll bounds how long changes wait for the teardown.
	teardownPerPoll = 100 * time.Millisecond
)

func legacyTenant(table uint32) (route.TenantID, bool) {
	return route.TenantID(table - legacyFirstTable), table > legacyFirstTable && table <= legacyFirstTable+uint32(route.MaxTenant)
}

// isLegacy reports whether the filter is the legacy plane's, and has its rules.
func (f *filter) isLegacy() bool {
	lines, err := f.nft.GetRules(ipTable, &nftables.Chain{Name: "from-port"})
	return err == nil && len(lines) > 0
}

// legacyPlane is what has been read of one.
type legacyPlane struct {
	steps    []mirror.Step
	ports    []wiredPort
	devices  map[route.Port]device // of all ports, wired or not
	teardown []func() error
}

// takeOver has the program forward in place of a legacy plane, if there is one, and plans its teardown.
func (k *Kernel) takeOver() (changed bool, err error) {
	if len(k.teardown) > 0 {
		return false, nil
	}
	legacy, err := k.readLegacy()
	if err != nil || legacy == nil {
		return false, err
	}
	if !k.filled {
		k.Logger.Info("taking over from the routes of the last release", "entries", len(legacy.steps), "ports", len(legacy.ports))
		_, err = k.Apply(legacy.steps)
		for _, p := range legacy.ports {
			err = errors.Join(err, k.enter(p))
		}
		if err != nil {
			return true, fmt.Errorf("taking over from the last release: %w", err)
		}
		k.filled = true
	}
	if _, err := k.ensureTunnel(); err != nil {
		return true, err
	}
	for p, d := range legacy.devices {
		if err := k.takeOverPort(p, d); err != nil { // which holds up no other port
			k.Logger.Warn(Unguarded, "port", d.name, "error", err)
		}
	}
	k.teardown = legacy.teardown
	return true, nil
}

// takeOverPort puts the program in a port's legacy tc filter, in one step for which Linux does not wait.
func (k *Kernel) takeOverPort(p route.Port, d device) error {
	const programAttr, flagsAttr, directAction = 6, 8, 1 // TCA_BPF_FD, TCA_BPF_FLAGS, TCA_BPF_FLAG_ACT_DIRECT
	if k.guarded[p].device == d.index {
		return nil
	}
	header := d.tcHeader(ours, ingressFilters, ours<<16|uint32(native.Uint16(port(unix.ETH_P_ALL))))
	options := nestedAttr(unix.TCA_OPTIONS, numberAttr(programAttr, uint32(k.code.FD())), numberAttr(flagsAttr, directAction))
	if k.routing.do(request{kind: unix.RTM_NEWTFILTER, body: body(header, textAttr(unix.TCA_KIND, "bpf"), options), about: d}) == nil {
		k.inLegacyFilter[d.index] = true
		return nil
	}
	_, err := k.guard(p, d) // it has no such filter
	return err
}

// tearDown does a part of the teardown. The rules go last, as it is by them that a legacy plane is known.
func (k *Kernel) tearDown() (changed bool, err error) {
	for began := time.Now(); len(k.teardown) > 0; k.teardown = k.teardown[1:] {
		if time.Since(began) > teardownPerPoll {
			return false, nil
		}
		if err := k.teardown[0](); err != nil { // what is left does no harm to tenants
			k.Logger.Warn("cannot remove something that the last release made", "error", err)
		}
	}
	k.teardown = nil
	return k.sweepRules()
}

// beginTearDown leaves the teardown to Poll if it must attach the program to ports, as the host is not ready until Setup is done.
func (k *Kernel) beginTearDown() (changed bool, err error) {
	if len(k.teardown) > 0 && len(k.inLegacyFilter) > 0 {
		return false, nil
	}
	return k.tearDown()
}

// removeLegacy does the whole teardown at once, but for the rules.
func (k *Kernel) removeLegacy() error {
	legacy, err := k.readLegacy()
	if legacy != nil {
		for _, step := range legacy.teardown {
			err = errors.Join(err, step())
		}
	}
	return err
}

// readLegacy returns nil if there is no legacy plane.
func (k *Kernel) readLegacy() (*legacyPlane, error) {
	rules, err := k.routing.rules()
	if err != nil || !slices.ContainsFunc(rules, func(l listedRule) bool { return l.ours && l.iif == Tunnel }) {
		return nil, err
	}
	again, err := k.routing.rules() // Linux gives no sign if another's deletion has made a listing skip a rule
	if err != nil {
		return nil, err
	}
	legacy := new(legacyPlane)
	for _, l := range slices.Concat(rules, again) {
		tenant, toTenant := legacyTenant(l.table)
		p, fromPort := route.PortNamed(l.iif)
		addr := l.attributes().addr(unix.FRA_SRC)
		switch {
		case !l.ours || !toTenant:
		case l.priority == legacyTenantPriority:
			legacy.steps = append(legacy.steps, mirror.Step{Op: mirror.OpenTenant, Tenant: tenant})
		case l.priority == legacyPortPriority && fromPort && addr.Is4():
			d, err := k.routing.device(l.iif)
			if err != nil {
				return nil, err
			}
			if d.usable() && slices.Equal(d.mac, GatewayMAC) { // or else it is not the device that was wired
				legacy.ports = append(legacy.ports, wiredPort{mirror.Wiring{Port: p, Tenant: tenant, Addr: addr, MAC: route.MAC(p.MAC())}, d.index, 0, 0})
			}
		}
	}
	ports, err := k.listPorts()
	legacy.devices = ports
	for p, d := range ports {
		legacy.teardown = append(legacy.teardown, func() error { return k.stripLegacyPort(p, d) })
	}
	if err := errors.Join(err, k.readLegacyNeighbours(legacy, ports), k.readLegacyRoutes(legacy), k.readLegacySources(legacy)); err != nil {
		return nil, err
	}
	return legacy, nil
}

func (k *Kernel) readLegacyRoutes(legacy *legacyPlane) error {
	const encapDst = 2 // LWTUNNEL_IP_DST
	var deletions []request
	err := k.routing.dump(unix.RTM_GETROUTE, ipv4Header(unix.SizeofRtMsg), func(b []byte) {
		attrs := parse(b[unix.SizeofRtMsg:])
		table, metric := attrs.number(unix.RTA_TABLE), attrs.number(unix.RTA_PRIORITY)
		r := mirror.Route{Prefix: netip.PrefixFrom(attrs.addr(unix.RTA_DST), int(b[1])), Via: attrs.nested(unix.RTA_ENCAP).addr(encapDst)}
		var ofTenant bool
		if r.Tenant, ofTenant = legacyTenant(table); !ofTenant || b[5] != ours || !r.Prefix.IsValid() {
			return
		}
		header := [unix.SizeofRtMsg]byte{0: unix.AF_INET, 1: b[1], 5: ours, 6: unix.RT_SCOPE_NOWHERE}
		deletions = append(deletions, request{kind: unix.RTM_DELROUTE, moot: []unix.Errno{unix.ESRCH}, about: "a route",
			body: body(header[:], numberAttr(unix.RTA_TABLE, table), addrAttr(unix.RTA_DST, r.Prefix.Addr()), numberAttr(unix.RTA_PRIORITY, metric))})
		switch {
		case metric < legacyExceptionMetric:
			return
		case metric < legacyVacancyMetric:
			r.Layer = mirror.Exception
		case metric == legacyVacancyMetric:
			r.Layer = mirror.Vacancy
		}
		legacy.steps = append(legacy.steps, mirror.Step{Op: mirror.SetRoute, Route: r})
	})
	for part := range slices.Chunk(deletions, 1024) {
		legacy.teardown = append(legacy.teardown, func() error { return k.routing.do(part...) })
	}
	return err
}

// readLegacySources reads three sets. A key is a host and, but in the first, a tenant's id shifted by a byte and the ends of a prefix.
func (k *Kernel) readLegacySources(legacy *legacyPlane) error {
	for kind, name := range [...]string{mirror.CutOff: "cut-off", mirror.Runs: "runs", mirror.Left: "has-left"} {
		s := mirror.Source{Kind: mirror.SourceKind(kind)}
		set := &nftables.Set{Table: ipTable, Name: name, KeyType: nftables.TypeMark}
		if s.Kind != mirror.CutOff {
			set.KeyType = nftables.MustConcatSetType(nftables.TypeMark, nftables.TypeClassID, nftables.TypeIPAddr, nftables.TypeIPAddr)
		}
		elements, err := k.filter.elements(set)
		if err != nil {
			return err
		}
		for _, e := range elements {
			s.Host = route.HostID(native.Uint32(e.Key))
			if s.Kind != mirror.CutOff {
				s.Tenant = route.TenantID(binary.BigEndian.Uint32(e.Key[4:]) >> 8)
				length := bits.LeadingZeros32(binary.BigEndian.Uint32(e.Key[8:]) ^ binary.BigEndian.Uint32(e.Key[12:]))
				s.Prefix = netip.PrefixFrom(netip.AddrFrom4([4]byte(e.Key[8:])), length)
			}
			legacy.steps = append(legacy.steps, mirror.Step{Op: mirror.AddSource, Source: s})
		}
	}
	return nil
}

// readLegacyNeighbours finds the permanent ARP entry that each wired port had for its VM.
func (k *Kernel) readLegacyNeighbours(legacy *legacyPlane, ports map[route.Port]device) error {
	isPort := map[int32]bool{}
	for _, d := range ports {
		isPort[d.index] = true
	}
	return k.routing.dump(unix.RTM_GETNEIGH, ipv4Header(unix.SizeofNdMsg), func(b []byte) {
		if isPort[int32(native.Uint32(b[4:]))] && native.Uint16(b[8:]) == unix.NUD_PERMANENT {
			deletion := request{kind: unix.RTM_DELNEIGH, body: slices.Clone(b), moot: []unix.Errno{unix.ENOENT, unix.ENODEV}, about: "a neighbour"}
			legacy.teardown = append(legacy.teardown, func() error { return k.routing.do(deletion) })
		}
	})
}

// stripLegacyPort takes the gateway's address and the tc filter from a port, and turns its forwarding off.
// The filter's qdisc stays: while Linux deletes one, it drops what is sent to the port.
func (k *Kernel) stripLegacyPort(p route.Port, d device) error {
	const forwarding = 1 // IPV4_DEVCONF_FORWARDING
	if k.inLegacyFilter[d.index] && k.guarded[p].device != d.index {
		now, err := k.routing.device(d.name)
		if err != nil {
			return err
		}
		if _, err := k.guard(p, now); err != nil {
			return err
		}
	}
	delete(k.inLegacyFilter, d.index)
	address := native.AppendUint32([]byte{unix.AF_INET, 32, 0, unix.RT_SCOPE_LINK}, uint32(d.index))
	requests := []request{
		{kind: unix.RTM_DELADDR, body: body(address, addrAttr(unix.IFA_LOCAL, Gateway))},
		d.change(0, attributes{nestedAttr(unix.IFLA_AF_SPEC, nestedAttr(unix.AF_INET, nestedAttr(unix.IFLA_INET_CONF, numberAttr(forwarding, 0))))}),
	}
	legacy, _, err := k.filtersOn(d)
	if legacy {
		requests = append(requests, request{kind: unix.RTM_DELTFILTER, body: d.tcHeader(0, ingressFilters, ours<<16)})
	}
	for i := range requests {
		requests[i].about, requests[i].moot = d, []unix.Errno{unix.ENOENT, unix.ENODEV, unix.EADDRNOTAVAIL}
	}
	return errors.Join(err, k.routing.do(requests...))
}

// removeLegacyQdiscs deletes the ingress qdisc of each port that has no filter.
func (k *Kernel) removeLegacyQdiscs() error {
	ports, err := k.listPorts()
	for _, d := range ports {
		if _, filtered, failed := k.filtersOn(d); failed == nil && !filtered {
			b := body(d.tcHeader(0, ingressQdisc, 0), textAttr(unix.TCA_KIND, "ingress"))
			moot := []unix.Errno{unix.ENOENT, unix.ENODEV, unix.EINVAL} // the last if it has none, or another's clsact
			err = errors.Join(err, k.routing.do(request{kind: unix.RTM_DELQDISC, body: b, moot: moot, about: d}))
		}
	}
	return err
}
