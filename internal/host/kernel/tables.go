package kernel

import (
	"errors"
	"net/netip"

	"github.com/kestrel-mobile/perch/internal/host/dhcp"
	"github.com/kestrel-mobile/perch/internal/host/kernel/forward"
	"github.com/kestrel-mobile/perch/internal/host/mirror"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// tables are the maps that only the agent writes.
type tables struct {
	settings *audited[uint32, forward.Settings]
	locals   *audited[forward.LocalKey, int32]
	detours  *audited[forward.Whole[int32], int32]
	mtus     *audited[forward.Whole[forward.Addr], uint32]
	peerIDs  *audited[forward.Whole[forward.Addr], route.HostID]
	tenants  *audited[forward.Whole[route.TenantID], forward.Layout]
	shares   *audited[forward.Whole[route.Share], forward.Addr]
	routes   *audited[forward.RouteKey, forward.Addr]
	sources  *audited[forward.SourceKey, forward.Present]
	dhcp     *audited[forward.Whole[route.TenantID], dhcp.Options]
	ipv6     *audited[forward.Whole[route.TenantID], forward.Network6]
	prefixes prefixTables
	groups   *audited[forward.GroupKey, mirror.Slots]
	senders  *audited[forward.SenderKey, forward.Present]
	tags     *audited[forward.TagKey, forward.Addr]
	policies *policyTables
}

func tablesOf(m *forward.Maps) tables {
	return tables{audit(m.Settings), audit(m.Locals), audit(m.Detours), audit(m.MTUs), audit(m.PeerIDs), audit(m.Tenants), audit(m.Shares), audit(m.Routes), audit(m.Sources),
		audit(m.DHCP), audit(m.IPv6), prefixTables{audit(m.Prefixes), audit(m.Prefixes6)}, audit(m.Groups), audit(m.Senders), audit(m.Tags), policyTablesOf(m.Firewall)}
}

func (t tables) all() []anyAudited {
	return []anyAudited{t.settings, t.locals, t.detours, t.mtus, t.peerIDs, t.tenants, t.shares, t.routes, t.sources, t.dhcp, t.ipv6, t.prefixes.v4, t.prefixes.v6, t.groups, t.senders, t.tags,
		t.policies.sets, t.policies.rules}
}

// changeSettings writes the program's settings, if change makes them differ.
func (t tables) changeSettings(change func(*forward.Settings)) error {
	settings := t.settings.entries[0]
	change(&settings)
	return t.settings.put(0, settings)
}

// apply does steps that have one Op, and are about neither ports nor peers.
func (t tables) apply(steps []mirror.Step) error {
	switch op := steps[0].Op; op {
	case mirror.SetRoute, mirror.DeleteRoute:
		return applyTo(t.routes, op == mirror.SetRoute, steps, func(s *mirror.Step) (forward.RouteKey, forward.Addr) {
			return forward.KeyOfRoute(s.Route), viaOf(s)
		})
	case mirror.OpenTenant, mirror.CloseTenant:
		return applyTo(t.tenants, op == mirror.OpenTenant, steps, func(s *mirror.Step) (forward.Whole[route.TenantID], forward.Layout) {
			return forward.WholeKey(s.Tenant), forward.LayoutOf(s.Layout)
		})
	case mirror.SetShare, mirror.DeleteShare:
		return applyTo(t.shares, op == mirror.SetShare, steps, func(s *mirror.Step) (forward.Whole[route.Share], forward.Addr) {
			return forward.WholeKey(s.Share), viaOf(s)
		})
	case mirror.SetDHCP, mirror.DeleteDHCP:
		return applyTo(t.dhcp, op == mirror.SetDHCP, steps, dhcpEntry)
	case mirror.DeleteIPv6:
		return applyTo(t.ipv6, false, steps, ipv6Entry)
	case mirror.SetPrefix, mirror.DeletePrefix:
		return t.prefixes.apply(steps)
	case mirror.SetGroup, mirror.DeleteGroup:
		return applyTo(t.groups, op == mirror.SetGroup, steps, groupEntry)
	case mirror.AddSender, mirror.RemoveSender:
		return applyTo(t.senders, op == mirror.AddSender, steps, senderEntry)
	case mirror.SetGroupSets, mirror.FillPolicies:
		return t.policies.apply(steps)
	default:
		return applyTo(t.sources, op == mirror.AddSource, steps, func(s *mirror.Step) (forward.SourceKey, forward.Present) {
			return forward.KeyOfSource(s.Source), 0
		})
	}
}

func viaOf(s *mirror.Step) forward.Addr {
	if !s.Route.Via.IsValid() {
		return forward.Addr{}
	}
	return s.Route.Via.As4()
}

// applyTo puts an entry in a map for each step, or deletes one for each.
func applyTo[K, V comparable](m *audited[K, V], put bool, steps []mirror.Step, entry func(*mirror.Step) (K, V)) error {
	keys, values := make([]K, len(steps)), make([]V, len(steps))
	for i := range steps {
		keys[i], values[i] = entry(&steps[i])
	}
	if put {
		return m.putAll(keys, values)
	}
	return m.remove(keys...)
}

// readTables fills in the routes, tenants, shares and sources.
func (k *Kernel) readTables(s *mirror.State) error {
	return errors.Join(
		readInto(k, s, k.routes, func(key forward.RouteKey, via forward.Addr) bool {
			r, named := key.Route(via)
			if named {
				s.Routes[r] = true
			}
			return named
		}),
		readInto(k, s, k.tenants, func(key forward.Whole[route.TenantID], value forward.Layout) bool {
			if key != forward.WholeKey(key.Key) {
				return false
			}
			layout, whole := value.Layout()
			s.Tenants[key.Key] = whole
			if layout != (mirror.Layout{}) {
				s.Layouts[key.Key] = layout
			}
			return true
		}),
		readInto(k, s, k.shares, func(key forward.Whole[route.Share], via forward.Addr) bool {
			named := key == forward.WholeKey(key.Key)
			if named {
				s.Shares[key.Key] = netip.AddrFrom4(via)
			}
			return named
		}),
		readInto(k, s, k.sources, func(key forward.SourceKey, _ forward.Present) bool {
			source, named := key.Source()
			if named {
				s.Sources[source] = true
			}
			return named
		}))
}

// readInto offers each entry of a map to take. One that is not taken has no name in a State, so no step could delete it. After Setup, this does.
func readInto[K, V comparable](k *Kernel, s *mirror.State, m *audited[K, V], take func(K, V) bool) error {
	_, err := m.sweep(func(key K, value V) bool {
		stray := !take(key, value)
		s.Exposed = s.Exposed || stray
		return stray && k.inCharge
	})
	return err
}
