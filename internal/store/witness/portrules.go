package witness

import (
	"context"

	"github.com/kestrel-mobile/perch/internal/node/pki"
	"github.com/kestrel-mobile/perch/internal/protocol/roster"
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/link"
	"github.com/kestrel-mobile/perch/internal/transport/session"
)

// This file lets a restore find out which rules the VMs had that its backup lacks. Only the reflector's memory has those.

// A PortRulesQuery asks for one page.
type PortRulesQuery struct {
	After route.Seq // the backup's
	From  route.PortRulesCursor
}

// AskPortRules is for a control server that is not in the witness's roster.
func AskPortRules(ctx context.Context, from session.Dialer, to roster.Member, q PortRulesQuery) (route.PortRulesPage, error) {
	return link.AskAsStranger[route.PortRulesPage](ctx, from, to, pki.Reflector, Protocol, "TestifyOfPorts", q)
}

// TestifyOfPorts answers [AskPortRules].
func (s testifier) TestifyOfPorts(q PortRulesQuery, page *route.PortRulesPage) error {
	*page = s.w.reflector.PortRules(q)
	return nil
}
