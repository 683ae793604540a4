package enrol

import (
	"context"
	"fmt"

	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/witness"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// mostPortRulesPages bounds what a stolen reflector can have a restore read. It is twice what ten million VMs and all the rules of a cluster take.
const mostPortRulesPages = 1024

// lostPortRules returns the rules of the VMs that have changed since a backup's seq, as the reflector that has come furthest
// knows them. It returns none if every reflector has restarted since the servers were lost, or has the previous release.
func lostPortRules(ctx context.Context, dialer session.Dialer, backup route.Seq, reflectors roster.Members) ([]route.PortRules, error) {
	var furthest roster.Member
	var page route.PortRulesPage
	for _, m := range reflectors {
		first, err := witness.AskPortRules(ctx, dialer, m, witness.PortRulesQuery{After: backup})
		if err == nil && first.Seq > page.Seq {
			furthest = m
			page = first
		}
	}
	rules := page.Rules
	for pages := 1; page.Next != (route.PortRulesCursor{}) && pages < mostPortRulesPages; pages++ {
		var err error
		page, err = witness.AskPortRules(ctx, dialer, furthest, witness.PortRulesQuery{After: backup, From: page.Next})
		if err != nil {
			return nil, fmt.Errorf("%s does not say which rules the VMs have that started since the backup (%w). Nothing was changed: try again", furthest.Name, err)
		}
		rules = append(rules, page.Rules...)
	}
	return rules, nil
}
