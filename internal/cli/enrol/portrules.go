package enrol

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// mostPortRulesPages bounds what a stolen reflector can have a restore read. It is twice what ten million VMs and all the rules of a cluster take.
const mostPortRulesPages = 1024

// lostPortRules returns the rules of the groups, and of the VMs that have changed since a backup's seq, first as the reflector that has come furthest
// knows them, and then as the others do. A reflector knows none if it has lost its disk since the servers were lost, or has the previous release.
func lostPortRules(ctx context.Context, dialer session.Dialer, backup route.Seq, reflectors roster.Members) (rules []route.PortRules, known bool, _ error) {
	var heard []route.PortRulesPage // each with all the rules of one reflector
	for _, m := range reflectors {
		page, err := witness.AskPortRules(ctx, dialer, m, witness.PortRulesQuery{After: backup})
		if err != nil {
			continue
		}
		all := page
		for pages := 1; page.Next != (route.PortRulesCursor{}) && pages < mostPortRulesPages; pages++ {
			page, err = witness.AskPortRules(ctx, dialer, m, witness.PortRulesQuery{After: backup, From: page.Next})
			if err != nil {
				return nil, false, fmt.Errorf("%s does not say which rules the VMs last had (%w). Nothing was changed: try again", m.Name, err)
			}
			all.Rules = append(all.Rules, page.Rules...)
		}
		heard = append(heard, all)
	}
	slices.SortFunc(heard, func(a, b route.PortRulesPage) int { return cmp.Compare(b.Seq, a.Seq) })
	for _, h := range heard {
		rules = append(rules, h.Rules...)
	}
	rules = slices.DeleteFunc(rules, func(r route.PortRules) bool { return r.AsOf < backup })
	return rules, len(heard) > 0 && heard[0].Seq >= backup, nil
}
