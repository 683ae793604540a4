package relay

import (
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
)

// portRulesPage bounds, in bytes, what one question of a restore holds up the reflector for.
const portRulesPage = 256 << 10

// A toldPage is one that a restore was given. That restore takes the VMs out of the RIB, and
// if it is done again from the same backup, only these pages still have their rules.
type toldPage struct {
	epoch route.Epoch
	rules []route.PortRules
}

// PortRules answers a restore: first by RIB.PortRules, and then with what the last restore of each earlier epoch was told, newest first.
func (r *Relay) PortRules(after route.Seq, from route.PortRulesCursor) route.PortRulesPage {
	if r.rib == nil {
		return route.PortRulesPage{}
	}
	epoch := r.rib.Intent().Epoch()
	earlier := slices.DeleteFunc(slices.Clone(r.toldPages), func(p toldPage) bool { return p.epoch >= epoch })
	if from == (route.PortRulesCursor{}) {
		r.toldPages = earlier
	}

	page := route.PortRulesPage{Seq: r.rib.Intent()}
	if from.Earlier == 0 {
		page = r.rib.PortRules(after, from, portRulesPage)
		r.toldPages = append(r.toldPages, toldPage{epoch, page.Rules})
	} else if i := len(earlier) - from.Earlier; 0 <= i && i < len(earlier) {
		page.Rules = earlier[i].rules
	}
	if page.Next == (route.PortRulesCursor{}) && from.Earlier < len(earlier) {
		page.Next.Earlier = from.Earlier + 1
	}
	return page
}
