package reflector

import (
	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/store/witness"
)

// portRules is the answer to [witness.AskPortRules].
func (l *loop) portRules(q witness.PortRulesQuery) route.PortRulesPage {
	taken := make(chan route.PortRulesPage, 1)
	if !l.call(l.urgent, func() { taken <- l.relay.PortRules(q.After, q.From) }) {
		return route.PortRulesPage{}
	}
	return <-taken
}
