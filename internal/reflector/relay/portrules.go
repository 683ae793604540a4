package relay

import "github.com/kestrel-mobile/perch/internal/protocol/route"

// portRulesPage bounds, in bytes, what one question of a restore holds up the reflector for.
const portRulesPage = 256 << 10

// PortRules answers a restore: see RIB.PortRules.
func (r *Relay) PortRules(after route.Seq, from route.PortRulesCursor) route.PortRulesPage {
	if r.rib == nil {
		return route.PortRulesPage{}
	}
	return r.rib.PortRules(after, from, portRulesPage)
}
