package speaker

import (
	"net/netip"
	"slices"

	"github.com/kestrel-mobile/perch/internal/protocol/route"
	"github.com/kestrel-mobile/perch/internal/protocol/wire"
)

// A Linux host's kernel echoes every ping from a host that it knows, with or without an agent.
// The echo shows that the host's VMs still get their packets, and so keeps the host headless.
// It does not say which VMs those are, and confirms no route.

// TakeEcho notes a ping of this host's that has come back from an address.
func (p *Pinger) TakeEcho(m *wire.Ping, from netip.AddrPort) {
	round := p.echoes[m.Token]
	sender, _ := p.table.HostAt(from)
	if round != nil && sender == m.To && p.table.KernelIsOfThisEpoch(sender) {
		delete(p.echoes, m.Token)
		round.echoed.Add(sender)
	}
}

// countEchoes adds an echo to the next result for each host whose agent is silent or not ready.
func (round *PingRound) countEchoes() {
	round.reached = slices.DeleteFunc(round.reached, func(r wire.Reached) bool { return !r.Ready && round.echoed.Has(r.Host) })
	for _, r := range round.reached {
		if r.Ready {
			round.spoken.Add(r.Host)
		}
	}
	for h := range round.echoed.All() {
		if !round.spoken.Has(h) {
			round.spoken.Add(h)
			round.reached = append(round.reached, wire.EchoOf(h))
		}
	}
}

// Vouch adds to each echo of a result how far this host's table has that host's routes as confirmed. It needs level 12.
func (p *Pinger) Vouch(result *wire.PingResult) {
	var firstOwed map[route.HostID]route.Seq
	for i := range result.Reached {
		echo := &result.Reached[i]
		if !echo.IsEcho() {
			continue
		}
		if firstOwed == nil {
			firstOwed = p.table.FirstOwed()
		}
		if firstOwed == nil {
			return
		}
		echo.AsOf = p.table.Cursor()
		echo.Given = echo.AsOf
		if first, isOwed := firstOwed[echo.Host]; isOwed {
			echo.Given = min(echo.Given, first-1)
		}
	}
}

func (p *Pinger) forgetEchoes(round *PingRound) {
	for _, ping := range round.Pings {
		delete(p.echoes, ping.Token)
	}
	if len(p.echoes) == 0 {
		p.echoes = nil // a map never shrinks
	}
}
